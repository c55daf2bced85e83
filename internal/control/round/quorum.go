package round

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// maxQuorumAge is the time after a commit for which it is evidence of a majority.
const maxQuorumAge = 25 * time.Millisecond

// quorumCheck gathers the evidence of a majority that a lowering needs (E5). A leader notices only after an election
// timeout that it has lost its majority. A lowering that it proposed meanwhile would stay in its log, and a later term
// could commit it in a split.
type quorumCheck struct {
	// committedAt is the time at which the leader applied its newest entry.
	committedAt units.Instant
	isInFlight  bool
}

func (c *quorumCheck) isRecent(now units.Instant) bool {
	return c.committedAt != 0 && now.Sub(c.committedAt) <= maxQuorumAge
}

// startCheck returns an entry that changes nothing, unless one is in flight.
func (c *quorumCheck) startCheck(view *View) []*fleet.Command {
	if c.isInFlight {
		return nil
	}
	c.isInFlight = true
	return []*fleet.Command{newCommand(fleet.KindOperator, view)}
}

// hasEvidence reports whether the result of a finished task can lower a reserve.
func (t *ReserveTask) hasEvidence() bool {
	return t.verdict.passedCount > 0 || t.command != nil && t.command.EvidenceTerm != 0
}
