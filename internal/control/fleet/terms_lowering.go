package fleet

import (
	"fmt"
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
	next, power := s.projectTerms(update, site), s.Sites[site].RatedPower
	durations := []time.Duration{s.Standby.ActiveCallDuration, s.Standby.GetCallDuration()}
	return slices.ContainsFunc(durations, func(duration time.Duration) bool {
		return s.computeDeliveryUnder(next, power, duration).ComputeReserve(share) <
			s.computeDeliveryUnder(current, power, duration).ComputeReserve(share)
	})
}

// classifyTerms is classifyChange for an update of terms.
func (t *transaction) classifyTerms(update *TermsUpdate) (sites []units.SiteIndex, isLowering bool) {
	sites, _ = t.selectSites(update.Sites, update.Region) // setTerms returns the refusal.
	return sites, slices.ContainsFunc(
		sites,
		func(site units.SiteIndex) bool { return t.isLoweredByTerms(update, site) },
	)
}

// lowerDelivery counts a site's share by the terms after update, if that is a lowering. It needs evidence (E5), and
// must leave the commitment met (E3). The decrease counts at once, so that the next site's check includes it.
func (t *transaction) lowerDelivery(update *TermsUpdate, site units.SiteIndex, evidence *Evidence) *Refusal {
	if !t.isLoweredByTerms(update, site) {
		return nil
	}
	refusal := t.checkEvidence(evidence, site)
	if refusal != nil || t.Standby.ActiveCallDuration == 0 {
		return refusal
	}
	delivery := t.computeDeliveryUnder(
		t.projectTerms(update, site),
		t.Sites[site].RatedPower,
		t.Standby.ActiveCallDuration,
	)
	if err := t.Ledger.ValidateDelivery(site, delivery); err != nil {
		return convertLedgerError(fmt.Errorf("%w; first drain the site or lower the commitment", err))
	}
	t.Ledger.SetDelivery(site, delivery)
	return nil
}

// projectTerms returns the terms of a site after update.
func (s *State) projectTerms(update *TermsUpdate, site units.SiteIndex) Terms {
	terms := s.Economics.GetTerms(site)
	update.applyTo(&terms, "") // setTerms returns the refusal of invalid terms.
	return terms
}
