package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// Task is one step for the state machine. Exactly one exported field is set. The driver runs tasks
// in order and passes each to CompleteTask.
type Task struct {
	// Entries are committed. The driver skips those that the state machine already contains.
	Entries []*raftpb.Entry
	// SendSnapshot asks the driver to transfer the current state to a follower, deliver this message
	// there, and call ReportSnapshot. The transfer may outlast the task.
	SendSnapshot *Message
	// Notification is valid once all earlier tasks have run.
	Notification *Notification

	responses []*raftpb.Message
}

// Notification is what clients of the replica may observe.
type Notification struct {
	Status Status
	// ReadSequence is the highest result of RequestRead for which the state machine is up to date.
	ReadSequence uint64
}

// HasTasks reports whether TakeTasks would return any task.
func (r *Replica) HasTasks() bool { return len(r.tasks) > 0 }

// TakeTasks returns the queued tasks.
func (r *Replica) TakeTasks() []Task {
	tasks := r.tasks
	r.tasks = nil
	return tasks
}

// CompleteTask reports that task has run.
func (r *Replica) CompleteTask(task Task) {
	if len(task.Entries) == 0 {
		return
	}
	r.appliedIndex = max(r.appliedIndex, task.Entries[len(task.Entries)-1].GetIndex())
	for _, response := range task.responses {
		r.routeMessage(response)
	}
	if r.config.ResidentLogBytes > 0 {
		r.log.resident.evictEntries(min(r.appliedIndex, r.log.getLastSavedIndex()), r.config.ResidentLogBytes)
	}
	r.processReady()
}

// ReportSnapshot reports the end of the transfer that a Task.SendSnapshot started.
func (r *Replica) ReportSnapshot(follower units.NodeID, succeeded bool) {
	result := raft.SnapshotFailure
	if succeeded {
		result = raft.SnapshotFinish
	}
	delete(r.transferIndexes, follower)
	r.node.ReportSnapshot(uint64(follower), result)
	r.processReady()
}

// GetProgress returns the log position and the voters.
func (r *Replica) GetProgress() Progress {
	state := r.node.Status()
	progress := Progress{
		CommitIndex:   state.GetCommit(),
		AppliedIndex:  r.appliedIndex,
		AwaitedVoters: r.listBlockingVoters(),
	}
	for _, member := range r.membership.Members {
		progress.Members = append(progress.Members, MemberProgress{Member: member,
			MatchIndex: state.Progress[uint64(member.ID)].Match, IsActive: r.isLeading() && r.isActive(member.ID)})
	}
	return progress
}

// queueNotification queues a Notification if it differs from the previous one. It replaces one that
// is still at the end of the queue, so a blocked state machine accumulates none.
func (r *Replica) queueNotification() {
	r.reads.completeReads(r.applying.Index)
	term := r.getTerm()
	caughtUp := r.reads.catchUpSequence != 0 && r.reads.completed >= r.reads.catchUpSequence
	notification := Notification{ReadSequence: r.reads.completed, Status: Status{
		Leader:    r.election.leader,
		Term:      term,
		IsLeader:  r.isLeading() && r.applying.Term == term && caughtUp,
		CaughtUp:  caughtUp,
		HasQuorum: r.hasQuorum(),
	}}
	if notification == r.notification {
		return
	}
	r.notification = notification
	if last := len(r.tasks) - 1; last >= 0 && r.tasks[last].Notification != nil {
		r.tasks = r.tasks[:last]
	}
	r.tasks = append(r.tasks, Task{Notification: new(notification)})
}
