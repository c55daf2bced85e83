package replica

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// diskStatementLifetime keeps a statement from covering a voter that starts later, with another disk.
const diskStatementLifetime = 2 * time.Second

// diskStatement is an operator's statement that every voter but missingVoters runs, on the disk that it last wrote.
type diskStatement struct {
	missingVoters []units.NodeID
	expiresAt     units.Instant
}

// TrustDisks passes a diskStatement to this replica and its peers. A message can be lost, so repeat the call until the
// group has a leader. A false statement can lose committed entries.
func (r *Replica) TrustDisks(missingVoters []units.NodeID) {
	r.acceptDiskStatement(missingVoters)
	for _, voter := range r.membership.ListVoters() {
		if voter.ID != r.config.ID && !slices.Contains(missingVoters, voter.ID) {
			r.messages = append(r.messages, Message{From: r.config.ID, To: voter.ID, Kind: KindTermRequest,
				Memberships: []Membership{r.membership}, MissingVoters: missingVoters})
		}
	}
}

func (r *Replica) acceptDiskStatement(missingVoters []units.NodeID) {
	if len(missingVoters) > 0 {
		r.recovery.statement = diskStatement{missingVoters, r.now.Add(diskStatementLifetime)}
	}
}

// isCoveredByStatement reports whether all running voters have responded, and a majority of voters has a disk that is
// stated to be current. No statement covers an empty disk. One that was being refilled counts only if a running
// voter's log has reached its Disk.VoteFloor.
func (r *Replica) isCoveredByStatement(voters []Member) bool {
	statement := &r.recovery.statement
	if r.now >= statement.expiresAt || slices.ContainsFunc(voters, func(voter Member) bool {
		return r.isAwaited(voter) && !slices.Contains(statement.missingVoters, voter.ID)
	}) {
		return false
	}
	mostAdvanced := r.findMostAdvancedResponse()
	if mostAdvanced.isBehind(r.log.saved.Last) {
		mostAdvanced = r.log.saved.Last
	}
	isCurrent := func(last, voteFloor Position) bool { return last.Index > 0 && !mostAdvanced.isBehind(voteFloor) }
	currentCount := r.countResponses(voters, func(response Message) bool {
		return isCurrent(response.Last, response.VoteFloor)
	})
	if isCurrent(r.log.saved.Last, r.recovery.voteFloor) && FindMember(voters, r.config.ID) != nil {
		currentCount++
	}
	return currentCount > len(voters)/2
}

// HasNewestLog reports whether this replica awaits its recovery, and no log of a responding majority is ahead of its own.
// Unless a disk is old, its uncommitted entries then conflict with no committed one.
func (r *Replica) HasNewestLog() bool {
	voters := r.membership.ListVoters()
	return !r.recovery.isFenced && !r.log.saved.Last.isBehind(r.findMostAdvancedResponse()) &&
		r.countResponses(voters, func(Message) bool { return true }) >= len(voters)/2
}
