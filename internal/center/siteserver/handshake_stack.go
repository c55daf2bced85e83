package siteserver

import (
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/protocol/units"
)

type waitingConnection struct {
	net.Conn
	acceptedAt units.Instant
	// descriptor is that of Conn, which only the taker of a waiting connection closes. It is -1 if it is unknown.
	descriptor int32
}

func describeAccepted(connection net.Conn, now units.Instant) waitingConnection {
	accepted := waitingConnection{connection, now, -1}
	if raw, err := connection.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { accepted.descriptor = int32(descriptor) }) // It stays -1 otherwise.
	}
	return accepted
}

// handshakeStack holds the accepted connections whose handshake has yet to start. The newest goes first: it has the
// most time before its site's timeout, and that site has no later attempt at another node. In order of arrival, an
// overloaded node would start each handshake when it is about to be useless. It is safe for concurrent use.
type handshakeStack struct {
	isNonempty sync.Cond
	// isNonempty.L protects the fields below. connections is in the order of arrival.
	connections []waitingConnection
	isClosed    bool
}

func newHandshakeStack() *handshakeStack {
	return &handshakeStack{isNonempty: sync.Cond{L: new(sync.Mutex)}}
}

// push returns errOverloaded if the stack is full. Evicting the oldest would make its site dial again and evict the
// next, whereas a site that is refused at once backs off.
func (s *handshakeStack) push(added waitingConnection) error {
	s.isNonempty.L.Lock()
	defer s.isNonempty.L.Unlock()
	if len(s.connections) == MaxHandshakeCount {
		return errOverloaded
	}
	s.connections = append(s.connections, added)
	s.isNonempty.Signal()
	return nil
}

// takeExpired removes the connections that have waited for longer than maxQueueWait.
func (s *handshakeStack) takeExpired(now units.Instant) (expired []waitingConnection) {
	s.isNonempty.L.Lock()
	defer s.isNonempty.L.Unlock()
	for len(s.connections) > 0 && now.Sub(s.connections[0].acceptedAt) > maxQueueWait {
		expired = append(expired, s.connections[0])
		s.connections[0], s.connections = waitingConnection{}, s.connections[1:]
	}
	return expired
}

// takeAbandoned removes the connections that their sites have closed.
func (s *handshakeStack) takeAbandoned() (abandoned []waitingConnection) {
	s.isNonempty.L.Lock()
	defer s.isNonempty.L.Unlock()
	events, remaining := pollClosures(s.connections...), s.connections[:0]
	for index, connection := range s.connections {
		if events[index].Revents != 0 {
			abandoned = append(abandoned, connection)
		} else {
			remaining = append(remaining, connection)
		}
	}
	clear(s.connections[len(remaining):])
	s.connections = remaining
	return abandoned
}

// pollClosures returns an element for each of connections, whose Revents is not zero if the peer has closed it, even
// if its data is unread.
func pollClosures(connections ...waitingConnection) []unix.PollFd {
	events := make([]unix.PollFd, len(connections))
	for index, connection := range connections {
		events[index] = unix.PollFd{Fd: connection.descriptor, Events: unix.POLLRDHUP}
	}
	_, _ = unix.Poll(events, 0) // After a failure the handshake finds out.
	return events
}

// takeNewest waits for a connection. exists is false once the stack is closed and empty.
func (s *handshakeStack) takeNewest() (newest waitingConnection, exists bool) {
	s.isNonempty.L.Lock()
	defer s.isNonempty.L.Unlock()
	for len(s.connections) == 0 {
		if s.isClosed {
			return newest, false
		}
		s.isNonempty.Wait()
	}
	last := len(s.connections) - 1
	newest, s.connections[last] = s.connections[last], waitingConnection{}
	s.connections = s.connections[:last]
	return newest, true
}

func (s *handshakeStack) getCount() int {
	s.isNonempty.L.Lock()
	defer s.isNonempty.L.Unlock()
	return len(s.connections)
}

func (s *handshakeStack) close() {
	s.isNonempty.L.Lock()
	defer s.isNonempty.L.Unlock()
	s.isClosed = true
	s.isNonempty.Broadcast()
}
