package siteconfig

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// LoadProfile is a simulated building load: one value for each step from Start, repeated without end.
type LoadProfile struct {
	Start       time.Time     `json:"start"`
	StepSeconds uint32        `json:"step_s"`
	Loads       []units.Watts `json:"loads_w"`
}

// GetLoad returns the load at wallTime. The first value also applies before Start.
func (p *LoadProfile) GetLoad(wallTime time.Time) units.Watts {
	return p.Loads[max(wallTime.Unix()-p.Start.Unix(), 0)/int64(p.StepSeconds)%int64(len(p.Loads))]
}
