package dst

import (
	"hash/crc64"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/statehash"
	"zephra.example/zephra/internal/replication/replica"
)

var digestTable = crc64.MakeTable(crc64.ISO)

// logTruth is the one history that all nodes must agree on (P3).
type logTruth struct {
	// digests is indexed by log index. Each element also covers its predecessor.
	digests []uint64
	// leaders holds the process that led each term.
	leaders map[uint64]*node
	// evidence is keyed by the data of a proposed entry.
	evidence       map[string]*contactEvidence
	envelopeHashes map[envelopeKey]uint64
	hasher         statehash.Hasher[*fleet.State]
}

// stateHashInterval is the number of entries between comparisons of the replicas' whole states (R4).
const stateHashInterval = 16

func newLogTruth() logTruth {
	return logTruth{
		digests: make([]uint64, replica.InitialIndex+1), leaders: map[uint64]*node{},
		evidence: map[string]*contactEvidence{}, envelopeHashes: map[envelopeKey]uint64{},
	}
}

func (l *logTruth) getLastIndex() uint64 { return uint64(len(l.digests) - 1) }

// checkEntry runs after n has applied entry, and before any site can hear of it.
func (s *simulation) checkEntry(n *node, entry *raftpb.Entry, command *fleet.Command) {
	index, ledger := entry.GetIndex(), &n.control.State.Ledger
	totals := uint64(ledger.Confirmed + 3*ledger.Enforced + 5*ledger.ActiveCommitment + 7*ledger.ShareCapacity)
	if index%stateHashInterval == 0 {
		totals += s.log.hasher.Hash(n.control.State)
	}
	digest := crc64.Update(s.log.digests[index-1]+entry.GetTerm()+totals, digestTable, entry.Data)
	if index <= s.log.getLastIndex() {
		if digest != s.log.digests[index] {
			reportViolation(
				"P3",
				"node %d has digest %x at index %d, expected %x",
				n.id,
				digest,
				index,
				s.log.digests[index],
			)
		}
		return
	}
	s.log.digests = append(s.log.digests, digest)
	if s.trace != nil {
		rounds := *command
		rounds.Requests = nil // Their pointers would print as addresses.
		s.writeTrace("entry %d of term %d, %d requests: %+v", index, entry.GetTerm(), len(command.Requests), rounds)
	}
	savedCount := 0
	for _, v := range s.voters {
		if v.highestSavedIndex >= index {
			savedCount++
		}
	}
	if savedCount <= len(s.voters)/2 {
		reportViolation(
			"R1",
			"node %d applies index %d, which %d of %d voters have saved",
			n.id,
			index,
			savedCount,
			len(s.voters),
		)
	}
	s.checkOfflineParts(n.control.State, command)
	s.checkTransition(n.control.State, s.log.evidence[string(entry.Data)])
}

func (s *simulation) checkStatus(n *node) {
	if n.status.CaughtUp && n.getAppliedIndex() < n.indexAtStart {
		reportViolation(
			"R2",
			"node %d serves at index %d, but index %d was applied before it started",
			n.id,
			n.getAppliedIndex(),
			n.indexAtStart,
		)
	}
	if !n.status.IsLeader {
		return
	}
	if other := s.log.leaders[n.status.Term]; other != nil && other != n {
		reportViolation("R2", "nodes %d and %d both lead term %d", other.id, n.id, n.status.Term)
	}
	s.log.leaders[n.status.Term] = n
}
