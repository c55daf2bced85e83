package commercial

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// SavedPlan is the part of a site's plan that its envelope needs, and that a new leader follows until it has replanned.
type SavedPlan struct {
	// Setpoint is the site's power without an order.
	Setpoint               units.Watts
	Demand, FallbackDemand lease.MeterLimit
	// IsOverridden suspends Demand, for an order that cannot be met otherwise.
	IsOverridden bool
	// OverrideToggles invert IsOverridden, and have their origin at the Unix epoch. They need cluster version 6.
	OverrideToggles lease.Toggles
}

// MoveOrigin returns the plan at the offset at from the Unix epoch. Its OverrideToggles have their origin there.
func (p SavedPlan) MoveOrigin(at time.Duration) SavedPlan {
	later, isInverted := p.OverrideToggles.MoveOrigin(at)
	p.OverrideToggles, p.IsOverridden = later, p.IsOverridden != isInverted
	return p
}
