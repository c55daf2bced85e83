package node

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/readreplica"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/replication/consensus"
)

// stateMachine passes the entries, snapshots and status of the control log to the replica.
// It implements consensus.MemoryState.
type stateMachine struct {
	// isLeader is that of the newest status, which arrives between two calls of Apply.
	isLeader  bool
	plane     *controlplane.Node
	reads     *readreplica.Replica
	admission *siteAdmission
	monitor   *stepMonitor
	logger    *slog.Logger
	// tokens holds the credential.Tokens of the applied state.
	tokens *atomic.Value
	// deferred holds the entries that Apply has yet to pass to plane.
	deferred []controlplane.Entry
	// limitTime is the time that the changes of limits since the newest checkpoint have taken to apply.
	limitTime time.Duration
}

// maxLimitReplayTime bounds what those changes add to a restart. Their entries are small, but each indexes all sites.
const maxLimitReplayTime = 500 * time.Millisecond

// isCheckpointDue implements consensus.Config.IsCheckpointDue.
func (m *stateMachine) isCheckpointDue() bool { return m.limitTime >= maxLimitReplayTime }

// Apply collects the entries that were committed together, and applies them with the last one.
func (m *stateMachine) Apply(entry consensus.Entry) (err error) {
	m.reads.QueueEntry(entry.Index, entry.Term, entry.Data)
	m.deferred = append(m.deferred, controlplane.Entry{Index: entry.Index, Term: entry.Term, Data: entry.Data})
	switch {
	case entry.HasSuccessor:
	case m.isLeader: // A follower that catches up must still hear the other nodes.
		m.plane.PrioritizeEntries(func() { err = m.applyDeferred() })
	default:
		err = m.applyDeferred()
	}
	return err
}

func (m *stateMachine) applyDeferred() (err error) {
	for len(m.deferred) > 0 && err == nil {
		m.monitor.startStep()
		start, revision := time.Now(), m.plane.State.Limits.Revision
		if m.deferred, err = m.plane.ApplyEntries(m.deferred); m.plane.State.Limits.Revision != revision {
			m.limitTime += time.Since(start)
		}
		m.monitor.endStep()
	}
	return err
}

// PrepareSnapshot leaves all work to the function that it returns.
func (m *stateMachine) PrepareSnapshot() func() []byte {
	m.limitTime = 0
	return m.reads.PrepareSnapshot()
}

// RestoreState replaces the state with a snapshot.
func (m *stateMachine) RestoreState(_ uint64, data []byte) error {
	state, err := fleet.ReadSnapshot(bytes.NewReader(data))
	if err != nil {
		return err
	}
	m.reads.RestoreState(state)
	m.plane.RestoreState(state)
	m.tokens.Store(state.Tokens)
	return nil
}

func (m *stateMachine) handleStatus(status consensus.Status) {
	m.isLeader = status.IsLeader
	logStatus(m.logger, status)
	m.admission.setCaughtUp(status.CaughtUp)
	m.plane.Publisher.SetStatus(status)
	m.plane.SetLeadership(status.IsLeader, status.Term)
	m.plane.SetCaughtUp(status.CaughtUp)
}

func logStatus(logger *slog.Logger, status consensus.Status) {
	logger.Info("control log status",
		"leader", status.Leader, "term", status.Term, "quorum", status.HasQuorum, "caught_up", status.CaughtUp)
}
