package client

import (
	"context"
	"time"
)

// OfflineDelivery is the state of the schedules and standby calls that have an offline duration.
// Its energies add discharge and charge.
type OfflineDelivery struct {
	Time    time.Time `json:"time" doc:"The fleet's calendar time."`
	Due     WattHours `json:"due_wh" doc:"What those trades ask for within their offline durations from now."`
	Covered WattHours `json:"covered_wh" doc:"The part of due_wh that the sites would deliver if all lost contact now."`

	SiteCount   int           `json:"site_count" doc:"Sites without contact that may follow an offline timetable."`
	Unreachable OfflineBounds `json:"unreachable,omitzero" doc:"The sum over those sites."`
	Sites       []OfflineSite `json:"sites" doc:"At most 10,000 of those sites, latest end first."`

	UnknownCount int       `json:"unknown_count,omitempty" doc:"Sites not reached since a restore, which may follow a timetable that the backup lacks."`
	UnknownUntil time.Time `json:"unknown_until,omitzero" doc:"The latest end of such a timetable."`
}

// OfflineBounds is what sites without contact may do. No request can change it until they return.
type OfflineBounds struct {
	MinPower    Watts     `json:"min_power_w"`
	MaxPower    Watts     `json:"max_power_w"`
	LatestEnd   time.Time `json:"latest_end"`
	Unconfirmed WattHours `json:"unconfirmed_wh" doc:"Counted as delivered since the last contact, without a reading."`
	Remaining   WattHours `json:"remaining_wh" doc:"Counted as yet to be delivered."`
}

// OfflineSite is a site without contact that may follow an offline timetable.
type OfflineSite struct {
	SiteID string `json:"site_id"`
	OfflineBounds
}

// GetOfflineDelivery returns the coverage of the offline trades, and the sites that may deliver them without contact.
func (c *Client) GetOfflineDelivery(ctx context.Context) (OfflineDelivery, error) {
	return getResource[OfflineDelivery](ctx, c, "/v1/offline-delivery", nil)
}
