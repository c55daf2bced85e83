package siteserver

import (
	"net"
	"sync"

	"zephra.example/zephra/internal/protocol/units"
)

type waitingConnection struct {
	net.Conn
	acceptedAt units.Instant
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
