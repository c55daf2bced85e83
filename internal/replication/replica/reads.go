package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// contactReadInterval is the period of a follower's own reads, which show that the leader receives its
	// messages. After contactReadTimeout without a response it is no longer caught up, so its clients move.
	contactReadInterval = time.Second
	contactReadTimeout  = 4 * time.Second
)

// readState batches linearizable reads. Reads are numbered, and one ReadIndex request covers all
// reads up to its sequence number: completed <= confirmed <= sent <= requested.
type readState struct {
	// nonce distinguishes responses to this process from responses to an earlier one.
	nonce                                 uint64
	requested, sent, confirmed, completed uint64
	retryAt, confirmedAt                  units.Instant
	// confirmedIndex is the leader's commit index in its newest response.
	confirmedIndex uint64
	// unapplied holds confirmed requests in sequence order, until their index is queued for applying.
	unapplied []confirmedRead
	// catchUpSequence is the read that establishes Status.CaughtUp. It is zero without a quorum.
	catchUpSequence uint64
}

type confirmedRead struct {
	sequence, index uint64
}

// RequestRead starts a linearizable read. The state machine may be read once a Task has a
// Notification.ReadSequence of at least the returned value. Requests are retried across leader changes.
func (r *Replica) RequestRead() (sequence uint64) {
	r.reads.requested++
	sequence = r.reads.requested
	r.processReady()
	return sequence
}

func (r *Replica) sendReadRequest() {
	state := &r.reads
	if r.isLeading() {
		state.confirmedAt = r.now // A leader's quorum contact is two-way.
	}
	switch silence := r.now.Sub(state.confirmedAt); {
	case !r.hasQuorum():
		state.catchUpSequence = 0
	case state.catchUpSequence == 0, silence >= contactReadTimeout && state.catchUpSequence <= state.confirmed:
		state.requested++
		state.catchUpSequence = state.requested
	case silence >= contactReadInterval && state.requested == state.confirmed:
		state.requested++
	}
	isInFlight := state.sent > state.confirmed && r.now < state.retryAt
	if state.requested == state.confirmed || isInFlight || r.election.leader == 0 {
		return
	}
	if r.isLeading() && r.applying.Term != r.getTerm() {
		return // With a single voter the library would answer from a commit index of an earlier term.
	}
	state.sent, state.retryAt = state.requested, r.now.Add(HeartbeatInterval)
	r.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, state.nonce), state.sent))
}

func (r *Replica) confirmReads(responses []raft.ReadState) {
	state := &r.reads
	for _, response := range responses {
		if len(response.RequestCtx) != 16 || binary.BigEndian.Uint64(response.RequestCtx) != state.nonce {
			continue
		}
		sequence := binary.BigEndian.Uint64(response.RequestCtx[8:])
		if sequence <= state.confirmed {
			continue
		}
		state.confirmed, state.confirmedAt = sequence, r.now
		state.confirmedIndex = response.Index
		// On overflow the newest request replaces its predecessor, whose reads it covers.
		state.unapplied = append(
			state.unapplied[:min(len(state.unapplied), maxUnappliedReads-1)],
			confirmedRead{sequence, response.Index},
		)
	}
}

func (s *readState) completeReads(applyingIndex uint64) {
	for len(s.unapplied) > 0 && s.unapplied[0].index <= applyingIndex {
		s.completed, s.unapplied = s.unapplied[0].sequence, s.unapplied[1:]
	}
}
