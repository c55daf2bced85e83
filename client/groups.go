package client

import (
	"context"
	"net/http"
)

// GroupAssignment moves one site within its region.
type GroupAssignment struct {
	SiteID string `json:"site_id" maxLength:"64"`
	Group  string `json:"group" maxLength:"259" doc:"A path such as north/node-11, which may omit the region. Empty for no group."`
}

// GroupAssignmentsRequest is the body of Client.SubmitGroupAssignments.
type GroupAssignmentsRequest struct {
	Sites      []GroupAssignment `json:"sites" minItems:"1" maxItems:"100000" nullable:"false"`
	FreesSites bool              `json:"free_sites,omitempty" doc:"Permits a move that ends a stop or a limit for a site."`
}

// GroupImportRequest is the body of Client.SubmitGroupImport.
type GroupImportRequest struct {
	ImportRequest
	FreesSites bool `json:"free_sites,omitempty" doc:"Permits a move that ends a stop or a limit for a site."`
}

// Group holds the sums over the unretired sites of a group, including those of the groups inside it.
type Group struct {
	Path       string    `json:"path"`
	SiteCount  int       `json:"site_count"`
	Capacity   WattHours `json:"capacity_wh"`
	RatedPower Watts     `json:"rated_power_w"`
	// LeavingCount counts the sites that are to move out of the group, and have yet to.
	LeavingCount int `json:"leaving_count" doc:"Sites whose move out of the group is pending."`
}

// GroupList is sorted by path.
type GroupList struct {
	Groups []Group `json:"groups"`
}

// ScopeStatus is the present state of a region or a group.
type ScopeStatus struct {
	Scope    Region   `json:"scope"`
	Children []Region `json:"children" doc:"The groups directly inside the scope."`
	Claims   []Claim  `json:"claims" doc:"The present claims on power that include any of its sites."`
}

// SetGroups moves up to 100,000 sites, which stay in service: all of them or none. The change is pending while a silent
// site may still follow the timetable of its former group. A move out of a stop or a limit is refused.
func (c *Client) SetGroups(ctx context.Context, sites []GroupAssignment) (Change, error) {
	return c.SubmitGroupAssignments(ctx, GroupAssignmentsRequest{Sites: sites})
}

// SubmitGroupAssignments is SetGroups with every field of the request.
func (c *Client) SubmitGroupAssignments(ctx context.Context, request GroupAssignmentsRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/group-assignments", request)
}

// ImportGroups is SetGroups for a CSV file with the columns site_id and group. A refusal names rows and columns.
func (c *Client) ImportGroups(ctx context.Context, csv []byte) (Change, error) {
	return c.SubmitGroupImport(ctx, GroupImportRequest{ImportRequest: ImportRequest{CSV: csv}})
}

// SubmitGroupImport is ImportGroups with every field of the request.
func (c *Client) SubmitGroupImport(ctx context.Context, request GroupImportRequest) (Change, error) {
	return c.submitChange(ctx, http.MethodPost, "/v1/group-imports", request)
}

// ListGroups returns the groups in scope, or all if scope is empty.
func (c *Client) ListGroups(ctx context.Context, scope string) (GroupList, error) {
	return getResource[GroupList](ctx, c, "/v1/groups", parameters{"scope": scope})
}

// GetScopeStatus returns the totals of a region or a group.
func (c *Client) GetScopeStatus(ctx context.Context, scope string) (ScopeStatus, error) {
	return getResource[ScopeStatus](ctx, c, "/v1/scope-status", parameters{"scope": scope})
}
