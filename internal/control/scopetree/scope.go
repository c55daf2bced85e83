// Package scopetree names the sets of sites that an operator can address (G1).
package scopetree

import (
	"fmt"
	"slices"
	"strings"
)

const (
	// MaxDepth is the number of levels below the fleet: a region, and the groups inside it.
	MaxDepth = 4

	fleetName    = "fleet"
	regionPrefix = "region:"
	sitePrefix   = "site:"
	separator    = "/"
	// adoptedName has a space, so Parse refuses it.
	adoptedName = "recovered sites"

	maxNameLength = 64
	alphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
)

// isValidName applies the rule for a site's ID, a region and a group.
func isValidName(name string) bool {
	return name != "" && len(name) <= maxNameLength && strings.Contains(alphanumerics, name[:1]) &&
		strings.Trim(name, alphanumerics+"._-") == ""
}

// Scope is a node of the tree. The zero value is the fleet. It is part of the log's format.
type Scope struct {
	// Path is a region followed by its nested groups, such as "north/node-11". It is empty for one site, because a site
	// keeps its ID when it moves.
	Path   string `json:",omitempty"`
	SiteID string `json:",omitempty"`
	// IsAdopted selects the sites whose stop a recovery has adopted. They are no node of the tree, and no request can
	// name them.
	IsAdopted bool `json:",omitempty"`
}

// Parse accepts "" or "fleet", a path with the optional prefix "region:", and "site:ID".
func Parse(text string) (Scope, error) {
	if text == "" || text == fleetName {
		return Scope{}, nil
	}
	scope := Scope{Path: strings.TrimPrefix(text, regionPrefix)}
	names := strings.Split(scope.Path, separator)
	if id, isSite := strings.CutPrefix(text, sitePrefix); isSite {
		scope, names = Scope{SiteID: id}, []string{id}
	}
	if len(names) > MaxDepth {
		return Scope{}, fmt.Errorf("scope %.100q has %d levels, expected at most %d", text, len(names), MaxDepth)
	}
	for _, name := range names {
		if !isValidName(name) {
			return Scope{}, fmt.Errorf(
				"scope %.100q has the invalid name %.70q, expected fleet, REGION, REGION/GROUP or site:ID",
				text,
				name,
			)
		}
	}
	return scope, nil
}

// ValidatePath returns an error unless path is a region followed by its nested groups.
func ValidatePath(path string) error {
	names := strings.Split(path, separator)
	if len(names) > MaxDepth {
		return fmt.Errorf("path %.100q has %d levels with its region, expected at most %d", path, len(names), MaxDepth)
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !isValidName(name) }); index >= 0 {
		return fmt.Errorf("path %.100q has the invalid name %.70q, expected 1 to %d letters, digits, '.', '_' or '-', "+
			"starting with a letter or digit", path, names[index], maxNameLength)
	}
	return nil
}

// String returns the text that Parse converts to s, unless s.IsAdopted.
func (s Scope) String() string {
	switch {
	case s.IsAdopted:
		return adoptedName
	case s.SiteID != "":
		return sitePrefix + s.SiteID
	case s.Path == "":
		return fleetName
	case s.Path == fleetName:
		return regionPrefix + s.Path
	default:
		return s.Path
	}
}

// ListEnclosing returns the scope of path, and each one that contains it up to the fleet.
func ListEnclosing(path string) (scopes []Scope) {
	for ; path != ""; path = path[:max(strings.LastIndex(path, separator), 0)] {
		scopes = append(scopes, Scope{Path: path})
	}
	return append(scopes, Scope{})
}

// ContainsPath reports whether every site under path is in s.
func (s Scope) ContainsPath(path string) bool {
	rest, hasPrefix := strings.CutPrefix(path, s.Path)
	return s.SiteID == "" && !s.IsAdopted && hasPrefix &&
		(s.Path == "" || rest == "" || strings.HasPrefix(rest, separator))
}

// ContainsPath reports whether the path inner is outer or lies inside it. The empty path is the fleet.
func ContainsPath(outer, inner string) bool {
	rest, hasPrefix := strings.CutPrefix(inner, outer)
	return outer == "" || hasPrefix && (rest == "" || strings.HasPrefix(rest, separator))
}
