package fleet

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// OperationSetGroups is the Operation of Change.SetGroups.
const OperationSetGroups Operation = "set_groups"

// Group is a scope inside a region (G1). The first site that names it or a group inside it creates it, and it is never
// removed, so that past trades keep their scope.
type Group struct {
	Path string
	// Scope is its index. See package scopetree.
	Scope int
}

// GroupUpdate moves a site within its region.
type GroupUpdate struct {
	Site string
	// Group is a path that may omit the region. It is empty for no group.
	Group string `json:",omitempty"`
}

// groupIndex is derived from State.Groups and Site.Group.
type groupIndex struct {
	numbers map[string]scopetree.GroupNumber
	// sites is indexed like State.Groups. Each element ascends, and includes the groups inside it and the retired sites.
	sites [][]units.SiteIndex
	// moving lists the sites with a pending move or Site.FormerPaths, and may still list one that has confirmed its
	// move. lost lists those with Site.IsLost. Both ascend.
	moving, lost []units.SiteIndex
	// isOutdated is set from a move until updateGroupIndex.
	isOutdated bool
}

// HasGroups reports whether a site may have a group.
func (s *State) HasGroups() bool { return s.isNewOrHasVersion6() }

// ResolveGroupPath returns the whole path of GroupUpdate.Group for a site of region, or region for no group. regions
// lists all regions.
func ResolveGroupPath(group, region string, regions []string) (string, *Refusal) {
	path := group
	switch first, _, _ := strings.Cut(group, "/"); {
	case group == "":
		return region, nil
	case first == region:
	case slices.Contains(regions, first):
		return "", newRefusal(RefusedInvalid, "group %.100q is in region %q, expected the site's region %q",
			group, first, region)
	default:
		path = region + "/" + group
	}
	if err := scopetree.ValidatePath(path); err != nil {
		return "", newRefusal(RefusedInvalid, "%v", err)
	}
	return path, nil
}

// checkGroupCount refuses paths if creating their groups would exceed the limit.
func (s *State) checkGroupCount(paths ...string) *Refusal {
	isNew := map[string]bool{}
	for _, path := range paths {
		for ; strings.Contains(path, "/") && s.groups.numbers[path] == 0; path = path[:strings.LastIndex(path, "/")] {
			isNew[path] = true
		}
	}
	if count := len(s.Groups) + len(isNew); count > scopetree.MaxGroupCount {
		return newRefusal(RefusedInvalid, "%d groups exceed the limit of %d", count, scopetree.MaxGroupCount)
	}
	return nil
}

// createGroup returns the scope of a checked path whose region exists. It adds the groups that are missing.
func (s *State) createGroup(path string) (scope int) {
	scope, refusal := s.FindScope(path)
	if refusal == nil {
		return scope
	}
	parent := s.createGroup(path[:strings.LastIndex(path, "/")])
	scope = scopetree.NewGroup(parent, scopetree.GroupNumber(len(s.Groups)+1))
	s.appendGroup(Group{Path: path, Scope: scope})
	return scope
}

func (s *State) appendGroup(group Group) {
	if s.groups.numbers == nil {
		s.groups.numbers = map[string]scopetree.GroupNumber{}
	}
	s.Groups, s.groups.sites = append(s.Groups, group), append(s.groups.sites, nil)
	s.groups.numbers[group.Path] = scopetree.GroupNumber(len(s.Groups))
}

// indexSite appends a site to the lists of its groups.
func (s *State) indexSite(site units.SiteIndex) {
	for scope := s.GetSiteScope(site); scopetree.IsGroup(scope); scope = scopetree.GetParent(scope) {
		sites := &s.groups.sites[scopetree.GetGroupNumber(scope)-1]
		*sites = append(*sites, site)
	}
}

// rebuildGroupIndex derives s.groups.
func (s *State) rebuildGroupIndex() {
	groups := s.Groups
	s.Groups, s.groups = groups[:0], groupIndex{}
	for _, group := range groups {
		s.appendGroup(group)
	}
	s.groups.isOutdated = true
	s.updateGroupIndex()
}

// updateGroupIndex follows the moves of one request or round, so that they share one pass over the sites.
func (s *State) updateGroupIndex() {
	if !s.groups.isOutdated {
		return
	}
	s.groups.isOutdated, s.groups.moving, s.groups.lost = false, nil, nil
	for index, sites := range s.groups.sites {
		s.groups.sites[index] = sites[:0]
	}
	for site := range units.SiteIndex(len(s.Sites)) {
		if s.Sites[site].Group != 0 {
			s.indexSite(site)
		}
		if s.Sites[site].IsChangingGroup() || len(s.Sites[site].FormerPaths) > 0 {
			s.groups.moving = append(s.groups.moving, site)
		}
		if s.Sites[site].IsLost {
			s.groups.lost = append(s.groups.lost, site)
		}
	}
}

// setGroups moves all sites of change.SetGroups, or none.
func (t *transaction) setGroups(change *Change, result *Result) *Refusal {
	updates := change.SetGroups
	if refusal := checkUniqueSites(updates, func(u GroupUpdate) string { return u.Site }); refusal != nil {
		return refusal
	}
	sites, paths := make([]units.SiteIndex, len(updates)), make([]string, len(updates))
	for position, update := range updates {
		site, refusal := t.findActiveSite(update.Site)
		if refusal != nil {
			return refusal
		}
		sites[position] = site
		paths[position], refusal = ResolveGroupPath(update.Group, t.Regions[t.Ledger.Rows[site].Region], t.Regions)
		if refusal != nil {
			return newRefusal(refusal.Code, "site %q: %s", update.Site, refusal.Reason)
		}
	}
	if refusal := cmp.Or(t.checkGroupCount(paths...), t.checkFreedSites(change, sites, paths)); refusal != nil {
		return refusal
	}
	for position, site := range sites {
		t.startGroupMove(site, paths[position])
	}
	t.applyStartedGroupMoves(sites)
	result.Sites = sites
	return nil
}

// applyStartedGroupMoves follows startGroupMove for registered sites. The stops of a site's next group apply at once.
func (t *transaction) applyStartedGroupMoves(sites []units.SiteIndex) {
	t.groups.isOutdated = len(t.Groups) > 0
	t.changesLimitedSites = t.changesLimitedSites || t.TracksPresence()
	t.finishGroupMoves(slices.Values(sites), false)
	t.updateGroupIndex()
	t.applyStops(slices.Values(sites))
}

// GetNextScope returns the result of GetSiteScope after the site's pending move, if it has one.
func (s *State) GetNextScope(site units.SiteIndex) int {
	if len(s.Groups) > 0 && s.Sites[site].NextGroup != 0 {
		return s.Groups[s.Sites[site].NextGroup-1].Scope
	}
	return s.Ledger.Rows[site].Region
}

// getNextPath returns the path of GetNextScope.
func (s *State) getNextPath(site units.SiteIndex) string { return s.GetScopePath(s.GetNextScope(site)) }

// startGroupMove sets the NextGroup of a site to a checked path of its region.
func (t *transaction) startGroupMove(site units.SiteIndex, path string) {
	t.Sites[site].IsArrivalReleased = false
	t.Sites[site].NextGroup = scopetree.GetGroupNumber(t.createGroup(path))
}

// IsChangingGroup reports whether the site has yet to reach the group that an operator has set.
func (s *Site) IsChangingGroup() bool { return s.NextGroup != s.Group }

// canChangeGroup reports whether a site follows no timetable for its group that the leader cannot replace at once.
// A silent site stays in its group until its lease has surely expired, or until it is renewed (G1). A site
// stays for as long as it has an offline part, which would count in the other group, and can outlast its trade.
func (t *transaction) canChangeGroup(site units.SiteIndex, isRenewed bool) bool {
	if t.Offline.FindPart(site) != nil {
		from, to := t.GetSiteScope(site), t.GetNextScope(site)
		if t.TracksPresence() || slices.ContainsFunc(t.Schedules.Open, func(open Schedule) bool {
			return open.OfflineDuration != 0 &&
				scopetree.Contains(open.Scope, from) != scopetree.Contains(open.Scope, to)
		}) {
			return false
		}
	}
	return isRenewed || t.Ledger.Rows[site].State != escrow.Leased
}

// finishGroupMoves moves those of sites to their NextGroup that can change it.
func (t *transaction) finishGroupMoves(sites iter.Seq[units.SiteIndex], isRenewed bool) {
	var moved []units.SiteIndex
	for site := range sites {
		if t.Sites[site].IsChangingGroup() && t.canChangeGroup(site, isRenewed) {
			t.recordFormerScope(site)
			t.finishGroupMove(site)
			moved = append(moved, site)
		}
	}
	if len(moved) > 0 {
		t.updateGroupIndex()
		t.applyStops(slices.Values(moved))
		if len(t.Economics.GroupPrices) > 0 {
			t.invalidatePlans()
		}
		t.Schedules.Revision++ // A verdict that is in flight has counted these sites in their former groups (D4).
	}
}

// finishGroupMove is the only function that changes the group of a registered site.
func (t *transaction) finishGroupMove(site units.SiteIndex) {
	t.groups.isOutdated = true
	t.Sites[site].Group, t.effect.Moved = t.Sites[site].NextGroup, append(t.effect.Moved, site)
	t.issueEnvelope(site)
}

// applyDueGroupMoves moves the sites that the command has renewed or expired, or whose offline parts it
// has released.
func (t *transaction) applyDueGroupMoves() {
	if len(t.Groups) > 0 {
		t.finishGroupMoves(t.command.Renewals.ListSites(), true)
		t.finishGroupMoves(t.command.Expiries.ListSites(), false)
		t.finishGroupMoves(slices.Values(t.command.OfflineReleases), false)
	}
}

// readGroups returns the updates that restore the requested groups of the sites of updates.
func (s *State) readGroups(updates []GroupUpdate) (previous []GroupUpdate) {
	for _, update := range updates {
		if site, exists := s.FindSite(update.Site); exists {
			previous = append(previous, GroupUpdate{Site: update.Site, Group: s.GetGroupPath(s.Sites[site].NextGroup)})
		}
	}
	return previous
}

// GetGroupPath returns "" for the number zero.
func (s *State) GetGroupPath(number scopetree.GroupNumber) string {
	if number == 0 {
		return ""
	}
	return s.Groups[number-1].Path
}
