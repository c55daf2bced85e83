package node

import (
	"context"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/replication/consensus"
)

// signal wakes one goroutine. Signals that it has yet to receive are merged.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// logReader is what a consensus.Group and a feedFollower have in common.
type logReader interface {
	WatchStatus() (consensus.Status, <-chan struct{})
	Membership() consensus.Membership
	Progress() consensus.Progress
}

// controlLog is the node's access to the control log. Its fields are set before any worker starts.
type controlLog struct {
	logReader
	// group is nil on a gateway.
	group *consensus.Group
}

func (l *controlLog) getStatus() consensus.Status {
	status, _ := l.WatchStatus()
	return status
}

// pauseWhileFollowing slows a loop down that has work only on the leader. On another node it waits for
// contact.FlushInterval, or until the status changes.
func (l *controlLog) pauseWhileFollowing(ctx context.Context) {
	if status, changed := l.WatchStatus(); !status.IsLeader {
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(contact.FlushInterval):
		}
	}
}

// limitToLeader returns run, followed by pauseWhileFollowing.
func (l *controlLog) limitToLeader(run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		defer l.pauseWhileFollowing(ctx)
		return run(ctx)
	}
}
