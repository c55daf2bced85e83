package lease

import (
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MaxChangeCount is the capacity of a Timetable.
	MaxChangeCount = 6
	// Never is the offset of a change that does not exist.
	Never time.Duration = math.MaxInt64 / 2
)

// PowerChange sets the power from Offset, which is positive, after the origin of its timetable.
type PowerChange struct {
	Offset time.Duration
	Power  units.Watts
}

// PowerChanges holds changes by ascending offset, followed by zero values.
// It is an array, so that envelopes and statuses are copied without allocation.
type PowerChanges [MaxChangeCount]PowerChange

// List returns the changes that are in use. The result shares memory with c.
func (c *PowerChanges) List() []PowerChange {
	count := 0
	for count < len(c) && c[count].Offset != 0 {
		count++
	}
	return c[:count]
}

// Timetable is a piecewise constant power. Its user defines the origin of the offsets.
type Timetable struct {
	// Initial is the power before the first change.
	Initial units.Watts
	Changes PowerChanges
}

// IsValid reports whether the offsets are positive and ascending, and no power exceeds maxPower in magnitude.
func (t *Timetable) IsValid(maxPower units.Watts) bool {
	limits, previous := PowerRange{Min: -maxPower, Max: maxPower}, time.Duration(0)
	for _, change := range t.Changes.List() {
		if change.Offset <= previous || change.Offset >= Never || limits.Clamp(change.Power) != change.Power {
			return false
		}
		previous = change.Offset
	}
	return limits.Clamp(t.Initial) == t.Initial
}

// GetPower returns the power at offset.
func (t *Timetable) GetPower(offset time.Duration) units.Watts {
	return FindPower(t.Initial, t.Changes.List(), offset)
}

// FindPower returns the power at offset of the timetable that starts with initial.
func FindPower(initial units.Watts, changes []PowerChange, offset time.Duration) units.Watts {
	for _, change := range changes {
		if change.Offset > offset {
			break
		}
		initial = change.Power
	}
	return initial
}

// GetNextChange returns the offset of the first change after offset, or Never.
func (t *Timetable) GetNextChange(offset time.Duration) time.Duration {
	for _, change := range t.Changes.List() {
		if change.Offset > offset {
			return change.Offset
		}
	}
	return Never
}

// SetPowerFrom replaces everything from offset with a constant power. A full timetable loses its last change instead.
func (t *Timetable) SetPowerFrom(offset time.Duration, power units.Watts) {
	if offset <= 0 {
		*t = Timetable{Initial: power}
		return
	}
	index := 0
	for index < MaxChangeCount-1 && t.Changes[index].Offset != 0 && t.Changes[index].Offset < offset {
		index++
	}
	if last := t.Changes[index]; last.Offset != 0 && last.Offset < offset && last.Power == power {
		return
	}
	clear(t.Changes[index:])
	if t.GetPower(offset) != power {
		t.Changes[index] = PowerChange{Offset: offset, Power: power}
	}
}

// ReplaceFrom replaces everything from offset with other, which has the same origin.
func (t *Timetable) ReplaceFrom(offset time.Duration, other *Timetable) {
	t.SetPowerFrom(offset, other.GetPower(offset))
	for _, change := range other.Changes.List() {
		if change.Offset > offset {
			t.SetPowerFrom(change.Offset, change.Power)
		}
	}
}

// MoveOrigin returns the same power for an origin that is delay later. Changes up to the new origin enter Initial.
func (t *Timetable) MoveOrigin(delay time.Duration) Timetable {
	return NewTimetable(t.Initial, t.Changes.List(), delay)
}

// NewTimetable returns the timetable of initial and changes, with its origin at the offset origin of changes.
func NewTimetable(initial units.Watts, changes []PowerChange, origin time.Duration) Timetable {
	result := Timetable{Initial: initial}
	for _, change := range changes {
		result.SetPowerFrom(change.Offset-origin, change.Power)
	}
	return result
}
