package history

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// OfflineTimetable bounds the setpoints that a site follows after its lease.
type OfflineTimetable struct {
	// End is the time from the anchor to the end of the last setpoint, on the site's clock.
	End      time.Duration `json:"end_ns"`
	MinPower units.Watts   `json:"min_w,omitempty"`
	MaxPower units.Watts   `json:"max_w,omitempty"`
}
