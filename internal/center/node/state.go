package node

import (
	"bytes"
	"log/slog"
	"sync/atomic"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/replication/consensus"
)

// stateMachine passes the entries, snapshots and status of the control log to the replica.
// It implements consensus.MemoryState.
type stateMachine struct {
	replica   *controlplane.Node
	admission *siteAdmission
	monitor   *stepMonitor
	logger    *slog.Logger
	// tokens holds the fleet.Tokens of the applied state.
	tokens *atomic.Value
}

// Apply applies a committed entry.
func (m *stateMachine) Apply(entry consensus.Entry) error {
	m.monitor.startStep()
	defer m.monitor.endStep()
	return m.replica.ApplyEntry(entry.Index, entry.Term, entry.Data)
}

// EncodeState returns a snapshot. It needs no lock, because only the calling goroutine changes the state.
func (m *stateMachine) EncodeState() []byte {
	return m.replica.State.EncodeSnapshot()
}

// RestoreState replaces the state with a snapshot.
func (m *stateMachine) RestoreState(_ uint64, data []byte) error {
	state, err := fleet.ReadSnapshot(bytes.NewReader(data))
	if err != nil {
		return err
	}
	m.replica.RestoreState(state)
	m.tokens.Store(state.Tokens)
	return nil
}

func (m *stateMachine) handleStatus(status consensus.Status) {
	logStatus(m.logger, status)
	m.admission.setCaughtUp(status.CaughtUp)
	m.replica.Publisher.SetStatus(status)
	m.replica.SetLeadership(status.IsLeader, status.Term)
}

func logStatus(logger *slog.Logger, status consensus.Status) {
	logger.Info("control log status",
		"leader", status.Leader, "term", status.Term, "quorum", status.HasQuorum, "caught_up", status.CaughtUp)
}
