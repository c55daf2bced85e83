package gateway

import (
	"errors"
	"net"
	"syscall"

	"zephra.example/zephra/internal/identity/auth"
)

// A handshake costs as much CPU as a hundred reports. These rates are per pass of the loop, so they fall
// when the node is short of CPU. Without them a reconnect storm sustains itself; see journal/reconnect-storms.md.
const (
	acceptsPerPoll   = 10
	acceptBurst      = 512
	handoversPerPoll = 32
	// listenBacklog keeps the wait for an accept near one second. Further sites retry, which costs no cryptography.
	listenBacklog = 1024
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

// configureListener sets the backlog, and the segment size that accepted connections inherit and advertise.
func configureListener(listener net.Listener) error {
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = syscall.Listen(int(descriptor), listenBacklog) })
	return errors.Join(controlErr, err, auth.LimitSegmentSize(raw))
}

func (l *loop) grantAccepts(count int) {
	for range min(count, acceptBurst-len(l.acceptTokens)) {
		l.acceptTokens <- struct{}{}
	}
}
