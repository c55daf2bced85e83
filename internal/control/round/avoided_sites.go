package round

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/units"
)

// isSiteAvoided returns dispatch.Site.IsAvoided of a responsive site. The next split returns such a site to its plan, so
// that no later step depends on its node. The end of a long order counts on the energy of an urgent site.
// See journal/slow-gateways.md.
func (l *leader) isSiteAvoided(index units.SiteIndex, record *contact.StatusRecord) bool {
	return l.Contacts.IsNodeAvoided(record.Node) && l.canAvoidSites() && !l.dispatch.rotation.isUrgent(index)
}

// canAvoidSites is false under a call or a sale, which count on the energy of every site.
func (l *leader) canAvoidSites() bool {
	state := &l.dispatch
	return len(state.inputs) >= minPooledSiteCount && !state.policy.hasCall && state.allowances.reservation == nil
}
