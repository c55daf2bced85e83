package siteserver

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/platform/prefetch"
)

const (
	// pollInterval is the period at which sites' messages are read. Writes do not wait for it.
	pollInterval  = 10 * time.Millisecond
	sweepInterval = time.Second
)

// loop owns the sockets of all authenticated connections. It alternates between writing and reading
// batches, each in parallel, and pending writes always go first.
type loop struct {
	*Server
	poller       *netpoll.Poller[*connection]
	batch        []*connection
	acceptTokens chan struct{}
	// unwritten holds the connections that wait for the window. A connection is in it or in Server.queue at most once.
	unwritten   []*connection
	window      sendWindow
	windowRetry <-chan time.Time
	packetPacer *rate.Limiter
	order       writeOrder[*connection]
	unsent      []netpoll.Datagram
	// readable holds the connections that have received packets, oldest first.
	readable []*connection
	// readTimer runs while packets arrive, if readInterval is shorter than pollInterval.
	readTimer       *time.Timer
	readInterval    time.Duration
	copies, retries repetitionList
}

func (l *loop) run(ctx context.Context) {
	poll, sweep := time.NewTicker(pollInterval), time.NewTicker(sweepInterval)
	l.readInterval, l.readTimer = computeReadInterval(l.datagrams), time.NewTimer(0)
	l.grantAccepts(cap(l.acceptTokens))
	for previousPollAt := clock.Now(); ; {
		select {
		case <-l.wake:
		case <-l.windowRetry:
		case <-l.readTimer.C:
			l.readAhead()
		case <-poll.C:
			l.grantAccepts(acceptsPerPoll)
			polledAt := clock.Now()
			l.polls.recordPoll(polledAt)
			l.RecordPoll(polledAt, previousPollAt)
			l.HandOverSites(polledAt, handoversPerPoll)
			l.processPackets()
			for l.readBatch() == netpoll.MaxBatchSize && ctx.Err() == nil {
				l.processPackets()
				l.writeQueue()
			}
			// After a stall, the reader of the UDP socket needs one more pass to catch up.
			l.DetectTimeouts(previousPollAt)
			previousPollAt = polledAt
		case <-sweep.C:
			l.sweepConnections()
		case <-ctx.Done():
			l.takeQueue()
			l.writeBatch(len(l.unwritten))
			for c := range l.poller.All {
				l.closeConnection(c)
			}
			return
		}
		l.writeQueue()
		if len(l.unwritten) == 0 {
			l.sendTrace.endSpan()
		}
	}
}

func (l *loop) readBatch() (count int) {
	l.batch = l.poller.Poll(l.batch[:0])
	l.processBatch(func(c *connection) {
		c.readMessages()
		c.flushOutbox(clock.Now())
	})
	return len(l.batch)
}

// processBatch calls process, which ends with flushOutbox, for each connection of the batch.
func (l *loop) processBatch(process func(*connection)) {
	l.visitBatch(process)
	l.sendPackets()
	l.finishBatch()
}

// visitBatch calls process for each connection of the batch, and hands the new records to the control plane.
// Most of a packet's cost is cache misses, so it overlaps those of several connections.
func (l *loop) visitBatch(process func(*connection)) {
	netpoll.ForEachChunk(l.batch, session.PrefetchCount, func(chunk []*connection) {
		for _, c := range chunk {
			prefetch.Value(c)
		}
		sessions := make([]*session.Session, 0, session.PrefetchCount)
		for _, c := range chunk {
			sessions = append(sessions, c.session)
		}
		l.PrefetchSessions(sessions)
		for _, c := range chunk {
			process(c)
			c.session.PublishRecord()
		}
	})
}

// takeQueue moves the queued connections to unwritten.
func (l *loop) takeQueue() {
	l.sendTrace.takeFlush()
	l.queueMutex.Lock()
	l.batch, l.queue = l.queue, l.batch[:0]
	l.queueMutex.Unlock()
	l.unwritten = l.order.appendSorted(l.unwritten, l.batch, (*connection).getWriteKey)
}

// writeQueue writes to the queued connections until the window is full. An overloaded node writes one batch, so that
// reports get their turn: a site leaves after a late Receipt, whereas a waiting envelope is replaced by a newer one.
func (l *loop) writeQueue() {
	for l.takeQueue(); len(l.unwritten) > 0; {
		freeCount := min(l.window.countFreeSlots(clock.Now()), int(l.packetPacer.Tokens()))
		if freeCount < sampleInterval {
			l.windowRetry = time.After(windowRetryInterval)
			return
		}
		l.writeBatch(min(freeCount, len(l.unwritten)))
		if len(l.unwritten) == 0 {
			return
		}
		l.readAhead()
		if len(l.readable) > 0 && l.IsOverloaded(clock.Now()) {
			l.windowRetry = time.After(windowRetryInterval)
			return
		}
	}
}

func (l *loop) writeBatch(count int) {
	startedAt := time.Now()
	l.batch = append(l.batch[:0], l.unwritten[:count]...)
	l.unwritten = slices.Delete(l.unwritten, 0, count)
	for _, c := range l.batch {
		if !c.isPolled {
			c.isPolled = true
			c.failure = l.poller.Add(&c.socket, c)
			if l.poller.Len() > l.getSpareLimit() {
				l.EvictSpare()
			}
		}
	}
	l.visitBatch(func(c *connection) {
		c.isQueued.Store(false)
		if !c.isStarted {
			c.isStarted = true
			c.readMessages() // The handshake may have buffered the first messages.
		}
		now := clock.Now()
		c.handlePackets(now) // Their answers then share the packet.
		c.flushOutbox(now)
	})
	l.packetPacer.ReserveN(startedAt, l.sendPackets())
	now := clock.Now()
	for _, c := range l.batch {
		if len(c.frames) > 0 && c.failure == nil {
			l.window.recordWrite(&c.socket, now)
		}
	}
	l.finishBatch()
}

// finishBatch closes the connections that failed, and notes the deadlines of the others.
func (l *loop) finishBatch() {
	for _, c := range l.batch {
		if c.failure != nil && !c.isClosed {
			l.logRefusal(c.session.GetRemoteAddress(), c.failure)
			l.closeConnection(c)
		}
		l.listRepetition(c)
	}
}

func (l *loop) closeConnection(c *connection) {
	c.isClosed = true
	c.stream.CloseWrite()
	l.poller.Remove(&c.socket)
	l.connectionCount.Add(-1)
	c.session.Close(clock.Now(), c.failure)
}

func (l *loop) sweepConnections() {
	now, refusalCount := clock.Now(), 1+l.poller.Len()/resumedSweepCount
	for c := range l.poller.All {
		if refusalCount > 0 && c.isResumedUnderOldKey() {
			refusalCount--
			c.session.Refuse(errResumedBeforeRemoval)
		}
		if now < c.sweepAt {
			continue // Each visit of a session and a stream misses the cache several times.
		}
		if nextAt := c.session.RefuseIfSilent(now); c.stream.ReleaseIdleCiphers() {
			c.sweepAt = nextAt
		}
	}
}
