package node

import (
	"sync"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/replication/consensus"
)

// sharedReplica is the node's round.Replica with the lock under which all parts of the node use it.
type sharedReplica struct {
	sync.RWMutex
	*round.Replica

	wallClock *clock.Clock
	// changed wakes the proposer. It needs no lock.
	changed signal
}

func newSharedReplica(contacts *contact.Exchange, wallClock *clock.Clock) *sharedReplica {
	return &sharedReplica{Replica: round.NewReplica(contacts), wallClock: wallClock, changed: make(signal, 1)}
}

func (r *sharedReplica) readClocks() contact.Time {
	return contact.Time{Now: clock.Now(), Wall: r.wallClock.ReadWall()}
}

// getPresentView returns a view that is valid while the caller holds the lock.
func (r *sharedReplica) getPresentView() *round.View { return r.GetView(r.readClocks()) }

// signal wakes one goroutine. Signals that it has yet to receive are merged.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// logReader is what a consensus.Group and a consensus.Observer have in common.
type logReader interface {
	WatchStatus() (consensus.Status, <-chan struct{})
	Membership() consensus.Membership
	Done() <-chan struct{}
	Err() error
	Close() error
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
