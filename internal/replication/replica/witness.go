package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// DiskState identifies the contents of a Disk: two logs with the same last entry are the same log.
type DiskState struct {
	Term, Vote uint64
	Last       Position
}

// Witness lets a starting replica prove that its disk holds everything that it ever acknowledged, so that
// it needs no recovery from its peers (R2). The driver keeps it where no copy of the disk includes it.
// A Witness may be lost, but never replaced by an older one. The zero value proves nothing.
type Witness struct {
	// Saved is the state after the last completed Write, and Writing the state after the one in progress, if any.
	// A crash during that Write leaves either on the disk.
	Saved, Writing DiskState
	// Term can be ahead of the disk's. The library can win an election with the votes of others before
	// its own term is saved, and the next process must not lead that term again.
	Term uint64
	// FenceTerm is that of the last recovery. The disk does not record that the replica may have voted in it.
	FenceTerm uint64
	// Fences lets this replica tell a peer that the peer has since recovered on another host.
	Fences FenceTable
}

// Fence is the highest fence term that a node is known to have requested.
type Fence struct {
	Node units.NodeID `json:"node"`
	Term uint64       `json:"term"`
}

// FenceTable holds the Fence of each node that has recovered most recently. Unused elements are zero.
type FenceTable [16]Fence

func (t *FenceTable) recordFence(fence Fence) {
	index := slices.IndexFunc(t[:], func(known Fence) bool { return known.Node == fence.Node })
	if index < 0 {
		index = slices.Index(t[:], slices.MinFunc(t[:], func(a, b Fence) int { return cmp.Compare(a.Term, b.Term) }))
	}
	if fence.Term > t[index].Term {
		t[index] = fence
	}
}

// getFenceTerm returns 0 if node has no Fence.
func (t *FenceTable) getFenceTerm(node units.NodeID) uint64 {
	if index := slices.IndexFunc(t[:], func(known Fence) bool { return known.Node == node }); index >= 0 {
		return t[index].Term
	}
	return 0
}

func (t *FenceTable) listFences() []Fence {
	return slices.DeleteFunc(slices.Clone(t[:]), func(fence Fence) bool { return fence.Term == 0 })
}

// GetWitness returns the value that the driver must store before it acts on any other output.
func (r *Replica) GetWitness() Witness {
	if !r.recovery.isComplete && !r.recovery.hasWitness {
		return Witness{}
	}
	return Witness{Saved: r.log.saved, Writing: r.log.writing, Term: r.getTerm(), FenceTerm: r.recovery.fenceTerm,
		Fences: r.fences}
}

// provesCurrent reports whether a disk in state is the one that the previous process left.
func (w Witness) provesCurrent(state DiskState) bool {
	return w != Witness{} && (state == w.Saved || state == w.Writing)
}

// applyWrite returns the state after write.
func (s DiskState) applyWrite(write Write) DiskState {
	s.Term, s.Vote = write.HardState.GetTerm(), write.HardState.GetVote()
	if len(write.Entries) > 0 {
		s.Last = getEntryPosition(write.Entries[len(write.Entries)-1])
	} else if write.ClearLog {
		s.Last = GetSnapshotPosition(write.Base)
	}
	return s
}

// loadWitness restores what the disk does not record. The replica takes part once confirmWitness succeeds.
func (r *Replica) loadWitness(witness Witness) {
	r.recovery.hasWitness, r.recovery.fenceTerm, r.fences = true, witness.FenceTerm, witness.Fences
	r.raiseTerm(witness.Term)
}

// confirmWitness ends the recovery, without a new term, once a majority knows of no later recovery of this voter.
// A start on another host has no witness. It therefore recovers, which leaves its Fence in every such majority.
func (r *Replica) confirmWitness() (isConfirmed bool) {
	state := &r.recovery
	state.hasWitness = state.hasWitness && r.fences.getFenceTerm(r.config.ID) <= state.fenceTerm
	if !state.hasWitness || !r.hasEnoughResponses(r.hasWitnessMajority) {
		return false
	}
	r.recovery = recoveryState{fenceTerm: state.fenceTerm, isFenced: true, isComplete: true}
	r.postponeCampaign(campaignInterval)
	return true
}

// hasWitnessMajority counts this replica and the responders that cannot have forgotten a Fence. Of those whose own
// witness is unconfirmed, it discounts as many as could form a minority of outdated voters with this one.
func (r *Replica) hasWitnessMajority(membership Membership) bool {
	voters := membership.ListVoters()
	unconfirmedCount := r.countResponses(voters, func(response Message) bool { return response.HasWitness })
	count := r.countResponses(voters, func(response Message) bool { return !response.IsRecovering }) +
		max(unconfirmedCount-max((len(voters)-1)/2-1, 0), 0)
	if FindMember(voters, r.config.ID) != nil {
		count++
	}
	return count > len(voters)/2
}

// provesLostEntries reports whether message shows that this voter once acknowledged more than its disk holds.
func (r *Replica) provesLostEntries(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= r.getTerm() &&
		message.GetCommit() > r.log.saved.Last.Index
}
