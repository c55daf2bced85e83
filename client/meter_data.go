package client

import (
	"context"
	"net/http"
	"net/url"
)

// MaxMeterDataSites is the largest number of sites in one call of ListMeterData.
const MaxMeterDataSites = 100

// MeterRun holds readings with consecutive sequence numbers, of one boot and one meter epoch. Its slices have one
// element for each reading.
type MeterRun struct {
	BootID        uint64      `json:"boot_id,string"`
	FirstSequence uint64      `json:"first_sequence"`
	MeterEpoch    uint64      `json:"meter_epoch,string"`
	Charge        []WattHours `json:"charge_wh"`
	Charged       []WattHours `json:"charged_wh" doc:"Cumulative meter register."`
	Discharged    []WattHours `json:"discharged_wh" doc:"Cumulative meter register."`
}

// MeterData holds the charge and the meter registers of a site's stored readings, oldest first.
type MeterData struct {
	SiteID        string     `json:"site_id"`
	Runs          []MeterRun `json:"runs"`
	Lifetime      Energy     `json:"lifetime"`
	NextPageToken string     `json:"next_page_token,omitempty" doc:"Set if the site has more readings."`
}

// MeterDataList holds the MeterData of each requested site, in the order of the request.
type MeterDataList struct {
	Sites []MeterData `json:"sites"`
}

// ListMeterData returns one page of each site's stored readings. pageToken continues a page, and requires one site.
func (c *Client) ListMeterData(ctx context.Context, siteIDs []string, pageToken string) (MeterDataList, error) {
	query := url.Values{"site": siteIDs, "page_token": {pageToken}}
	path := "/v1/meter-data?" + query.Encode()
	return callOperation[MeterDataList](ctx, c, request{method: http.MethodGet, path: path})
}
