// Package dialer keeps a site connected to the center: it races attempts at the nodes, holds a spare connection or
// a watch, moves when its node asks, and passes the messages of the session to the controller.
// It performs no I/O and reads no clock. See journal/site-standby.md.
package dialer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// HandshakeTimeout limits the time from a dial to Welcome. It is long, because abandoning handshakes that a busy node
// has queued would add to its load.
const HandshakeTimeout = 10 * time.Second

// Connection is an authenticated stream to a node. Its methods do not block or call the Dialer.
type Connection interface {
	WriteFrames(frames []byte)
	// OpenDatagrams opens a UDP socket to the node, and returns the keys from the stream, or nil if it cannot.
	OpenDatagrams() *datagram.Secret
	// SendDatagram must not retain packet.
	SendDatagram(packet []byte)
	Abort(reason error)
}

// Network opens connections. Its methods do not block or call the Dialer.
type Network interface {
	// Dial starts a connection to link.NodeIndex, and later passes its events to the Dialer's Handle methods.
	Dial(link *Link) Connection
	// FindNode returns the index of a node's address. An unconfigured one gets an index from Config.NodeCount on.
	FindNode(address string) (nodeIndex int, exists bool)
	// OpenWatch opens a socket, and later passes its packets to HandleNotice.
	OpenWatch(nodeIndex int) WatchSocket
	// ReserveSocket asks for a file descriptor for an attempt that runs beside another.
	ReserveSocket() bool
	ReleaseSocket()
	// ReportFailure receives the reason why a session or an attempt has ended.
	ReportFailure(nodeIndex int, reason error)
}

// Config holds the dependencies of a Dialer.
type Config struct {
	SiteID    string
	NodeCount int
	HasSpare  bool
	Site      *controller.Site
	Network   Network
	// DescribeController may be nil.
	DescribeController func() wire.Controller
	// HasHandshakeBacklog reports whether a new attempt would wait for those of the process's other sites. It may be nil.
	HasHandshakeBacklog func() bool
}

// Link is one connection to a node. It is the controller.Connection of a session.
type Link struct {
	NodeIndex int
	// IsSpare is true if the link was opened as a spare connection.
	IsSpare bool
	// SourceAddress is the local end of the TCP connection. The Network sets it before HandleConnect.
	SourceAddress string

	connection             Connection
	startedAt, helloSentAt units.Instant
	// controller is from before the handshake, so it describes no newer credentials than those of the link.
	controller wire.Controller
	// isConnected is set once TCP is established, and isAuthenticated after the TLS handshake.
	isConnected, isAuthenticated bool
	// isAssigned is set for an attempt at the node that the center has named, in a Move or as the watcher.
	isAssigned bool
	// closeReason is nil while the link is open.
	closeReason error
	// isWatched is set once the session has had a watch. suspendReason is not nil while it is suspended.
	isWatched     bool
	suspendReason error
	// isUnanswered is true from a suspension until the next Receipt.
	isUnanswered bool
	path         datagramPath
	// frameStorage holds each outgoing frame that fits.
	frameStorage [320]byte
	coder        wire.Coder
}

// Abort implements controller.Connection.
func (l *Link) Abort(reason error) {
	if l.closeReason == nil {
		l.closeReason = reason
		l.connection.Abort(reason)
	}
}

// Dialer is not safe for concurrent use. After each call the caller arranges a call of HandleTimer at GetDeadline.
// Events of a link that is already closed are ignored.
type Dialer struct {
	config   Config
	schedule *schedule
	// session is nil while the dialer searches for a node.
	session *Link
	// attempts is in start order. Each beyond the first holds a reserved socket. Beside a session, only a move has one.
	attempts      []*Link
	nextAttemptAt units.Instant
	spare         spareState
	watch         watchState
	move          moveState
	previous      previousNode
	// nextRefreshAt is the earliest time of the next move by refreshSession, which is refreshDelay after the previous one.
	nextRefreshAt units.Instant
	refreshDelay  time.Duration
	congestion    congestion
	suspension    suspension
}

// New returns a Dialer whose first attempt is due at now.
func New(now units.Instant, config Config) *Dialer {
	return &Dialer{config: config, schedule: newSchedule(config.SiteID, config.NodeCount), nextAttemptAt: now}
}

// GetSession returns the Network's connection of the present session, or nil.
func (d *Dialer) GetSession() Connection {
	if d.session == nil {
		return nil
	}
	return d.session.connection
}

// GetDeadline returns the time of the next call of HandleTimer. It includes the deadline of the site.
func (d *Dialer) GetDeadline() units.Instant {
	deadline := d.config.Site.GetDeadline()
	if d.session == nil {
		deadline = min(deadline, d.getNextAttemptTime(), cmp.Or(d.suspension.outage.probeAt, deadline))
	} else if channel := d.session.path.channel; channel != nil {
		deadline = min(deadline, cmp.Or(channel.GetDeadline(), deadline))
	}
	if len(d.attempts) > 0 {
		deadline = min(deadline, d.attempts[0].startedAt.Add(HandshakeTimeout))
	}
	if d.spare.deadline != 0 {
		deadline = min(deadline, d.spare.deadline)
	}
	return deadline
}

// HandleTimer runs whatever is due in the site and in the dialer.
func (d *Dialer) HandleTimer(now controller.Time) {
	d.config.Site.HandleTimer(now)
	d.finishEvent(now)
	if d.session == nil {
		d.continueSearch(now)
		return
	}
	d.expireAttempts(now)
	d.refreshSession(now.Instant)
	if d.spare.deadline != 0 && now.Instant >= d.spare.deadline {
		d.handleSpareTimer(now.Instant)
	}
}

// HandleConnect notes that link has a TCP connection. It may abort link.
func (d *Dialer) HandleConnect(now controller.Time, link *Link) {
	if link.isConnected = true; d.session != nil || link.closeReason != nil {
		return
	}
	d.congestion.recordConnect(now.Instant)
	if link.isAssigned {
		d.previous.lostAt = 0
	}
	if !d.requestResumption(now.Instant, link) {
		d.returnToPreviousNode(now.Instant, link)
	}
}

// HandleHandshake sends the first message on link.
func (d *Dialer) HandleHandshake(now controller.Time, link *Link) {
	link.isAuthenticated = true
	if link == d.spare.link {
		d.spare.deadline = 0
		link.Send(&wire.Spare{Primary: d.spare.primary})
	} else if link.closeReason == nil {
		d.sendHello(now.Instant, link)
	}
}

// HandleMessage processes a message from the node of link.
func (d *Dialer) HandleMessage(now controller.Time, link *Link, message wire.Message) {
	switch {
	case link.closeReason != nil, link == d.move.previous:
	case link == d.session:
		d.handleSessionMessage(now, message)
	case link == d.suspension.link:
		d.handleSuspendedMessage(now, message)
	case link == d.spare.link:
		d.handleSpareMessage(now.Instant, message)
	default:
		d.handleAnswer(now, link, message)
	}
	d.finishEvent(now)
}

func (d *Dialer) handleSessionMessage(now controller.Time, message wire.Message) {
	path := &d.session.path
	path.isStreamUnproven = false
	d.session.isUnanswered = d.session.isUnanswered && !isReceipt(message)
	switch message := message.(type) {
	case *wire.Move:
		d.handleMove(now.Instant, message)
	case *wire.Watch:
		d.handleWatch(now.Instant, message)
	default:
		d.config.Site.HandleMessage(now, message)
	}
	if isReceipt(message) && path.probeAt == 0 {
		path.probeAt = now.Instant
		if d.move.previous != nil {
			d.endMove(true)
		}
	}
}

// HandleClose notes that link has failed.
func (d *Dialer) HandleClose(now controller.Time, link *Link, reason error) {
	switch {
	case link == d.session:
		link.Abort(reason)
		d.replaceClosedSession(now)
	case link == d.suspension.link:
		d.endSuspension(reason)
	case link == d.spare.link:
		d.closeSpare(now.Instant, reason, spareRetryDelay)
	case slices.Contains(d.attempts, link):
		d.failAttempt(now, link, reason)
	}
}

// AnnounceStop is the last call, before the controller exits. Behind a proxy, the close alone would leave the site's
// offline timetable counted until it ends (F1).
func (d *Dialer) AnnounceStop(now controller.Time) {
	if d.session != nil && d.config.Site.HoldsOfflineTimetable(now.Instant) {
		d.session.Send(&wire.CloseNotice{HasStopped: true})
	}
}

func (d *Dialer) finishEvent(now controller.Time) {
	d.replaceClosedSession(now)
	d.suspendSession(now.Instant)
	if d.session != nil {
		d.recoverFromLoss(now)
		d.session.flushPath(now.Instant)
		d.continueWatch(now.Instant)
	}
}

// replaceClosedSession starts a search if the session has ended. Its first attempt is the spare connection, a move that
// has started, or one at the watcher.
func (d *Dialer) replaceClosedSession(now controller.Time) {
	closed, spare, watch := d.session, d.spare.link, d.watch
	if closed == nil || closed.closeReason == nil {
		return
	}
	d.session = nil
	d.recordSessionLoss(now.Instant)
	d.endMove(false)
	d.closeWatch()
	d.config.Site.HandleDisconnect()
	d.config.Network.ReportFailure(closed.NodeIndex, closed.closeReason)
	d.nextAttemptAt = now.Instant.Add(d.schedule.endAttempt(now.Instant))
	switch {
	case errors.As(closed.closeReason, new(controller.SilenceError)):
		// Silence without a Takeover means that the site's own link is down, for both connections.
	case spare != nil && spare.isAuthenticated:
		d.spare.link, d.previous.lostAt = nil, 0
		d.cancelAttempts(func(*Link) bool { return true })
		d.schedule.setAttempt(now.Instant, spare.NodeIndex)
		d.addAttempt(now.Instant, spare)
		d.sendHello(now.Instant, spare)
	case len(d.attempts) > 0:
		d.nextAttemptAt = d.attempts[0].startedAt.Add(DialInterval)
	case watch.ticket != "":
		d.schedule.setAttempt(now.Instant, watch.nodeIndex)
		d.addAttempt(now.Instant, d.openLink(&Link{NodeIndex: watch.nodeIndex, isAssigned: true}))
	}
	d.disableSpare(closed.closeReason)
}
