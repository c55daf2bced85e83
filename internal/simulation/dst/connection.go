package dst

import (
	"bytes"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
	"zephra.example/zephra/internal/storage/telemetry"
)

const clusterID lease.ClusterID = 1

var (
	closeFrame = wire.AppendFrame(nil, &wire.CloseNotice{})
	movedFrame = wire.AppendFrame(nil, &wire.CloseNotice{HasMoved: true})
)

// connection links one site process to one node process. It is the site's dialer.Connection, and the
// session.Output of the node.
type connection struct {
	sim            *simulation
	controller     *siteProcess
	node           *node
	toNode, toSite stream
	link           *dialer.Link
	isClosedAtSite bool
	// notice travels with the close, because TCP never delivers a close without the data before it.
	notice          []byte
	secret          datagram.Secret
	blocksDatagrams bool

	// The fields below are the node's state of the session.
	isAdmitted, isClosedAtNode bool
	drainTimer                 timer
	session                    *session.Session
}

// WriteFrames implements dialer.Connection.
func (c *connection) WriteFrames(frames []byte) {
	receivedAt, frame := c.controller.receivedAt, slices.Clone(frames)
	if bytes.Equal(frame, closeFrame) || bytes.Equal(frame, movedFrame) {
		c.notice = frame
		return
	}
	// A restarted host answers data for its earlier process with a reset.
	if successor := c.sim.machines[c.link.NodeIndex].node; c.node.isStopped && !successor.isStopped {
		c.sim.sendDatagram(&c.controller.host, &successor.host, successor.process, func() { c.closeAtNode(nil) })
	}
	c.sim.sendOnStream(&c.toNode, func() { c.receiveAtNode(frame, receivedAt) })
}

// Abort implements dialer.Connection.
func (c *connection) Abort(error) {
	c.isClosedAtSite = true
	c.controller.connections = slices.DeleteFunc(
		c.controller.connections,
		func(open *connection) bool { return open == c },
	)
	if c.node != nil {
		c.sim.sendOnStream(&c.toNode, func() {
			if c.notice != nil {
				c.receiveAtNode(c.notice, 0)
			}
			c.closeAtNode(io.EOF)
		})
	}
}

// sendSYN opens the TCP connection, which needs only the node's host. The TLS handshake then needs its process.
func (c *connection) sendSYN() {
	s, site, n := c.sim, c.controller, c.sim.machines[c.link.NodeIndex].node
	if s.isCut(&site.host, &n.host) || s.isCut(&n.host, &site.host) {
		s.scheduleAfter(site.process, time.Second, c.bindToSite(func(controller.Time) { c.sendSYN() }))
		return
	}
	s.scheduleAfter(site.process, 2*site.latency, c.bindToSite(func(now controller.Time) {
		if n.isStopped {
			site.dialer.HandleClose(now, c.link, syscall.ECONNREFUSED)
			return
		}
		c.node = n
		c.toNode = stream{from: &site.host, to: &n.host, receiver: n.process}
		c.toSite = stream{from: &n.host, to: &site.host, receiver: site.process}
		c.link.SourceAddress = site.sourceAddress
		site.dialer.HandleConnect(now, c.link)
		s.scheduleAt(n.process, s.drawArrival(&site.host, &n.host), func() {
			c.acceptAtNode()
			s.scheduleAt(site.process, s.drawArrival(&n.host, &site.host),
				c.bindToSite(func(now controller.Time) { site.dialer.HandleHandshake(now, c.link) }))
		})
	}))
}

// bindToSite returns an event that makes call in the site's process, unless the site has closed the connection.
func (c *connection) bindToSite(call func(controller.Time)) func() {
	return func() {
		if !c.isClosedAtSite {
			c.controller.callSite(call)
		}
	}
}

func (c *connection) sendToSite(message wire.Message) {
	c.sim.sendOnStream(&c.toSite, c.bindToSite(func(now controller.Time) {
		c.controller.receivedAt = c.sim.now
		c.controller.dialer.HandleMessage(now, c.link, message)
	}))
}

func (c *connection) acceptAtNode() {
	if !c.isClosedAtNode {
		c.session = c.node.control.Sessions.OpenSession(
			c.node.readClock(),
			c.controller.definition.ID,
			auth.SiteKey{},
			&c.secret,
			nodeOutput{c},
		)
		c.drainTimer = timer{owner: c.node.process, run: c.drainOutbox}
		c.node.connections = append(c.node.connections, c)
	}
}

// receiveAtNode handles a message whose sender had last heard from a node at the true time contactAt.
func (c *connection) receiveAtNode(frame []byte, contactAt units.Instant) {
	if c.isClosedAtNode {
		return
	}
	c.node.pendingContactAt = contactAt
	for reader := bytes.NewReader(frame); reader.Len() > 0; {
		message, err := wire.ReadFrame(reader)
		requireNoError(err)
		if err := c.session.HandleMessage(c.node.readClock(), message); err != nil {
			c.session.Refuse(err)
			break
		}
	}
	c.session.PublishRecord()
	c.drainOutbox()
}

// RequestDrain implements session.Output.
func (c *connection) RequestDrain() { c.drainTimer.requestCallAfter(0) }

func (c *connection) drainOutbox() {
	if c.isClosedAtNode {
		return
	}
	frames, refusal := c.session.DrainOutbox(c.node.readClock(), nil)
	for reader := bytes.NewReader(frames); reader.Len() > 0; {
		message, err := wire.ReadFrame(reader)
		requireNoError(err)
		_, isWelcome := message.(*wire.Welcome)
		c.isAdmitted = c.isAdmitted || isWelcome
		if _, isTakeover := message.(*wire.Takeover); isTakeover {
			c.sim.recordEvent("takeover", "%s to node %d", c.controller.definition.ID, c.node.id)
		}
		if _, isMove := message.(*wire.Move); isMove {
			c.sim.recordEvent("move", "%s from node %d", c.controller.definition.ID, c.node.id)
		}
		c.sendToSite(message)
	}
	if deadline := c.session.GetDeadline(); deadline != 0 {
		c.drainTimer.requestCallAt(c.node.convertToTrue(deadline))
	}
	if refusal != nil {
		c.closeAtNode(refusal)
	}
}

func (c *connection) closeAtNode(failure error) {
	if c.isClosedAtNode {
		return
	}
	c.isClosedAtNode = true
	c.node.connections = slices.DeleteFunc(c.node.connections, func(open *connection) bool { return open == c })
	if c.session != nil && !c.node.isStopped {
		c.session.Close(c.node.readClock(), failure)
	}
	c.sim.sendOnStream(&c.toSite, c.bindToSite(func(now controller.Time) {
		c.controller.dialer.HandleClose(now, c.link, io.EOF)
	}))
}

// closeConnections is the work of the kernel after the end of the process.
func (n *node) closeConnections() {
	for len(n.connections) > 0 {
		n.connections[0].closeAtNode(net.ErrClosed)
	}
}

// checkedHandler checks each record before the control plane receives it.
type checkedHandler struct {
	session.Handler
	node *node
}

func (h checkedHandler) HandleRecord(record *contact.StatusRecord, isUrgent bool) {
	s, isAtFloor := h.node.sim, record.Status.Limit == wire.LimitFloor && record.Status.Power == 0
	if isAtFloor && !h.node.isGateway && h.node.control.Contacts.Records[record.Site].Status.Power > 0 {
		s.recordEvent("discharge stopped at floor", "%s", s.registered[record.Site].definition.ID)
	}
	if site := s.registered[record.Site]; record.IsKnown() && !record.Disconnected {
		site.contactAt = max(site.contactAt, h.node.pendingContactAt)
	}
	if record.IsKnown() {
		s.checkStaleness(h.node, record)
	}
	if site := s.registered[record.Site]; record.IsKnown() && !record.Disconnected && site.evidence != nil {
		site.evidence.addStatus(site.boots[record.Status.Anchor.BootID], h.node, &record.Status)
	}
	h.Handler.HandleRecord(record, isUrgent)
}

// Submit stands in for the telemetry log. A submission that fails may have been saved.
func (n *node) Submit(
	site units.SiteIndex,
	priority telemetry.Priority,
	dated []telemetry.Reading,
	done telemetry.Completion,
) {
	s, readings := n.sim, make([]wire.Reading, len(dated))
	for index := range dated {
		readings[index] = dated[index].Reading
	}
	var err error
	if n.status.Leader == 0 || s.now < s.faultsEnd && s.drawBool(0.02) {
		err = telemetry.ErrOverloaded
	}
	s.scheduleAfter(n.process, n.drawDelay(20*time.Millisecond, n.maxWriteDelay), func() {
		if err == nil || s.drawBool(0.5) {
			s.registered[site].controller.storeReadings(readings, priority)
		}
		done(0, err)
	})
}
