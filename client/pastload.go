package client

import (
	"context"
	"net/http"
	"time"
)

// PastLoad summarizes a site's meter data from before its own telemetry. Either part may be absent.
type PastLoad struct {
	End    time.Time `json:"end,omitzero" required:"false" doc:"The end of the last hour of hourly_load_w."`
	Hourly []Watts   `json:"hourly_load_w,omitempty" maxItems:"336" doc:"Mean building load in one or two whole weeks."`
	// MonthPeaks has keys such as 2026-07.
	MonthPeaks map[string]Watts `json:"month_peaks_w,omitempty" maxProperties:"72" doc:"Highest demand by YYYY-MM."`
}

// GetPastLoad returns what SetPastLoad saved for a site.
func (c *Client) GetPastLoad(ctx context.Context, siteID string) (PastLoad, error) {
	return getResource[PastLoad](ctx, c, getSitePath(siteID)+"/past-load", nil)
}

// SetPastLoad replaces the history from which a new site's forecasts and demand ratchets start.
// The zero PastLoad deletes it.
func (c *Client) SetPastLoad(ctx context.Context, siteID string, past PastLoad) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, getSitePath(siteID)+"/past-load", past)
}
