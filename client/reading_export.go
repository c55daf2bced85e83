package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"
)

// The limits of one ReadingExportRequest. MaxExportSiteTime bounds its period times its number of sites.
const (
	MaxExportSiteCount = 1_000
	MaxExportSiteTime  = 500 * time.Hour
)

// ReadingExportRequest selects the readings of some sites whose corrected timestamps are in [From, To).
type ReadingExportRequest struct {
	From  time.Time    `json:"from"`
	To    time.Time    `json:"to" doc:"The period times the number of sites is at most 500 hours."`
	Sites []ExportSite `json:"sites" minItems:"1" maxItems:"1000" nullable:"false"`
}

// ExportSite is one site of a ReadingExportRequest.
type ExportSite struct {
	SiteID string          `json:"site_id" maxLength:"64"`
	Skip   []SequenceRange `json:"skip,omitempty" maxItems:"10000" doc:"Readings to leave out, such as those of an earlier export."`
}

// SequenceRange holds the readings of one boot from First to Last, both inclusive.
type SequenceRange struct {
	BootID uint64 `json:"boot_id,string"`
	First  uint64 `json:"first"`
	Last   uint64 `json:"last"`
}

// ExportedReading is a row of an exported Parquet file. Its fields are those of Reading.
type ExportedReading struct {
	SiteID        string `parquet:"site_id,dict"`
	UnixMilli     int64  `parquet:"timestamp,timestamp(millisecond),delta"`
	SiteUnixMilli int64  `parquet:"site_timestamp,timestamp(millisecond),delta"`
	BootID        uint64 `parquet:"boot_id,dict"`
	Sequence      uint64 `parquet:"sequence,delta"`
	Charge        int64  `parquet:"charge_wh,delta"`
	Power         int64  `parquet:"power_w,delta"`
	Load          int64  `parquet:"load_w,delta"`
	MeterEpoch    uint64 `parquet:"meter_epoch,dict"`
	Charged       int64  `parquet:"charged_wh,delta"`
	Discharged    int64  `parquet:"discharged_wh,delta"`
	// Flags joins the names with spaces.
	Flags string `parquet:"flags,dict"`
}

// ExportReadings writes a Parquet file of ExportedReading, in the order of the sites and then of time.
// After an error, discard what was written.
func (c *Client) ExportReadings(ctx context.Context, export ReadingExportRequest, destination io.Writer) error {
	body, err := json.Marshal(export)
	if err != nil {
		return err
	}
	return c.downloadBody(ctx, request{method: http.MethodPost, path: "/v1/readings.parquet", body: body}, destination)
}
