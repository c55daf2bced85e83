package consensus

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// applier owns a Group's state machine. Only its goroutine uses its fields.
type applier struct {
	group   *Group
	machine StateMachine
	// calls is unbuffered: a sender waits until the applier is between two tasks.
	calls chan func()
	// index is the last entry in the state machine. It can be ahead of the replica's log.
	index uint64

	// checkpointAt and bytesSinceCheckpoint refer to the start of the last checkpoint.
	checkpointAt         time.Time
	bytesSinceCheckpoint int
	checkpoint           *backgroundJob
	snapshotTransfers    map[units.NodeID]snapshotTransfer
	// appliedBytes is the total size of the entries that this process has applied.
	appliedBytes int64
}

func newApplier(group *Group, stateIndex uint64) *applier {
	return &applier{
		group:   group,
		machine: group.config.StateMachine,
		calls:   make(chan func()),
		index: max(
			stateIndex,
			replica.InitialIndex,
		),
		checkpointAt:      time.Now(),
		snapshotTransfers: map[units.NodeID]snapshotTransfer{},
	}
}

func (a *applier) run() {
	g := a.group
	defer g.status.setValue(Status{})
	for g.ctx.Err() == nil {
		select {
		case <-g.Done():
		case call := <-a.calls:
			call()
		case <-g.taskSignal:
			if err := a.runTasks(); err != nil {
				g.stop(err)
			}
		}
	}
}

// runBetweenTasks runs call on the applier's goroutine and returns its result.
func (a *applier) runBetweenTasks(call func() error) error {
	result := make(chan error)
	select {
	case a.calls <- func() { result <- call() }:
		return <-result
	case <-a.group.Done():
		return ErrStopped
	}
}

func (a *applier) runTasks() error {
	g := a.group
	var tasks []replica.Task
	g.runReplica(func() { tasks = g.replica.TakeTasks() })
	for len(tasks) > 0 {
		taskCount := 1
		switch task := tasks[0]; {
		case task.SendSnapshot != nil:
			a.startSnapshotTransfer(*task.SendSnapshot)
		case task.Notification != nil:
			g.publishStatus(task.Notification.Status)
			g.readSequence.setValue(task.Notification.ReadSequence)
		default:
			taskCount = countEntryTasks(tasks)
			if err := a.applyTasks(tasks[:taskCount]); err != nil {
				return err
			}
			a.startCheckpointIfDue()
		}
		tasks = tasks[taskCount:]
	}
	return nil
}

// countEntryTasks returns the number of leading tasks that have entries, and at least 1.
func countEntryTasks(tasks []replica.Task) (count int) {
	for count = 1; count < len(tasks) && len(tasks[count].Entries) > 0; {
		count++
	}
	return count
}

// applyTasks passes the entries of tasks to the state machine as one sequence.
func (a *applier) applyTasks(tasks []replica.Task) error {
	var entries []Entry
	for _, task := range tasks {
		for _, entry := range task.Entries {
			if entry.GetIndex() > a.index {
				entries = append(entries, convertEntry(entry))
				a.bytesSinceCheckpoint += replica.GetEntrySize(entry)
				a.appliedBytes += int64(replica.GetEntrySize(entry))
			}
		}
	}
	if err := applyEntries(entries, &a.index, a.machine.Apply); err != nil {
		return err
	}
	a.group.runReplica(func() {
		for _, task := range tasks {
			a.group.replica.CompleteTask(task)
		}
	})
	return nil
}

// convertEntry presents a membership change to the state machine as an empty entry.
func convertEntry(entry *raftpb.Entry) Entry {
	converted := Entry{Index: entry.GetIndex(), Term: entry.GetTerm()}
	if entry.GetType() == raftpb.EntryNormal {
		converted.Data = entry.Data
	}
	return converted
}

// applyEntries passes the entries after *index to apply, and advances *index.
func applyEntries(entries []Entry, index *uint64, apply func(Entry) error) error {
	for position, entry := range entries {
		if entry.Index <= *index {
			continue
		}
		entry.HasSuccessor = position < len(entries)-1
		if entry.Index != *index+1 {
			return fmt.Errorf("entry index is %d, expected %d", entry.Index, *index+1)
		}
		if err := apply(entry); err != nil {
			return fmt.Errorf("apply entry %d: %w", entry.Index, err)
		}
		*index = entry.Index
	}
	return nil
}

func (a *applier) startCheckpointIfDue() {
	g := a.group
	isDue := a.bytesSinceCheckpoint >= g.config.CheckpointBytes ||
		time.Since(a.checkpointAt) >= g.config.CheckpointInterval
	isDue = isDue || g.config.IsCheckpointDue != nil && g.config.IsCheckpointDue()
	if isDue && !a.checkpoint.isRunning() {
		a.startCheckpoint()
	}
}

// startCheckpoint starts a job that ignores cancellation, and stops the Group if it fails.
func (a *applier) startCheckpoint() {
	g := a.group
	a.cancelSlowTransfers()
	index, writeCheckpoint := a.index, a.machine.PrepareCheckpoint()
	a.checkpointAt, a.bytesSinceCheckpoint = time.Now(), 0
	a.checkpoint = g.startJob(func(context.Context) {
		if err := writeCheckpoint(); err != nil {
			g.stop(fmt.Errorf("write the checkpoint at index %d: %w", index, err))
			return
		}
		g.runReplica(func() { g.replica.CompactLog(index) })
	})
}

// backgroundJob is a goroutine that the applier can poll and stop. A nil job is not running.
type backgroundJob struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func (g *Group) startJob(run func(context.Context)) *backgroundJob {
	ctx, cancel := context.WithCancel(g.ctx)
	job := &backgroundJob{cancel: cancel, done: make(chan struct{})}
	g.workers.Go(func() {
		defer close(job.done)
		defer cancel()
		run(ctx)
	})
	return job
}

func (j *backgroundJob) isRunning() bool {
	if j == nil {
		return false
	}
	select {
	case <-j.done:
		return false
	default:
		return true
	}
}

func (j *backgroundJob) cancelAndWait() {
	if j != nil {
		j.cancel()
		<-j.done
	}
}
