package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// diskStallTimeout is the duration of a Write after which the replica stops taking part, so that
	// the others elect a new leader and its own clients move.
	diskStallTimeout = 5 * time.Second
	// diskLagDecayDivisor makes a disk count as slow once it is behind the majority for a tenth of the time.
	diskLagDecayDivisor = 9
)

// diskLag measures how long a leader's disk is behind the disks of a majority. One long write and many
// moderately slow ones add up alike. A disk that is as slow as the others is also behind them at times, because their
// writes start at different instants, and that adds nothing.
type diskLag struct {
	// commitIndex is the value at the previous heartbeat.
	commitIndex uint64
	total       time.Duration
	// writeTime is the duration of the last complete write.
	writeTime time.Duration
}

// resignIfDiskLags runs at each heartbeat of a leader, and resigns once the lag has reached LeaderTimeout.
func (r *Replica) resignIfDiskLags() {
	lag := &r.diskLag
	// A commit takes at least one write of a majority's disks.
	slowWriteTime := r.commitTimer.newest * 3 / 2
	if lag.commitIndex > r.log.saved.Last.Index &&
		(lag.writeTime > slowWriteTime || r.hasWriteOlderThan(slowWriteTime)) {
		lag.total += HeartbeatInterval
	} else {
		lag.total = max(lag.total-HeartbeatInterval/diskLagDecayDivisor, 0)
	}
	lag.commitIndex = r.node.BasicStatus().GetCommit()
	if lag.total >= LeaderTimeout {
		lag.total = 0
		r.transferTo(r.SelectReadySuccessor())
	}
}

// skipCommittedEntries makes an append start at the commit index, because the library ignores one that starts earlier.
// Until this replica's disk has acknowledged a new leader's first entry, all of that leader's appends start there.
func (r *Replica) skipCommittedEntries(message *raftpb.Message) {
	commitIndex, previousIndex := r.node.BasicStatus().GetCommit(), message.GetIndex()
	if commitIndex > previousIndex && commitIndex-previousIndex < uint64(len(message.Entries)) {
		last := message.Entries[commitIndex-previousIndex-1]
		message.Index, message.LogTerm, message.Entries = last.Index, last.Term, message.Entries[commitIndex-previousIndex:]
	}
}

// HasLocalDiskStall reports whether the disk is stalled while another voter leads. It is false if
// all disks are stalled, when moving clients to another node would not help them.
func (r *Replica) HasLocalDiskStall() bool {
	return r.isDiskStalled() && r.now.Sub(r.heartbeatAt) < QuorumTimeout
}

// IsDiskSlowerThanMajority reports whether the disk keeps this replica from applying what the others have
// committed. A slow disk does so only once it is stalled, or the leader's flow control withholds entries.
func (r *Replica) IsDiskSlowerThanMajority() bool {
	lacksCommittedEntries := r.reads.confirmedIndex > r.log.getLastPosition().Index
	return r.HasLocalDiskStall() || r.hasWriteOlderThan(LeaderTimeout) && lacksCommittedEntries
}

func (r *Replica) isDiskStalled() bool { return r.hasWriteOlderThan(diskStallTimeout) }

func (r *Replica) hasWriteOlderThan(age time.Duration) bool {
	return r.log.inFlight != nil && r.now.Sub(r.log.inFlight.startedAt) >= age
}
