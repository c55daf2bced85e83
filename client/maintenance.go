package client

import (
	"context"
	"net/http"
)

// ServiceState says whether an operator has taken a site out of service.
type ServiceState string

// Values of ServiceState. A site is ServiceOut only while it reports a measured rest, and starts no power.
const (
	ServiceIn       ServiceState = "in_service"
	ServiceDraining ServiceState = "draining"
	ServiceOut      ServiceState = "out_of_service"
)

// DrainCause says why a site is ServiceDraining.
type DrainCause string

// Values of DrainCause. With any but DrainHoldsShare, the site can already be edited or retired.
const (
	// DrainHoldsShare means that other sites have yet to replace its share, or a standby call has energy left there.
	DrainHoldsShare DrainCause = "holds_share"
	// DrainNoContact means that its battery cannot be measured, and may be running.
	DrainNoContact DrainCause = "no_contact"
	// DrainOldRelease means that its controller, or a voter, runs a release that lets the battery recharge.
	DrainOldRelease DrainCause = "old_release"
	// DrainNotAtRest means that its controller has not measured a rest, or has not saved the stop.
	DrainNotAtRest DrainCause = "not_at_rest"
)

// SiteEdit changes the registration of a site. A zero field keeps its value.
type SiteEdit struct {
	Region     string    `json:"region,omitempty" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"`
	Capacity   WattHours `json:"capacity_wh,omitempty" minimum:"1000" maximum:"1000000000000"`
	RatedPower Watts     `json:"rated_power_w,omitempty" minimum:"1" maximum:"1000000000000"`
	Group      *string   `json:"group,omitempty" maxLength:"259" doc:"Empty for no group. A new region without it also ends the group."`
	FreesSites bool      `json:"free_sites,omitempty" doc:"Permits a move that ends a stop or a limit for a site."`
}

// ServiceRequest is the body of Client.SetSiteService.
type ServiceRequest struct {
	IsInService bool `json:"in_service"`
}

// EditSite changes a site, which keeps its ID, floors and history. For a new region, a lower capacity or a lower
// power, the site must be out of service or never have connected.
func (c *Client) EditSite(ctx context.Context, siteID string, edit SiteEdit) (Change, error) {
	return c.submitChange(ctx, http.MethodPatch, getSitePath(siteID), edit)
}

// SetSiteService takes a site out of service, or returns it. The change is pending while the site is draining.
func (c *Client) SetSiteService(ctx context.Context, siteID string, isInService bool) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, getSitePath(siteID)+"/service", ServiceRequest{isInService})
}
