package dialer

import (
	"errors"
	"fmt"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

var (
	errHandshakeTimeout = fmt.Errorf("the node did not accept the connection within %v", HandshakeTimeout)
	errCancelled        = errors.New("another attempt has replaced this one")
)

// continueSearch ends the attempts that have timed out, and starts one if it is due. It never abandons a handshake
// for a newer one, and has at most one at each node, so slow nodes do not multiply their own load.
func (d *Dialer) continueSearch(now controller.Time) {
	d.expireAttempts(now)
	d.continueSuspension(now.Instant)
	if now.Instant >= d.getNextAttemptTime() {
		d.nextAttemptAt = now.Instant.Add(DialInterval)
		switch {
		case d.config.HasHandshakeBacklog != nil && d.config.HasHandshakeBacklog():
			if d.previous.lostAt != 0 { // This wait is no evidence of an outage of the site's link.
				d.previous.lostAt = d.previous.lostAt.Add(DialInterval)
			}
		case !d.isWaitingAtAssignedNode(now.Instant):
			d.dialNextNode(now.Instant)
		}
	}
}

func (d *Dialer) expireAttempts(now controller.Time) {
	for len(d.attempts) > 0 && now.Instant.Sub(d.attempts[0].startedAt) >= HandshakeTimeout {
		d.failAttempt(now, d.attempts[0], errHandshakeTimeout)
	}
}

// dialNextNode starts an attempt, unless the connected ones have not reached BusyInterval or no socket is free.
func (d *Dialer) dialNextNode(now units.Instant) {
	var connectedNodes []int
	var isRecent, hasAnswered bool
	var oldestDial *Link
	for _, attempt := range d.attempts {
		if attempt.isConnected {
			connectedNodes = append(connectedNodes, attempt.NodeIndex)
			isRecent = now.Sub(attempt.startedAt) < BusyInterval
			hasAnswered = attempt.isAuthenticated && !attempt.IsSpare
		} else if oldestDial == nil {
			oldestDial = attempt
		}
	}
	if len(connectedNodes) >= d.config.NodeCount || isRecent && (hasAnswered || len(connectedNodes) > 1) {
		return
	}
	// The oldest unanswered dial continues, so that a link with a round trip above DialInterval connects too.
	d.cancelAttempts(func(attempt *Link) bool { return attempt != oldestDial && !attempt.isConnected })
	if !d.reserveSocket() {
		d.cancelAttempts(func(attempt *Link) bool { return attempt == oldestDial })
		if !d.reserveSocket() {
			return
		}
	}
	nodeIndex := d.schedule.startAttempt(now)
	for slices.Contains(connectedNodes, nodeIndex) {
		nodeIndex = d.schedule.startAttempt(now)
	}
	d.dialNode(now, nodeIndex)
	d.delayNextAttempt(now)
	d.delayOutageDial(now)
}

func (d *Dialer) dialNode(now units.Instant, nodeIndex int) {
	d.addAttempt(now, d.openLink(&Link{NodeIndex: nodeIndex}))
}

func (d *Dialer) openLink(link *Link) *Link {
	link.controller = d.describeController()
	link.connection = d.config.Network.Dial(link)
	return link
}

func (d *Dialer) describeController() wire.Controller {
	if d.config.DescribeController == nil {
		return wire.Controller{}
	}
	return d.config.DescribeController()
}

func (d *Dialer) reserveSocket() bool {
	return len(d.attempts) == 0 || d.config.Network.ReserveSocket()
}

func (d *Dialer) addAttempt(now units.Instant, link *Link) {
	link.startedAt = now
	d.attempts = append(d.attempts, link)
	d.nextAttemptAt = now.Add(DialInterval)
}

func (d *Dialer) removeAttempt(link *Link) {
	if len(d.attempts) > 1 {
		d.config.Network.ReleaseSocket()
	}
	d.attempts = slices.DeleteFunc(d.attempts, func(attempt *Link) bool { return attempt == link })
}

func (d *Dialer) cancelAttempts(isMatch func(*Link) bool) {
	for _, attempt := range slices.Clone(d.attempts) {
		if isMatch(attempt) {
			attempt.Abort(errCancelled)
			d.removeAttempt(attempt)
		}
	}
}

func (d *Dialer) failAttempt(now controller.Time, link *Link, reason error) {
	link.Abort(reason)
	d.config.Site.HandleFailure(now, reason)
	d.config.Network.ReportFailure(link.NodeIndex, reason)
	if d.session != nil {
		d.removeAttempt(link)
		d.endMove(false)
		return
	}
	if link == d.attempts[len(d.attempts)-1] {
		d.nextAttemptAt = now.Instant.Add(d.schedule.endAttempt(now.Instant))
	}
	elapsed := now.Instant.Sub(link.startedAt)
	isRejection := elapsed < DialInterval || elapsed < HandshakeTimeout && !link.isAuthenticated
	if link.isConnected && !link.IsSpare && isRejection {
		d.nextAttemptAt = max(d.nextAttemptAt, now.Instant.Add(d.schedule.recordRejection(now.Instant)))
	}
	d.removeAttempt(link)
	// The assigned node is alive, and has dropped the site from its queue. Any other has as long a queue, or is lost.
	hasExpired := link.isConnected && elapsed >= maxReturnTimeout && elapsed < HandshakeTimeout
	if link.isAssigned && hasExpired && d.mayHaveLease(now.Instant) {
		d.dialAssignedNode(now.Instant, link.NodeIndex)
	}
}

func (d *Dialer) sendHello(now units.Instant, link *Link) {
	link.helloSentAt = now
	hello := wire.NewHello(d.config.SiteID)
	hello.BootID, hello.SourceAddress = d.config.Site.GetBootID(), link.SourceAddress
	hello.HoldsOfflineTimetable, hello.Controller = d.config.Site.HoldsOfflineTimetable(now), link.controller
	link.Send(hello)
}

// handleAnswer processes a message on an attempt. The first Welcome ends the search.
func (d *Dialer) handleAnswer(now controller.Time, link *Link, message wire.Message) {
	switch message := message.(type) {
	case *wire.Takeover: // It crossed Hello on a spare connection.
	case *wire.Refusal:
		d.failAttempt(now, link, controller.ConvertRefusal(message))
	case *wire.Welcome:
		if d.session != nil {
			d.leaveSession()
		}
		d.endSuspension(errMoved)
		d.removeAttempt(link)
		d.cancelAttempts(func(*Link) bool { return true })
		d.schedule.setAttempt(link.startedAt, link.NodeIndex)
		d.schedule.rejectionCount, d.congestion = 0, congestion{}
		d.session, d.spare = link, spareState{primary: message.Node, minDelay: message.SpareDelay}
		d.previous = previousNode{index: link.NodeIndex, spareDelay: message.SpareDelay}
		d.scheduleSpare(now.Instant, spareFirstDelay)
		roundTrip := max(now.Instant.Sub(link.helloSentAt)-message.Wait, 0)
		link.openPath(message, roundTrip)
		d.config.Site.StartSession(now, link, message, roundTrip, link.controller.AuthorityGeneration)
	default:
		d.failAttempt(now, link, fmt.Errorf("first message is %T, expected Welcome or Refusal", message))
	}
}
