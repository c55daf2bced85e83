package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// Alarm is a condition that needs an operator's attention.
type Alarm struct {
	ID        uint64   `json:"id,omitempty" doc:"Absent, like start, until the leader has saved the alarm."`
	Name      string   `json:"name"`
	Severity  string   `json:"severity" enum:"critical,warning"`
	Message   string   `json:"message"`
	Regions   []string `json:"regions,omitempty"`
	NodeIDs   []uint64 `json:"node_ids,omitempty"`
	SiteCount int      `json:"site_count,omitempty"`
	SiteIDs   []string `json:"site_ids,omitempty" doc:"The first 20 of site_count sites, and up to 20 more that match a search."`

	SubjectIDs []string `json:"subject_ids,omitempty" doc:"The affected schedules, awards, calls, raises, events, limits or scopes of an active alarm. Absent in the history."`

	Start           time.Time        `json:"start,omitzero"`
	End             time.Time        `json:"end,omitzero"`
	Acknowledgement *Acknowledgement `json:"acknowledgement,omitempty"`
	Revisions       []AlarmRevision  `json:"revisions,omitempty" doc:"In the history, the messages after the first."`
}

// AlarmRevision is the message of an alarm from Time on.
type AlarmRevision struct {
	Time    time.Time `json:"time"`
	Message string    `json:"message"`
}

// DescribeScope returns what the alarm affects, such as "regions north; sites clinic-7, clinic-8".
func (a Alarm) DescribeScope() string {
	var parts []string
	if len(a.NodeIDs) > 0 {
		parts = append(parts, "nodes "+strings.Trim(fmt.Sprint(a.NodeIDs), "[]"))
	}
	if len(a.Regions) > 0 {
		parts = append(parts, "regions "+strings.Join(a.Regions, ", "))
	}
	if len(a.SiteIDs) > 0 {
		parts = append(parts, "sites "+strings.Join(a.SiteIDs, ", "))
	}
	if omittedCount := a.SiteCount - len(a.SiteIDs); omittedCount > 0 {
		parts = append(parts, fmt.Sprint(omittedCount, " more sites"))
	}
	return cmp.Or(strings.Join(parts, "; "), "whole fleet")
}

// Acknowledgement states who handles an alarm.
type Acknowledgement struct {
	Time  time.Time `json:"time"`
	Actor string    `json:"actor" doc:"The token's name."`
	Note  string    `json:"note,omitempty"`
}

// AcknowledgementRequest is the body of Client.AcknowledgeAlarm.
type AcknowledgementRequest struct {
	Note string `json:"note,omitempty" maxLength:"200" pattern:"^\\P{C}*$" patternDescription:"one line of text"`
}

// AlarmList holds the active alarms, critical ones first.
type AlarmList struct {
	Time     time.Time `json:"time"`
	Alarms   []Alarm   `json:"alarms"`
	Coverage Coverage  `json:"coverage" doc:"Site alarms other than site_offline cover reachable sites only."`

	SupportedVersion uint32 `json:"supported_version" doc:"Highest cluster version of the leader's release. An earlier release omits it, and cannot raise upgrade_incomplete."`
}

// AlarmQuery selects alarms by their start. A zero field matches every alarm.
type AlarmQuery struct {
	From, To time.Time
	// Search is a substring of any value, in any case.
	Search    string
	Limit     int
	PageToken string
}

// AlarmPage is one page of open and ended alarms, newest first. Each has the message and scope of its start.
type AlarmPage struct {
	Alarms        []Alarm `json:"alarms"`
	NextPageToken string  `json:"next_page_token,omitempty"`
}

// ListAlarms returns the active alarms.
func (c *Client) ListAlarms(ctx context.Context) (AlarmList, error) {
	return getResource[AlarmList](ctx, c, "/v1/alarms", nil)
}

// ListAlarmHistory returns one page of the alarm history.
func (c *Client) ListAlarmHistory(ctx context.Context, query AlarmQuery) (AlarmPage, error) {
	return getResource[AlarmPage](ctx, c, "/v1/alarm-history", parameters{
		"from": query.From, "to": query.To, "search": query.Search, "limit": query.Limit, "page_token": query.PageToken,
	})
}

// AcknowledgeAlarm records that the owner of this client's token handles an open alarm.
func (c *Client) AcknowledgeAlarm(ctx context.Context, alarmID uint64, note string) (Change, error) {
	path := fmt.Sprintf("/v1/alarms/%d/acknowledgement", alarmID)
	return c.submitChange(ctx, http.MethodPost, path, AcknowledgementRequest{Note: note})
}
