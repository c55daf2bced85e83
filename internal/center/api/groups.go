package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/importer/siteimport"
)

func (s *Server) registerGroups(api huma.API) {
	registerOperation(api, http.MethodGet, "/v1/groups", "list-groups", "Groups and their sizes", s.listGroups)
	registerOperation(api, http.MethodGet, "/v1/scope-status", "get-scope-status",
		"Totals and claims of a region or a group", s.getScopeStatus)
	registerOperation(api, http.MethodPost, "/v1/group-assignments", "set-groups",
		"Move sites between groups, all or none", s.setGroups)
	registerOperation(api, http.MethodPost, "/v1/group-imports", "import-groups",
		"Move the sites of a CSV file between groups, all or none", s.importGroups)
}

// findScope returns the index of the region or group at path, or that of the fleet if path is empty.
func findScope(view *round.View, path string) (int, error) {
	scope, refusal := view.State.FindScope(path)
	if refusal != nil {
		return scope, newRefusal(client.Code(refusal.Code), "%s", refusal.Reason)
	}
	return scope, nil
}

type listGroupsInput struct {
	Scope string `query:"scope" maxLength:"259" doc:"A region or a group. Empty for the whole fleet."`
}

func (s *Server) listGroups(ctx context.Context, input *listGroupsInput) (client.GroupList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.GroupList, error) {
		scope, err := findScope(view, input.Scope)
		if err != nil {
			return client.GroupList{}, err
		}
		return presenter.ListGroups(view, scope), nil
	})
}

type scopeStatusInput struct {
	Scope string `query:"scope" required:"true" minLength:"1" maxLength:"259" doc:"A region or a group."`
}

func (s *Server) getScopeStatus(ctx context.Context, input *scopeStatusInput) (client.ScopeStatus, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.ScopeStatus, error) {
		scope, err := findScope(view, input.Scope)
		if err != nil {
			return client.ScopeStatus{}, err
		}
		return presenter.GetScopeStatus(view, scope), nil
	})
}

func (s *Server) setGroups(
	ctx context.Context, input *changeInput[client.GroupAssignmentsRequest],
) (client.Change, error) {
	updates := presenter.ConvertAll(input.Body.Sites, func(site client.GroupAssignment) fleet.GroupUpdate {
		return fleet.GroupUpdate{Site: site.SiteID, Group: site.Group}
	})
	return s.submitChange(ctx, fleet.Change{Key: input.Key, SetGroups: updates, FreesSites: input.Body.FreesSites})
}

func (s *Server) importGroups(
	ctx context.Context, input *changeInput[client.GroupImportRequest],
) (client.Change, error) {
	file, err := siteimport.ParseGroupFile(input.Body.CSV)
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	actor, _ := ctx.Value(actorKey{}).(string)
	updates, err := readCommittedFleetView(ctx, s.backend, func(view *round.View) ([]fleet.GroupUpdate, error) {
		isRetry := view.State.Results.FindForActor(actor, input.Key) != nil // Its sites may have changed since (R3).
		updates, err := file.ListGroupUpdates(view.State)
		if err != nil && !isRetry {
			return nil, newFinalRefusal(client.CodeInvalid, "%v", err)
		}
		return updates, nil
	})
	if err != nil {
		return client.Change{}, err
	}
	change, err := s.submitChange(ctx,
		fleet.Change{Key: input.Key, SetGroups: updates, FreesSites: input.Body.FreesSites})
	change.Warnings = append(change.Warnings, file.Warnings...)
	return change, err
}

// checkGroupSupport refuses a change that names a group, or restricts a token, while a voter would ignore that.
func checkGroupSupport(state *fleet.State, usesGroups bool) error {
	if usesGroups && !state.HasGroups() {
		return newFinalRefusal(client.CodeConflict,
			"groups and restricted tokens are refused until every voter is upgraded")
	}
	return nil
}

// checkGroupUpdates refuses a misspelled group and names the new ones, because no group is ever removed.
func checkGroupUpdates(view *round.View, updates []fleet.GroupUpdate) (warnings []string, _ error) {
	state := view.State
	sites := make([]fleet.SiteDefinition, 0, len(updates))
	for _, update := range updates {
		if site, exists := state.FindSite(update.Site); exists {
			region := state.Regions[state.Ledger.Rows[site].Region]
			sites = append(sites, fleet.SiteDefinition{ID: update.Site, Region: region, Group: update.Group})
		}
	}
	err := cmp.Or(checkGroupSupport(state, true), checkGroupSpellings(state, sites))
	return presenter.DescribeGroupUpdates(state, updates), err
}

// checkGroupSpellings refuses a site whose group is invalid, or is another spelling of a group or a region.
func checkGroupSpellings(state *fleet.State, sites []fleet.SiteDefinition) error {
	spellings := siteimport.NewGroupSpellings(state)
	for _, site := range sites {
		if err := spellings.AddGroup(site.Group, site.Region, state.Regions); err != nil {
			return newFinalRefusal(client.CodeInvalid, "site %q: %v", site.ID, err)
		}
	}
	return nil
}
