package controlplane

import (
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
)

// hashPeriod is the span of the entries' calendar time in which at most one is hashed.
const hashPeriod fleet.UnixMilli = 1000

// isHashDue reports whether the state after command is hashed. The entries alone decide that, so every replica takes the
// same samples. It skips dispatch rounds, which must not wait, and power samples, which a steady order adds every second.
func (n *Node) isHashDue(command *fleet.Command) bool {
	return command.Time/hashPeriod != n.lastHashPeriod && command.Kind != fleet.KindDispatch &&
		len(command.RegionPower) == 0
}

// hashState hashes a sample of the state after command, which the status exchange compares between nodes (R4).
// It runs without the lock.
func (n *Node) hashState(command *fleet.Command) {
	n.lastHashPeriod = command.Time / hashPeriod
	state := n.State
	hashSample := n.hasher.HashSample
	if state.BoundsHashSamples() {
		hashSample = n.hasher.HashBoundedSample
	}
	hash := contact.StateHash{Index: state.Version.Index, Value: hashSample(state, state.Version.Index)}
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
