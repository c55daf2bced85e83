package api

import (
	"cmp"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/importer/series"
)

// resolveLimitFileScope is resolveFileScopes for a limit file, which may also name a site, or a group without its region.
func (s *Server) resolveLimitFileScope(file *series.Limits) (scope string, notes []string, err error) {
	var siteScope string
	var cells []string
	paths := s.listScopePaths()
	s.backend.ReadApplied(func(view *round.View) {
		for _, cell := range file.Scopes {
			id := strings.TrimPrefix(cell, "site:")
			switch _, isSite := view.State.FindSite(id); {
			case cell == file.Group:
			case isSite && matchRegion(paths, cell) == "":
				siteScope = "site:" + id
			default:
				cells = append(cells, cell)
			}
		}
	})
	if scope, notes, err = s.resolveFileScopes(cells); err == nil && file.Group != "" {
		scope, err = resolveFileGroup(paths, scope, file.Group)
	}
	return cmp.Or(siteScope, scope), notes, err
}

// resolveFileGroup returns the one of paths that group names inside the scope outer, which may be empty.
func resolveFileGroup(paths []string, outer, group string) (string, error) {
	matches := slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		isInside := outer == "" || strings.HasPrefix(path+"/", outer+"/")
		return !isInside || !strings.HasSuffix(strings.ToLower("/"+path), strings.ToLower("/"+group))
	})
	wholePath := strings.TrimPrefix(outer+"/"+group, "/")
	switch match := cmp.Or(matchRegion(matches, wholePath), matchRegion(matches, group)); {
	case match != "":
		return match, nil
	case len(matches) == 1:
		return matches[0], nil
	case len(matches) == 0:
		return "", newFinalRefusal(
			client.CodeInvalid,
			"the rows name the group %.100q, which does not exist",
			wholePath,
		)
	}
	return "", newFinalRefusal(client.CodeInvalid,
		"the rows name the group %.100q, which may be %q or %q; add a column region, or give the whole path",
		group, matches[0], matches[1])
}
