package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// CheckDuringUpgrade refuses a new change that could weaken the reserve or falsify settlement because a voter still
// runs an earlier release, whose rules every replica must then apply (R4). It changes nothing.
func (s *State) CheckDuringUpgrade(change *Change, now UnixMilli) *Refusal {
	if !s.IsUpgrading() || s.FindResult(change) != nil {
		return nil
	}
	if change.AcceptClockStep != nil {
		if refusal := s.checkStepTarget(now.Add(*change.AcceptClockStep)); refusal != nil {
			return refusal
		}
	}
	if subject := cmp.Or(
		describeStepBack(change),
		s.describeUncheckedLowering(change),
		s.describeUnrecordedEdit(change.EditSite),
	); subject != "" {
		return newRefusal(RefusedConflict, "%s is refused until every voter is upgraded", subject)
	}
	return nil
}

// describeStepBack returns "" unless change repeats calendar time, whose signals only cluster version 4 keeps.
func describeStepBack(change *Change) string {
	if change.AcceptClockStep != nil && *change.AcceptClockStep < 0 {
		return "a step back"
	}
	return ""
}

// describeUncheckedLowering returns "" unless cluster version 4 checks change more strictly than the present one.
func (s *State) describeUncheckedLowering(change *Change) string {
	if site, exists := s.FindSite(change.RetireSite); exists && s.Ledger.ValidateContingency(site) != nil {
		return "retiring a site whose share the contingency needs"
	}
	if update := change.SetSettings; update != nil {
		if update.CallDuration != nil && *update.CallDuration < s.Standby.GetCallDuration() {
			return "a shorter call duration"
		}
		if update.Accounting != nil && *update.Accounting != s.Ledger.Policy.Accounting && !s.ChecksRecounts() {
			return "a new accounting mode"
		}
	}
	if change.Economics != nil && change.Economics.SetTerms != nil && !s.ChecksRecounts() {
		update := change.Economics.SetTerms
		sites, _ := (&transaction{State: s}).selectSites(update.Sites, update.Region)
		if slices.ContainsFunc(sites, func(site units.SiteIndex) bool { return s.reducesDelivery(update, site) }) {
			return "an export limit or efficiency by which less of a share counts"
		}
	}
	return ""
}

// describeUnrecordedEdit returns "" unless edit, which may be nil, replaces a value that settlement needs for the
// site's past, and that only cluster version 4 keeps.
func (s *State) describeUnrecordedEdit(edit *SiteEdit) string {
	if edit == nil {
		return ""
	}
	site, exists := s.FindSite(edit.Site)
	switch previous := s.readRegistration(edit.Site); {
	case !exists || s.Ledger.Rows[site].State == escrow.NeverLeased:
		return ""
	case cmp.Or(edit.Region, previous.Region) != previous.Region:
		return "a new region for a site"
	case cmp.Or(edit.RatedPower, previous.RatedPower) < previous.RatedPower:
		return "a lower rated power"
	default:
		return ""
	}
}
