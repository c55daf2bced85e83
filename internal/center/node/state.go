package node

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// Apply applies a committed entry and sends the resulting envelopes to this node's sites (L1).
func (n *node) Apply(entry consensus.Entry) error {
	command, err := fleet.DecodeCommand(entry.Data)
	if err != nil {
		return fmt.Errorf("decode control entry %d: %w", entry.Index, err)
	}
	n.mutex.Lock()
	effect := n.replica.Apply(entry.Index, entry.Term, command, clock.Now())
	n.tokens.Store(n.replica.State.Tokens)
	if command.Kind == fleet.KindLease || command.Kind == fleet.KindAllocation || slices.ContainsFunc(effect.Results, changesReserve) {
		n.observeReserve()
	}
	for _, result := range effect.Results {
		n.completeWaiter(changeIdentity{key: result.Key, digest: result.Digest}, result)
	}
	n.mutex.Unlock()

	// Only this goroutine changes the state, so it reads it without the mutex.
	n.sites.SendEnvelopes(effect.Updated, func(site units.SiteIndex) (lease.Envelope, bool) {
		return n.replica.State.GetEnvelope(n.Node.ClusterID, site)
	})
	for _, site := range effect.Dismissed {
		// docs/recovery.md reads these lines to repeat the changes that a backup lacks.
		n.Logger.Info("site key changed", "site", n.replica.State.Sites[site].ID, "index", entry.Index)
		n.sites.Disconnect(site, errDismissed)
	}
	if len(n.replica.State.Sites) >= largeFleetSiteCount {
		limitHeapGrowth()
	}
	n.planSignal.notify()
	return nil
}

// changesReserve reports whether an operator change can alter the commitment or a confirmed share.
func changesReserve(result *fleet.Result) bool {
	return result.Operation == fleet.OperationSetSettings || result.Operation == fleet.OperationRetireSite
}

// EncodeState returns a snapshot. It needs no lock, because only the calling goroutine changes the state.
func (n *node) EncodeState() []byte {
	return n.replica.State.EncodeSnapshot()
}

// RestoreState replaces the state with a snapshot. Connected sites get their envelopes with the next renewal.
func (n *node) RestoreState(_ uint64, data []byte) error {
	state, err := fleet.ReadSnapshot(bytes.NewReader(data))
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.setLeaderTerm(0)
	n.tokens.Store(state.Tokens)
	for _, site := range state.ListDismissedSites(n.replica.State) {
		n.sites.Disconnect(site, errDismissed)
	}
	n.replica.Restore(state, clock.Now())
	return nil
}

func (n *node) handleStatus(status consensus.Status) {
	n.Logger.Info("control log status", "leader", status.Leader, "term", status.Term, "quorum", status.HasQuorum, "caught_up", status.CaughtUp)
	n.admission.setCaughtUp(status.CaughtUp)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !status.IsLeader {
		n.setLeaderTerm(0)
	} else if n.replica.GetLeaderTerm() != status.Term {
		n.setLeaderTerm(status.Term)
	}
}

// setLeaderTerm discards the leader's volatile state, and leads term unless it is 0. The caller holds the mutex.
func (n *node) setLeaderTerm(term uint64) {
	for identity := range n.waiters {
		n.completeWaiter(identity, nil)
	}
	n.standby.Spans = nil
	if n.replica.StopLeading(); term != 0 {
		n.replica.StartLeading(term, rand.Uint32(), clock.Now())
		n.planSignal.notify()
	}
}
