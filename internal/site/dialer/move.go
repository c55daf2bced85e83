package dialer

import (
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

var errMoved = errors.New("the site has moved to another node")

// handleMove dials the node that message names or, if it names none, the next one.
func (d *Dialer) handleMove(now units.Instant, message *wire.Move) {
	if message.Address != "" {
		if nodeIndex, exists := d.config.Network.FindNode(message.Address); exists {
			d.dialAssignedNode(now, nodeIndex)
		}
	} else if nodeIndex := d.schedule.startAttempt(now); nodeIndex != d.session.NodeIndex {
		d.startMove(now, nodeIndex)
	}
}

// dialAssignedNode starts an attempt beside the session, which may be suspended, unless such an attempt runs.
func (d *Dialer) dialAssignedNode(now units.Instant, nodeIndex int) {
	switch {
	case slices.ContainsFunc(d.attempts, func(attempt *Link) bool { return attempt.isAssigned }):
		return
	case d.session != nil:
		d.startMove(now, nodeIndex)
	case d.reserveSocket():
		d.dialNode(now, nodeIndex)
	}
	for _, attempt := range d.attempts {
		attempt.isAssigned = attempt.NodeIndex == nodeIndex
	}
}

// isWaitingAtAssignedNode reports whether that node has queued the site. The center divides a lost node's sites evenly,
// so an attempt elsewhere would only take a file descriptor that another site needs. See journal/zone-loss.md.
func (d *Dialer) isWaitingAtAssignedNode(now units.Instant) bool {
	return slices.ContainsFunc(d.attempts, func(attempt *Link) bool {
		return attempt.isAssigned && attempt.isConnected && now.Sub(attempt.startedAt) < d.previous.getQueueTimeout()
	})
}

// The time between two moves by refreshSession doubles within these bounds, until one succeeds.
const (
	minRefreshDelay = time.Second
	maxRefreshDelay = time.Minute
)

// refreshSession moves the site if its credentials have changed since the session's handshake, so that a new Hello
// describes them. A site with one address dials it again.
func (d *Dialer) refreshSession(now units.Instant) {
	if now < d.nextRefreshAt || d.move.hasSocket {
		return
	}
	if d.session.controller == d.describeController() {
		d.refreshDelay = 0
		return
	}
	d.refreshDelay = min(max(2*d.refreshDelay, minRefreshDelay), maxRefreshDelay)
	d.nextRefreshAt = now.Add(d.refreshDelay)
	nodeIndex := d.schedule.startAttempt(now)
	if nodeIndex == d.session.NodeIndex {
		nodeIndex = d.schedule.startAttempt(now)
	}
	d.startMove(now, nodeIndex)
}

// moveState describes a change of node. The session continues until the attempt at the other node has a Welcome, and
// its connection stays open until that node has answered a report. So some node is always responsible for the site.
type moveState struct {
	// hasSocket is true from the start of the attempt until only one of the two connections remains.
	hasSocket bool
	// previous is the connection of the session before the Welcome, or nil.
	previous *Link
}

func (d *Dialer) startMove(now units.Instant, nodeIndex int) {
	if !d.move.hasSocket && d.config.Network.ReserveSocket() {
		d.move.hasSocket = true
		d.dialNode(now, nodeIndex)
	}
}

// leaveSession ends the session in favor of one that has just been welcomed.
func (d *Dialer) leaveSession() {
	d.move.previous = d.session
	d.config.Site.HandleDisconnect()
	d.disableSpare(errMoved)
	d.closeWatch()
}

// endMove closes the previous connection, if there is one. An attempt continues as part of a search.
func (d *Dialer) endMove(hasMoved bool) {
	if previous := d.move.previous; previous != nil && previous.closeReason == nil {
		previous.Send(&wire.CloseNotice{HasMoved: hasMoved})
		previous.Abort(errMoved)
	}
	if d.move.hasSocket {
		d.config.Network.ReleaseSocket()
	}
	d.move = moveState{}
}
