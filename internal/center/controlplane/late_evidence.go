package controlplane

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
)

// Raft does not bound the time from a proposal to its commit, so a lowering can be applied long after its evidence, in a
// split (E5). A node applies any such entry before it has caught up. Its sites then keep their floors until it applies
// evidence while it is caught up. See journal/lowering-in-flight.md.

// recordEvidence must precede the application of commands.
func (n *Node) recordEvidence(commands []*fleet.Command) {
	if slices.ContainsFunc(commands, (*fleet.Command).HasEvidence) {
		n.setKeepsFloors(n.State.DelaysLateLowerings() && !n.Publisher.IsCaughtUp())
	}
}

// recordSnapshot takes into account that state may include a late lowering. A recovered cluster gathers no evidence
// for shares until its commitment is set, and has saved no lowering at first.
func (n *Node) recordSnapshot(state *fleet.State) {
	n.setKeepsFloors(state.DelaysLateLowerings() && !state.AwaitsCommitment)
}

func (n *Node) setKeepsFloors(keepsFloors bool) {
	n.Sessions.SetKeepsFloors(keepsFloors)
	n.Publisher.SetKeepsFloors(keepsFloors)
}
