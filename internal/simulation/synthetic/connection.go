package synthetic

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
)

var errOverloaded = errors.New("too many connections wait for a handshake at the gateway")

// connection is the dialer.Connection of a site's link. Its session is nil until the handshake has ended.
type connection struct {
	site    *site
	link    *dialer.Link
	session *session.Session
	timerAt units.Instant
	// isQueued is true while the connection is in shard.queue or shard.draining.
	isQueued                       atomic.Bool
	isClosedAtSite, isClosedAtNode bool
	// segments holds the data in transit on the stream, by direction.
	segments [2][][]byte
	secret   datagram.Secret
}

// sessionOutput is the session.Output of a connection.
type sessionOutput struct{ *connection }

// RequestDrain implements session.Output.
func (o sessionOutput) RequestDrain() {
	if s := o.site.shard; !o.isQueued.Swap(true) {
		s.queueMutex.Lock()
		s.queue = append(s.queue, o.connection)
		s.queueMutex.Unlock()
	}
}

// SendDatagram implements session.Output.
func (o sessionOutput) SendDatagram(packet []byte) { o.sendDatagram(downlink, packet) }

// WriteFrames implements dialer.Connection.
func (c *connection) WriteFrames(frames []byte) {
	if len(frames) > 0 {
		c.sendSegment(uplink, frames)
	}
}

// OpenDatagrams implements dialer.Connection.
func (c *connection) OpenDatagrams() *datagram.Secret {
	if c.site.shard.config.DisableDatagrams {
		return nil
	}
	return &c.secret
}

// SendDatagram implements dialer.Connection.
func (c *connection) SendDatagram(packet []byte) { c.sendDatagram(uplink, packet) }

// Abort implements dialer.Connection.
func (c *connection) Abort(error) {
	c.isClosedAtSite = true
	if c.session != nil {
		c.sendSegment(uplink, nil)
	}
}

func (c *connection) handleConnect() {
	if !c.completesRoundTrip(connected) {
		return
	}
	s, now := c.site.shard, c.site.shard.now
	c.site.callSite(func(now controller.Time) { c.site.dialer.HandleConnect(now, c.link) })
	if c.isClosedAtSite {
		return
	}
	if s.nextHandshakeAt.Sub(now) > maxHandshakeWait {
		c.closeAtSite(errOverloaded)
		return
	}
	s.nextHandshakeAt = max(s.nextHandshakeAt, now).Add(s.handshakeInterval)
	c.scheduleRoundTrip(authenticated, s.nextHandshakeAt)
}

func (c *connection) handleHandshake() {
	if !c.completesRoundTrip(authenticated) {
		return
	}
	s := c.site.shard
	_, _ = rand.Read(c.secret[:]) // It never fails.
	c.session = s.table.OpenSession(s.now, c.site.id, auth.SiteKey{}, &c.secret, sessionOutput{c})
	s.sessions = append(s.sessions, c)
	c.site.callSite(func(now controller.Time) { c.site.dialer.HandleHandshake(now, c.link) })
}

func (c *connection) isReceiverClosed(d direction) bool {
	return d == uplink && c.isClosedAtNode || d == downlink && c.isClosedAtSite
}

func (c *connection) handleDatagram(d direction, packet []byte) {
	switch {
	case c.isReceiverClosed(d) || c.site.isCut(d):
	case d == downlink:
		c.site.callSite(func(now controller.Time) { c.site.dialer.HandleDatagram(now, c.link, packet) })
	default:
		if _, err := c.session.HandleDatagram(c.site.shard.now, packet); err != nil {
			c.session.Refuse(err)
		}
		c.flushSession()
	}
}

func (c *connection) handleSegment(d direction) {
	if c.isReceiverClosed(d) {
		return
	}
	s := c.site.shard
	switch frames, hasArrived := c.takeSegment(d); {
	case !hasArrived:
	case len(frames) == 0 && d == uplink:
		c.closeAtNode(io.EOF)
	case len(frames) == 0:
		c.closeAtSite(io.EOF)
	case d == uplink:
		if err := s.readMessages(frames, c.passToSession); err != nil {
			c.session.Refuse(err)
		}
		c.flushSession()
	default:
		if err := s.readMessages(frames, c.passToSite); err != nil {
			c.closeAtSite(err)
		}
	}
}

func (s *shard) readMessages(frames []byte, handle func(wire.Message) error) error {
	for len(frames) > 0 {
		messageType, rest := wire.SplitFrame(frames)
		size := binary.BigEndian.Uint16(frames)
		message, err := s.coder.DecodeMessage(messageType, rest[:size], s.reusable...)
		frames = rest[size:]
		if err == nil {
			err = handle(message)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) passToSession(message wire.Message) error {
	if hello, isHello := message.(*wire.Hello); isHello {
		hello.CanMove = false // The site cannot leave this process.
	}
	return c.session.HandleMessage(c.site.shard.now, message)
}

func (c *connection) passToSite(message wire.Message) error {
	c.site.callSite(func(now controller.Time) { c.site.dialer.HandleMessage(now, c.link, message) })
	return nil
}

func (c *connection) handleSessionTimer(dueAt units.Instant) {
	if dueAt == c.timerAt {
		c.timerAt = 0
		c.flushSession()
	}
}

// flushSession sends what is due, and passes the newest status to the control plane.
func (c *connection) flushSession() {
	if c.isClosedAtNode {
		return
	}
	s := c.site.shard
	var refusal error
	s.frames, refusal = c.session.DrainOutbox(s.now, s.frames[:0])
	if len(s.frames) > 0 {
		c.sendSegment(downlink, s.frames)
	}
	c.session.PublishRecord()
	if refusal != nil {
		c.closeAtNode(refusal)
	} else if deadline := c.session.GetDeadline(); deadline != 0 {
		s.scheduleTimer(&c.timerAt, event{kind: sessionTimer, connection: c, dueAt: deadline})
	}
}

func (c *connection) closeAtNode(reason error) {
	c.isClosedAtNode = true
	c.session.Close(c.site.shard.now, reason)
	c.sendSegment(downlink, nil)
}

func (c *connection) closeAtSite(reason error) {
	c.site.callSite(func(now controller.Time) { c.site.dialer.HandleClose(now, c.link, reason) })
}
