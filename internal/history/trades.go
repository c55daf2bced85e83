package history

import "zephra.example/zephra/internal/protocol/units"

// Alarms holds the active alarms on schedules, in a reply received before Record.Time. A run with schedules reads them
// once a second, and records the first reply and each that differs from the one before.
type Alarms struct {
	Active []Alarm `json:"active,omitempty"`
}

// Alarm is an alarm as an operator saw it.
type Alarm struct {
	Name    string `json:"name"`
	Message string `json:"message"`
	// SubjectIDs are the IDs of the affected schedules or awards.
	SubjectIDs []string `json:"subject_ids,omitempty"`
}

// Settlement is the center's report on all trades of the run, read after the readings were stored.
type Settlement struct {
	// MeteredUntil is the end of the time that the report covers.
	MeteredUntil units.Instant  `json:"metered_until"`
	Trades       []SettledTrade `json:"trades,omitempty"`
}

// EnergyRange holds the least and the most net energy of a trade.
type EnergyRange struct {
	Low  units.WattHours `json:"low_wh"`
	High units.WattHours `json:"high_wh"`
}

// SettledTrade is the net energy of one trade.
type SettledTrade struct {
	// Name is such as "order-12", "schedule-3", "call-1" or "signal-north".
	Name      string          `json:"name"`
	Requested units.WattHours `json:"requested_wh,omitempty"`
	Metered   units.WattHours `json:"metered_wh,omitempty"`
	Displaced units.WattHours `json:"displaced_wh,omitempty"`
	// Uncertainty is the center's bound on the error of Metered. It is positive for an estimate.
	Uncertainty units.WattHours `json:"uncertainty_wh,omitempty"`
	// Range is the center's bound on the true energy. It is nil if the center states none.
	Range *EnergyRange `json:"range,omitempty"`
	// IsIncomplete is true if the center lacks readings for the trade.
	IsIncomplete bool `json:"incomplete,omitempty"`
}
