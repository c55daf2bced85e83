package api

import (
	"context"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// SitePath is the path parameter that names a site.
type SitePath struct {
	SiteID string `path:"site_id" maxLength:"64"`
}

func (p *SitePath) findSite(view *round.View) (units.SiteIndex, error) {
	index, exists := view.State.FindSite(p.SiteID)
	if !exists {
		return 0, newRefusal(client.CodeNotFound, "site %q does not exist", p.SiteID)
	}
	return index, nil
}

func (s *Server) getSite(ctx context.Context, input *SitePath) (client.Site, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.Site, error) {
		index, err := input.findSite(view)
		if err != nil {
			return client.Site{}, err
		}
		return convertSite(view, index), nil
	})
}

type selectSitesInput struct {
	Region string `query:"region" maxLength:"259" doc:"A region or a group."`
	IsNew  bool   `query:"new" doc:"Only sites that have never enrolled or connected, and have no valid enrollment token."`
}

func (s *Server) selectSites(ctx context.Context, input *selectSitesInput) (client.SiteSelection, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.SiteSelection, error) {
		scope, err := findScope(view, input.Region)
		if err != nil {
			return client.SiteSelection{}, err
		}
		siteCount := len(view.State.Sites)
		selection := client.SiteSelection{
			SiteIDs:    make([]string, 0, siteCount),
			Capacities: make([]client.WattHours, 0, siteCount),
		}
		for index := range view.State.ListScopeSites(scope) {
			if view.State.Ledger.Rows[index].State != escrow.Retired && (!input.IsNew || isNewSite(view, index)) {
				selection.SiteIDs = append(selection.SiteIDs, view.State.Sites[index].ID)
				selection.Capacities = append(selection.Capacities, view.GetCapacity(index))
			}
		}
		return selection, nil
	})
}

func isNewSite(view *round.View, index units.SiteIndex) bool {
	credential := convertCredential(view.State.Credentials.Get(index))
	return getLeaseState(view, index) == client.LeaseNone && credential.State == "unenrolled" &&
		credential.TokenExpiresAt.Before(view.Time)
}

func getLeaseState(view *round.View, index units.SiteIndex) client.LeaseState {
	switch state := view.State.Ledger.Rows[index].State; {
	case state == escrow.NeverLeased:
		return client.LeaseNone
	case state == escrow.Expired:
		return client.LeaseExpired
	case state == escrow.Retired:
		return client.LeaseRetired
	case view.Records[index].IsReachable(view.Now):
		return client.LeaseLive
	default:
		return client.LeaseSilent
	}
}

// getReserveState keeps a confirmed reserve enforced when an expiry or a share change advances FloorsVersion.
func getReserveState(view *round.View, index units.SiteIndex) client.ChangeState {
	if view.GetSiteProgress(index, lease.Version{}) == round.ProgressEnforced {
		return client.StateEnforced
	}
	return client.ChangeState(view.GetSiteProgress(index, view.State.Ledger.Rows[index].FloorsVersion))
}

func convertSite(view *round.View, index units.SiteIndex) client.Site {
	site, row := &view.State.Sites[index], &view.State.Ledger.Rows[index]
	var nextGroup *string
	if site.IsChangingGroup() {
		nextGroup = new(view.State.GetGroupPath(site.NextGroup))
	}
	return client.Site{
		NextGroup:  nextGroup,
		Credential: convertCredential(view.State.Credentials.Get(index)),
		SiteSpec: client.SiteSpec{
			ID: site.ID, Region: view.State.Regions[row.Region], Capacity: view.GetCapacity(index),
			RatedPower: site.RatedPower, Group: view.State.GetGroupPath(site.Group),
			MakerMinimum: row.MakerMinimum, ClientReserve: row.ClientReserve,
		},
		RegisteredCapacity: row.Capacity,

		Weight:         site.Weight,
		Version:        client.Version(site.Version),
		Lease:          getLeaseState(view, index),
		ReserveState:   getReserveState(view, index),
		Service:        serviceStates[view.GetService(index)],
		DrainCause:     client.DrainCause(view.GetDrainCause(index)),
		RegularReserve: view.State.GetRegularReserve(index),
		ActiveBase:     row.ActiveBase,
		GrantedShare:   row.Granted,
		ConfirmedShare: row.Confirmed,
		Floor: min(
			view.State.GetFloors(index).Total(),
			view.GetCapacity(index),
		), // A share may have yet to move.
		Setpoint:   view.GetSetpoint(index),
		Conditions: presenter.ListSiteConditions(view, index, client.ConditionAny),
		Reading:    presenter.ConvertLiveReading(view, index),
		Controller: presenter.ConvertController(view, index),
	}
}
