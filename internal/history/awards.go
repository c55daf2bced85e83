package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Award sells capacity in a region, or in the fleet if Region is empty. Its Name is unique in a run.
type Award struct {
	Name   string        `json:"name"`
	Region string        `json:"region,omitempty"`
	Start  units.Instant `json:"start"`
	End    units.Instant `json:"end"`
	Up     units.Watts   `json:"up_w"`
	Down   units.Watts   `json:"down_w"`
	// Duration is the time for which its energy must last.
	Duration time.Duration `json:"duration_ns"`
}

// AwardReport is the center's report on one award, read at the end of the run.
type AwardReport struct {
	ID            uint64          `json:"id"`
	Name          string          `json:"name"`
	Precision     float64         `json:"precision"`
	PrecisionLow  float64         `json:"precision_low"`
	PrecisionHigh float64         `json:"precision_high"`
	Unobserved    time.Duration   `json:"unobserved_ns,omitempty"`
	Curtailed     units.WattHours `json:"curtailed_wh,omitempty"`
	Bases         []StatedPower   `json:"bases,omitempty"`
	Curtailments  []StatedPower   `json:"curtailments,omitempty"`
	// OuterCurtailments are those of the trades around the award's scope.
	OuterCurtailments []StatedPower `json:"outer_curtailments,omitempty"`
}

// StatedPower is a base of an award, or a curtailment. That has no End, and lasts until the next.
type StatedPower struct {
	Start units.Instant `json:"start"`
	End   units.Instant `json:"end,omitempty"`
	Power units.Watts   `json:"w"`
}
