package client

import (
	"context"
	"time"
)

// Reading is one stored telemetry sample. Its identity is (site, BootID, Sequence) (T1).
type Reading struct {
	Freshness
	BootID     uint64    `json:"boot_id,string"`
	Sequence   uint64    `json:"sequence"`
	Charge     WattHours `json:"charge_wh"`
	Power      Watts     `json:"power_w"`
	Load       Watts     `json:"load_w"`
	MeterEpoch uint64    `json:"meter_epoch,string"`
	Charged    WattHours `json:"charged_wh" doc:"Cumulative meter register."`
	Discharged WattHours `json:"discharged_wh" doc:"Cumulative meter register."`
	Flags      []string  `json:"flags,omitempty"`
}

// ReadingQuery selects a page of readings whose corrected timestamps are in [From, To). A zero bound is open.
type ReadingQuery struct {
	From, To time.Time
	// Limit is the page size: 1,000 if zero, at most 50,000.
	Limit     int
	PageToken string
}

// ReadingPage is one page of readings, oldest first.
type ReadingPage struct {
	Readings      []Reading `json:"readings"`
	NextPageToken string    `json:"next_page_token,omitempty"`
}

// Energy is metered energy: a difference of cumulative registers (T2).
type Energy struct {
	Charged    WattHours `json:"charged_wh"`
	Discharged WattHours `json:"discharged_wh"`
}

// EnergyInterval is the energy of one 5-minute interval.
type EnergyInterval struct {
	Start time.Time `json:"start"`
	Energy
	Gap Energy `json:"gap,omitzero" doc:"Only for a site: the part that was metered across missing readings, and may belong to earlier intervals."`
}

// EnergyHistory is the metered energy of a site or of the fleet.
type EnergyHistory struct {
	Intervals      []EnergyInterval `json:"intervals" doc:"Intervals without energy are omitted."`
	Lifetime       *Energy          `json:"lifetime,omitempty" doc:"Only for a site."`
	AcrossRestarts Energy           `json:"across_restarts,omitzero" doc:"The part of lifetime, or of the fleet's intervals, that is estimated from the registers before and after restarts of a controller. Its true value can be as low as zero."`
	Coverage       Coverage         `json:"coverage" doc:"For a site, its newest stored reading. For the fleet, that of each reachable site; the others add their energy when they return."`
}

// ListReadings returns one page of a site's stored readings.
func (c *Client) ListReadings(ctx context.Context, siteID string, query ReadingQuery) (ReadingPage, error) {
	return getResource[ReadingPage](ctx, c, getSitePath(siteID)+"/readings", parameters{
		"from": query.From, "to": query.To, "limit": query.Limit, "page_token": query.PageToken,
	})
}

// GetSiteEnergy returns a site's lifetime energy and its 5-minute totals in [from, to).
// A zero to means now, and a zero from means 24 hours before to.
func (c *Client) GetSiteEnergy(ctx context.Context, siteID string, from, to time.Time) (EnergyHistory, error) {
	return getResource[EnergyHistory](ctx, c, getSitePath(siteID)+"/energy", parameters{"from": from, "to": to})
}

// GetFleetEnergy returns the fleet's 5-minute totals in [from, to), with the defaults of GetSiteEnergy.
func (c *Client) GetFleetEnergy(ctx context.Context, from, to time.Time) (EnergyHistory, error) {
	return getResource[EnergyHistory](ctx, c, "/v1/fleet/energy", parameters{"from": from, "to": to})
}
