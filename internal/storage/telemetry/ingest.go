package telemetry

import (
	"time"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// stateMachine completes a store's implementation of consensus.StateMachine.
type stateMachine struct {
	*store
	confirmBatch func(header batchHeader, result batchResult)
	proposals    *proposalSet
	backlog      *backlogDetector
}

const (
	// A state machine is behind after minBacklogTime without a pause of minPause.
	minBacklogTime = 50 * time.Millisecond
	minPause       = time.Millisecond
	// maxApplyWorkerCount bounds the shards of an entry, each of which decodes all of it.
	maxApplyWorkerCount = 4
)

// backlogDetector lets a state machine that is behind use half of the processors. One keeps up with about 1.5 million
// sites, and takes less CPU time. See journal/million-sites.md.
type backlogDetector struct{ busySince, appliedAt units.Instant }

func (d *backlogDetector) selectWorkerCount(now units.Instant) int {
	if now.Sub(d.appliedAt) >= minPause {
		d.busySince = now
	}
	if now.Sub(d.busySince) < minBacklogTime {
		return 1
	}
	return min(parallel.CountHalfOfProcessors(), maxApplyWorkerCount)
}

// Apply implements consensus.StateMachine.
func (m stateMachine) Apply(entry consensus.Entry) error {
	if len(entry.Data) == 0 {
		m.applyBatch(entry.Index, &batch{}, 1)
		return nil
	}
	workerCount := m.backlog.selectWorkerCount(clock.Now())
	parsed, err := parseBatch(entry.Data)
	if err != nil {
		return err
	}
	result := m.applyBatch(entry.Index, &parsed, workerCount)
	m.backlog.appliedAt = clock.Now()
	m.proposals.removeEntry(entry.Data) // If the confirmation is lost, only a second entry repeats it.
	m.confirmBatch(parsed.batchHeader, result)
	return nil
}

// confirmBatch reports an applied batch to its origin.
func (s *Service) confirmBatch(header batchHeader, result batchResult) {
	if header.origin == s.config.ID || s.leaderTerm.Load() != 0 {
		s.sendMessage(header.origin, message{
			kind: messageConfirmation, value: header.id, allowsCompact: s.allowsCompact.Load(), batchResult: result,
		})
	}
}

// AllowCompactEntries tells a voter that every voter applies compact log entries (R4). Its confirmations pass that on
// to the other nodes.
func (s *Service) AllowCompactEntries() { s.allowsCompact.Store(true) }

// StartAdjustments tells a voter that every voter applies adjustmentVersion (R4). The leader proposes such an entry
// unless it has applied one. A proposal can be lost, so call it periodically.
func (s *Service) StartAdjustments() {
	if s.leaderTerm.Load() != 0 && !s.store.getHasAdjustments() {
		s.handleMessage(s.config.ID, message{kind: messageProposal, entry: encodeAdjustmentStart(s.config.ID)})
	}
}

func (s *Service) handleStatus(status consensus.Status) {
	var term uint64
	if status.IsLeader {
		term = status.Term
	}
	if s.leaderTerm.Swap(term) != term {
		s.proposals.removeAll()
	}
}

// sendMessage never blocks and may lose m.
func (s *Service) sendMessage(to units.NodeID, m message) {
	if to == s.config.ID {
		s.handleMessage(to, m)
	} else {
		s.config.Transport.Send(to, s.config.IngestChannel, m.encode())
	}
}

func (s *Service) handlePayload(from units.NodeID, payload []byte) {
	if s.group != nil && s.group.Membership().IsRemoved(from) {
		return
	}
	if len(payload) > 0 && s.proposals.containsEntry(s.leaderTerm.Load(), payload[1:]) {
		return // Validating the entry would cost a sixth of applying it.
	}
	m, err := parseMessage(payload)
	if err != nil {
		s.config.Logger.Warn("discarded an invalid telemetry message", "from", from, "error", err)
		return
	}
	s.handleMessage(from, m)
}

func (s *Service) handleMessage(from units.NodeID, m message) {
	term := s.leaderTerm.Load()
	switch {
	case m.kind == messageConfirmation:
		s.forwarder.confirmBatch(m)
	case m.kind == messageLeaderReply:
		s.forwarder.setLeader(leadership{from, m.value})
	case term == 0:
		// The sender receives no confirmation and then queries the voters for the leader.
	case m.kind == messageLeaderQuery:
		s.sendMessage(from, message{kind: messageLeaderReply, value: term})
	case m.kind == messageProposal && !s.proposals.containsEntry(term, m.entry):
		s.proposals.addEntry(term, m.entry)
		if err := s.group.Propose(term, m.entry); err != nil {
			s.proposals.removeEntry(m.entry)
			s.config.Logger.Debug(
				"telemetry batch was not proposed; its origin resends it",
				"origin",
				from,
				"error",
				err,
			)
		}
	}
}
