package client

import (
	"context"
	"time"
)

// Alarm is a condition that needs an operator's attention.
type Alarm struct {
	Name      string   `json:"name" enum:"reserve_deficit,reserve_overrides_orders,replica_divergence,upgrade_incomplete,site_below_floor,split,region_cut_off,contingency_unmet,spool_nearly_full,device_fault,battery_mismatch,meter_lost,meter_missing,site_islanded,awaits_commitment"`
	Severity  string   `json:"severity" enum:"critical,warning"`
	Message   string   `json:"message"`
	SiteCount int      `json:"site_count,omitempty"`
	SiteIDs   []string `json:"site_ids,omitempty" doc:"The first 20 of site_count sites."`
}

// AlarmList holds the active alarms, critical ones first.
type AlarmList struct {
	Time     time.Time `json:"time"`
	Alarms   []Alarm   `json:"alarms"`
	Coverage Coverage  `json:"coverage" doc:"Site alarms cover reachable sites only."`
}

// AuditRecord is the outcome of one change, or of one site's part of it.
type AuditRecord struct {
	Time      time.Time `json:"time"`
	Actor     string    `json:"actor" doc:"The token's name."`
	Operation string    `json:"operation" doc:"Such as place_order; or the method and path of a request that the control log did not decide."`
	SiteID    string    `json:"site_id,omitempty"`
	Detail    string    `json:"detail,omitempty" doc:"The requested values, for people to read."`
	Previous  string    `json:"previous,omitempty" doc:"The values that the request names, as they were before it."`
	Outcome   Outcome   `json:"outcome" enum:"saved,refused,unknown"`
	Code      Code      `json:"code,omitempty"`
	Reason    string    `json:"reason,omitempty"`
	Key       string    `json:"idempotency_key,omitempty"`
	Version   Version   `json:"version,omitzero" doc:"The log entry that decided the change, if any."`
}

// AuditQuery selects audit records. A zero field matches every record.
type AuditQuery struct {
	From, To      time.Time
	Actor, SiteID string
	Outcome       Outcome
	Limit         int
	PageToken     string
}

// AuditPage is one page of the audit log, newest first.
type AuditPage struct {
	Records       []AuditRecord `json:"records"`
	NextPageToken string        `json:"next_page_token,omitempty" doc:"Absent on the last page. A filtered page may be short or empty and still have one."`
}

// ListAlarms returns the active alarms.
func (c *Client) ListAlarms(ctx context.Context) (AlarmList, error) {
	return getResource[AlarmList](ctx, c, "/v1/alarms", nil)
}

// ListAuditRecords returns one page of the audit log.
func (c *Client) ListAuditRecords(ctx context.Context, query AuditQuery) (AuditPage, error) {
	return getResource[AuditPage](ctx, c, "/v1/audit", parameters{
		"from": query.From, "to": query.To, "actor": query.Actor, "site_id": query.SiteID, "outcome": query.Outcome,
		"limit": query.Limit, "page_token": query.PageToken,
	})
}
