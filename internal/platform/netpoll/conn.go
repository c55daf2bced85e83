// Package netpoll reads and writes many sockets in batches, outside the Go runtime's poller, so that
// a message wakes no goroutine of its own. See journal/gateway-io.md.
package netpoll

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is the result of reading a detached Conn that has no data. It is a temporary
// net.Error, so a tls.Conn keeps a partial record and stays usable.
var ErrWouldBlock error = syscall.EAGAIN

var errSendBufferFull = errors.New("the peer does not read: the socket's send buffer is full")

// Conn is an ordinary TCP connection until Detach. Afterwards Read and Write never block, it has no
// deadlines or addresses, and it is not safe for concurrent use.
type Conn struct {
	net.Conn
	isDetached bool
	descriptor int
	// isDrained is set when a read has emptied the socket. It saves the system call that would return EAGAIN.
	isDrained bool
}

// Detach removes the socket from the runtime's poller.
func (c *Conn) Detach() error {
	raw, err := c.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(
		func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) },
	)
	err = errors.Join(controlErr, err)
	if err != nil {
		return err
	}
	original := c.Conn
	c.Conn, c.isDetached = nil, true
	return original.Close()
}

// transferBytes bypasses the scheduler's bookkeeping for blocking calls, which would wake its monitor thread.
func transferBytes(call uintptr, descriptor int, buffer []byte) (int, error) {
	pointer := unsafe.Pointer(unsafe.SliceData(buffer))
	count, _, errno := unix.RawSyscall6(
		call,
		uintptr(descriptor),
		uintptr(pointer),
		uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL,
		0,
		0,
	)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if !c.isDetached {
		return c.Conn.Read(buffer)
	}
	if c.isDrained {
		c.isDrained = false
		return 0, ErrWouldBlock
	}
	count, err := ReceiveBytes(c.descriptor, buffer)
	c.isDrained = err == nil && count < len(buffer)
	return count, err
}

// Write fails on a detached Conn if the socket's send buffer cannot take all of buffer.
func (c *Conn) Write(buffer []byte) (int, error) {
	if !c.isDetached {
		return c.Conn.Write(buffer)
	}
	return SendBytes(c.descriptor, buffer)
}

// ReceiveBytes reads from a socket without blocking.
// It returns ErrWouldBlock if there is no data, and io.EOF at the end.
func ReceiveBytes(descriptor int, buffer []byte) (int, error) {
	count, err := transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// SendBytes writes to a socket without blocking. It fails if the send buffer cannot take all of buffer.
func SendBytes(descriptor int, buffer []byte) (int, error) {
	count, err := transferBytes(unix.SYS_SENDTO, descriptor, buffer)
	if errors.Is(err, ErrWouldBlock) || err == nil && count < len(buffer) {
		return count, errSendBufferFull
	}
	return count, err
}

// ReadSendState returns whether the peer's TCP has acknowledged all data of a detached Conn, and the shortest
// recent round trip. After Close it returns false and 0.
func (c *Conn) ReadSendState() (isAcknowledged bool, minRoundTrip time.Duration) {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(
		unix.SYS_GETSOCKOPT,
		uintptr(c.descriptor),
		unix.IPPROTO_TCP,
		unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)),
		uintptr(unsafe.Pointer(&size)),
		0,
	)
	return errno == 0 && info.Unacked == 0 && info.Notsent_bytes == 0, time.Duration(info.Min_rtt) * time.Microsecond
}

// Close closes the socket, which also removes it from a Poller.
func (c *Conn) Close() error {
	if !c.isDetached {
		return c.Conn.Close()
	}
	descriptor := c.descriptor
	c.descriptor = -1
	return unix.Close(descriptor)
}
