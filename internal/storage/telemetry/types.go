// Package telemetry saves site readings on a majority of voters and answers queries about them (T1-T4).
//
// A Service forwards batches of readings to the leader of the telemetry Raft group. Each voter applies
// them to a store, which removes duplicates, computes energy totals and writes column chunks to Pebble.
package telemetry

import (
	"errors"
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// TotalInterval is the resolution of energy totals. Intervals are aligned to the Unix epoch.
	TotalInterval = 5 * time.Minute
	// MaxPageSize is the largest ReadingQuery.Limit. It exceeds one site's day of readings.
	MaxPageSize = 50_000
	// MaxSubmissionSize is the largest number of readings in one call of Service.Submit.
	MaxSubmissionSize = 16_384
	// DefaultReadingRetention is the default of Retention.Readings.
	DefaultReadingRetention = 7 * 24 * time.Hour
	// DefaultTotalRetention is the default of Retention.Totals.
	DefaultTotalRetention = 5 * 365 * 24 * time.Hour
)

// Errors of a Service. After a failed submission the readings may be saved or not; submit them again.
var (
	ErrOverloaded      = errors.New("telemetry ingest queue is full")
	ErrTimeout         = errors.New("no telemetry leader confirmed the readings before the timeout")
	ErrUnmatchedBase   = errors.New("the voters lack the previous reading, against which this one was encoded")
	ErrStopped         = errors.New("telemetry service is stopped")
	ErrNotVoter        = errors.New("telemetry queries require a voter")
	ErrInvalidArgument = errors.New("invalid telemetry argument")
)

// Reading is a site's reading with its skew-corrected time (T4). SampledAt is stored rounded down to 100 ms.
type Reading struct {
	wire.Reading
	// CorrectedUnixMilli is the sample time on the wall clock of the node that received the reading.
	CorrectedUnixMilli int64
}

// Priority distinguishes live reports from replayed ones (T3).
type Priority uint8

const (
	// Live readings are sent first and update a site's newest reading.
	Live Priority = iota
	// Backlog readings use the remaining capacity and never update a site's newest reading.
	Backlog

	priorityCount = 2
)

// Energy is a pair of meter registers, or a difference of two such pairs.
type Energy struct {
	Charged, Discharged units.WattHours
}

// GetNet returns discharge less charge.
func (e Energy) GetNet() units.WattHours { return e.Discharged - e.Charged }

// GetGross returns the sum of the magnitudes of charge and discharge.
func (e Energy) GetGross() units.WattHours {
	return max(e.Charged, -e.Charged) + max(e.Discharged, -e.Discharged)
}

func (e Energy) add(other Energy) Energy {
	return Energy{e.Charged + other.Charged, e.Discharged + other.Discharged}
}

func (e Energy) subtract(other Energy) Energy {
	return Energy{e.Charged - other.Charged, e.Discharged - other.Discharged}
}

func (e Energy) computeMax(other Energy) Energy {
	return Energy{max(e.Charged, other.Charged), max(e.Discharged, other.Discharged)}
}

// exceeds reports whether either register of e is greater than that of other.
func (e Energy) exceeds(other Energy) bool {
	return e.Charged > other.Charged || e.Discharged > other.Discharged
}

// IntervalTotal is the metered energy of one TotalInterval.
type IntervalTotal struct {
	StartUnixMilli int64
	Energy
}

// TimeRange is the half-open interval [FromUnixMilli, ToUnixMilli) of corrected time.
type TimeRange struct {
	FromUnixMilli, ToUnixMilli int64
}

func (r TimeRange) contains(unixMilli int64) bool {
	return r.FromUnixMilli <= unixMilli && unixMilli < r.ToUnixMilli
}

func (r TimeRange) validate() error {
	if r.FromUnixMilli > r.ToUnixMilli {
		return fmt.Errorf(
			"%w: range start %d ms is after range end %d ms",
			ErrInvalidArgument,
			r.FromUnixMilli,
			r.ToUnixMilli,
		)
	}
	return nil
}

// ReadingQuery selects one page of a site's readings.
type ReadingQuery struct {
	Site  units.SiteIndex
	Range TimeRange
	// Cursor is the NextCursor of the previous page, or empty for the first page.
	Cursor string
	// Limit is the page size, from 1 to MaxPageSize.
	Limit int
}

// ReadingPage holds readings in ascending order of (CorrectedUnixMilli, BootID, Sequence).
type ReadingPage struct {
	Readings []Reading
	// NextCursor is empty on the last page.
	NextCursor string
}

// SiteSummary is the part of a site's telemetry that retention never deletes.
type SiteSummary struct {
	// Newest is the newest live reading. Its Sequence is zero if there is none.
	Newest Reading
	// Lifetime is the sum over meter epochs of the last valid registers less the first.
	Lifetime Energy
	// ReadingCount is the number of distinct readings ever saved.
	ReadingCount uint64
}

// Retention sets the minimum time for which data is kept after it is saved. Zero selects the default.
type Retention struct {
	Readings, Totals time.Duration
}
