package gateway

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// writerCount is the number of descriptors of the one UDP socket. Go serializes the writes to each.
	writerCount       = 8
	socketBufferBytes = 8 << 20
	readBatchSize     = 64
	writeBatchSize    = 32
	// The reader pauses, so that each packet does not wake it. The pause lasts while packets of receivedPacketBytes
	// each, at packetRate, fill a quarter of the receive buffer that the host has granted.
	minReadPause        = 2 * time.Millisecond
	receivedPacketBytes = 1024
	// maxQueuedPacketCount bounds the packets that wait for the loop. A sender repeats a dropped one.
	maxQueuedPacketCount = 1 << 16
	// packetRate, per second, and packetBurst keep a fan-out from overflowing the host's transmit queue.
	packetRate  = 150_000
	packetBurst = 768
)

type receivedPacket struct {
	data   []byte
	source net.Addr
}

// datagramSocket is the UDP socket at the address of the site listener.
type datagramSocket struct {
	writers []*ipv4.PacketConn

	// mutex protects received.
	mutex    sync.Mutex
	received []receivedPacket
}

func openDatagramSocket(address *net.TCPAddr) (*datagramSocket, error) {
	first, err := net.ListenUDP("udp", (*net.UDPAddr)(address))
	if err != nil {
		return nil, err
	}
	s := &datagramSocket{writers: []*ipv4.PacketConn{ipv4.NewPacketConn(first)}}
	file, err := first.File()
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	defer file.Close()
	err = errors.Join(first.SetReadBuffer(socketBufferBytes), first.SetWriteBuffer(socketBufferBytes))
	for err == nil && len(s.writers) < writerCount {
		var duplicate net.PacketConn
		duplicate, err = net.FilePacketConn(file)
		if err == nil {
			s.writers = append(s.writers, ipv4.NewPacketConn(duplicate))
		}
	}
	if err != nil {
		s.closeSocket()
		return nil, err
	}
	go s.readPackets(computeReadPause(first))
	return s, nil
}

func (s *datagramSocket) closeSocket() {
	for _, writer := range s.writers {
		_ = writer.Close()
	}
}

func computeReadPause(socket *net.UDPConn) time.Duration {
	var bufferBytes int
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			bufferBytes, _ = syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF)
		})
	}
	fillTime := time.Duration(bufferBytes/receivedPacketBytes) * time.Second / packetRate
	return min(max(fillTime/4, minReadPause), pollInterval)
}

func (s *datagramSocket) readPackets(readPause time.Duration) {
	reader, messages := s.writers[0], make([]ipv4.Message, readBatchSize)
	for index := range messages {
		messages[index].Buffers = [][]byte{make([]byte, datagram.MaxPacketSize)}
	}
	for {
		count, err := reader.ReadBatch(messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.mutex.Lock()
		for _, message := range messages[:min(max(count, 0), maxQueuedPacketCount-len(s.received))] {
			s.received = append(s.received, receivedPacket{bytes.Clone(message.Buffers[0][:message.N]), message.Addr})
		}
		s.mutex.Unlock()
		if count < readBatchSize {
			time.Sleep(readPause)
		}
	}
}

// processPackets handles the received packets. New envelopes do not wait for all of them.
func (l *loop) processPackets() {
	l.datagrams.mutex.Lock()
	l.packets, l.datagrams.received = l.datagrams.received, l.packets[:0]
	l.datagrams.mutex.Unlock()
	for packets := range slices.Chunk(l.packets, netpoll.MaxBatchSize) {
		l.collectPackets(packets)
		now := clock.Now()
		l.processBatch(func(c *connection) {
			c.handlePackets(now)
			c.flushOutbox(now)
		})
		l.writeQueue()
	}
	clear(l.packets)
}

// collectPackets passes packets to their connections, and sets the batch to those connections.
func (l *loop) collectPackets(packets []receivedPacket) {
	l.batch = l.batch[:0]
	for _, packet := range packets {
		if placement.IsTicket(packet.data) {
			l.Balancer.HandleTicket(packet.data, packet.source.(*net.UDPAddr).AddrPort())
			continue
		}
		c, exists := l.FindOutput(packet.data).(*connection)
		if !exists || !c.route.acceptsSource(packet.source) {
			continue
		}
		if len(c.packets) == 0 {
			l.batch = append(l.batch, c)
		}
		c.packets = append(c.packets, packet)
	}
}

// queueRepetitions queues the connections that have a copy or a retry due.
func (l *loop) queueRepetitions() {
	now := clock.Now()
	l.repeating = slices.DeleteFunc(l.repeating, func(c *connection) bool {
		deadline := c.deadline
		if deadline != 0 && deadline <= now && !c.isClosed {
			c.RequestDrain()
		}
		c.isRepeating = deadline > now && !c.isClosed
		return !c.isRepeating
	})
}

func (c *connection) handlePackets(now units.Instant) {
	for _, packet := range c.packets {
		isAuthentic, err := c.session.HandleDatagram(now, packet.data)
		if isAuthentic {
			c.datagramAddress = packet.source
		}
		if err != nil {
			c.session.Refuse(err)
			break
		}
	}
	c.packets = slices.Delete(c.packets, 0, len(c.packets))
}

// SendDatagram implements session.Output. sendPackets follows each DrainOutbox.
func (c *connection) SendDatagram(packet []byte) { c.unsentPacket[0] = packet }

// sendPackets sends the packets of the batch, and returns their number.
func (l *loop) sendPackets() int {
	messages := l.messages[:0]
	for _, c := range l.batch {
		if c.unsentPacket[0] != nil {
			messages = append(messages, ipv4.Message{
				Buffers: c.unsentPacket[:], Addr: c.datagramAddress, OOB: c.route.sourceControl,
			})
		}
	}
	var callCount atomic.Uint32
	netpoll.ForEachChunk(messages, writeBatchSize, func(unsent []ipv4.Message) {
		writer := l.datagrams.writers[callCount.Add(1)%writerCount]
		for len(unsent) > 0 {
			sentCount, _ := writer.WriteBatch(unsent, 0)
			unsent = unsent[max(sentCount, 1):] // The channel treats a failed write as a loss.
		}
	})
	l.messages = messages
	return len(messages)
}
