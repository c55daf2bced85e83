package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// MaxPriceCount is the largest number of prices in one request. It keeps a log entry from delaying an order.
const MaxPriceCount = 5_000

// Tariff describes a saved utility rate.
type Tariff struct {
	Name      string   `json:"name"`
	RateName  string   `json:"rate_name"`
	Utility   string   `json:"utility"`
	SiteCount int      `json:"site_count"`
	Unbilled  []string `json:"unbilled" doc:"Charges of the rate that bills and plans omit or approximate."`
}

// TariffList holds the saved tariffs by name.
type TariffList struct {
	Tariffs []Tariff `json:"tariffs"`
}

// Prices are wholesale prices of consecutive intervals.
type Prices struct {
	Start           time.Time  `json:"start" doc:"A multiple of 5 minutes."`
	IntervalMinutes int        `json:"interval_minutes" enum:"5,10,15,20,30,60"`
	PerMWh          []*float64 `json:"prices_per_mwh" minItems:"1" maxItems:"5000" doc:"null marks an interval without a price; saving it keeps an earlier price."`

	Market Market `json:"market,omitempty" enum:"day_ahead,real_time" doc:"day_ahead by default."`
}

// Market names one of a region's two series of prices.
type Market string

// Values of Market. Plans and earnings use DayAhead. RealTime settles the imbalance of trades.
const (
	DayAhead Market = "day_ahead"
	RealTime Market = "real_time"
)

// NoLimit is the value of an import or export limit that is not set.
const NoLimit Watts = -1

// TermsUpdate changes the commercial terms of some sites. An absent field keeps its value. A site whose share
// of the commitment needs its export limit is listed in Change.RefusedSites, and the other sites are saved.
type TermsUpdate struct {
	SiteIDs     []string `json:"site_ids,omitempty"`
	Region      string   `json:"region,omitempty" maxLength:"259" doc:"Every present site of this region or group, instead of site_ids."`
	Tariff      *string  `json:"tariff,omitempty" maxLength:"64" doc:"Name of a saved tariff, or empty for none."`
	TimeZone    *string  `json:"time_zone,omitempty" minLength:"1" maxLength:"64" doc:"IANA name. A site with a tariff needs one."`
	ImportLimit *Watts   `json:"import_limit_w,omitempty" minimum:"-1" maximum:"1000000000000" doc:"-1 for none."`
	ExportLimit *Watts   `json:"export_limit_w,omitempty" minimum:"-1" maximum:"1000000000000" doc:"-1 for none."`
	Efficiency  *float64 `json:"efficiency,omitempty" minimum:"0.5" maximum:"1" doc:"One-way efficiency that plans assume."`
	WearPerKWh  *float64 `json:"wear_per_kwh,omitempty" minimum:"0" maximum:"1000" doc:"Cost of each discharged kWh."`
}

// SiteTerms are a site's commercial terms and its plan for the present interval.
type SiteTerms struct {
	Tariff       string  `json:"tariff"`
	TimeZone     string  `json:"time_zone"`
	ImportLimit  Watts   `json:"import_limit_w" doc:"-1 for none."`
	ExportLimit  Watts   `json:"export_limit_w" doc:"-1 for none."`
	Efficiency   float64 `json:"efficiency"`
	WearPerKWh   float64 `json:"wear_per_kwh"`
	PlannedPower Watts   `json:"planned_power_w" doc:"The setpoint without an order. The demand limit overrides it."`
	DemandLimit  Watts   `json:"demand_limit_w" doc:"The import that the plan holds; -1 for none."`
	IsOverridden bool    `json:"demand_limit_overridden" doc:"An order cannot be met within the demand limits, and suspends this one."`
}

// Earnings are what batteries earned in one month, from metered energy, in the currency of tariffs and prices.
type Earnings struct {
	BillWithoutBattery float64   `json:"bill_without_battery"`
	BillWithBattery    float64   `json:"bill_with_battery"`
	Savings            float64   `json:"savings" doc:"The difference of the two bills."`
	Revenue            float64   `json:"revenue" doc:"Wholesale sales less purchases. Sold energy does not count toward savings."`
	Sold               WattHours `json:"sold_wh" doc:"Discharge that the market pays for."`
	Billed             WattHours `json:"billed_wh,omitempty" doc:"Discharge that the tariff credits, so that it counts toward savings."`
	Netted             WattHours `json:"netted_wh,omitempty" doc:"Discharge that charging in the same 5-minute interval offsets."`
	Energy
	Uncertainty WattHours `json:"uncertainty_wh,omitempty" doc:"Bounds the energy whose time, use or amount the readings do not show."`
}

// SiteEarnings are the earnings of one site.
type SiteEarnings struct {
	SiteID string `json:"site_id"`
	Region string `json:"region"`
	Tariff string `json:"tariff"`
	Earnings
	MeteredMS   int64 `json:"metered_ms" doc:"Time for which the site has readings."`
	PeriodMS    int64 `json:"period_ms" doc:"Elapsed part of the month, from the fleet's first reading."`
	IsComplete  bool  `json:"complete" doc:"False if the earnings are estimated, or if readings are missing for more than 1% of the period."`
	IsEstimated bool  `json:"estimated,omitempty" doc:"Some energy is uncertain, or readings are missing for over 30 s, but for at most 1% of the period."`
}

// EarningsReport covers a calendar month, or its elapsed part, in each site's time zone.
type EarningsReport struct {
	Month string `json:"month"`
	Earnings
	IsEstimated bool           `json:"estimated,omitempty" doc:"The earnings of some site are not complete."`
	Closure     *ClosedMonth   `json:"closure,omitempty" doc:"Only for a closed month, whose figures no longer change."`
	Sites       []SiteEarnings `json:"sites,omitempty"`
	Coverage    Coverage       `json:"coverage" doc:"Counts the sites with a tariff or prices, and those with readings in the month. The timestamp is the oldest among the newest stored readings of the unretired sites."`
}

// EarningsQuery selects a report.
type EarningsQuery struct {
	// Month is written as 2027-07. Empty selects the present month.
	Month string
	// SiteID is empty for the fleet.
	SiteID string
	// IncludeSites adds a row for each site.
	IncludeSites bool
}

// GetEarnings returns the savings and revenue of the fleet or of one site.
func (c *Client) GetEarnings(ctx context.Context, query EarningsQuery) (EarningsReport, error) {
	return getResource[EarningsReport](
		ctx,
		c,
		"/v1/earnings",
		parameters{"month": query.Month, "site_id": query.SiteID, "include_sites": query.IncludeSites},
	)
}

// ListTariffs returns the saved tariffs.
func (c *Client) ListTariffs(ctx context.Context) (TariffList, error) {
	return getResource[TariffList](ctx, c, "/v1/tariffs", nil)
}

// SetTariff saves or replaces a tariff. document must marshal to JSON that contains one OpenEI URDB rate.
func (c *Client) SetTariff(ctx context.Context, name string, document any) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, "/v1/tariffs/"+url.PathEscape(name), document)
}

// DeleteTariff deletes a tariff that no site has.
func (c *Client) DeleteTariff(ctx context.Context, name string) (Change, error) {
	return c.submitChange(ctx, http.MethodDelete, "/v1/tariffs/"+url.PathEscape(name), nil)
}

// GetSiteTerms returns a site's terms and present plan.
func (c *Client) GetSiteTerms(ctx context.Context, siteID string) (SiteTerms, error) {
	return getResource[SiteTerms](ctx, c, getSitePath(siteID)+"/terms", nil)
}

// UpdateTerms changes the terms of sites.
func (c *Client) UpdateTerms(ctx context.Context, update TermsUpdate) (Change, error) {
	return c.submitChange(ctx, http.MethodPatch, "/v1/terms", update)
}

// GetPrices returns a region's prices in [from, to) at 5 minutes. A zero from means now, and a zero to 24 hours after
// from.
func (c *Client) GetPrices(ctx context.Context, region string, from, to time.Time) (Prices, error) {
	return c.GetMarketPrices(ctx, region, "", from, to)
}

// GetMarketPrices is GetPrices for market, which is DayAhead if empty.
func (c *Client) GetMarketPrices(ctx context.Context, region string, market Market, from, to time.Time,
) (Prices, error) {
	query := parameters{"market": string(market), "from": from, "to": to}
	return getResource[Prices](ctx, c, "/v1/prices/"+url.PathEscape(region), query)
}

// SetPrices saves a region's prices as one change for each MaxPriceCount, and returns the last. After an
// error the earlier changes stay saved, and it is safe to repeat the call.
func (c *Client) SetPrices(ctx context.Context, region string, prices Prices) (Change, error) {
	for len(prices.PerMWh) > MaxPriceCount {
		part, partContext := prices, ctx
		if key, ok := ctx.Value(idempotencyContextKey{}).(*contextKey); ok && key.text != "" {
			partKey := &contextKey{text: fmt.Sprint(key.text, ":", len(prices.PerMWh))}
			partKey.isUnused.Store(key.isUnused.Load())
			partContext = context.WithValue(ctx, idempotencyContextKey{}, partKey)
		}
		part.PerMWh, prices.PerMWh = prices.PerMWh[:MaxPriceCount], prices.PerMWh[MaxPriceCount:]
		prices.Start = prices.Start.Add(MaxPriceCount * time.Duration(prices.IntervalMinutes) * time.Minute)
		if change, err := c.SetPrices(partContext, region, part); err != nil {
			return change, err
		}
	}
	return c.submitChange(ctx, http.MethodPatch, "/v1/prices/"+url.PathEscape(region), prices)
}
