package client

import (
	"context"
	"net/url"
	"time"
)

// CapabilityQuery selects a future window. A zero field has the default that the API describes.
type CapabilityQuery struct {
	// Region is empty for the fleet.
	Region   string
	From, To time.Time
	// IntervalMinutes is the length of the intervals into which the window is divided.
	IntervalMinutes int
	// Power, unless zero, asks for Capability.LongestDurationMS.
	Power Watts
}

// Capability is the firm power that a new schedule can sell, besides the accepted schedules and orders.
type Capability struct {
	Time              time.Time          `json:"time"`
	Region            string             `json:"region,omitempty"`
	MarginPercent     float64            `json:"margin_percent" doc:"Part of the reachable sites that is not sold."`
	Coverage          Coverage           `json:"coverage"`
	Block             CapabilityPeriod   `json:"block" doc:"For a constant power throughout the window."`
	Intervals         []CapabilityPeriod `json:"intervals" doc:"Each sold alone. Estimates beside other sales."`
	LongestDurationMS *int64             `json:"longest_duration_ms,omitempty" doc:"For power_w, within the window."`
}

// CapabilityPeriod holds the most that can be sold from Start to End.
type CapabilityPeriod struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	Up    FirmPower `json:"up" doc:"Discharge."`
	Down  FirmPower `json:"down" doc:"Charge. Its powers are negative."`
}

// FirmPower is the most power in one direction, with its cost and the limit that binds.
type FirmPower struct {
	Power         Watts   `json:"power_w"`
	PeakSafePower Watts   `json:"peak_safe_power_w" doc:"The part that raises no client's demand peak."`
	Cost          float64 `json:"cost" doc:"Lost savings at power_w, by the plans' marginal costs and demand charges."`
	Limit         string  `json:"limit" enum:"power,meter,energy,sold,limit"`
	Binding       *Claim  `json:"binding,omitempty" doc:"The claim behind the limit energy or sold."`
}

// OrderEstimate is what the reachable sites can deliver of an order.
type OrderEstimate struct {
	Power      Watts `json:"power_w" doc:"The part of the order's power that can be delivered at its start."`
	DurationMS int64 `json:"duration_ms" doc:"How long power_w lasts."`
	IsComplete bool  `json:"complete" doc:"The whole power lasts to the end, or an hour if the order has none."`

	IsApproximate bool `json:"approximate" doc:"The outcome depends on the division among sites, or on other claims."`
}

// SitePlan is a site's plan for the next 24 hours.
type SitePlan struct {
	SiteID    string         `json:"site_id"`
	PlannedAt time.Time      `json:"planned_at"`
	Intervals []PlanInterval `json:"intervals"`
}

// PlanInterval is one quarter hour of a SitePlan.
type PlanInterval struct {
	Start       time.Time `json:"start"`
	Load        Watts     `json:"load_w" doc:"The forecast of the building's load."`
	Power       Watts     `json:"power_w"`
	Charge      WattHours `json:"charge_wh" doc:"At the end of the interval."`
	MinCharge   WattHours `json:"min_charge_wh,omitempty" doc:"The charge that sold energy needs then."`
	IsSold      bool      `json:"sold,omitempty" doc:"The power is the site's part of a schedule or an order."`
	DemandLimit *Watts    `json:"demand_limit_w,omitempty"`
}

// GetCapability returns what can be sold in a future window.
func (c *Client) GetCapability(ctx context.Context, query CapabilityQuery) (Capability, error) {
	return getResource[Capability](ctx, c, "/v1/capability", parameters{
		"region": query.Region, "from": query.From, "to": query.To,
		"interval_minutes": query.IntervalMinutes, "power_w": query.Power,
	})
}

// GetSitePlan returns the plan of a site that has a tariff or prices.
func (c *Client) GetSitePlan(ctx context.Context, siteID string) (SitePlan, error) {
	return getResource[SitePlan](ctx, c, "/v1/sites/"+url.PathEscape(siteID)+"/plan", nil)
}
