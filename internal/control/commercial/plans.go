package commercial

import (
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
}
