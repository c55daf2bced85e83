package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Progress is the stage of a saved change.
type Progress string

// Values of Progress.
const (
	// ProgressSaved means that a site that the change concerns has yet to apply it.
	ProgressSaved Progress = "saved"
	// ProgressPending means that batteries must still charge, or shares must still move (E7).
	ProgressPending Progress = "pending"
	// ProgressEnforced means that the change is in effect.
	ProgressEnforced Progress = "enforced"
)

// GetSiteProgress returns the stage, at one site, of the floors saved at version.
func (v *View) GetSiteProgress(site units.SiteIndex, version lease.Version) Progress {
	row := &v.State.Ledger.Rows[site]
	switch {
	case v.Records[site].Status.Version.Before(version) && row.Acknowledged.Version.Before(version):
		return ProgressSaved
	case row.HasPendingBase() || row.Acknowledged.Held < row.GetBase():
		return ProgressPending
	default:
		return ProgressEnforced
	}
}

// GetProgress returns the stage of a saved change: the least advanced stage among its sites.
func (v *View) GetProgress(result *fleet.Result) Progress {
	ledger, isPending := &v.State.Ledger, false
	switch result.Operation {
	case fleet.OperationSetSettings:
		isPending = ledger.ActiveCommitment < ledger.Policy.Commitment || ledger.ActiveAccounting != ledger.Policy.Accounting
	case fleet.OperationRebalance:
		isPending = v.State.Rebalance.Running
	case fleet.OperationPlaceOrder, fleet.OperationCancelOrder:
		if order := v.State.Orders.Find(result.Order); order != nil && order.State == fleet.OrderScheduled || !v.isAppliedByReachableSites(result.Version) {
			return ProgressSaved
		}
	default:
		for _, site := range result.Sites {
			progress := v.GetSiteProgress(site, result.Version)
			if progress == ProgressSaved {
				return ProgressSaved
			}
			isPending = isPending || progress == ProgressPending
		}
	}
	if isPending {
		return ProgressPending
	}
	return ProgressEnforced
}

func (v *View) isAppliedByReachableSites(version lease.Version) bool {
	for index := range v.Records {
		if record := &v.Records[index]; record.IsReachable(v.Now) && !record.Disconnected && record.Status.Version.Before(version) {
			return false
		}
	}
	return true
}
