package gateway

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// A handshake costs as much CPU as a hundred reports. These rates are per pass of the loop, so they fall
// when the node is short of CPU. Without them a reconnect storm sustains itself; see journal/reconnect-storms.md.
const (
	acceptsPerPoll   = 10
	acceptBurst      = 512
	handoversPerPoll = 32
	// listenBacklog keeps the wait for an accept near one second. Further sites retry, which costs no cryptography.
	listenBacklog = 1024
	// spareDelayPerSession spreads the spare handshakes of a node's sites to about 400 a second.
	spareDelayPerSession = 2500 * time.Microsecond
)

// pacedListener takes a token for each connection.
type pacedListener struct {
	net.Listener
	tokens <-chan struct{}
}

func (l pacedListener) Accept() (net.Conn, error) {
	<-l.tokens
	return l.Listener.Accept()
}

func limitBacklog(listener net.Listener) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), listenBacklog) })
	return errors.Join(controlErr, err)
}

func (l *loop) grantAccepts(count int) {
	for range min(count, acceptBurst-len(l.acceptTokens)) {
		l.acceptTokens <- struct{}{}
	}
}

// handOverSites refuses some sessions of a node that does not serve. After a short outage most are still connected.
func (l *loop) handOverSites() {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.isServing {
		return
	}
	refusedCount := 0
	for _, session := range l.sessions {
		session.refuse(errNotServing)
		if refusedCount++; refusedCount == handoversPerPoll {
			return
		}
	}
}

// getSpareDelay returns Welcome.SpareDelay.
func (s *Server) getSpareDelay() time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return spareDelayPerSession * time.Duration(len(s.sessions))
}
