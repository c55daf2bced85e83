package node

import (
	"log/slog"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/statehash"
)

// hashPeriod is the span of the entries' calendar time in which at most one is hashed.
const hashPeriod fleet.UnixMilli = 1000

// stateHasher hashes samples of the state, which the status exchange compares between nodes (R4).
// The entries alone decide when and what it hashes, so every replica takes the same samples.
type stateHasher struct {
	replica    *sharedReplica
	logger     *slog.Logger
	lastPeriod fleet.UnixMilli
}

// hashIfDue runs on the goroutine that applies entries, without the lock and after the command's envelopes are sent.
func (h *stateHasher) hashIfDue(command *fleet.Command) {
	period := command.Time / hashPeriod
	if period == h.lastPeriod || command.Kind == fleet.KindDispatch {
		return
	}
	h.lastPeriod = period
	state := h.replica.State
	hash := contact.StateHash{Index: state.Version.Index, Value: statehash.HashSample(state, state.Version.Index)}
	h.replica.Lock()
	divergences := h.replica.Agreement.AddOwnHash(hash)
	h.replica.Unlock()
	logDivergences(h.logger, divergences)
}

func logDivergences(logger *slog.Logger, divergences []contact.Divergence) {
	for _, divergence := range divergences {
		logger.Error("replicas have diverged", "other_node", divergence.Node, "index", divergence.Index)
	}
}
