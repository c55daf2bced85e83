package fleet

import (
	"fmt"
	"iter"
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// FreeSitesHint ends the refusal of a change that lacks Change.FreesSites.
const FreeSitesHint = "if that is intended, send a new request with free_sites (--free-sites)"

// RefusesFreeingSites reports whether a change that takes a site out of a stop or a limit needs Change.FreesSites.
func (s *State) RefusesFreeingSites() bool { return s.HasCurrentVersion() }

// checkFreedSites refuses moves of sites to paths that end a stop or a limit for any of them, unless change states that
// intent (G1).
func (s *State) checkFreedSites(change *Change, sites []units.SiteIndex, paths []string) *Refusal {
	if change.FreesSites || !s.RefusesFreeingSites() {
		return nil
	}
	restrictions := map[scopetree.Scope]string{}
	for index := range s.Limits.Limits {
		restrictions[s.Limits.Limits[index].Scope] = "limit " + s.Limits.Limits[index].Name
	}
	for _, stop := range s.Stops.Open {
		restrictions[stop.Scope] = fmt.Sprint("stop ", stop.ID)
	}
	for position := 0; position < len(sites) && len(restrictions) > 0; position++ {
		for _, scope := range scopetree.ListEnclosing(s.getNextPath(sites[position])) {
			if name, exists := restrictions[scope]; exists && !scope.ContainsPath(paths[position]) {
				return newRefusal(RefusedConflict, "the move to %s frees site %q from %s (%s); %s",
					paths[position], s.Sites[sites[position]].ID, name, scope, FreeSitesHint)
			}
		}
	}
	return nil
}

// CoversScope reports whether outer has every site of inner, also after the pending moves.
func (s *State) CoversScope(outer, inner scopetree.Scope) bool {
	path := inner.Path
	if site, exists := s.FindSite(inner.SiteID); exists {
		path = s.getNextPath(site)
	}
	return outer == inner || outer.ContainsPath(path)
}

// checkLimitReplacement refuses a change.SetLimit that lacks a part of the scope of saved, or one of its directions,
// unless change states that intent.
func (s *State) checkLimitReplacement(change *Change, saved *allowance.Limit) *Refusal {
	next := change.SetLimit
	if change.FreesSites || !s.RefusesFreeingSites() {
		return nil
	}
	if !s.CoversScope(next.Scope, saved.Scope) {
		return newRefusal(RefusedConflict, "limit %s is in force on %s, and the scope %s frees sites from it; "+
			"use another name or, %s", saved.Name, saved.Scope, next.Scope, FreeSitesHint)
	}
	for direction, isLimited := range saved.ListLimitedDirections() {
		if isLimited && !next.ListLimitedDirections()[direction] {
			return newRefusal(RefusedConflict, "limit %s bounds the %s of %s, and the request omits that direction; %s",
				saved.Name, allowance.DirectionNames[direction], saved.Scope, FreeSitesHint)
		}
	}
	return nil
}

// SavesFreedScopes reports whether the result of a resumption, or of a limit's removal, names its sites.
func (s *State) SavesFreedScopes() bool { return s.hasVersion7() }

// recordFreedScope precedes the end of a stop or a limit of scope.
func (s *State) recordFreedScope(scope scopetree.Scope, result *Result) {
	switch {
	case !s.SavesFreedScopes():
	case scope.IsAdopted:
		result.Sites = slices.Clone(s.Stops.AdoptedSites)
	default:
		result.FreedScope = scope
	}
}

// ListFreedSites returns the sites that a resumption, or a limit's removal, concerns. For a result from before
// SavesFreedScopes, those are all.
func (s *State) ListFreedSites(result *Result) iter.Seq[units.SiteIndex] {
	if len(result.Sites) > 0 {
		return slices.Values(result.Sites)
	}
	return s.ListPossibleSites(result.FreedScope)
}
