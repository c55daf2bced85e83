package dst

import (
	"slices"
	"syscall"
	"time"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
)

const clusterID lease.ClusterID = 1

// connection links one site process to one node process. It is the site's site.Connection, and on
// the node it stands in for a session of package gateway.
type connection struct {
	sim            *simulation
	controller     *siteProcess
	node           *node
	toNode, toSite stream
	link           *dialer.Link
	isClosedAtSite bool

	// The fields below are the node's state of the session.
	isAdmitted, isClosedAtNode bool
	record                     contact.Record
	receipt                    wire.Receipt
	receiptThreshold           units.Instant
	isReceiptHeld              bool
}

// Send implements site.Connection.
func (c *connection) Send(message wire.Message) {
	receivedAt := c.controller.receivedAt
	c.sim.sendOnStream(&c.toNode, func() { c.receiveAtNode(message, receivedAt) })
}

// Abort implements site.Connection.
func (c *connection) Abort(error) {
	c.isClosedAtSite = true
	c.controller.connections = slices.DeleteFunc(c.controller.connections, func(open *connection) bool { return open == c })
	if c.node != nil {
		c.sim.sendOnStream(&c.toNode, func() { c.closeWithEvidence(contact.ClosureStopped) })
	}
}

// sendSYN opens the TCP connection, which needs only the node's host. The TLS handshake then needs its process.
func (c *connection) sendSYN() {
	s, site, n := c.sim, c.controller, c.sim.voters[c.link.NodeIndex].node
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
		site.dialer.HandleConnect(c.link)
		s.scheduleAt(n.process, s.drawArrival(&site.host, &n.host), func() {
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
		c.controller.receivedAt, c.controller.received = c.sim.now, message
		c.controller.dialer.HandleMessage(now, c.link, message)
	}))
}

// receiveAtNode handles a message whose sender had last heard from a node at the true time contactAt.
func (c *connection) receiveAtNode(message wire.Message, contactAt units.Instant) {
	if c.isClosedAtNode {
		return
	}
	switch message := message.(type) {
	case *wire.Hello:
		c.admitSite()
	case *wire.Status:
		c.handleStatus(message, contactAt, true)
	case *wire.Report:
		c.handleStatus(&message.Status, contactAt, !c.record.IsKnown() || message.Status.Statement.IsInDoubt)
		c.receiptThreshold = c.record.GetReceiptThreshold()
		c.submitReadings([]wire.Reading{message.Reading}, telemetry.Live)
		c.sendReceipt()
	case *wire.Goodbye:
		c.closeAtNode()
	case *wire.Backlog:
		c.submitReadings(message.Readings, telemetry.Backlog)
	}
}

func (c *connection) admitSite() {
	state := c.node.control.State
	index, exists := state.FindSite(c.controller.definition.ID)
	if c.isAdmitted || !exists || !c.node.status.CaughtUp {
		c.closeAtNode()
		return
	}
	if state.Ledger.Rows[index].State == escrow.Retired {
		c.node.addRecord(contact.NewRevocationRecord(index, c.node.readClock()), true)
		c.closeWithEvidence(contact.ClosureRevoked)
		return
	}
	if previous := c.node.connections[index]; previous != nil {
		previous.closeAtNode()
	}
	c.isAdmitted, c.node.connections[index] = true, c
	c.sendToSite(&wire.Welcome{ClusterID: clusterID, Node: c.node.id, Stamp: c.node.readClock()})
	c.sendEnvelope()
}

func (c *connection) handleStatus(status *wire.Status, contactAt units.Instant, isUrgent bool) {
	c.controller.contactAt = max(c.controller.contactAt, contactAt)
	if status.Limit == wire.LimitFloor && status.Power == 0 && c.record.Status.Power > 0 {
		c.sim.recordEvent("discharge stopped at floor", "%s", c.controller.definition.ID)
	}
	c.record = contact.NewRecord(c.controller.index, c.node.id, status, c.node.readClock())
	c.sim.checkStaleness(c.node, &c.record)
	c.node.addRecord(c.record, isUrgent)
}

// submitReadings stands in for the telemetry log. A submission that fails may have been saved.
func (c *connection) submitReadings(readings []wire.Reading, priority telemetry.Priority) {
	hasFailed := c.node.status.Leader == 0 || c.sim.now < c.sim.faultsEnd && c.sim.drawBool(0.02)
	c.sim.scheduleAfter(c.node.process, c.node.drawDelay(20*time.Millisecond, c.node.maxWriteDelay), func() {
		if !hasFailed || c.sim.drawBool(0.5) {
			c.controller.storeReadings(readings, priority)
		}
		if hasFailed {
			c.receipt.Dropped = wire.AppendRanges(c.receipt.Dropped, readings)
			return
		}
		c.receipt.Saved = wire.AppendRanges(c.receipt.Saved, readings)
		if priority == telemetry.Backlog && !c.isClosedAtNode {
			c.sendReceipt()
		}
	})
}

func (c *connection) sendReceipt() {
	c.isReceiptHeld = c.node.control.Contacts.GetPublishedThrough(c.node.readClock()) < c.receiptThreshold
	if c.isReceiptHeld {
		return
	}
	receipt := c.receipt
	receipt.Stamp, c.receipt = c.node.readClock(), wire.Receipt{}
	c.sendToSite(&receipt)
}

func (c *connection) sendEnvelope() {
	if envelope, exists := c.node.control.State.GetEnvelope(clusterID, c.controller.index); exists {
		c.sendToSite(&wire.Grant{Stamp: c.node.readClock(), Envelope: envelope})
	}
}

func (c *connection) closeAtNode() { c.closeWithEvidence(contact.ClosureInconclusive) }

func (c *connection) closeWithEvidence(closure contact.Closure) {
	if c.isClosedAtNode {
		return
	}
	c.isClosedAtNode = true
	c.record.RecordDisconnect(closure, c.node.readClock())
	if c.isAdmitted {
		c.node.connections[c.controller.index] = nil
	}
	if c.record.IsKnown() {
		c.node.addRecord(c.record, true)
	}
	c.sendToSite(&wire.Refusal{Reason: "connection closed", IsRevocation: closure == contact.ClosureRevoked})
}

func (n *node) closeConnections() {
	for _, c := range n.connections {
		if c != nil {
			c.closeAtNode()
		}
	}
}

// releaseReceipts follows the arrival of batch.
func (n *node) releaseReceipts(batch *contact.Batch) {
	if batch.AwaitsEcho() {
		n.flushTimer.requestCallAfter(urgentFlushDelay)
	}
	for _, c := range n.connections {
		if c != nil && c.isReceiptHeld {
			c.sendReceipt()
		}
	}
}

// sendProbe does nothing if token is 0.
func (n *node) sendProbe(token uint64) {
	if token == 0 {
		return
	}
	for _, c := range n.connections {
		if c != nil {
			c.sendToSite(&wire.Probe{Stamp: n.readClock(), Token: token})
		}
	}
}
