package netpoll

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxBatchSize is the largest number of values that one Poll returns.
const MaxBatchSize = 1024

// Poller finds the detached connections that have data, each represented by a value of type T.
// It is not safe for concurrent use.
type Poller[T any] struct {
	descriptor int
	values     map[int32]T
	events     [MaxBatchSize]unix.EpollEvent
}

// NewPoller returns an empty Poller.
func NewPoller[T any]() (*Poller[T], error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &Poller[T]{descriptor: descriptor, values: map[int32]T{}}, err
}

// Add starts watching a detached connection.
func (p *Poller[T]) Add(connection *Conn, value T) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(connection.descriptor)}
	p.values[event.Fd] = value
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, connection.descriptor, &event)
}

// Remove closes a connection.
func (p *Poller[T]) Remove(connection *Conn) {
	delete(p.values, int32(connection.descriptor))
	// A forked child may briefly share the socket, and closing alone would then leave it watched.
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, connection.descriptor, nil)
	_ = connection.Close()
}

// Len returns the number of connections.
func (p *Poller[T]) Len() int { return len(p.values) }

// All iterates over the values of all connections.
func (p *Poller[T]) All(yield func(T) bool) {
	for _, value := range p.values {
		if !yield(value) {
			return
		}
	}
}

// Poll appends the values of the connections that are readable or closed to ready. It does not wait.
func (p *Poller[T]) Poll(ready []T) []T {
	count, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT,
		uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)),
		MaxBatchSize,
		0,
		0,
		0,
	)
	if errno != 0 {
		return ready // With valid arguments only a signal causes this. The next call returns the events.
	}
	for _, event := range p.events[:count] {
		ready = append(ready, p.values[event.Fd])
	}
	return ready
}

// Close releases the Poller, but not its connections.
func (p *Poller[T]) Close() error { return unix.Close(p.descriptor) }
