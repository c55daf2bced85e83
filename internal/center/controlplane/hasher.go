package controlplane

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
)

// hashPeriod is the span of the entries' calendar time in which at most one is hashed.
const hashPeriod fleet.UnixMilli = 1000

// hashStateIfDue hashes a sample of the state, which the status exchange compares between nodes (R4). The entries
// alone decide when and what it hashes, so every replica takes the same samples. It runs without the lock.
// It skips dispatch rounds, which must not wait, and power samples, which a steady order adds every second.
func (n *Node) hashStateIfDue(command *fleet.Command) {
	period := command.Time / hashPeriod
	if period == n.lastHashPeriod || command.Kind == fleet.KindDispatch || len(command.RegionPower) > 0 {
		return
	}
	n.lastHashPeriod = period
	state := n.State
	hash := contact.StateHash{Index: state.Version.Index, Value: n.hasher.HashSample(state, state.Version.Index)}
	n.Lock()
	divergences := n.Agreement.AddOwnHash(hash)
	n.Unlock()
	n.logDivergences(divergences)
}

func (n *Node) logDivergences(divergences []contact.Divergence) {
	for _, divergence := range divergences {
		n.logger.Error("replicas have diverged", "other_node", divergence.Node, "index", divergence.Index)
	}
}
