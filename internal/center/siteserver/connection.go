package siteserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/tlsstream"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/netpoll"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// handshakeTimeout is long, because abandoning handshakes under load would multiply them.
const handshakeTimeout = 30 * time.Second

// connection is the TLS stream of one session. After the handshake, the loop owns it.
type connection struct {
	server  *Server
	session *session.Session

	socket netpoll.Conn
	stream *tlsstream.Stream
	frames []byte
	// datagramAddress is the source of the newest authentic packet.
	datagramAddress netpoll.Address
	route           datagramRoute
	// unsentPacket, deadline and hasCopies are those of the session after the newest flushOutbox.
	unsentPacket []byte
	deadline     units.Instant
	hasCopies    bool
	// readableAt is the time at which the connection entered loop.readable, or 0 while it is not in it.
	readableAt units.Instant
	// listedDeadline is that of the connection's earliest entry in a repetitionList, or 0.
	listedDeadline units.Instant
	// isPolled is set once the socket is in the poller, and isStarted once its buffered messages are read.
	isPolled, isStarted, isClosed bool
	// hasInvalidPacket is set once the session is refused for a packet. It then gets no other.
	hasInvalidPacket bool
	// keyGeneration is that of the Server at the start of the handshake, and isResumed is set if that used a ticket.
	isResumed     bool
	keyGeneration int32
	// sweepAt is the time before which a sweep has nothing to do in the session or the stream.
	sweepAt units.Instant
	// failure is set when the connection must be closed.
	failure error

	isQueued atomic.Bool
	// reader is nil between frames.
	reader *wire.FrameReader
	inbox  packetInbox
}

// authenticateConnection runs the TLS handshake, and passes the connection to the loop.
func (s *Server) authenticateConnection(ctx context.Context, plain net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c := &connection{server: s, socket: netpoll.Conn{Conn: plain}}
	if err := c.openSession(ctx); err != nil {
		_ = c.socket.Close() // It may be detached from plain.
		s.dropConnection(plain, err)
		return
	}
	c.RequestDrain()
}

func (c *connection) openSession(ctx context.Context) error {
	c.keyGeneration = c.server.keyGeneration.Load()
	handshake := c.server.handshakes.NewHandshake(&c.socket)
	if err := handshake.HandshakeContext(ctx); err != nil {
		return err
	}
	state := handshake.ConnectionState()
	c.isResumed = state.DidResume
	if state.NegotiatedProtocol != "" {
		return cmp.Or(c.server.config.ServeEnrollment(ctx, handshake.Conn), io.EOF)
	}
	id, err := auth.GetSiteID(state)
	if err != nil {
		return errors.Join(err, wire.WriteFrame(handshake, &wire.Refusal{Reason: err.Error()}))
	}
	material, err := state.ExportKeyingMaterial(datagram.ExporterLabel, nil, len(datagram.Secret{}))
	if err != nil {
		return err
	}
	c.stream, err = handshake.Detach()
	if err != nil {
		return err
	}
	key := auth.GetSiteKey(state, c.server.config.Credentials.GetReplacement())
	c.session = c.server.OpenSession(clock.Now(), id, key, (*datagram.Secret)(material), c)
	c.session.SetRemoteAddress(c.socket.RemoteAddr().String())
	c.route = newDatagramRoute(c.socket.LocalAddr(), c.socket.RemoteAddr())
	return c.socket.Detach()
}

// RequestDrain implements session.Output.
func (c *connection) RequestDrain() {
	if !c.isQueued.Swap(true) {
		c.server.queueMutex.Lock()
		c.server.queue = append(c.server.queue, c)
		c.server.queueMutex.Unlock()
	}
}

var readerPool = sync.Pool{New: func() any { return new(wire.FrameReader) }}

func (c *connection) readMessages() {
	c.sweepAt = 0
	if c.reader == nil {
		c.reader = readerPool.Get().(*wire.FrameReader)
	}
	defer func() {
		if !c.reader.HasPartialFrame() {
			readerPool.Put(c.reader)
			c.reader = nil
		}
	}()
	for c.failure == nil {
		message, err := c.reader.ReadFrame(c.stream)
		if errors.Is(err, netpoll.ErrWouldBlock) {
			return
		}
		if err == nil {
			err = c.session.HandleMessage(clock.Now(), message)
		}
		if err != nil {
			c.session.Refuse(err)
			return
		}
	}
}

func (c *connection) flushOutbox(now units.Instant) {
	c.unsentPacket = nil
	if c.failure != nil {
		return
	}
	c.frames, c.failure = c.session.DrainOutbox(now, c.frames[:0])
	c.deadline, c.hasCopies = c.session.GetDeadline(), c.session.HasCopies()
	if len(c.frames) > 0 {
		_, err := c.stream.Write(c.frames)
		c.failure, c.sweepAt = cmp.Or(c.failure, err), 0
	} else {
		c.frames = nil // A session with datagrams rarely needs that storage again.
	}
}

func (c *connection) getWriteKey() writeKey {
	return writeKey{c.session.GetStepClass(), c.session.GetSiteIndex()}
}
