package api

import (
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// memberships holds the members of both logs. The status and the commands judge a change by the same states.
type memberships struct{ control, telemetry replica.Membership }

func (m memberships) listMembers() []replica.Member {
	return replica.MergeMembers(m.control.Members, m.telemetry.Members)
}

func (m memberships) getMemberState(id units.NodeID) client.MemberState {
	switch member := replica.FindMember(m.control.Members, id); {
	case member == nil || member.IsLeaving:
		return client.MemberLeaving
	case member.IsLearner || replica.FindMember(m.telemetry.ListVoters(), id) == nil:
		return client.MemberJoining
	default:
		return client.MemberVoter
	}
}

func omitMember(members []replica.Member, id units.NodeID) []replica.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member replica.Member) bool { return member.ID == id })
}

// computeAddition returns the target voters after added has joined. replaced may be 0.
func (m memberships) computeAddition(added replica.Member, replaced units.NodeID) ([]replica.Member, error) {
	target := m.control.ListTargetVoters()
	switch {
	case slices.Contains(target, added) && replica.FindMember(target, replaced) == nil:
		return target, nil // The request is a repetition.
	case replica.FindMember(m.control.Members, added.ID) != nil || m.control.IsRemoved(added.ID):
		return nil, newFinalRefusal(client.CodeConflict, "node ID %d is or was in use; IDs are not reused", added.ID)
	case replaced != 0 && replica.FindMember(m.listMembers(), replaced) == nil:
		return nil, newFinalRefusal(client.CodeNotFound, "replaces: node %d is not a member", replaced)
	}
	target = omitMember(target, replaced)
	for _, member := range target {
		if member.Address != "" && member.Address == added.Address {
			return nil, newFinalRefusal(
				client.CodeConflict,
				"node %d has the peer address %s",
				member.ID,
				member.Address,
			)
		}
	}
	target = append(target, added)
	if m.getMemberState(replaced) == client.MemberJoining {
		return target, nil // The change in progress continues with another machine.
	}
	return target, m.checkNoChangeInProgress()
}

// computeRemoval returns the target voters after id has left. progress is that of the control leader.
func (m memberships) computeRemoval(id units.NodeID, progress replica.Progress) ([]replica.Member, error) {
	member, state := replica.FindMember(m.control.Members, id), m.getMemberState(id)
	switch {
	case member == nil && !m.control.IsRemoved(id):
		return nil, newFinalRefusal(client.CodeNotFound,
			"node %d is not a member; for a gateway that the leader has not seen, pass --gateway or gateway=true", id)
	case state == client.MemberLeaving:
		return m.control.ListTargetVoters(), nil // The request is a repetition.
	}
	// The removal of a joining node cancels the change, and keeps a voter that was to be replaced.
	target := omitMember(m.control.ListVoters(), id)
	if state == client.MemberVoter {
		if err := m.checkNoChangeInProgress(); err != nil {
			return nil, err
		}
	}
	for _, voter := range m.telemetry.ListVoters() {
		if m.control.IsRemoved(voter.ID) {
			return nil, newFinalRefusal(
				client.CodeConflict,
				"the change cannot be cancelled, because node %d has already left; wait, or replace node %d",
				voter.ID,
				id,
			)
		}
	}
	for _, voter := range target {
		if m.telemetry.IsRemoved(voter.ID) { // An earlier release let the telemetry log go first.
			return nil, newFinalRefusal(client.CodeConflict,
				"node %d has already left the telemetry log; wait, or replace the joining node", voter.ID)
		}
	}
	activeCount := 0
	for _, other := range progress.Members {
		if other.IsActive && replica.FindMember(target, other.ID) != nil {
			activeCount++
		}
	}
	if activeCount <= len(target)/2 {
		return nil, newFinalRefusal(
			client.CodeConflict, "only %d of the %d remaining voters are active", activeCount, len(target))
	}
	return target, nil
}

func (m memberships) checkNoChangeInProgress() error {
	for _, member := range m.listMembers() {
		if m.getMemberState(member.ID) != client.MemberVoter {
			return newFinalRefusal(client.CodeConflict,
				"node %d is still joining or leaving; wait, or remove or replace the joining node", member.ID)
		}
	}
	return nil
}
