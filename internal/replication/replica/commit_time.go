package replica

import (
	"time"

	"zephra.example/zephra/internal/platform/latency"
	"zephra.example/zephra/internal/protocol/units"
)

// commitTimer measures the time from a proposal until its commit, for one proposal at a time.
type commitTimer struct {
	meter latency.Meter
	// newest is the last result.
	newest time.Duration
	// proposed is zero between two measurements.
	proposed   Position
	proposedAt units.Instant
}

func (t *commitTimer) recordProposal(proposed Position, now units.Instant) {
	if t.proposed.Term != proposed.Term {
		t.proposed, t.proposedAt = proposed, now
	}
}

// recordCommit takes the last committed entry. One of a later term ends the measurement without a result.
func (t *commitTimer) recordCommit(committed Position, now units.Instant) {
	if committed.Term == t.proposed.Term && committed.Index >= t.proposed.Index {
		t.proposed, t.newest = Position{}, now.Sub(t.proposedAt)
		t.meter.RecordDuration(t.newest)
	}
}

// GetCommitTotal returns the commit times of a sample of this replica's proposals. It is safe for concurrent use.
func (r *Replica) GetCommitTotal() latency.Total { return r.commitTimer.meter.GetTotal() }
