package presenter

import (
	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

// GetFleetStatus returns a status that other readers of view may share.
func GetFleetStatus(view *round.View) client.FleetStatus {
	return round.Memoize(view, computeFleetStatus)
}

func computeFleetStatus(view *round.View) client.FleetStatus {
	state, ledger := view.State, &view.State.Ledger
	summary, split := summarizeFleet(view), DescribeSplit(view)
	regions := make([]client.Region, len(state.Regions))
	for index, name := range state.Regions {
		regions[index] = client.Region{Name: name, Totals: summary.scopes[index].Totals}
	}
	callable := min(ledger.ActiveCommitment, summary.fleet.releasableReserve-view.SumUncallableReserve())
	if split != "" && !state.Standby.AllowsCallInSplit { // No share is lowered (P4).
		callable = 0
	}
	return client.FleetStatus{
		Version:          client.Version(state.Version),
		Time:             ConvertUnixMilli(view.Time.UnixMilli()),
		Totals:           summary.fleet.Totals,
		Settings:         convertSettings(state),
		ActiveCommitment: ledger.ActiveCommitment,
		CommitmentState:  client.ChangeState(view.GetProgress(&fleet.Result{Operation: fleet.OperationSetSettings})),
		Callable:         callable,
		Deficit:          ledger.GetDeficit(),
		Contingency:      convertContingency(ledger),
		ShareCapacity:    ledger.ShareCapacity - summary.missingReserve,
		Split:            split != "",
		AwaitsCommitment: state.AwaitsCommitment,
		SplitReason:      split,
		Rebalance:        ConvertRebalance(&state.Rebalance),
		Refill:           ConvertRefill(state),
		Stops:            ListStops(view).Stops, UndeliverableCommitment: ledger.GetBlockedCommitment(),
		Regions: regions, GroupCount: len(state.Groups),
		Orders: ConvertOrders(view, state.Orders.Open...),
		Claims: listActiveClaims(view), Target: summary.sumTargets(),
	}
}

func convertSettings(state *fleet.State) client.Settings {
	policy := state.Ledger.Policy
	return client.Settings{
		Commitment:        policy.Commitment,
		ReserveAccounting: lease.AccountingNames[policy.Accounting],
		Contingency: client.Contingency{
			Mode:   ContingencyModes[policy.Contingency.Kind],
			Energy: policy.Contingency.Energy,
		},
		ChurnMarginPercent: policy.ChurnMarginPercent,
		SplitFleetPercent:  state.Split.FleetPercent,
		SplitRegionPercent: state.Split.RegionPercent,
		CallDurationMS:     state.Standby.GetCallDuration().Milliseconds(),
		StandbyCallInSplit: state.Standby.AllowsCallInSplit,
	}
}

// convertContingency states the reserve beyond the commitment that the loss of any one region, or the fixed setting,
// requires for the present placement of shares (E6).
func convertContingency(ledger *escrow.Ledger) client.ContingencyStatus {
	required, outsideRegion := ledger.Policy.GetRequirement()
	if outsideRegion > 0 {
		for region := range ledger.RegionConfirmed {
			required = max(required, outsideRegion+ledger.GetRegionDeliverable(region))
		}
	}
	commitment, shortfall := ledger.Policy.GetCommitment(), ledger.GetContingencyShortfall()
	return client.ContingencyStatus{
		Required: required - commitment, Held: max(ledger.GetDeliverable()-commitment, 0),
		Met: shortfall == 0, Shortfall: shortfall,
	}
}

// NewFleetSample returns the fleet's totals. Without a target of the fleet, its power covers just the scopes with one.
func NewFleetSample(view *round.View) client.FleetSample {
	summary := summarizeFleet(view)
	total := &summary.fleet
	sample := client.FleetSample{
		Time: ConvertUnixMilli(view.Time.UnixMilli()), Commitment: view.State.Ledger.ActiveCommitment,
		EnforcedReserve: total.EnforcedReserve, LeasedReserve: total.LeasedReserve,
		Delivered: total.Power, Unconfirmed: total.unconfirmedPower, Coverage: total.Coverage,
	}
	targets := view.State.GetTargets(fleet.UnixMilli(view.Time.UnixMilli()))
	if target := dispatch.FindTarget(targets, dispatch.FleetRegion); target != nil {
		sample.Ordered = &target.Power
		return sample
	}
	if len(targets) > 0 {
		sample.Ordered, sample.Delivered, sample.Unconfirmed = new(client.Watts), 0, 0
	}
	for _, target := range dispatch.ListChildren(targets, dispatch.FleetRegion) {
		*sample.Ordered += target.Power
		sample.Delivered += summary.getScope(target.Region).Power
		sample.Unconfirmed += summary.getScope(target.Region).unconfirmedPower
	}
	return sample
}

// ContingencyModes holds the API name of each escrow.ContingencyKind.
var ContingencyModes = []client.ContingencyMode{
	escrow.ContingencyLargestRegion: client.ContingencyLargestRegion,
	escrow.ContingencyNone:          client.ContingencyNone,
	escrow.ContingencyFixed:         client.ContingencyFixed,
}

// ConvertRebalance returns the progress of the newest rebalance.
func ConvertRebalance(rebalance *fleet.Rebalance) client.RebalanceStatus {
	return client.RebalanceStatus{
		Active: rebalance.Running, SavedChangeCount: rebalance.SavedCount, TotalChangeCount: rebalance.TotalCount,
	}
}
