package controller

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// confirmationTime is the time for which a discontinuity must last before it counts as real.
// It spans three consecutive ticks.
const confirmationTime = 3 * lease.ReportInterval / 2

// observation is a measured value. Its zero value means "none".
type observation[T any] struct {
	value T
	time  units.Instant
}

// verdict is the classification of one measured value.
type verdict uint8

const (
	verdictInvalid verdict = iota
	verdictContinuous
	// verdictStep accepts a value that is discontinuous with the previous accepted one.
	verdictStep
)

// outlierFilter separates transient bad values of a measurement from lasting steps.
type outlierFilter[T any] struct {
	// isReachable reports whether the measurement can physically change from earlier to later in elapsed.
	isReachable func(earlier, later T, elapsed time.Duration) bool
	accepted    observation[T]
	// candidate is the first of the latest run of values that agree with each other but not with accepted.
	candidate observation[T]
}

// addValue classifies value. The first value of a boot has no reference, so it needs a second that agrees.
func (f *outlierFilter[T]) addValue(now units.Instant, value T) verdict {
	follows := func(earlier observation[T]) bool {
		return earlier.time != 0 && f.isReachable(earlier.value, value, now.Sub(earlier.time))
	}
	result := verdictStep
	switch {
	case follows(f.accepted):
		result = verdictContinuous
	case !follows(f.candidate):
		f.candidate = observation[T]{value, now}
		return verdictInvalid
	case f.accepted.time != 0 && now.Sub(f.candidate.time) < confirmationTime:
		return verdictInvalid
	}
	f.accepted, f.candidate = observation[T]{value, now}, observation[T]{}
	return result
}
