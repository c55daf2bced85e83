package allowance

import (
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
)

// limitFinder lists the limits that contain a site, innermost first.
type limitFinder struct {
	// bySite holds the limits of single sites, and byScope all others.
	bySite  map[string][]int
	byScope map[scopetree.Scope][]int
	byPath  map[string][]int
}

func newLimitFinder(limits []SavedLimit) *limitFinder {
	finder := &limitFinder{
		bySite: make(map[string][]int, len(limits)), byScope: map[scopetree.Scope][]int{}, byPath: map[string][]int{},
	}
	for index, list := range allocateLists(len(limits)) {
		scope := limits[index].Scope
		if scope.SiteID == "" || scope != (scopetree.Scope{SiteID: scope.SiteID}) {
			finder.byScope[scope] = append(finder.byScope[scope], index)
			continue
		}
		if earlier, exists := finder.bySite[scope.SiteID]; exists {
			list = earlier
		}
		finder.bySite[scope.SiteID] = append(list, index)
	}
	return finder
}

func (f *limitFinder) listPathLimits(path string) []int {
	if len(f.byScope) == 0 {
		return nil
	}
	limits, exists := f.byPath[path]
	if !exists {
		for _, scope := range scopetree.ListEnclosing(path) {
			limits = append(limits, f.byScope[scope]...)
		}
		f.byPath[path] = limits
	}
	return limits
}

func (f *limitFinder) listSiteLimits(id, path string) []int {
	own, enclosing := f.bySite[id], f.listPathLimits(path)
	switch {
	case own == nil:
		return enclosing
	case enclosing == nil:
		return own
	default:
		return slices.Concat(own, enclosing)
	}
}

func (f *limitFinder) hasLimit(path string) bool { return f.listPathLimits(path) != nil }

func (f *limitFinder) countsDeparture(row *Row) bool {
	return slices.ContainsFunc(row.Departures, func(left Departure) bool { return f.hasLimit(left.Path) })
}
