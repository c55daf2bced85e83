package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxRepeatedProbeBytes is the size up to which a repeated probe keeps its entries, which saves a round trip after a loss.
const maxRepeatedProbeBytes = 16 << 10

// probe identifies an append to a follower whose log position the leader does not know yet.
type probe struct{ term, previousIndex, lastIndex, commitIndex uint64 }

// trimRepeatedProbe removes the entries from a large append that repeats the previous probe. The library repeats a probe
// for each heartbeat response, and all those that were queued behind it overtake its acknowledgement, which waits for
// the disk. If the first probe was lost, the acknowledgement of an empty one also resumes replication.
func (r *Replica) trimRepeatedProbe(message *raftpb.Message) {
	byteCount := 0
	for _, entry := range message.Entries {
		byteCount += len(entry.Data)
	}
	if message.GetType() != raftpb.MsgApp || byteCount <= maxRepeatedProbeBytes {
		return
	}
	lastIndex := message.GetIndex() + uint64(len(message.Entries))
	current := probe{message.GetTerm(), message.GetIndex(), lastIndex, min(message.GetCommit(), lastIndex)}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == message.GetTo() && progress.State == tracker.StateProbe {
			if r.lastProbes[id] == current {
				message.Entries = nil
			}
			r.lastProbes[id] = current
		}
	})
}
