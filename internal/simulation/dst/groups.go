package dst

import (
	"cmp"
	"strings"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// In one of moveSeedInterval seeds with groups, sites move between them.
const moveSeedInterval = 4

// groupActions make trades frequent enough to nest.
var groupActions = []action{
	{8, (*simulation).placeOrder},
	{6, (*simulation).changeSchedule},
	{3, (*simulation).sendSignal},
}

// drawGroup returns a path in region. It returns "", and draws nothing, unless the profile has groups.
func (s *simulation) drawGroup(region string) string {
	if !s.profile.HasGroups || s.drawBool(0.2) {
		return ""
	}
	return region + drawElement(s.random, "/a", "/a/x", "/a/y", "/b")
}

// drawPath returns the region of a site or, if the profile has groups, any scope between it and that site.
func (s *simulation) drawPath(site *fleet.SiteDefinition) string {
	if site.Group == "" {
		return site.Region
	}
	names := strings.Split(site.Group, "/")
	return strings.Join(names[:1+s.random.IntN(len(names))], "/")
}

// drawScope returns the fleet, a region or a group, and its approximate part of fleetPower.
func (s *simulation) drawScope(fleetPower units.Watts) (path string, power units.Watts) {
	if !s.drawBool(0.3) && (!s.profile.HasGroups || s.drawBool(0.35)) {
		return "", fleetPower
	}
	path = s.drawPath(&s.drawSite().definition)
	return path, fleetPower / units.Watts(s.regionCount<<strings.Count(path, "/"))
}

// moveSites moves one or two sites to other groups.
func (s *simulation) moveSites() {
	var updates []fleet.GroupUpdate
	for range 1 + s.random.IntN(2) {
		site := &s.drawSite().definition
		updates = append(updates, fleet.GroupUpdate{Site: site.ID, Group: s.drawGroup(site.Region)})
	}
	s.submitChange(fleet.Change{SetGroups: updates, FreesSites: true})
}

// getPath returns the path with which the site was added.
func (h *siteHost) getPath() string { return cmp.Or(h.definition.Group, h.definition.Region) }
