package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"zephra.example/zephra/internal/center/gateway"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// stateMachine passes the entries, snapshots and status of the control log to the replica, and their effects to the
// other parts of the node. It implements consensus.MemoryState.
type stateMachine struct {
	replica   *sharedReplica
	clusterID lease.ClusterID
	sites     *gateway.Server
	admission *siteAdmission
	changes   *changeQueue
	standby   *standbyRecorder
	hasher    stateHasher
	logger    *slog.Logger
	// tokens holds the fleet.Tokens of the applied state.
	tokens *atomic.Value
}

// Apply applies a committed entry and sends the resulting envelopes to this node's sites (L1).
func (m *stateMachine) Apply(entry consensus.Entry) error {
	command, err := fleet.DecodeCommand(entry.Data)
	if err != nil {
		return fmt.Errorf("cannot decode control entry %d, which may need a newer program: %w", entry.Index, err)
	}
	m.replica.Lock()
	effect := m.replica.Apply(entry.Index, entry.Term, command, clock.Now())
	m.tokens.Store(m.replica.State.Tokens)
	isReserveRound := command.Kind == fleet.KindLease || command.Kind == fleet.KindAllocation
	if isReserveRound || slices.ContainsFunc(effect.Results, changesReserve) {
		m.standby.observeReserve()
	}
	m.changes.deliverResults(effect.Results)
	m.replica.Unlock()

	// Only this goroutine changes the state, so it reads it without the lock.
	state := m.replica.State
	m.sites.SendEnvelopes(effect.Updated, func(site units.SiteIndex) (lease.Envelope, bool) {
		return state.GetEnvelope(m.clusterID, site)
	})
	for _, site := range effect.Dismissed {
		// docs/recovery.md reads these lines to repeat the changes that a backup lacks.
		m.logger.Info("site key changed", "site", state.Sites[site].ID, "index", entry.Index)
		m.sites.Disconnect(site, errDismissed)
	}
	m.replica.changed.notify()
	m.hasher.hashIfDue(command)
	return nil
}

// changesReserve reports whether an operator change can alter the commitment or a confirmed share.
func changesReserve(result *fleet.Result) bool {
	return result.Operation == fleet.OperationSetSettings || result.Operation == fleet.OperationRetireSite
}

// EncodeState returns a snapshot. It needs no lock, because only the calling goroutine changes the state.
func (m *stateMachine) EncodeState() []byte {
	return m.replica.State.EncodeSnapshot()
}

// RestoreState replaces the state with a snapshot. Connected sites get their envelopes with the next renewal.
func (m *stateMachine) RestoreState(_ uint64, data []byte) error {
	state, err := fleet.ReadSnapshot(bytes.NewReader(data))
	if err != nil {
		return err
	}
	m.replica.Lock()
	defer m.replica.Unlock()
	m.setLeaderTerm(0)
	m.tokens.Store(state.Tokens)
	for _, site := range state.ListDismissedSites(m.replica.State) {
		m.sites.Disconnect(site, errDismissed)
	}
	m.replica.Restore(state, clock.Now())
	return nil
}

func (m *stateMachine) handleStatus(status consensus.Status) {
	m.logger.Info("control log status",
		"leader", status.Leader, "term", status.Term, "quorum", status.HasQuorum, "caught_up", status.CaughtUp)
	m.admission.setCaughtUp(status.CaughtUp)
	m.replica.Lock()
	defer m.replica.Unlock()
	if !status.IsLeader {
		m.setLeaderTerm(0)
	} else if m.replica.GetLeaderTerm() != status.Term {
		m.setLeaderTerm(status.Term)
	}
}

// restartLeader makes the leader of term forget its rounds in flight. Waiting requests are then repeated.
func (m *stateMachine) restartLeader(term uint64) {
	m.replica.Lock()
	defer m.replica.Unlock()
	if m.replica.GetLeaderTerm() == term {
		m.setLeaderTerm(term)
	}
}

// setLeaderTerm discards the leader's volatile state, and leads term unless it is 0. The caller holds the lock.
func (m *stateMachine) setLeaderTerm(term uint64) {
	m.changes.abandonAll()
	m.standby.discardSpans()
	m.replica.StopLeading()
	if term != 0 {
		m.replica.StartLeading(term, rand.Uint32(), clock.Now())
		m.replica.changed.notify()
	}
}
