package client

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"time"
)

// Alarm is a condition that needs an operator's attention.
type Alarm struct {
	Name      string   `json:"name" enum:"reserve_deficit,site_below_floor,split,contingency_unmet,spool_nearly_full,device_fault,awaits_commitment"`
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

// StandbyReserve holds the extreme values of the fleet reserve over a period.
type StandbyReserve struct {
	MaxCommitment WattHours `json:"max_commitment_wh" doc:"Of the active commitment."`
	MinEnforced   WattHours `json:"min_enforced_wh"`
	MinLeased     WattHours `json:"min_leased_wh"`
	MaxDeficit    WattHours `json:"max_deficit_wh"`
}

// StandbyInterval is one row of a StandbyReport.
type StandbyInterval struct {
	Start        time.Time       `json:"start"`
	End          time.Time       `json:"end"`
	UnobservedMS int64           `json:"unobserved_ms" doc:"Time for which no leader saved an observation. The reserve may have been lower then."`
	Reserve      *StandbyReserve `json:"reserve,omitempty" doc:"Over the observed time. Absent if there is none."`
}

// StandbyReport is the reserve that the fleet held for the utility, oldest interval first.
type StandbyReport struct {
	Intervals []StandbyInterval `json:"intervals"`
}

// WriteCSV writes a header and one row for each interval. No cell holds a user's text or starts with a sign.
func (r StandbyReport) WriteCSV(output io.Writer) error {
	rows := [][]string{{"start", "end", "unobserved_ms", "max_commitment_wh", "min_enforced_wh", "min_leased_wh", "max_deficit_wh"}}
	for _, interval := range r.Intervals {
		energies := make([]string, 4)
		if reserve := interval.Reserve; reserve != nil {
			for index, energy := range []WattHours{reserve.MaxCommitment, reserve.MinEnforced, reserve.MinLeased, reserve.MaxDeficit} {
				energies[index] = fmt.Sprint(int64(energy))
			}
		}
		rows = append(rows, append([]string{interval.Start.Format(time.RFC3339), interval.End.Format(time.RFC3339), fmt.Sprint(interval.UnobservedMS)}, energies...))
	}
	return csv.NewWriter(output).WriteAll(rows)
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

// GetStandbyReport returns the intervals that overlap [from, to). Zero arguments select the last 24 hours and 15 minutes.
func (c *Client) GetStandbyReport(ctx context.Context, from, to time.Time, intervalMinutes int) (StandbyReport, error) {
	return getResource[StandbyReport](ctx, c, "/v1/standby-report", parameters{"from": from, "to": to, "interval_minutes": intervalMinutes})
}
