package tracking

import (
	"strings"

	"zephra.example/zephra/internal/protocol/units"
)

// ContainsPath reports whether the scope at the path outer has all sites of that at inner. The empty path is the fleet.
func ContainsPath(outer, inner string) bool {
	return outer == "" || strings.HasPrefix(inner, outer) && (len(inner) == len(outer) || inner[len(outer)] == '/')
}

// includes reports whether the scope has the sites at path.
func (s *Scope) includes(path string) bool { return ContainsPath(s.Region, path) }

func (s *Scope) overlaps(path string) bool { return s.includes(path) || ContainsPath(path, s.Region) }

// getParentPath returns "" for a region.
func getParentPath(path string) string { return path[:max(strings.LastIndexByte(path, '/'), 0)] }

// findByPath returns the value of the innermost scope that has the sites at path.
func findByPath[Value any](values map[string]Value, path string) Value {
	value, exists := values[path]
	if !exists && path != "" {
		return findByPath(values, getParentPath(path))
	}
	return value
}

// linkScopes sets the index, the ancestors and the children of each scope.
func (f *Fleet) linkScopes() {
	f.scopesByPath = map[string]*Scope{}
	for index, scope := range f.Scopes {
		scope.index, scope.ancestors, scope.children = index, nil, nil
		f.scopesByPath[scope.Region] = scope
	}
	for _, scope := range f.Scopes[fleetIndex+1:] {
		for outer := scope; outer.index != fleetIndex; scope.ancestors = append(scope.ancestors, outer) {
			outer = findByPath(f.scopesByPath, getParentPath(outer.Region))
		}
		scope.ancestors[0].children = append(scope.ancestors[0].children, scope)
	}
}

// ListChildren returns the outermost of the other scopes inside s.
func (s *Scope) ListChildren() []*Scope { return s.children }

// listInner returns the outermost of the other scopes inside s for which isSelected is true.
func (s *Scope) listInner(isSelected func(*Scope) bool) (selected []*Scope) {
	for _, child := range s.children {
		if isSelected(child) {
			selected = append(selected, child)
		} else {
			selected = append(selected, child.listInner(isSelected)...)
		}
	}
	return selected
}

// listActiveInner returns the outermost of the other scopes inside s that have a target at t.
func (s *Scope) listActiveInner(t units.Instant) []*Scope {
	return s.listInner(func(inner *Scope) bool { return inner.FindTarget(t).Kind == Active })
}

// FindOutermostActive returns the outermost scope with a target at t that includes s, or nil.
func (s *Scope) FindOutermostActive(t units.Instant) (outermost *Scope) {
	if s.FindTarget(t).Kind == Active {
		outermost = s
	}
	for _, outer := range s.ancestors {
		if outer.FindTarget(t).Kind == Active {
			outermost = outer
		}
	}
	return outermost
}

// findSteeringScope returns the innermost scope of site that has a target at t, or else the fleet.
func (f *Fleet) findSteeringScope(site *Site, t units.Instant) *Scope {
	scope := findByPath(f.scopesByPath, site.Region)
	for scope.index != fleetIndex && scope.FindTarget(t).Kind != Active {
		scope = scope.ancestors[0]
	}
	return scope
}
