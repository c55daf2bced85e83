package lease

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MaxChangeCount is the capacity of a Timetable. It holds two changes for each second of a lease.
	MaxChangeCount = 64
	// LegacyChangeCount is the capacity of a Timetable in controllers and nodes of cluster version 2.
	LegacyChangeCount = 6
	// Never is the offset of a change that does not exist.
	Never time.Duration = math.MaxInt64 / 2
)

// PowerChange sets the power from Offset, which is positive, after the origin of its timetable.
type PowerChange struct {
	Offset time.Duration
	Power  units.Watts
}

// PowerChanges holds changes by ascending offset. Copies share its elements, so those are never modified.
type PowerChanges []PowerChange

// Timetable is a piecewise constant power. Its user defines the origin of the offsets.
type Timetable struct {
	// Initial is the power before the first change.
	Initial units.Watts
	Changes PowerChanges
}

// IsValid reports whether the offsets are positive and ascending, and no power exceeds maxPower in magnitude.
func (t *Timetable) IsValid(maxPower units.Watts) bool {
	limits, previous := PowerRange{Min: -maxPower, Max: maxPower}, time.Duration(0)
	for _, change := range t.Changes {
		if change.Offset <= previous || change.Offset >= Never || limits.Clamp(change.Power) != change.Power {
			return false
		}
		previous = change.Offset
	}
	return limits.Clamp(t.Initial) == t.Initial
}

// GetPower returns the power at offset.
func (t *Timetable) GetPower(offset time.Duration) units.Watts {
	return FindPower(t.Initial, t.Changes, offset)
}

// FindPower returns the power at offset of the timetable that starts with initial.
func FindPower(initial units.Watts, changes []PowerChange, offset time.Duration) units.Watts {
	if count := countChangesUpTo(changes, offset); count > 0 {
		return changes[count-1].Power
	}
	return initial
}

// countChangesUpTo returns the number of changes whose offset is at most offset. It is a binary search that can be inlined.
func countChangesUpTo(changes []PowerChange, offset time.Duration) (count int) {
	for end := len(changes); count < end; {
		if middle := (count + end) >> 1; changes[middle].Offset > offset {
			end = middle
		} else {
			count = middle + 1
		}
	}
	return count
}

// GetRange returns the lowest and the highest power from offset on.
func (t *Timetable) GetRange(offset time.Duration) PowerRange {
	powers := PowerRange{Min: t.GetPower(offset), Max: t.GetPower(offset)}
	for _, change := range t.Changes {
		if change.Offset > offset {
			powers = powers.Extend(change.Power)
		}
	}
	return powers
}

// GetNextChange returns the offset of the first change after offset, or Never.
func (t *Timetable) GetNextChange(offset time.Duration) time.Duration {
	if count := countChangesUpTo(t.Changes, offset); count < len(t.Changes) {
		return t.Changes[count].Offset
	}
	return Never
}

// SetPowerFrom replaces everything from offset with a constant power. A full timetable loses its last change instead.
func (t *Timetable) SetPowerFrom(offset time.Duration, power units.Watts) {
	if offset <= 0 {
		*t = Timetable{Initial: power}
		return
	}
	count := 0
	for count < len(t.Changes) && t.Changes[count].Offset < offset {
		count++
	}
	if count == MaxChangeCount && t.Changes[count-1].Power != power {
		count--
	}
	t.Changes = slices.Clip(t.Changes[:count])
	if t.GetPower(offset) != power {
		t.Changes = append(t.Changes, PowerChange{Offset: offset, Power: power})
	}
}

// ReplaceFrom replaces everything from offset with other, which has the same origin.
func (t *Timetable) ReplaceFrom(offset time.Duration, other *Timetable) {
	t.SetPowerFrom(offset, other.GetPower(offset))
	for _, change := range other.Changes {
		if change.Offset > offset {
			t.SetPowerFrom(change.Offset, change.Power)
		}
	}
}

// MoveOrigin returns the same power for an origin that is delay later. Changes up to the new origin enter Initial.
func (t *Timetable) MoveOrigin(delay time.Duration) Timetable {
	return NewTimetable(t.Initial, t.Changes, delay)
}

// NewTimetable returns the timetable of initial and changes, with its origin at the offset origin of changes.
func NewTimetable(initial units.Watts, changes []PowerChange, origin time.Duration) Timetable {
	result := Timetable{Initial: FindPower(initial, changes, origin)}
	first := slices.IndexFunc(changes, func(change PowerChange) bool { return change.Offset > origin })
	if first >= 0 {
		result.Changes = slices.Clone(changes[first:])
	}
	for index := range result.Changes {
		result.Changes[index].Offset -= origin
	}
	return result
}

// LimitChanges drops the changes that exceed maxCount, but keeps the final power.
func (t *Timetable) LimitChanges(maxCount int) {
	if count := len(t.Changes); count > maxCount {
		t.Changes = append(slices.Clip(t.Changes[:maxCount-1]), t.Changes[count-1])
	}
}

// IsSimilar reports whether both timetables hold the same powers, at offsets that differ by at most tolerance.
func (t *Timetable) IsSimilar(other *Timetable, tolerance time.Duration) bool {
	return t.Initial == other.Initial && slices.EqualFunc(t.Changes, other.Changes, func(x, y PowerChange) bool {
		return x.Power == y.Power && (x.Offset-y.Offset).Abs() <= tolerance
	})
}
