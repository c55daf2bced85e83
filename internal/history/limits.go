package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Allowance is a site's part of the limits on its scopes, as magnitudes.
type Allowance struct {
	Discharge         units.Watts `json:"discharge_w,omitempty"`
	Charge            units.Watts `json:"charge_w,omitempty"`
	FallbackDischarge units.Watts `json:"fallback_discharge_w,omitempty"`
	FallbackCharge    units.Watts `json:"fallback_charge_w,omitempty"`
	// End, unless zero, is the time after the anchor from which the fallback values apply, even under a lease.
	End time.Duration `json:"end_ns,omitempty"`
}

// Limit bounds the summed discharge, and the summed charge, of Sites. It replaces an earlier one with the same name.
type Limit struct {
	Name    string      `json:"name"`
	Sites   []string    `json:"sites"`
	Power   units.Watts `json:"w"`
	Default units.Watts `json:"default_w"`
	// LaterPower replaces Power from ChangesAt, unless that is zero.
	ChangesAt  units.Instant `json:"changes_at,omitempty"`
	LaterPower units.Watts   `json:"later_w,omitempty"`
	// EnforcedAt is the time of the first reply that showed the limit as enforced, or zero.
	EnforcedAt units.Instant `json:"enforced_at,omitempty"`
}
