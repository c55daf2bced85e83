package client

import (
	"context"
	"net/http"
)

// ServiceState says whether an operator has taken a site out of service.
type ServiceState string

// Values of ServiceState. A site is draining until other sites have replaced its share.
const (
	ServiceIn       ServiceState = "in_service"
	ServiceDraining ServiceState = "draining"
	ServiceOut      ServiceState = "out_of_service"
)

// SiteEdit changes the registration of a site. A zero field keeps its value.
type SiteEdit struct {
	Region     string    `json:"region,omitempty" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"`
	Capacity   WattHours `json:"capacity_wh,omitempty" minimum:"1000" maximum:"1000000000000"`
	RatedPower Watts     `json:"rated_power_w,omitempty" minimum:"1" maximum:"1000000000000"`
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

// SetSiteService takes a site out of service, or returns it. The change is pending while the site's share moves.
func (c *Client) SetSiteService(ctx context.Context, siteID string, isInService bool) (Change, error) {
	return c.submitChange(ctx, http.MethodPut, getSitePath(siteID)+"/service", ServiceRequest{isInService})
}
