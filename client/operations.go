package client

import (
	"context"
	"time"
)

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

// AuditQuery selects audit records. A zero field matches every record. Texts match in any case.
type AuditQuery struct {
	From, To      time.Time
	Actor, SiteID string
	Outcome       Outcome
	// Search is a substring of any value.
	Search    string
	Limit     int
	PageToken string
}

// AuditPage is one page of the audit log, newest first.
type AuditPage struct {
	Records       []AuditRecord `json:"records"`
	NextPageToken string        `json:"next_page_token,omitempty" doc:"Absent on the last page. A filtered page may be short or empty and still have one."`
}

// ListAuditRecords returns one page of the audit log.
func (c *Client) ListAuditRecords(ctx context.Context, query AuditQuery) (AuditPage, error) {
	return getResource[AuditPage](ctx, c, "/v1/audit", parameters{
		"from": query.From, "to": query.To, "actor": query.Actor, "site_id": query.SiteID, "outcome": query.Outcome,
		"search": query.Search, "limit": query.Limit, "page_token": query.PageToken,
	})
}
