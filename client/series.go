package client

import (
	"context"
	"time"
)

// FleetSample is the fleet's reserve and power at one time.
type FleetSample struct {
	Time            time.Time `json:"time"`
	Commitment      WattHours `json:"active_commitment_wh"`
	EnforcedReserve WattHours `json:"enforced_reserve_wh"`
	LeasedReserve   WattHours `json:"leased_reserve_wh"`
	Ordered         *Watts    `json:"ordered_w,omitempty" doc:"The active fleet order, or else the sum of the active regional orders. Absent without one."`
	Delivered       Watts     `json:"delivered_w" nullable:"true" doc:"Power of the reachable sites in the scope of ordered_w, or in the fleet without an order."`
	Unconfirmed     Watts     `json:"unconfirmed_w" doc:"Stated power of that scope's unreachable sites."`
	Coverage        Coverage  `json:"coverage" doc:"Of the whole fleet, as of time."`
}

// FleetSeries is the recent history that the present leader has sampled.
type FleetSeries struct {
	IntervalMS int64         `json:"interval_ms"`
	Samples    []FleetSample `json:"samples" doc:"Oldest first. There are none from before the voter started, or while it had no quorum."`
}

// GetFleetSeries returns the samples of the last hour that are later than after, which may be zero.
func (c *Client) GetFleetSeries(ctx context.Context, after time.Time) (FleetSeries, error) {
	return getResource[FleetSeries](ctx, c, "/v1/fleet/series", parameters{"after": after})
}
