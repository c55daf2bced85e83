package replica

import "go.etcd.io/raft/v3/raftpb"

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
}

// GetWitness returns the value that the driver must store before it acts on any other output.
func (r *Replica) GetWitness() Witness {
	if !r.recovery.isComplete {
		return Witness{}
	}
	return Witness{Saved: r.log.saved, Writing: r.log.writing, Term: r.getTerm(), FenceTerm: r.recovery.fenceTerm}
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

// resumeFromWitness takes part in Raft at once, without a recovery.
func (r *Replica) resumeFromWitness(witness Witness) {
	r.recovery = recoveryState{fenceTerm: witness.FenceTerm, isFenced: true, isComplete: true}
	r.raiseTerm(witness.Term)
	r.postponeCampaign(campaignInterval)
}

// provesLostEntries reports whether message shows that this voter once acknowledged more than its disk holds.
// A witness cannot show that if the voter has meanwhile run on another host.
func (r *Replica) provesLostEntries(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= r.getTerm() &&
		message.GetCommit() > r.log.saved.Last.Index
}
