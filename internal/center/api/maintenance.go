package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
)

var serviceStates = []client.ServiceState{
	escrow.InService: client.ServiceIn, escrow.Draining: client.ServiceDraining, escrow.OutOfService: client.ServiceOut,
}

type siteChangeInput[Body any] struct {
	ChangeHeaders
	SitePath
	Body Body
}

func (s *Server) registerMaintenance(api huma.API) {
	const path = "/v1/sites/{site_id}"
	registerOperation(api, http.MethodPatch, path, "edit-site", "Change capacity, power, region or group", s.editSite)
	registerOperation(api, http.MethodPut, path+"/service", "set-site-service",
		"Take a site out of service, or return it", s.setService)
}

func (s *Server) editSite(ctx context.Context, input *siteChangeInput[client.SiteEdit]) (client.Change, error) {
	body := input.Body
	if body == (client.SiteEdit{FreesSites: body.FreesSites}) {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "the edit sets no region, group, capacity or power")
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, FreesSites: body.FreesSites, EditSite: &fleet.SiteEdit{
		Site: input.SiteID, Region: body.Region, Capacity: body.Capacity, RatedPower: body.RatedPower,
		Group: body.Group,
	}})
}

func (s *Server) setService(ctx context.Context, input *siteChangeInput[client.ServiceRequest]) (client.Change, error) {
	update := &fleet.ServiceUpdate{Site: input.SiteID, IsInService: input.Body.IsInService}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, SetService: update})
}
