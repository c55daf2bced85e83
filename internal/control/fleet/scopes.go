package fleet

import (
	"iter"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// maxTradedGroupCount bounds the groups with an open trade, and so the time of a round.
const maxTradedGroupCount = 500

// FindScope returns the scope index of a path, or scopetree.Fleet for "".
func (s *State) FindScope(path string) (int, *Refusal) {
	if path == "" {
		return scopetree.Fleet, nil
	}
	if number := s.groups.numbers[path]; number != 0 {
		return s.Groups[number-1].Scope, nil
	}
	if strings.Contains(path, "/") && s.HasGroups() {
		return 0, newRefusal(RefusedNotFound, "group %q does not exist", path)
	}
	scope := slices.Index(s.Regions, path)
	if scope < 0 {
		return 0, newRefusal(RefusedNotFound, "region %q does not exist", path)
	}
	return scope, nil
}

// findTradeScope is FindScope for a new trade.
func (s *State) findTradeScope(path string) (int, *Refusal) {
	scope, refusal := s.FindScope(path)
	if !scopetree.IsGroup(scope) {
		return scope, refusal
	}
	if zones := s.GetTradedZones(); len(zones.Add(scope).Groups) > maxTradedGroupCount {
		return 0, newRefusal(RefusedCapacity, "%d groups have open trades, which is the limit", len(zones.Groups))
	}
	return scope, nil
}

// GetTradedZones returns the partition with a zone for each group that has an open trade.
func (s *State) GetTradedZones() scopetree.Partition {
	var scopes []int
	for index := range s.Orders.Open {
		scopes = append(scopes, s.Orders.Open[index].Scope)
	}
	for index := range s.Schedules.Open {
		scopes = append(scopes, s.Schedules.Open[index].Scope)
	}
	for index := range s.Awards.Open {
		scopes = append(scopes, s.Awards.Open[index].Scope)
	}
	for index := range s.Signals {
		if !s.Signals[index].IsExpired {
			scopes = append(scopes, s.Signals[index].Scope)
		}
	}
	return scopetree.Partition{RegionCount: len(s.Regions)}.Add(scopes...)
}

// ScopeNames holds the names of all scopes. It stays valid without a lock on its state, because both lists only grow.
type ScopeNames struct {
	Regions []string
	Groups  []Group
}

// GetScopeNames returns the present names.
func (s *State) GetScopeNames() ScopeNames { return ScopeNames{s.Regions, s.Groups} }

// GetPath is the inverse of State.FindScope.
func (n ScopeNames) GetPath(scope int) string {
	switch {
	case scope == scopetree.Fleet:
		return ""
	case scopetree.IsGroup(scope):
		return n.Groups[scopetree.GetGroupNumber(scope)-1].Path
	default:
		return n.Regions[scope]
	}
}

// GetScopePath is the inverse of FindScope.
func (s *State) GetScopePath(scope int) string { return s.GetScopeNames().GetPath(scope) }

// GetSiteScope returns the index of the smallest scope with other sites that contains a site.
func (s *State) GetSiteScope(site units.SiteIndex) int {
	if len(s.Groups) > 0 && s.Sites[site].Group != 0 { // Without groups it reads no Site, which is large.
		return s.Groups[s.Sites[site].Group-1].Scope
	}
	return s.Ledger.Rows[site].Region
}

// GetPath returns the path of GetSiteScope.
func (s *State) GetPath(site units.SiteIndex) string { return s.GetScopePath(s.GetSiteScope(site)) }

// checkScope refuses a scope that does not exist, and a retired site, which no envelope reaches.
func (t *transaction) checkScope(scope scopetree.Scope) *Refusal {
	if scope.SiteID != "" {
		_, refusal := t.findActiveSite(scope.SiteID)
		return refusal
	}
	if _, refusal := t.FindScope(scope.Path); refusal == nil || strings.Contains(scope.Path, "/") {
		return refusal
	}
	if _, isSite := t.FindSite(scope.Path); isSite {
		return newRefusal(RefusedNotFound, "no region is named %q; the scope of that site is %s",
			scope.Path, scopetree.Scope{SiteID: scope.Path})
	}
	return newRefusal(RefusedNotFound, "no region is named %q", scope.Path)
}

// ListScopeSites returns the present sites of scope in ascending order, including the retired ones. For a group it
// visits no other site.
func (s *State) ListScopeSites(scope int) iter.Seq[units.SiteIndex] {
	if scopetree.IsGroup(scope) {
		return slices.Values(s.groups.sites[scopetree.GetGroupNumber(scope)-1])
	}
	return func(yield func(units.SiteIndex) bool) {
		for site := range units.SiteIndex(len(s.Sites)) {
			if (scope == scopetree.Fleet || scope == s.Ledger.Rows[site].Region) && !yield(site) {
				return
			}
		}
	}
}

// Overlaps reports whether scope has any of the sites under path.
func (s *State) Overlaps(scope scopetree.Scope, path string) bool {
	if scope.IsAdopted {
		return slices.ContainsFunc(s.Stops.AdoptedSites, func(site units.SiteIndex) bool {
			return scopetree.Scope{Path: path}.ContainsPath(s.GetPath(site))
		})
	}
	if site, isSite := s.FindSite(scope.SiteID); isSite {
		return scopetree.Scope{Path: path}.ContainsPath(s.GetPath(site))
	}
	if scope.ContainsPath(path) || scopetree.ContainsPath(path, scope.Path) {
		return true
	}
	return slices.ContainsFunc(s.groups.moving, func(site units.SiteIndex) bool {
		return s.GetPresence(site, scope) == PresenceArriving && scopetree.ContainsPath(path, s.GetPath(site))
	})
}
