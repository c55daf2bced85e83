package gateway

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/datagram"
)

const (
	// writerCount is the number of descriptors of the one UDP socket. Go serializes the writes to each.
	writerCount       = 8
	socketBufferBytes = 8 << 20
	readBatchSize     = 64
	// readPause lets packets collect, so that each does not wake the reader.
	readPause = 2 * time.Millisecond
	// maxQueuedPacketCount bounds the packets that wait for the loop. A sender repeats a dropped one.
	maxQueuedPacketCount = 1 << 16
	// packetRate, per second, and packetBurst keep a fan-out from overflowing the host's transmit queue.
	packetRate  = 150_000
	packetBurst = 768
)

type receivedPacket struct {
	data   []byte
	source netip.AddrPort
}

// datagramSocket is the UDP socket at the address of the site listener.
type datagramSocket struct {
	writers []*net.UDPConn

	// mutex protects received.
	mutex    sync.Mutex
	received []receivedPacket
}

func openDatagramSocket(address *net.TCPAddr) (*datagramSocket, error) {
	first, err := net.ListenUDP("udp", (*net.UDPAddr)(address))
	if err != nil {
		return nil, err
	}
	s := &datagramSocket{writers: []*net.UDPConn{first}}
	file, err := first.File()
	if err != nil {
		return nil, errors.Join(err, first.Close())
	}
	defer file.Close()
	err = errors.Join(err, first.SetReadBuffer(socketBufferBytes), first.SetWriteBuffer(socketBufferBytes))
	for err == nil && len(s.writers) < writerCount {
		var duplicate net.PacketConn
		duplicate, err = net.FilePacketConn(file)
		if err == nil {
			s.writers = append(s.writers, duplicate.(*net.UDPConn))
		}
	}
	if err != nil {
		s.closeSocket()
		return nil, err
	}
	go s.readPackets()
	return s, nil
}

func (s *datagramSocket) closeSocket() {
	for _, writer := range s.writers {
		_ = writer.Close()
	}
}

func (s *datagramSocket) readPackets() {
	reader, messages := ipv4.NewPacketConn(s.writers[0]), make([]ipv4.Message, readBatchSize)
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
			source := message.Addr.(*net.UDPAddr).AddrPort()
			s.received = append(s.received, receivedPacket{bytes.Clone(message.Buffers[0][:message.N]), source})
		}
		s.mutex.Unlock()
		if count < readBatchSize {
			time.Sleep(readPause)
		}
	}
}

// collectPackets passes the received packets to their connections, and sets the batch to those connections.
func (l *loop) collectPackets() {
	l.datagrams.mutex.Lock()
	l.packets, l.datagrams.received = l.datagrams.received, l.packets[:0]
	l.datagrams.mutex.Unlock()
	l.batch = l.batch[:0]
	for _, packet := range l.packets {
		c, exists := l.FindOutput(packet.data).(*connection)
		if !exists {
			continue
		}
		if len(c.packets) == 0 {
			l.batch = append(l.batch, c)
		}
		c.packets = append(c.packets, packet)
	}
	clear(l.packets)
}

// queueRepetitions queues the connections that have a copy or a retry due.
func (l *loop) queueRepetitions() {
	now := clock.Now()
	l.repeating = slices.DeleteFunc(l.repeating, func(c *connection) bool {
		deadline := c.session.GetDeadline()
		if deadline != 0 && deadline <= now && !c.isClosed {
			c.RequestDrain()
		}
		c.isRepeating = deadline > now && !c.isClosed
		return !c.isRepeating
	})
}

func (c *connection) handlePackets() {
	for _, packet := range c.packets {
		isAuthentic, err := c.session.HandleDatagram(clock.Now(), packet.data)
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

// SendDatagram implements session.Output. The channel treats a failed write as a loss.
func (c *connection) SendDatagram(packet []byte) {
	c.hasSentPacket = true
	_, _ = c.server.datagrams.writers[c.getSiteIndex()%writerCount].WriteToUDPAddrPort(packet, c.datagramAddress)
}
