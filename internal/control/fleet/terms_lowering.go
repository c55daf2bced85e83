package fleet

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// isLoweredByTerms reports whether less of a site's share would count as reserve after update (E5, E8). It compares
// the deliveries, so it covers every term that enters them. The granted share may be held although it is unconfirmed.
func (s *State) isLoweredByTerms(update *TermsUpdate, site units.SiteIndex) bool {
	if !s.HasVersion3() {
		return false
	}
	current, share := s.Economics.GetTerms(site), s.Ledger.Rows[site].Granted
	next, power := current, s.Sites[site].RatedPower
	update.applyTo(&next, "") // setTerms returns the refusal of invalid terms.
	durations := []time.Duration{s.Standby.ActiveCallDuration, s.Standby.GetCallDuration()}
	return slices.ContainsFunc(durations, func(duration time.Duration) bool {
		return next.computeDelivery(power, duration).ComputeReserve(share) <
			current.computeDelivery(power, duration).ComputeReserve(share)
	})
}

// classifyTerms is classifyChange for an update of terms.
func (t *transaction) classifyTerms(update *TermsUpdate) (sites []units.SiteIndex, isLowering bool) {
	sites, _ = t.selectSites(update.Sites, update.Region) // setTerms returns the refusal.
	return sites, slices.ContainsFunc(sites, func(site units.SiteIndex) bool { return t.isLoweredByTerms(update, site) })
}

// checkTermsEvidence returns the reason why evidence does not permit update at a site, or nil.
func (t *transaction) checkTermsEvidence(update *TermsUpdate, site units.SiteIndex, evidence *Evidence) *Refusal {
	if !t.isLoweredByTerms(update, site) {
		return nil
	}
	refusal := t.checkEvidence(evidence, site)
	if refusal != nil {
		refusal.Site = t.Sites[site].ID
	}
	return refusal
}
