package api

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"zephra.example/zephra/client"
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

// maxLaterPageCount bounds the pages that a client requests in vain when the matches change.
const maxLaterPageCount = 11

type listSitesInput struct {
	Search string            `query:"search" maxLength:"64" doc:"Substring of the site ID, in any case."`
	Region string            `query:"region" maxLength:"64"`
	Lease  client.LeaseState `query:"lease" enum:"none,live,silent,expired,retired" doc:"If absent, all but retired sites match."`
	Limit  int               `query:"limit" default:"100" minimum:"1" maximum:"10000"`
	// PageToken is the index of the page's first site. Indexes are never reused, so it is valid on every node.
	PageToken string `query:"page_token" pattern:"^[0-9]{1,9}$" default:"0" doc:"next_page_token of the previous page."`
}

func (s *Server) listSites(ctx context.Context, input *listSitesInput) (client.SitePage, error) {
	firstIndex, _ := strconv.Atoi(input.PageToken) // The pattern admits only numbers.
	search := strings.ToLower(input.Search)
	permittedSites := s.listPermittedSites(ctx)
	page := client.SitePage{Sites: make([]client.Site, 0, input.Limit)}
	return readAppliedView(s.backend, func(view *round.View) (client.SitePage, error) {
		region, err := findRegion(view, input.Region)
		if err != nil {
			return page, err
		}
		laterCount := 0 // The matches after the first site of the next page.
		for index := range view.State.Sites {
			row := &view.State.Ledger.Rows[index]
			_, isListed := slices.BinarySearch(permittedSites, units.SiteIndex(index))
			if permittedSites != nil && !isListed || region >= 0 && row.Region != region ||
				input.Lease == "" && row.State == escrow.Retired ||
				input.Lease != "" && input.Lease != getLeaseState(view, units.SiteIndex(index)) ||
				search != "" && !strings.Contains(strings.ToLower(view.State.Sites[index].ID), search) {
				continue
			}
			page.MatchCount++
			switch {
			case index < firstIndex:
			case len(page.Sites) < input.Limit:
				page.Sites = append(page.Sites, convertSite(view, units.SiteIndex(index)))
			case page.NextPageToken == "":
				page.NextPageToken = strconv.Itoa(index)
			case len(page.LaterPageTokens) < maxLaterPageCount:
				if laterCount++; laterCount%input.Limit == 0 {
					page.LaterPageTokens = append(page.LaterPageTokens, strconv.Itoa(index))
				}
			}
		}
		return page, nil
	})
}

// findRegion returns the index of the region called name, or -1 if name is empty.
func findRegion(view *round.View, name string) (int, error) {
	region := slices.Index(view.State.Regions, name)
	if name != "" && region < 0 {
		return region, newRefusal(client.CodeNotFound, "region %q does not exist", name)
	}
	return region, nil
}

type selectSitesInput struct {
	Region string `query:"region" maxLength:"64"`
	IsNew  bool   `query:"new" doc:"Only sites that have never enrolled or connected, and have no valid enrollment token."`
}

func (s *Server) selectSites(ctx context.Context, input *selectSitesInput) (client.SiteSelection, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.SiteSelection, error) {
		region, err := findRegion(view, input.Region)
		if err != nil {
			return client.SiteSelection{}, err
		}
		siteCount := len(view.State.Sites)
		selection := client.SiteSelection{SiteIDs: make([]string, 0, siteCount), Capacities: make([]client.WattHours, 0, siteCount)}
		for index := range units.SiteIndex(siteCount) {
			row := &view.State.Ledger.Rows[index]
			if (region < 0 || row.Region == region) && row.State != escrow.Retired && (!input.IsNew || isNewSite(view, index)) {
				selection.SiteIDs, selection.Capacities = append(selection.SiteIDs, view.State.Sites[index].ID), append(selection.Capacities, row.Capacity)
			}
		}
		return selection, nil
	})
}

func isNewSite(view *round.View, index units.SiteIndex) bool {
	credential := convertCredential(view.State.GetCredential(index))
	return getLeaseState(view, index) == client.LeaseNone && credential.State == "unenrolled" && credential.TokenExpiresAt.Before(view.Time)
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
	return client.Site{
		Credential: convertCredential(view.State.GetCredential(index)),
		SiteSpec: client.SiteSpec{
			ID: site.ID, Region: view.State.Regions[row.Region], Capacity: row.Capacity, RatedPower: site.RatedPower,
			MakerMinimum: row.MakerMinimum, ClientReserve: row.ClientReserve,
		},
		Weight:         site.Weight,
		Version:        client.Version(site.Version),
		Lease:          getLeaseState(view, index),
		ReserveState:   getReserveState(view, index),
		ActiveBase:     row.ActiveBase,
		GrantedShare:   row.Granted,
		ConfirmedShare: row.Confirmed,
		Floor:          view.State.GetFloors(index).Total(),
		Setpoint:       site.Setpoint,
		Reading:        convertLiveReading(view, index),
	}
}
