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
