package controlplane

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// overloadDelay is the wait of statuses or entries from which a node is overloaded. It exceeds the
	// plan of a large order. Renewals tolerate about 2 s (L6).
	overloadDelay = 400 * time.Millisecond
	// maxOverloadDuration bounds the time for which one long wait, as in a pause of the process, sheds requests.
	maxOverloadDuration = 2 * time.Second
	// leaderOverloadDuration outlasts the gaps between the batches of an overloaded leader.
	leaderOverloadDuration = time.Second
)

// recordDelay notes that statuses or entries have waited for delay. The node is overloaded for twice as long.
func (n *Node) recordDelay(delay time.Duration, now units.Instant) {
	if delay >= overloadDelay {
		n.ShedLoadUntil(now.Add(min(2*delay, maxOverloadDuration)))
	}
}

// IsOverloaded reports whether statuses or entries have recently waited so long, in this node or in the leader, that
// other work must yield to them. It takes no lock.
func (n *Node) IsOverloaded() bool {
	return int64(n.host.ReadClocks().Now) < max(n.overloadedUntil.Load(), n.leaderOverloadedUntil.Load())
}

// ShedLoadUntil makes this node overloaded until the given time, unless it already is for longer.
func (n *Node) ShedLoadUntil(end units.Instant) {
	for previous := n.overloadedUntil.Load(); previous < int64(end); previous = n.overloadedUntil.Load() {
		n.overloadedUntil.CompareAndSwap(previous, int64(end))
	}
}
