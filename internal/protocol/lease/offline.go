package lease

import (
	"math"
	"time"
)

const (
	// MaxOfflineDuration bounds OfflineTimetable.Duration.
	MaxOfflineDuration = 4 * time.Hour
	// MaxOfflineChangeCount holds MaxOfflineDuration of 5-minute intervals, and leaves a statement room for the lease.
	MaxOfflineChangeCount = 56
)

// OfflineTimetable is a site's part of the trades that it delivers after its lease has ended (F1).
// The zero value holds no power.
type OfflineTimetable struct {
	// Duration is the time after the envelope's anchor from which Setpoints no longer apply.
	Duration time.Duration
	// Setpoints of an envelope have their origin at the send time of its anchor.
	Setpoints Timetable
}

// IsSet reports whether t is not the zero value.
func (t *OfflineTimetable) IsSet() bool { return t.Duration != 0 }

// IsValid reports whether Duration is within MaxOfflineDuration, and the offsets of Setpoints ascend.
func (t *OfflineTimetable) IsValid() bool {
	return 0 <= t.Duration && t.Duration <= MaxOfflineDuration && t.Setpoints.IsValid(math.MaxInt64)
}

// IsEqual reports whether both timetables have the same duration and setpoints.
func (t *OfflineTimetable) IsEqual(other *OfflineTimetable) bool {
	return t.Duration == other.Duration && t.Setpoints.IsSimilar(&other.Setpoints, 0)
}

// LimitSetpoints returns Setpoints as a site follows them, for an anchor at the offset anchor. They end within Duration
// even on a slow clock.
func (t *OfflineTimetable) LimitSetpoints(anchor time.Duration) Timetable {
	setpoints := t.Setpoints
	setpoints.SetPowerFrom(anchor+t.Duration-BoundDrift(t.Duration), 0)
	return setpoints
}

// GetLastChange returns the offset of the last change, or zero if there is none.
func (t *Timetable) GetLastChange() time.Duration {
	if len(t.Changes) == 0 {
		return 0
	}
	return t.Changes[len(t.Changes)-1].Offset
}

// GetRangeWithin returns the lowest and the highest power from the offset start up to end.
func (t *Timetable) GetRangeWithin(start, end time.Duration) PowerRange {
	powers := PowerRange{Min: t.GetPower(start), Max: t.GetPower(start)}
	for _, change := range t.Changes {
		if change.Offset >= end {
			break
		}
		if change.Offset > start {
			powers = powers.Extend(change.Power)
		}
	}
	return powers
}
