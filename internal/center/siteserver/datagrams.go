package siteserver

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	socketBufferBytes = 8 << 20
	writeBatchSize    = 32
	// The socket is read before packets of receivedPacketBytes each, at packetRate, fill a quarter of the receive buffer
	// that the host has granted, but at most every minReadInterval.
	minReadInterval     = 2 * time.Millisecond
	receivedPacketBytes = 1024
	// maxQueuedChunkCount bounds the packets that wait for the loop. A sender repeats a dropped one.
	maxQueuedChunkCount = 1 << 16 / windowSize
	typicalPacketSize   = 128
	// packetRate, per second, and packetBurst keep a fan-out from overflowing the host's transmit queue.
	packetRate  = 150_000
	packetBurst = 768
)

type receivedPacket struct {
	data   []byte
	source netpoll.Address
}

// packetChunk holds up to windowSize received packets, and their data in storage.
type packetChunk struct {
	packets []receivedPacket
	storage []byte
}

// chunkPool lets the garbage collector free the chunks of a burst.
var chunkPool = sync.Pool{New: func() any {
	return &packetChunk{make([]receivedPacket, 0, windowSize), make([]byte, 0, windowSize*typicalPacketSize)}
}}

// openDatagramSocket opens the UDP socket at the address of the site listener.
func openDatagramSocket(address *net.TCPAddr) (*netpoll.DatagramSocket, error) {
	socket, err := net.ListenUDP("udp", (*net.UDPAddr)(address))
	if err != nil {
		return nil, err
	}
	err = errors.Join(socket.SetReadBuffer(socketBufferBytes), socket.SetWriteBuffer(socketBufferBytes))
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return netpoll.DetachDatagramSocket(socket, datagram.MaxPacketSize)
}

func computeReadInterval(socket *netpoll.DatagramSocket) time.Duration {
	fillTime := time.Duration(socket.GetReceiveBufferSize()/receivedPacketBytes) * time.Second / packetRate
	return max(fillTime/4, minReadInterval)
}

// readPackets moves the waiting packets from the socket, whose buffer may be small, to l.received.
func (l *loop) readPackets() {
	hasPackets := false
	for packet := range l.datagrams.ReceiveDatagrams {
		if count := len(l.received); count == 0 || len(l.received[count-1].packets) == windowSize {
			if count == maxQueuedChunkCount {
				break
			}
			l.received = append(l.received, chunkPool.Get().(*packetChunk))
		}
		chunk := l.received[len(l.received)-1]
		start := len(chunk.storage)
		chunk.storage = append(chunk.storage, packet.Data...)
		chunk.packets, hasPackets = append(chunk.packets, receivedPacket{chunk.storage[start:], packet.Peer}), true
	}
	if hasPackets && l.readInterval < pollInterval {
		l.readTimer.Reset(l.readInterval)
	}
}

// processPackets handles the received packets. New envelopes and their copies do not wait for all of them.
// Retries do, because their acknowledgements may be among those packets.
func (l *loop) processPackets() {
	l.readPackets()
	readAt := clock.Now()
	for range len(l.received) {
		l.queueRepetitions(0)
		l.writeQueue()
		chunk := l.received[0]
		l.received = slices.Delete(l.received, 0, 1)
		l.collectPackets(chunk.packets)
		now := clock.Now()
		l.processBatch(func(c *connection) {
			c.handlePackets(now)
			c.flushOutbox(now)
		})
		if len(chunk.packets) == windowSize {
			l.readPackets()
		}
		chunk.packets, chunk.storage = chunk.packets[:0], chunk.storage[:0]
		chunkPool.Put(chunk)
	}
	l.queueRepetitions(readAt)
}

// collectPackets passes packets to their connections, and sets the batch to those connections.
func (l *loop) collectPackets(packets []receivedPacket) {
	l.batch = l.batch[:0]
	for index := range packets {
		packet := &packets[index]
		if placement.IsTicket(packet.data) {
			l.Balancer.HandleTicket(packet.data, packet.source.GetAddrPort())
			continue
		}
		c, exists := l.FindOutput(packet.data).(*connection)
		if !exists || !c.route.acceptsSource(packet.source.GetAddrPort()) {
			continue
		}
		if len(c.packets) == 0 {
			l.batch = append(l.batch, c)
		}
		c.packets = append(c.packets, packet)
	}
}

// queueRepetitions queues the connections that have a copy due, or a retry that was due at retryDueAt.
func (l *loop) queueRepetitions(retryDueAt units.Instant) {
	if retryDueAt == 0 && !l.hasCopies {
		return
	}
	now := clock.Now()
	l.hasCopies = false
	l.repeating = slices.DeleteFunc(l.repeating, func(c *connection) bool {
		isDue := c.deadline <= retryDueAt || c.hasCopies && c.deadline <= now
		isWaiting := c.deadline != 0 && !c.isClosed
		if isWaiting && isDue {
			c.RequestDrain()
		}
		c.isRepeating = isWaiting && !isDue
		l.hasCopies = l.hasCopies || c.isRepeating && c.hasCopies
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
func (c *connection) SendDatagram(packet []byte) { c.unsentPacket = packet }

// sendPackets sends the packets of the batch, and returns the number of those that enter a transmit queue.
// The channel treats a failed write as a loss.
func (l *loop) sendPackets() (queuedCount int) {
	l.unsent = l.unsent[:0]
	for _, c := range l.batch {
		if c.unsentPacket == nil {
			continue
		}
		l.unsent = append(l.unsent, netpoll.Datagram{
			Data: c.unsentPacket, Peer: c.datagramAddress, Control: c.route.sourceControl,
		})
		if !c.route.siteIP.IsLoopback() {
			queuedCount++
		}
	}
	netpoll.ForEachChunk(l.unsent, writeBatchSize, l.datagrams.SendDatagrams)
	return queuedCount
}
