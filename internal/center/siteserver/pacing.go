package siteserver

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"time"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/parallel"
)

// A handshake costs as much CPU as a hundred reports. These rates are per pass of the loop, so they fall
// when the node is short of CPU. Without them a reconnect storm sustains itself; see journal/reconnect-storms.md.
const (
	acceptsPerPoll   = 20
	handoversPerPoll = 32
	// surplusAcceptsPerPoll is not zero, because a site may know no other node.
	surplusAcceptsPerPoll = 2
	// maxQueueWait leaves a site time to finish the handshake before its own timeout of 10 s.
	maxQueueWait = 8 * time.Second
	// A site whose link returns closes its first connection, to dial its previous node. At purgeInterval, such
	// connections stop counting toward the limits that would refuse the node's own sites.
	// The pause is at least purgePauseFactor times the duration of a purge, which took a tenth of a starved gateway's time.
	purgeInterval    = 100 * time.Millisecond
	purgePauseFactor = 50
	maxPurgeInterval = time.Second
	acceptRetryDelay = 50 * time.Millisecond
	// maxAdmissionLag is the duration of a pass from which the node admits no site. A handshake takes several passes,
	// and the connected sites all leave when a Receipt takes three times as long.
	maxAdmissionLag = time.Second
	// maxCatchUpPollCount is the number of polls that a long pass makes up for, unless the node is overloaded. A large
	// gateway's passes take 50 to 100 ms after an election, when it must admit the sites of a lost zone.
	maxCatchUpPollCount = 5
)

// getAcceptBurst returns the number of handshakes that an idle node starts at once, which take it about 50 ms.
func getAcceptBurst() int { return min(64*parallel.CountCores(), 512) }

var errOverloaded = errors.New("too many connections wait for a handshake at this node")

// pacedListener returns one connection for each token. The others wait in its stack and not in the kernel's queue: a
// full kernel queue drops packets of sites that count as connected, and their retries back off for seconds.
type pacedListener struct {
	net.Listener
	server *Server
	tokens <-chan struct{}
}

// queueConnections accepts connections until the listener is closed.
func (l pacedListener) queueConnections() {
	waiting := l.server.waiting
	defer waiting.close()
	for purgeAt := clock.Now().Add(purgeInterval); ; {
		connection, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			l.server.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		for _, expired := range waiting.takeExpired(clock.Now()) {
			l.server.dropConnection(expired.Conn, errOverloaded)
		}
		if startedAt := clock.Now(); startedAt >= purgeAt {
			closed := waiting.takeAbandoned()
			pause := min(max(purgePauseFactor*clock.Now().Sub(startedAt), purgeInterval), maxPurgeInterval)
			for _, abandoned := range closed {
				l.server.dropConnection(abandoned.Conn, syscall.ECONNRESET)
			}
			purgeAt = clock.Now().Add(pause)
		}
		err = l.server.countConnection()
		if err == nil {
			err = waiting.push(describeAccepted(connection, clock.Now()))
		}
		if err != nil {
			l.server.dropConnection(connection, err)
		}
	}
}

// Accept spends no handshake on a site that has left, or soon will.
func (l pacedListener) Accept() (net.Conn, error) {
	<-l.tokens
	// Yielding puts each new handshake behind all runnable work. New goroutines would otherwise overtake the runtime's
	// global queue, in which thousands of half-done handshakes then delayed this node's heartbeat by seconds.
	runtime.Gosched()
	for {
		switch newest, exists := l.server.waiting.takeNewest(); {
		case !exists:
			return nil, net.ErrClosed
		case pollClosures(newest)[0].Revents != 0:
			l.server.dropConnection(newest.Conn, syscall.ECONNRESET)
		case clock.Now().Sub(newest.acceptedAt) > maxQueueWait:
			l.server.dropConnection(newest.Conn, errOverloaded)
		default:
			return newest.Conn, nil
		}
	}
}

// configureListener sets the segment size that accepted connections inherit and advertise.
func configureListener(listener net.Listener) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return auth.LimitSegmentSize(raw)
}

// grantAccepts must be called once in each pass of the loop.
func (l *loop) grantAccepts(count int) {
	now, previousAt := clock.Now(), l.acceptsGrantedAt
	l.acceptsGrantedAt = now
	if previousAt != 0 && now.Sub(previousAt) > maxAdmissionLag || l.isFull.Load() {
		return
	}
	if previousAt != 0 && !l.IsOverloaded(now) {
		count *= min(max(int(now.Sub(previousAt)/pollInterval), 1), maxCatchUpPollCount)
	}
	if l.hasLargeSurplus.Load() {
		count = min(count, surplusAcceptsPerPoll)
	}
	for range min(count, cap(l.acceptTokens)-len(l.acceptTokens)) {
		l.acceptTokens <- struct{}{}
	}
}
