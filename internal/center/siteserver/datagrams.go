package siteserver

import (
	"errors"
	"net"
	"slices"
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
	// The socket is read before packets of receivedPacketBytes each, at packetRate, fill a quarter of the receive
	// buffer that the host has granted, but at most every minReadInterval.
	minReadInterval     = 2 * time.Millisecond
	receivedPacketBytes = 1024
	// maxReadCount ends a read of the socket during a flood. It is a multiple of netpoll.DatagramBatchSize.
	maxReadCount = 1 << 14
	// packetRate, per second, and packetBurst keep a fan-out from overflowing the host's transmit queue.
	packetRate  = 150_000
	packetBurst = 768
)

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

// readPackets moves the waiting packets from the socket, whose buffer may be small, to their connections. A request
// and its retries then get one answer, so the cost of a packet falls as the node falls behind.
func (l *loop) readPackets() {
	now, count := clock.Now(), 0
	for packet := range l.datagrams.ReceiveDatagrams {
		l.routePacket(packet, now)
		count++
		if count == maxReadCount {
			break
		}
	}
	if count > 0 && l.readInterval < pollInterval {
		l.readTimer.Reset(l.readInterval)
	}
}

// readAhead is readPackets between two batches. An overloaded node first answers what it has read: the sites' retries
// can arrive as fast as it reads them, and it would then answer almost none. See journal/gateway-collapse.md.
func (l *loop) readAhead() {
	if now := clock.Now(); len(l.readable) > 0 {
		if l.RecordLag(now, l.readable[0].readableAt); l.IsOverloaded(now) {
			return
		}
	}
	l.readPackets()
}

func (l *loop) routePacket(packet netpoll.Datagram, readAt units.Instant) {
	if placement.IsTicket(packet.Data) {
		l.Balancer.HandleTicket(packet.Data, packet.Peer.GetAddrPort())
		return
	}
	c, exists := l.FindOutput(packet.Data).(*connection)
	if !exists || !c.route.acceptsSource(packet.Peer.GetAddrPort()) {
		return
	}
	if c.readableAt == 0 {
		c.readableAt, l.readable = readAt, append(l.readable, c)
	}
	isStored := c.inbox.addPacket(packet)
	if !isStored && l.IsOverloaded(readAt) { // A retry repeats the frames of the packets before it.
		c.inbox.size = 0
		isStored = c.inbox.addPacket(packet)
	}
	if !isStored { // Only the answer then waits for the connection's turn.
		receivedAt := clock.Now() // The packet may have arrived after readAt.
		c.handlePackets(receivedAt)
		c.handlePacket(receivedAt, packet)
	}
}

// processPackets handles the received packets. New envelopes and their copies do not wait for all of them.
// Retries do, because their acknowledgements may be among those packets.
func (l *loop) processPackets() {
	l.readPackets()
	readAt := clock.Now()
	if len(l.readable) > 0 {
		l.RecordLag(readAt, l.readable[0].readableAt)
	}
	for remainingCount := len(l.readable); remainingCount > 0; remainingCount -= windowSize {
		l.queueRepetitions(&l.copies, clock.Now())
		l.writeQueue()
		l.batch = append(l.batch[:0], l.readable[:min(remainingCount, windowSize)]...)
		l.readable = slices.Delete(l.readable, 0, len(l.batch))
		now := clock.Now()
		l.processBatch(func(c *connection) {
			c.readableAt = 0
			c.handlePackets(now)
			c.flushOutbox(now)
		})
		if len(l.batch) == windowSize {
			l.readAhead()
		}
	}
	l.queueRepetitions(&l.copies, clock.Now())
	l.queueRepetitions(&l.retries, readAt)
}

func (c *connection) handlePackets(now units.Instant) {
	for packet := range c.inbox.takePackets {
		c.handlePacket(now, packet)
	}
}

func (c *connection) handlePacket(now units.Instant, packet netpoll.Datagram) {
	if c.isClosed || c.hasInvalidPacket {
		return
	}
	isAuthentic, err := c.session.HandleDatagram(now, packet.Data)
	if isAuthentic {
		c.datagramAddress = packet.Peer
	}
	if err != nil {
		c.hasInvalidPacket = true
		c.session.Refuse(err)
	}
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
