package node

import (
	"context"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/platform/clock"
)

const (
	// maxTakeoverDuration ends a takeover whose first round is late, as for lack of calendar time.
	maxTakeoverDuration = 3 * time.Second
	// firstRoundDuration follows the first plan. It covers the commit of that round and its publication to the gateways.
	firstRoundDuration   = 200 * time.Millisecond
	takeoverPollInterval = 20 * time.Millisecond
)

// takeoverGate keeps other work from the processors while the new leader of a large fleet collects the statuses and
// plans its first round, because Go has no priorities. See journal/leader-takeover.md.
type takeoverGate struct {
	// started is notified at the start of each takeover.
	started signal
	// ended is closed at the end of the newest takeover. It is nil before the first.
	ended atomic.Pointer[chan struct{}]
}

// waitUntilOpen returns once no takeover runs, which takes at most maxTakeoverDuration.
func (g *takeoverGate) waitUntilOpen() {
	if ended := g.ended.Load(); ended != nil {
		<-*ended
	}
}

// runTakeover closes the gate and calls shedLoad repeatedly, until firstRoundDuration after hasPlanned returns true.
func (g *takeoverGate) runTakeover(hasPlanned func() bool, shedLoad func()) {
	ended := make(chan struct{})
	defer close(ended)
	g.ended.Store(&ended)
	g.started.notify()
	for end := time.Now().Add(maxTakeoverDuration); time.Now().Before(end); time.Sleep(takeoverPollInterval) {
		if shedLoad(); time.Until(end) > firstRoundDuration && hasPlanned() {
			end = time.Now().Add(firstRoundDuration)
		}
	}
}

// watchTakeovers runs a takeover for each term that this node leads in a large fleet, until ctx ends.
func (n *node) watchTakeovers(ctx context.Context) {
	for term := uint64(0); ; {
		status, changed := n.log.WatchStatus()
		if status.IsLeader && status.Term != term && n.countSites() >= largeFleetSiteCount {
			term = status.Term
			n.takeover.runTakeover(
				func() bool { return n.log.getStatus().Term != term || n.hasPlannedRound() },
				func() { n.plane.ShedLoadUntil(clock.Now().Add(firstRoundDuration)) })
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// hasPlannedRound does not wait for the replica's lock, so a long first plan does not interrupt the shedding.
func (n *node) hasPlannedRound() bool {
	if !n.plane.TryRLock() {
		return false
	}
	defer n.plane.RUnlock()
	return n.plane.HasPlanned()
}
