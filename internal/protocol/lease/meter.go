package lease

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// NoLimit is the power in a timetable of a MeterLimit while that limit is not set.
const NoLimit units.Watts = -1

// MeterLimit is an optional upper bound on the power through the grid connection in one direction.
type MeterLimit struct {
	IsSet bool
	// Power is not negative.
	Power units.Watts
}

// MeterLimits are the bounds that a site holds against its actual load. The zero value sets none.
type MeterLimits struct {
	// Import and Export are the ratings of the grid connection. They hold during the lease and in fallback.
	Import, Export MeterLimit
	// Demand is the import above which the bill rises. It holds during the lease, and overrides the setpoint.
	Demand MeterLimit
	// FallbackDemand replaces Demand after the lease ends.
	FallbackDemand MeterLimit
	// DemandToggles switch Demand between ToggledDemand and no limit. They have the origin of the envelope's setpoints.
	// A controller that ignores both keeps Demand for the whole lease, and states its power accordingly.
	DemandToggles Toggles
	ToggledDemand units.Watts
}

// BoundsImport reports whether any of the limits restricts charging, during the lease or after it.
func (m MeterLimits) BoundsImport() bool {
	return m.Import.IsSet || m.Demand.IsSet || m.FallbackDemand.IsSet
}

// Toggles holds the ascending offsets at which a condition is inverted. Unused elements are zero, and come last.
type Toggles [4]time.Duration

// MoveOrigin returns the toggles after delay, with their origin at delay, and whether the others invert the condition.
func (t Toggles) MoveOrigin(delay time.Duration) (later Toggles, isInverted bool) {
	count := 0
	for _, offset := range t {
		if offset != 0 && offset > delay {
			later[count] = offset - delay
			count++
		} else if offset != 0 {
			isInverted = !isInverted
		}
	}
	return later, isInverted
}

// GetDemandTimetable returns the power of Demand, or NoLimit, from the origin of DemandToggles on.
func (m *MeterLimits) GetDemandTimetable() Timetable {
	timetable, isSet := Timetable{Initial: NoLimit}, m.Demand.IsSet
	if isSet {
		timetable.Initial = m.Demand.Power
	}
	for _, offset := range m.DemandToggles {
		if offset <= 0 {
			break
		}
		power := NoLimit
		if isSet = !isSet; isSet {
			power = m.ToggledDemand
		}
		timetable.SetPowerFrom(offset, power)
	}
	return timetable
}

// NewMeterLimit returns the limit of power, which may be NoLimit.
func NewMeterLimit(power units.Watts) MeterLimit {
	return MeterLimit{IsSet: power != NoLimit, Power: max(power, 0)}
}
