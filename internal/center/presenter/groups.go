package presenter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// maxNamedGroupCount is the number of new groups that a warning names.
const maxNamedGroupCount = 10

// ListGroups returns the groups in scope.
func ListGroups(view *round.View, scope int) client.GroupList {
	state, groups := view.State, []client.Group{}
	for _, saved := range state.Groups {
		if !scopetree.Contains(scope, saved.Scope) {
			continue
		}
		group := client.Group{Path: saved.Path}
		for index := range state.ListScopeSites(saved.Scope) {
			if state.Ledger.Rows[index].State == escrow.Retired {
				continue
			}
			site := &state.Sites[index]
			group.SiteCount++
			group.Capacity += view.GetCapacity(index)
			group.RatedPower += site.RatedPower
			if site.NextGroup == 0 || !scopetree.Contains(saved.Scope, state.Groups[site.NextGroup-1].Scope) {
				group.LeavingCount++
			}
		}
		groups = append(groups, group)
	}
	slices.SortFunc(groups, func(a, b client.Group) int { return cmp.Compare(a.Path, b.Path) })
	return client.GroupList{Groups: groups}
}

// GetScopeStatus returns the status of a region or a group.
func GetScopeStatus(view *round.View, scope int) client.ScopeStatus {
	summary := summarizeFleet(view)
	convert := func(scope int) client.Region {
		return client.Region{Name: summary.names.GetPath(scope), Totals: summary.summarizeScope(view, scope).Totals}
	}
	status := client.ScopeStatus{Scope: convert(scope), Children: []client.Region{}, Claims: []client.Claim{}}
	for _, group := range view.State.Groups {
		if scopetree.GetParent(group.Scope) == scope {
			status.Children = append(status.Children, convert(group.Scope))
		}
	}
	slices.SortFunc(status.Children, func(a, b client.Region) int { return cmp.Compare(a.Name, b.Name) })
	for _, claim := range listActiveClaims(view) {
		if other, _ := view.State.FindScope(claim.Region); scopetree.Overlaps(scope, other) {
			status.Claims = append(status.Claims, claim)
		}
	}
	return status
}

// DescribeGroupUpdates names the groups that updates would create, the open raises whose group a site would join, and
// the stops that a site would join or leave.
func DescribeGroupUpdates(state *fleet.State, updates []fleet.GroupUpdate) (warnings []string) {
	isNew, isJoined := map[string]bool{}, map[fleet.RaiseID]bool{}
	nextPaths := map[units.SiteIndex]string{}
	for _, update := range updates {
		site, exists := state.FindSite(update.Site)
		if !exists {
			continue
		}
		path, _ := fleet.ResolveGroupPath(update.Group, state.Regions[state.Ledger.Rows[site].Region], state.Regions)
		nextPaths[site] = path
		if _, refusal := state.FindScope(path); refusal != nil {
			isNew[path] = true
		}
		for index := range state.Raises.Open {
			raise := &state.Raises.Open[index]
			if !raise.HasEnded && strings.Contains(raise.Region, "/") &&
				scopetree.ContainsPath(
					raise.Region,
					path,
				) && !scopetree.ContainsPath(raise.Region, state.GetPath(site)) {
				isJoined[raise.ID] = true
			}
		}
	}
	if paths := slices.Sorted(maps.Keys(isNew)); len(paths) > maxNamedGroupCount {
		warnings = append(warnings, fmt.Sprintf("%d groups are new, such as %s", len(paths), paths[0]))
	} else if len(paths) > 0 {
		warnings = append(warnings, "new groups: "+strings.Join(paths, ", "))
	}
	for _, id := range slices.Sorted(maps.Keys(isJoined)) {
		warnings = append(warnings, DescribeLateJoin(id))
	}
	return append(warnings, describeChangedStops(state, nextPaths)...)
}

// describeChangedStops names the stops of groups that sites leave or join by moving to nextPaths.
func describeChangedStops(state *fleet.State, nextPaths map[units.SiteIndex]string) (warnings []string) {
	for _, stop := range state.Stops.Open {
		if !strings.Contains(stop.Scope.Path, "/") {
			continue
		}
		stopped := slices.Collect(state.ListSitesIn(stop.Scope))
		var hasLeavingSite, hasJoiningSite bool
		for site, path := range nextPaths {
			_, isStopped := slices.BinarySearch(stopped, site)
			willBeStopped := stop.Scope.ContainsPath(path)
			hasLeavingSite = hasLeavingSite || isStopped && !willBeStopped
			hasJoiningSite = hasJoiningSite || !isStopped && willBeStopped
		}
		if hasLeavingSite {
			warnings = append(
				warnings,
				fmt.Sprintf("stop %d (%s) ends for the sites that leave it", stop.ID, stop.Scope),
			)
		}
		if hasJoiningSite {
			warnings = append(warnings,
				fmt.Sprintf("stop %d (%s) sets the sites that join it to 0 W", stop.ID, stop.Scope))
		}
	}
	return warnings
}

// DescribeLateJoin is the warning for a site that joins the scope of an open raise.
func DescribeLateJoin(id fleet.RaiseID) string {
	return fmt.Sprintf(
		"raise %d covers only the sites that it had at its start; start another raise for a later site",
		id,
	)
}
