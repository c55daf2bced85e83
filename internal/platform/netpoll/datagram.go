package netpoll

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// DatagramBatchSize is the largest number of datagrams in one system call.
	DatagramBatchSize = 64
	// sendTimeoutMillis is the wait for room in the send buffer, after which a datagram is dropped.
	sendTimeoutMillis = 50
)

// Address is an IPv4 or IPv6 socket address in the kernel's format, so that a reply needs no conversion.
type Address unix.RawSockaddrInet6

// NewAddress converts address, without its zone. Linux lets an IPv6 socket send to an IPv4 address.
func NewAddress(address netip.AddrPort) (result Address) {
	binary.BigEndian.PutUint16(result.getPortBytes(), address.Port())
	if ip := address.Addr().Unmap(); ip.Is4() {
		result.Family, result.getIPv4().Addr = unix.AF_INET, ip.As4()
	} else {
		result.Family, result.Addr = unix.AF_INET6, ip.As16()
	}
	return result
}

func (a *Address) getPortBytes() []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

func (a *Address) getIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

// GetAddrPort returns the address without its zone, and an IPv4 address unmapped.
func (a *Address) GetAddrPort() netip.AddrPort {
	address := netip.AddrFrom16(a.Addr).Unmap()
	if a.Family == unix.AF_INET {
		address = netip.AddrFrom4(a.getIPv4().Addr)
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(a.getPortBytes()))
}

// Datagram is a packet with the address of its peer.
type Datagram struct {
	Data []byte
	Peer Address
	// Control holds the control messages of a datagram to send.
	Control []byte
}

// messageBatch is the argument of recvmmsg and sendmmsg.
type messageBatch struct {
	headers [DatagramBatchSize]struct {
		unix.Msghdr
		size uint32
	}
	vectors [DatagramBatchSize]unix.Iovec
}

var messageBatchPool = sync.Pool{New: func() any { return new(messageBatch) }}

// transferDatagrams makes the system call for the first DatagramBatchSize datagrams. Like transferBytes, it bypasses
// the scheduler.
func (b *messageBatch) transferDatagrams(call uintptr, descriptor int, datagrams []Datagram) (int, syscall.Errno) {
	datagrams = datagrams[:min(len(datagrams), DatagramBatchSize)]
	for index := range datagrams {
		datagram, header, vector := &datagrams[index], &b.headers[index], &b.vectors[index]
		vector.Base = unsafe.SliceData(datagram.Data)
		vector.SetLen(len(datagram.Data))
		header.Name, header.Namelen = (*byte)(unsafe.Pointer(&datagram.Peer)), unix.SizeofSockaddrInet6
		header.Iov, header.Iovlen, header.Control = vector, 1, unsafe.SliceData(datagram.Control)
		header.SetControllen(len(datagram.Control))
	}
	count, _, errno := unix.RawSyscall6(
		call,
		uintptr(descriptor),
		uintptr(unsafe.Pointer(&b.headers)),
		uintptr(len(datagrams)),
		unix.MSG_DONTWAIT,
		0,
		0,
	)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// DatagramSocket reads and writes a UDP socket in batches, without allocation, and outside the runtime's poller.
type DatagramSocket struct {
	// mutex keeps Close from releasing descriptor during a send.
	mutex      sync.RWMutex
	descriptor int
	readBatch  messageBatch
	received   [DatagramBatchSize]Datagram
}

// DetachDatagramSocket takes over the socket of connection. It truncates received datagrams to maxSize bytes.
func DetachDatagramSocket(connection *net.UDPConn, maxSize int) (*DatagramSocket, error) {
	detached := Conn{Conn: connection}
	if err := detached.Detach(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	s := &DatagramSocket{descriptor: detached.descriptor}
	for index := range s.received {
		s.received[index].Data = make([]byte, maxSize)
	}
	return s, nil
}

// GetReceiveBufferSize returns the size that the host has granted, in bytes, or 0 if that is unknown.
func (s *DatagramSocket) GetReceiveBufferSize() int {
	size, _ := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return size
}

// ReceiveDatagrams iterates over the waiting datagrams. The data of each is valid during its iteration.
// It is not safe for concurrent use.
func (s *DatagramSocket) ReceiveDatagrams(yield func(Datagram) bool) {
	for count := DatagramBatchSize; count == DatagramBatchSize; {
		count, _ = s.readBatch.transferDatagrams(unix.SYS_RECVMMSG, s.descriptor, s.received[:])
		for index, datagram := range s.received[:count] {
			datagram.Data = datagram.Data[:s.readBatch.headers[index].size]
			if !yield(datagram) {
				return
			}
		}
	}
}

// SendDatagrams drops any datagram that the kernel refuses. It is safe for concurrent use.
func (s *DatagramSocket) SendDatagrams(datagrams []Datagram) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	batch := messageBatchPool.Get().(*messageBatch)
	defer messageBatchPool.Put(batch)
	for len(datagrams) > 0 {
		count, errno := batch.transferDatagrams(unix.SYS_SENDMMSG, s.descriptor, datagrams)
		if errno != unix.EAGAIN || !s.waitUntilWritable() {
			datagrams = datagrams[max(count, 1):]
		}
	}
}

func (s *DatagramSocket) waitUntilWritable() (mayRetry bool) {
	count, err := unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLOUT}}, sendTimeoutMillis)
	return count > 0 || errors.Is(err, unix.EINTR)
}

// Close releases the socket. Later datagrams are dropped.
func (s *DatagramSocket) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = unix.Close(s.descriptor)
	s.descriptor = -1
}
