package fleet

import (
	"iter"
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// GetPath returns the path of the smallest scope with other sites that contains a site.
func (s *State) GetPath(site units.SiteIndex) string { return s.Regions[s.Ledger.Rows[site].Region] }

// checkScope refuses a scope that does not exist, and a retired site, which no envelope reaches.
func (t *transaction) checkScope(scope scopetree.Scope) *Refusal {
	if scope.SiteID != "" {
		_, refusal := t.findActiveSite(scope.SiteID)
		return refusal
	}
	if scope.Path == "" || slices.Contains(t.Regions, scope.Path) {
		return nil
	}
	if _, isSite := t.FindSite(scope.Path); isSite {
		return newRefusal(RefusedNotFound, "no region is named %q; the scope of that site is %s",
			scope.Path, scopetree.Scope{SiteID: scope.Path})
	}
	return newRefusal(RefusedNotFound, "no region is named %q", scope.Path)
}

// ListSitesIn returns the sites of scope in ascending order, including the retired ones.
func (s *State) ListSitesIn(scope scopetree.Scope) iter.Seq[units.SiteIndex] {
	if scope.IsAdopted {
		return slices.Values(s.Stops.AdoptedSites)
	}
	return func(yield func(units.SiteIndex) bool) {
		if scope.SiteID != "" {
			if site, exists := s.FindSite(scope.SiteID); exists {
				yield(site)
			}
			return
		}
		isInScope := make([]bool, len(s.Regions))
		for region, name := range s.Regions {
			isInScope[region] = scope.ContainsPath(name)
		}
		for site := range units.SiteIndex(len(s.Sites)) {
			if isInScope[s.Ledger.Rows[site].Region] && !yield(site) {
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
		scope = scopetree.Scope{Path: s.GetPath(site)}
	}
	return scope.ContainsPath(path) || scopetree.Scope{Path: path}.ContainsPath(scope.Path)
}
