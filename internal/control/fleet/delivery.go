package fleet

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// DefaultCallDuration is the time within which the reserve must be deliverable, unless an operator sets another.
const DefaultCallDuration = 4 * time.Hour

// StandbyContract holds the settings of the contract with the utility, besides the commitment.
type StandbyContract struct {
	// CallDuration is zero for DefaultCallDuration.
	CallDuration time.Duration
	// ActiveCallDuration is the duration by which the ledger counts. It follows CallDuration once the shares have
	// moved. It is zero in a state of log format 1, whose ledger counts stored energy.
	ActiveCallDuration time.Duration
	// AllowsCallInSplit lets a call in a split spend the shares of the sites that answer a contact check (D5).
	AllowsCallInSplit bool
}

// GetCallDuration returns the time within which the reserve must be deliverable (E8).
func (c *StandbyContract) GetCallDuration() time.Duration {
	return cmp.Or(c.CallDuration, DefaultCallDuration)
}

// isLoweredBy reports whether next needs evidence (E5). Any new call duration does: a shorter one counts less of a
// share, and a longer one lets slower sites hold the reserve.
func (c *StandbyContract) isLoweredBy(next StandbyContract) bool {
	return next.CallDuration != c.CallDuration || next.AllowsCallInSplit && !c.AllowsCallInSplit
}

// HasPendingCallDuration reports whether the ledger still counts by an earlier call duration.
func (c *StandbyContract) HasPendingCallDuration() bool {
	return c.ActiveCallDuration != c.GetCallDuration()
}

// GetDelivery returns the delivery for which shares are allocated to a site. It equals that of the site's ledger
// row unless the call duration is pending.
func (s *State) GetDelivery(site units.SiteIndex) escrow.Delivery {
	if s.Standby.HasPendingCallDuration() {
		return s.computeDelivery(site, s.Standby.GetCallDuration())
	}
	return s.Ledger.Rows[site].Delivery
}

func (s *State) computeDelivery(site units.SiteIndex, callDuration time.Duration) escrow.Delivery {
	return s.computeDeliveryUnder(s.Economics.GetTerms(site), s.Sites[site].RatedPower, callDuration)
}

func (s *State) computeDeliveryUnder(
	terms commercial.Terms,
	power units.Watts,
	callDuration time.Duration,
) escrow.Delivery {
	if terms.Export.IsSet {
		power = min(power, terms.Export.Power)
	}
	// Earlier versions round to the nearest part per million, which can overstate the reserve.
	if s.TruncatesEfficiency() {
		terms.Efficiency = escrow.TruncateEfficiency(terms.Efficiency)
	}
	return escrow.NewDelivery(terms.Efficiency, power, callDuration)
}

// projectLedger returns a copy of the ledger that counts by callDuration.
func (s *State) projectLedger(callDuration time.Duration) escrow.Ledger {
	ledger := s.Ledger.Clone()
	for site := range units.SiteIndex(len(s.Sites)) {
		ledger.SetDelivery(site, s.computeDelivery(site, callDuration))
	}
	return ledger
}

// updateDeliveries follows the entry's changes to the power and terms of sites, and activates a pending call
// duration unless that would take the totals below a requirement that moving shares can meet.
func (t *transaction) updateDeliveries() {
	contract := &t.Standby
	if t.command.IsFormat1 {
		return
	}
	for _, result := range t.effect.Results {
		for _, site := range result.Sites {
			if contract.ActiveCallDuration != 0 {
				t.Ledger.SetDelivery(site, t.computeDelivery(site, contract.ActiveCallDuration))
			}
		}
	}
	if !contract.HasPendingCallDuration() || t.command.Kind == KindDispatch {
		return
	}
	current, next := &t.Ledger, t.projectLedger(contract.GetCallDuration())
	required, _ := current.Policy.GetRequirement()
	isCovered := next.Enforced >= min(current.Enforced, required) && next.Confirmed >= min(current.Confirmed, required)
	isLowering := next.Enforced < current.Enforced || next.Confirmed < current.Confirmed
	isCovered = isCovered || next.ShareCapacity < required
	if t.ComparesLedgerCoverage() {
		isCovered = current.IsCoveredBy(&next)
	}
	if isCovered && (!isLowering || t.permitsRecount()) {
		t.Ledger, contract.ActiveCallDuration = next, contract.GetCallDuration()
	}
}
