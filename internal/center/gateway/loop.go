package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
)

const (
	// pollInterval is the period at which sites' messages are read. Writes do not wait for it.
	pollInterval   = 10 * time.Millisecond
	sweepInterval  = time.Second
	silenceTimeout = 15 * time.Second
)

var (
	errSilent    = errors.New("the site has sent nothing for 15 s")
	errSpareFull = errors.New("this node has no file descriptors for spare connections")
)

// loop owns the sockets of all authenticated connections. It alternates between writing and reading
// batches, each in parallel, and pending writes always go first.
type loop struct {
	*Server
	poller       *netpoll.Poller[*session]
	batch        []*session
	acceptTokens chan struct{}
	// unwritten holds the sessions that wait for the window. A session is in it or in Server.queue at most once.
	unwritten   []*session
	window      sendWindow
	windowRetry <-chan time.Time
	// held holds the sessions whose Receipt waits for the publication of their report.
	held []*session
}

func (l *loop) run(ctx context.Context) {
	poll, sweep := time.NewTicker(pollInterval), time.NewTicker(sweepInterval)
	l.grantAccepts(acceptBurst)
	for {
		select {
		case <-l.wake:
		case <-l.windowRetry:
		case <-poll.C:
			l.grantAccepts(acceptsPerPoll)
			l.handOverSites()
			for l.readBatch() == netpoll.MaxBatchSize && ctx.Err() == nil {
				l.writeQueue()
			}
		case <-sweep.C:
			l.refuseSilentSessions()
		case <-ctx.Done():
			l.takeQueue()
			l.writeBatch(len(l.unwritten))
			for session := range l.poller.All {
				l.closeSession(session)
			}
			return
		}
		l.releaseReceipts()
		l.writeQueue()
	}
}

func (l *loop) releaseReceipts() {
	l.held = slices.DeleteFunc(l.held, func(session *session) bool {
		if session.failure == nil && !session.isReportPublished() {
			return false
		}
		session.isReceiptHeld = false
		l.queueSession(session)
		return true
	})
}

func (l *loop) readBatch() (sessionCount int) {
	l.batch = l.poller.Poll(l.batch[:0])
	now := clock.Now()
	netpoll.ForEach(l.batch, func(session *session) {
		session.heardAt = now
		session.readMessages()
		session.flushOutbox()
	})
	l.finishBatch()
	return len(l.batch)
}

// takeQueue moves the queued sessions to unwritten.
func (l *loop) takeQueue() {
	l.queueMutex.Lock()
	l.batch, l.queue = l.queue, l.batch[:0]
	l.queueMutex.Unlock()
	l.unwritten = appendInWriteOrder(l.unwritten, l.batch)
}

// writeQueue writes to the queued sessions until the window is full.
func (l *loop) writeQueue() {
	for l.takeQueue(); len(l.unwritten) > 0; {
		freeCount := l.window.countFreeSlots(clock.Now())
		if freeCount == 0 {
			l.windowRetry = time.After(windowRetryInterval)
			return
		}
		l.writeBatch(min(freeCount, len(l.unwritten)))
	}
}

func (l *loop) writeBatch(sessionCount int) {
	l.batch = append(l.batch[:0], l.unwritten[:sessionCount]...)
	l.unwritten = slices.Delete(l.unwritten, 0, sessionCount)
	for _, session := range l.batch {
		if session.heardAt == 0 {
			session.heardAt, session.failure = clock.Now(), l.poller.Add(&session.socket, session)
			if l.poller.Len() > l.getSpareLimit() {
				l.evictSpare()
			}
		}
	}
	netpoll.ForEach(l.batch, func(session *session) {
		session.isQueued.Store(false)
		if !session.isStarted {
			session.isStarted = true
			session.readMessages() // The handshake may have buffered the first messages.
		}
		session.flushOutbox()
	})
	now := clock.Now()
	for _, session := range l.batch {
		if len(session.frames) > 0 && session.failure == nil {
			l.window.recordWrite(&session.socket, now)
		}
	}
	l.finishBatch()
}

// finishBatch closes the sessions that failed, and hands the new records to the control plane.
func (l *loop) finishBatch() {
	for _, session := range l.batch {
		if session.failure != nil && !session.record.Disconnected {
			l.logRefusal(session, session.failure)
			l.closeSession(session)
		}
		if session.isReportUnanswered && !session.isReceiptHeld && session.failure == nil {
			session.isReceiptHeld, l.held = true, append(l.held, session)
		}
		if session.hasNewRecord {
			l.config.Handler.HandleRecord(&session.record, session.isRecordUrgent)
			session.hasNewRecord, session.isRecordUrgent = false, false
		}
	}
}

func (l *loop) closeSession(session *session) {
	l.poller.Remove(&session.socket)
	l.connectionCount.Add(-1)
	l.unregisterSession(session)
	session.record.RecordDisconnect(classifyClosure(session.failure), clock.Now())
	session.hasNewRecord, session.isRecordUrgent = session.record.IsKnown(), true
}

// classifyClosure returns what the failure of a session proves about the site's controller.
func classifyClosure(failure error) contact.Closure {
	switch {
	case errors.Is(failure, ErrRevoked):
		return contact.ClosureRevoked
	case errors.Is(failure, io.EOF), errors.Is(failure, syscall.ECONNRESET), errors.Is(failure, syscall.EPIPE):
		return contact.ClosureStopped
	}
	return contact.ClosureInconclusive
}

func (l *loop) refuseSilentSessions() {
	now := clock.Now()
	for session := range l.poller.All {
		if session.primary == 0 && now.Sub(session.heardAt) > silenceTimeout {
			session.refuse(errSilent)
		}
	}
}
