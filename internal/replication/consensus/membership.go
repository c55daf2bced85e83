package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const membershipPollInterval = 10 * time.Millisecond

// Membership returns the newest membership that this voter knows to be committed.
func (g *Group) Membership() Membership {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.GetMembership()
}

// HaveSameIDs reports whether two lists of distinct members name the same nodes.
func HaveSameIDs(first, second []Member) bool {
	return len(first) == len(second) &&
		!slices.ContainsFunc(first, func(member Member) bool { return replica.FindMember(second, member.ID) == nil })
}

// ChangeMembers, on the leader, saves target as the future voters. The leader and its successors then
// copy the state to the new members, promote them and remove the others, as far as SetConstraints allows.
// After an error the outcome is unknown.
func (g *Group) ChangeMembers(ctx context.Context, target []Member) error {
	return g.proposeUntilSaved(ctx,
		func(term uint64) error { return g.replica.ChangeMembers(term, target) },
		func(saved Membership) bool { return HaveSameIDs(saved.ListTargetVoters(), target) })
}

// RemoveNonMember, on the leader, saves that every member refuses the node id. After an error the outcome is unknown.
func (g *Group) RemoveNonMember(ctx context.Context, id units.NodeID) error {
	return g.proposeUntilSaved(ctx,
		func(term uint64) error { return g.replica.RemoveNonMember(term, id) },
		func(saved Membership) bool { return saved.IsRemoved(id) })
}

func (g *Group) proposeUntilSaved(
	ctx context.Context, propose func(term uint64) error, isSaved func(Membership) bool,
) error {
	for term := g.Status().Term; !isSaved(g.Membership()); {
		err := ErrStopped
		g.runReplica(func() { err = propose(term) })
		if err != nil && !errors.Is(err, ErrOverloaded) {
			// Wrapping ErrNotLeader would claim that no earlier proposal can be applied.
			return errors.New("the membership change was interrupted: " + err.Error())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(membershipPollInterval):
		}
	}
	return nil
}

// SetConstraints replaces the constraints, which at first allow no promotion or removal.
func (g *Group) SetConstraints(constraints replica.Constraints) {
	g.runReplica(func() { g.replica.SetConstraints(constraints) })
}

// HasReadySuccessor reports whether ResignLeadership would select one of replica.Constraints.Successors.
func (g *Group) HasReadySuccessor() (exists bool) {
	g.runReplica(func() { exists = g.replica.SelectReadySuccessor() != 0 })
	return exists
}

// ResignLeadership transfers leadership to the most advanced follower, and prefers a ready one. It does nothing unless
// this voter leads and has an active follower.
func (g *Group) ResignLeadership(ctx context.Context) error {
	return g.transferToSelected(ctx, (*replica.Replica).SelectSuccessor)
}

// ResignToReadyVoter is ResignLeadership for a leader that can still work. It does nothing without a ready follower,
// because any other would hand the leadership back.
func (g *Group) ResignToReadyVoter(ctx context.Context) error {
	return g.transferToSelected(ctx, (*replica.Replica).SelectReadySuccessor)
}

func (g *Group) transferToSelected(ctx context.Context, selectSuccessor func(*replica.Replica) units.NodeID) error {
	var successor units.NodeID
	g.runReplica(func() { successor = selectSuccessor(g.replica) })
	if successor == 0 {
		return nil
	}
	return g.TransferLeadership(ctx, successor)
}

// HasLocalDiskStall reports whether this voter's disk is stalled while another voter leads.
func (g *Group) HasLocalDiskStall() (isStalled bool) {
	g.runReplica(func() { isStalled = g.replica.HasLocalDiskStall() })
	return isStalled
}

// IsDiskSlowerThanMajority reports whether this voter has waited replica.LeaderTimeout for a write that the others have
// committed.
func (g *Group) IsDiskSlowerThanMajority() (isSlow bool) {
	g.runReplica(func() { isSlow = g.replica.IsDiskSlowerThanMajority() })
	return isSlow
}

// TrustDisks calls replica.Replica.TrustDisks.
func (g *Group) TrustDisks(missingVoters []units.NodeID) {
	g.runReplica(func() { g.replica.TrustDisks(missingVoters) })
}

// ListUnappliedEntries returns the results of that method of replica.Replica, and of HasNewestLog.
func (g *Group) ListUnappliedEntries() (entries []Entry, hasNewestLog bool) {
	g.runReplica(func() {
		hasNewestLog = g.replica.HasNewestLog()
		for _, entry := range g.replica.ListUnappliedEntries() {
			entries = append(entries, convertEntry(entry))
		}
	})
	return entries, hasNewestLog
}
