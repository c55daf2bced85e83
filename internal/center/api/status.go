package api

import (
	"context"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

func (s *Server) getFleetStatus(ctx context.Context, _ *struct{}) (client.FleetStatus, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.FleetStatus, error) {
		return round.Memoize(view, computeFleetStatus), nil
	})
}

func computeFleetStatus(view *round.View) client.FleetStatus {
	state, ledger := view.State, &view.State.Ledger
	summary, split := summarizeFleet(view), describeSplit(view)
	regions := make([]client.Region, len(state.Regions))
	for index, name := range state.Regions {
		regions[index] = client.Region{Name: name, Totals: summary.regions[index].Totals}
	}
	return client.FleetStatus{
		Version:          client.Version(state.Version),
		Time:             convertUnixMilli(view.Time.UnixMilli()),
		Totals:           summary.fleet.Totals,
		Settings:         convertSettings(state),
		ActiveCommitment: ledger.ActiveCommitment,
		CommitmentState:  client.ChangeState(view.GetProgress(&fleet.Result{Operation: fleet.OperationSetSettings})),
		Callable:         min(ledger.ActiveCommitment, summary.fleet.releasableReserve),
		Deficit:          ledger.GetDeficit(),
		Contingency:      convertContingency(ledger),
		ShareCapacity:    ledger.ShareCapacity - summary.missingReserve,
		Split:            split != "",
		AwaitsCommitment: state.AwaitsCommitment,
		SplitReason:      split,
		Rebalance: client.RebalanceStatus{
			Active:           state.Rebalance.Running,
			SavedChangeCount: state.Rebalance.SavedCount,
			TotalChangeCount: state.Rebalance.TotalCount,
		},
		Refill:  convertRefill(state),
		Regions: regions,
		Orders:  summary.convertOrders(&state.Orders, state.Orders.Open...),
		Claims:  listActiveClaims(view), Target: summary.sumTargets(),
	}
}

func convertSettings(state *fleet.State) client.Settings {
	policy := state.Ledger.Policy
	return client.Settings{
		Commitment:        policy.Commitment,
		ReserveAccounting: lease.AccountingNames[policy.Accounting],
		Contingency: client.Contingency{
			Mode:   contingencyModes[policy.Contingency.Kind],
			Energy: policy.Contingency.Energy,
		},
		ChurnMarginPercent: policy.ChurnMarginPercent,
		SplitFleetPercent:  state.Split.FleetPercent,
		SplitRegionPercent: state.Split.RegionPercent,
		CallDurationMS:     state.Standby.GetCallDuration().Milliseconds(),
		StandbyCallInSplit: state.Standby.AllowsCallInSplit,
	}
}

// convertContingency states the requirement for the present placement of shares (E6).
func convertContingency(ledger *escrow.Ledger) client.ContingencyStatus {
	required, outsideRegion := ledger.Policy.GetRequirement()
	if outsideRegion > 0 {
		for _, regionConfirmed := range ledger.RegionConfirmed {
			required = max(required, outsideRegion+regionConfirmed)
		}
	}
	commitment, shortfall := ledger.Policy.GetCommitment(), ledger.GetContingencyShortfall()
	return client.ContingencyStatus{
		Required: required - commitment, Held: max(ledger.Confirmed-commitment, 0),
		Met: shortfall == 0, Shortfall: shortfall,
	}
}

func (s *Server) getClusterStatus(context.Context, *struct{}) (client.ClusterStatus, error) {
	status, _ := s.backend.WatchStatus()
	progress := s.backend.Progress()
	return client.ClusterStatus{
		NodeID:       uint64(s.node.ID),
		LeaderID:     uint64(status.Leader),
		Term:         status.Term,
		HasQuorum:    status.HasQuorum,
		CaughtUp:     status.CaughtUp,
		AppliedIndex: progress.AppliedIndex,
		Members:      s.listMembers(progress),
	}, nil
}
