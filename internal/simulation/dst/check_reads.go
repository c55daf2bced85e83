package dst

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// pendingRead is an operator's read, and the highest index that any node had applied when it began.
type pendingRead struct{ sequence, minIndex uint64 }

// readStatus starts a read on every running node, deposed leaders included.
func (s *simulation) readStatus() {
	for _, v := range s.voters {
		if n := v.node; n.isRunning() {
			n.runConsensus(
				func() { n.reads = append(n.reads, pendingRead{n.consensus.RequestRead(), s.log.getLastIndex()}) },
			)
		}
	}
}

// completeReads checks that the reads up to sequence are linearizable (R3).
func (n *node) completeReads(sequence uint64) {
	for ; len(n.reads) > 0 && n.reads[0].sequence <= sequence; n.reads = n.reads[1:] {
		n.sim.recordEvent("read answered", "node %d", n.id)
		if n.getAppliedIndex() < n.reads[0].minIndex {
			reportViolation(
				"R3",
				"node %d answers a read at index %d, expected at least %d",
				n.id,
				n.getAppliedIndex(),
				n.reads[0].minIndex,
			)
		}
		view := n.control.GetView(n.ReadClocks())
		n.sim.checkProgress(view)
		n.sim.checkShownService(view)
		n.sim.checkShownStops(view)
	}
}

// checkProgress checks each reserve change that view shows as enforced against its sites (E7).
func (s *simulation) checkProgress(view *round.View) {
	for _, result := range view.State.Results.Results {
		if result.Operation != fleet.OperationSetReserves || view.GetProgress(result) != round.ProgressEnforced {
			continue
		}
		for _, index := range result.Sites {
			h, row := s.registered[index], &view.State.Ledger.Rows[index]
			if h.applied.Version[1] < result.Version.Index {
				reportViolation(
					"E7",
					"request %s shows as enforced, but %s has applied only version %v",
					result.Key,
					h.definition.ID,
					h.applied.Version,
				)
			}
			isCurrent := h.baseIndex == result.Version.Index && h.lossAt == 0
			if energyWh := h.computeProtectedEnergy(); isCurrent && energyWh < float64(row.GetBase()) {
				reportViolation(
					"E7",
					"request %s shows as enforced, but %s protects %.0f Wh of %d Wh",
					result.Key,
					h.definition.ID,
					energyWh,
					row.GetBase(),
				)
			}
		}
	}
}
