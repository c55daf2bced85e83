package siteruntime

import (
	"errors"
	"net"
	"syscall"

	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/wire"
)

// sendBufferSize is the capacity of a connection's only send queue, which is the kernel's.
const sendBufferSize = 4 * wire.MaxFrameSize

// plainSocket is a *net.TCPConn or a *net.UDPConn.
type plainSocket interface {
	net.Conn
	syscall.Conn
	SetWriteBuffer(bytes int) error
}

// socket is a connection whose Write never blocks, and whose system calls wake no other thread.
// See journal/site-wakeups.md.
type socket struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
	// handshake is set during a TLS handshake.
	handshake *handshakeSlot
}

// transfer holds the arguments and results of one direction's callback, so that a call allocates nothing.
type transfer struct {
	callback func(descriptor uintptr) (isDone bool)
	buffer   []byte
	count    int
	err      error
}

func newSocket(connection plainSocket) (*socket, error) {
	raw, err := connection.SyscallConn()
	s := &socket{Conn: connection, raw: raw}
	s.read.callback = func(descriptor uintptr) bool {
		s.read.count, s.read.err = netpoll.ReceiveBytes(int(descriptor), s.read.buffer)
		mustWait := errors.Is(s.read.err, netpoll.ErrWouldBlock)
		if mustWait && s.handshake != nil {
			s.handshake.release()
		}
		return !mustWait
	}
	s.write.callback = func(descriptor uintptr) bool {
		s.write.count, s.write.err = netpoll.SendBytes(int(descriptor), s.write.buffer)
		return true
	}
	return s, errors.Join(err, connection.SetWriteBuffer(sendBufferSize))
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.read.runCallback(s.raw.Read, buffer)
	if err == nil && s.handshake != nil {
		err = s.handshake.acquire()
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// Write fails if the send buffer cannot take all of buffer.
func (s *socket) Write(buffer []byte) (int, error) { return s.write.runCallback(s.raw.Write, buffer) }

func (t *transfer) runCallback(run func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := run(t.callback)
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	return t.count, t.err
}
