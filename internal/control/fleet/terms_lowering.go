package fleet

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/protocol/units"
)

// isLoweredByTerms reports whether less of a site's share would count as reserve after update (E5, E8). It compares
// the deliveries, so it covers every term that enters them. The granted share may be held although it is unconfirmed.
func (s *State) isLoweredByTerms(update *commercial.TermsUpdate, site units.SiteIndex) bool {
	return s.ChecksRecounts() && s.reducesDelivery(update, site)
}

// reducesDelivery is isLoweredByTerms in any cluster version.
func (s *State) reducesDelivery(update *commercial.TermsUpdate, site units.SiteIndex) bool {
	current, share := s.Economics.GetTerms(site), s.Ledger.Rows[site].Granted+s.getMaxSiteRelease(site)
	next, power := update.Apply(current), s.Sites[site].RatedPower
	durations := []time.Duration{s.Standby.ActiveCallDuration, s.Standby.GetCallDuration()}
	return slices.ContainsFunc(durations, func(duration time.Duration) bool {
		return s.computeDeliveryUnder(next, power, duration).ComputeReserve(share) <
			s.computeDeliveryUnder(current, power, duration).ComputeReserve(share)
	}) || s.computeLateRelease(next, site) > 0
}

// computeLateRelease returns the part of a site's released energy that next keeps from reaching the grid before the
// active calls end. They can be much shorter than the call duration.
func (s *State) computeLateRelease(next commercial.Terms, site units.SiteIndex) units.WattHours {
	release := s.getMaxSiteRelease(site)
	if release == 0 || !s.KeepsReleaseDeliverable() {
		return 0
	}
	var released units.WattHours
	for _, call := range s.Calls.ListActive() {
		released += call.Released
	}
	// Like release, this includes the part that the calls have delivered.
	hours := min(float64(released)/float64(s.Calls.GetActivePower()), s.Standby.GetCallDuration().Hours())
	getDeliverable := func(terms commercial.Terms) units.WattHours {
		duration := time.Duration(hours * float64(time.Hour))
		return s.computeDeliveryUnder(terms, s.Sites[site].RatedPower, duration).ComputeReserve(release)
	}
	return max(getDeliverable(s.Economics.GetTerms(site))-getDeliverable(next), 0)
}

// classifyTerms is classifyChange for an update of terms.
func (t *transaction) classifyTerms(update *commercial.TermsUpdate) (sites []units.SiteIndex, isLowering bool) {
	sites, _ = t.selectSites(update.Sites, update.Region) // setTerms returns the refusal.
	isLowered := func(site units.SiteIndex) bool { return t.isLoweredByTerms(update, site) }
	return sites, slices.ContainsFunc(sites, isLowered)
}

// lowerDelivery counts a site's share by the terms after update, if that is a lowering. It needs evidence (E5), and
// must leave the commitment met (E3). The decrease counts at once, so that the next site's check includes it.
func (t *transaction) lowerDelivery(update *commercial.TermsUpdate, site units.SiteIndex, evidence *Evidence) *Refusal {
	if !t.isLoweredByTerms(update, site) {
		return nil
	}
	refusal := t.checkEvidence(evidence, site)
	if refusal != nil || t.Standby.ActiveCallDuration == 0 {
		return refusal
	}
	terms := update.Apply(t.Economics.GetTerms(site))
	delivery := t.computeDeliveryUnder(terms, t.Sites[site].RatedPower, t.Standby.ActiveCallDuration)
	if err := t.Ledger.ValidateDelivery(site, delivery); err != nil {
		return convertLedgerError(fmt.Errorf("%w; first drain the site or lower the commitment", err))
	}
	if refusal := t.checkReleaseDelivery(site, delivery, t.computeLateRelease(terms, site)); refusal != nil {
		return refusal
	}
	t.Ledger.SetDelivery(site, delivery)
	return nil
}
