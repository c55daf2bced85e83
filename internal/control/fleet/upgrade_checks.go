package fleet

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// CheckDuringUpgrade refuses a new change that could weaken the reserve because a voter still runs an earlier release,
// whose rules every replica must then apply (R4). It changes nothing.
func (s *State) CheckDuringUpgrade(change *Change) *Refusal {
	if s.ClusterVersion == 0 || s.HasVersion4() || s.FindResult(change) != nil {
		return nil
	}
	if subject := s.describeUncheckedLowering(change); subject != "" {
		return newRefusal(RefusedConflict, "%s is refused until every voter is upgraded", subject)
	}
	return nil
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
		if update.Accounting != nil && *update.Accounting != s.Ledger.Policy.Accounting && !s.HasVersion3() {
			return "a new accounting mode"
		}
	}
	if change.Economics != nil && change.Economics.SetTerms != nil && !s.HasVersion3() {
		update := change.Economics.SetTerms
		sites, _ := (&transaction{State: s}).selectSites(update.Sites, update.Region)
		if slices.ContainsFunc(sites, func(site units.SiteIndex) bool { return s.reducesDelivery(update, site) }) {
			return "an export limit or efficiency by which less of a share counts"
		}
	}
	return ""
}
