// Package allowance divides the limits on the summed power of a scope into the allowances of its sites (G2).
// It performs no I/O and reads no clock.
package allowance

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// Unlimited is the power of a direction without a bound. It exceeds the rated power of any fleet.
	Unlimited units.Watts = 1 << 50
	// Never is later than any calendar time.
	Never units.UnixMilli = 1 << 60
	// MinStepDuration is the shortest step that the sites can use well, and MaxStepCount covers two weeks of them.
	MinStepDuration = 5 * time.Minute
	MaxStepCount    = 4032

	// CalendarGuard covers the error of calendar time (R6). The stricter step applies within it of each boundary.
	CalendarGuard = 5 * time.Second
)

// The indexes of Powers.
const (
	Discharge = iota
	Charge
)

// DirectionNames is indexed like Powers.
var DirectionNames = [2]string{Discharge: "discharge", Charge: "charge"}

// Powers holds a magnitude for each direction.
type Powers [2]units.Watts

// UnlimitedPowers bounds neither direction.
var UnlimitedPowers = Powers{Unlimited, Unlimited}

// ConvertRange returns the magnitudes of a range that includes zero.
func ConvertRange(powers lease.PowerRange) Powers { return Powers{powers.Max, -powers.Min} }

// GetRange is the inverse of ConvertRange.
func (p Powers) GetRange() lease.PowerRange {
	return lease.PowerRange{Min: -p[Charge], Max: p[Discharge]}
}

// Min returns the lower magnitude in each direction.
func (p Powers) Min(other Powers) Powers { return Powers{min(p[0], other[0]), min(p[1], other[1])} }

// Max returns the higher magnitude in each direction.
func (p Powers) Max(other Powers) Powers { return Powers{max(p[0], other[0]), max(p[1], other[1])} }

// Add returns the sum in each direction.
func (p Powers) Add(other Powers) Powers { return Powers{p[0] + other[0], p[1] + other[1]} }

// Subtract returns the amount by which p exceeds other in each direction, or zero.
func (p Powers) Subtract(other Powers) Powers {
	return Powers{max(p[0]-other[0], 0), max(p[1]-other[1], 0)}
}

// Scale returns p times available/sum in each direction, rounded down, and at most p.
func (p Powers) Scale(available, sum Powers) Powers {
	return Powers{scalePower(p[0], available[0], sum[0]), scalePower(p[1], available[1], sum[1])}
}

// IsWithin reports whether p exceeds other in no direction.
func (p Powers) IsWithin(other Powers) bool { return p[0] <= other[0] && p[1] <= other[1] }

// Step is the value of a limit from Start up to End.
type Step struct {
	Start, End units.UnixMilli
	Power      Powers
}

// Limit bounds the summed power of the batteries of Scope in each direction. It is part of the log's format.
type Limit struct {
	Name  string
	Scope scopetree.Scope
	// Base applies outside Steps. Default also bounds the sites without a lease.
	Base, Default Powers
	// Steps ascend, and do not overlap. They are never modified in place.
	Steps []Step `json:",omitempty"`
	// BoundsImport makes the charge limit of a single site its import limit too. It needs cluster version 7, and only
	// one limit has it.
	BoundsImport bool `json:",omitempty"`
}

// HasSteps reports whether a step differs from Base in a direction.
func (l *Limit) HasSteps(direction int) bool {
	return slices.ContainsFunc(l.Steps, func(step Step) bool { return step.Power[direction] != l.Base[direction] })
}

// ListLimitedDirections reports whether the limit ever bounds each direction.
func (l *Limit) ListLimitedDirections() (isLimited [2]bool) {
	for direction, power := range l.Base {
		isLimited[direction] = power != Unlimited || l.HasSteps(direction)
	}
	return isLimited
}

// IsEqualFrom reports whether both limits have the same effect from the given time on.
func (l *Limit) IsEqualFrom(other *Limit, at units.UnixMilli) bool {
	return l.Scope == other.Scope && l.Default == other.Default && l.BoundsImport == other.BoundsImport &&
		slices.Equal(slices.Collect(l.ListSteps(at, Never)), slices.Collect(other.ListSteps(at, Never)))
}

// findStep returns the index of the first step that ends after at.
func (l *Limit) findStep(at units.UnixMilli) int {
	index, _ := slices.BinarySearchFunc(l.Steps, at+1, func(step Step, end units.UnixMilli) int {
		return cmp.Compare(step.End, end)
	})
	return index
}

// ListSteps calls visit with the limit from start up to end, without gaps, until that returns false.
func (l *Limit) ListSteps(start, end units.UnixMilli) func(visit func(Step) bool) {
	return func(visit func(Step) bool) {
		for at, steps := start, l.Steps[l.findStep(start):]; at < end; {
			next := Step{Start: at, End: end, Power: l.Base}
			if len(steps) > 0 && steps[0].Start <= at {
				next.End, next.Power, steps = min(steps[0].End, end), steps[0].Power, steps[1:]
			} else if len(steps) > 0 {
				next.End = min(steps[0].Start, end)
			}
			if at = next.End; !visit(next) {
				return
			}
		}
	}
}

// GetPower returns the limit at the given time.
func (l *Limit) GetPower(at units.UnixMilli) Powers { return l.GetLowest(at, at+1) }

// GetLowest returns the lowest limit from start up to end.
func (l *Limit) GetLowest(start, end units.UnixMilli) Powers {
	lowest := UnlimitedPowers
	for step := range l.ListSteps(start, end) {
		lowest = lowest.Min(step.Power)
	}
	return lowest
}

// IsEverBelow reports whether the limit is below other at any time from start on.
func (l *Limit) IsEverBelow(other *Limit, start units.UnixMilli) bool {
	for step := range other.ListSteps(start, Never) {
		if !step.Power.IsWithin(l.GetLowest(max(step.Start, start), step.End)) {
			return true
		}
	}
	return false
}

// GetFallback returns the bound of the sites without a lease. No message may reach them before any later step.
func (l *Limit) GetFallback(now units.UnixMilli) Powers {
	return l.Default.Min(l.GetLowest(now.Add(-CalendarGuard), Never))
}

// getGuarded returns the lowest limit within CalendarGuard of the given time.
func (l *Limit) getGuarded(at units.UnixMilli) Powers {
	return l.GetLowest(at.Add(-CalendarGuard), at.Add(CalendarGuard)+1)
}

// findNextDrop returns the first time after at when getGuarded falls in a direction, or Never.
func (l *Limit) findNextDrop(at units.UnixMilli) units.UnixMilli {
	var previous Powers
	for step := range l.ListSteps(at.Add(CalendarGuard), Never) {
		if !previous.IsWithin(step.Power) {
			return step.Start.Add(-CalendarGuard)
		}
		previous = step.Power
	}
	return Never
}
