package round

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// isSiteAvoided returns dispatch.Site.IsAvoided of a responsive site. The next split returns such a site to its plan, so
// that no later step depends on its node. A call, a sale and the end of a long order count on every site's energy.
// See journal/slow-gateways.md.
func (l *leader) isSiteAvoided(index units.SiteIndex, record *contact.StatusRecord) bool {
	state := &l.dispatch
	return l.Contacts.IsNodeAvoided(record.Node) && l.bypassesLateNodes() && state.allowances.reservation == nil &&
		!state.rotation.isUrgent(index)
}

// bypassesLateNodes reports whether dispatch gives the steps of a late node's sites to other sites.
func (l *leader) bypassesLateNodes() bool {
	isLarge := len(l.dispatch.inputs) >= minPooledSiteCount || l.Contacts.ForcesLargeFleetRules
	return isLarge && !l.dispatch.policy.hasCall
}
