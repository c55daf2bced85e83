package dialer

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// resumptionTimeout is the time for which a site whose link has returned waits for its node, before any handshake.
const resumptionTimeout = 2 * DialInterval

// The time from a suspension to its search is at most a quarter of Welcome.SpareDelay, within these bounds. The watcher
// has reported no loss, so the node is late or the site's own link is down, and dials would only add to the load.
// The lease then has 7 to 10 s left, in which the search tries about ten nodes.
const (
	minSearchDelayLimit = 4 * time.Second
	maxSearchDelayLimit = 8 * time.Second
)

// suspension is a session whose node is silent. The search runs as without it, and whichever succeeds first continues.
// Only a site of a large fleet suspends a session. See journal/returning-sites.md.
type suspension struct {
	// link is nil without a suspended session.
	link      *Link
	startedAt units.Instant
	// Until searchAt, and while the search gets TCP connections, the site asks for a resumption once in each report
	// interval, next at requestAt.
	searchAt, requestAt units.Instant
	// hasWaited is set once the search has paused for resumptionTimeout.
	hasWaited bool
	// needsReceipt is set if the previous resumption has had none. A node that the site can only hear would otherwise end
	// each of its searches.
	needsReceipt bool
	// hasSocket is set if the watch's socket has stayed open.
	hasSocket bool
	outage    outage
}

// Suspend implements controller.Connection.
func (l *Link) Suspend(reason error) bool {
	if l.isWatched {
		l.suspendReason = reason
	}
	return l.isWatched
}

// suspendSession starts a search if the controller has just suspended the session.
func (d *Dialer) suspendSession(now units.Instant) {
	link := d.session
	if link == nil || link.suspendReason == nil {
		return
	}
	link.path.channel.SetDown()
	link.path.probeAt = 0
	link.flushPath(now)
	d.session = nil
	d.recordSessionLoss(now)
	d.endMove(false)
	d.suspension = suspension{
		link: link, startedAt: now, needsReceipt: link.isUnanswered, hasSocket: d.config.Network.ReserveSocket(),
	}
	if link.isUnanswered = true; !d.suspension.hasSocket {
		d.closeWatchSocket() // The first attempt takes its descriptor.
	}
	d.config.Network.ReportFailure(link.NodeIndex, link.suspendReason)
	d.nextAttemptAt = now.Add(d.schedule.endAttempt(now))
	if len(d.attempts) == 0 && !d.suspension.needsReceipt { // Otherwise the lease has too little time left.
		delayLimit := min(max(d.previous.spareDelay/4, minSearchDelayLimit), maxSearchDelayLimit)
		d.nextAttemptAt = now.Add(d.schedule.drawDelay(delayLimit))
		d.previous.lostAt, d.suspension.searchAt = d.nextAttemptAt, d.nextAttemptAt
	}
	if d.previous.lostAt != 0 {
		d.suspension.outage = outage{startedAt: d.nextAttemptAt, probeAt: d.nextAttemptAt}
	}
}

// continueSuspension runs its timers. The site's tick calls it often enough.
func (d *Dialer) continueSuspension(now units.Instant) {
	switch state := &d.suspension; {
	case state.link == nil:
	case now.Sub(state.startedAt) >= wire.MaxSuspension:
		d.endSuspension(state.link.suspendReason)
	case state.requestAt <= now && (now < state.searchAt || state.outage.probeAt == 0 && d.congestion.isRecent(now)):
		state.requestAt = now.Add(lease.ReportInterval * 3 / 4)
		d.config.Site.RequestResumption()
	default:
		d.continueOutage(now)
	}
}

// requestResumption follows each TCP connection of the search, which shows that the site's own link works. After an
// outage of that link, it cancels the attempts once, and returns true. The search then continues at the node of link.
func (d *Dialer) requestResumption(now units.Instant, link *Link) (isWaiting bool) {
	state := &d.suspension
	if state.link == nil {
		return false
	}
	d.config.Site.RequestResumption()
	if state.hasWaited || d.previous.lostAt == 0 || now.Sub(d.previous.lostAt) < linkOutageTime {
		state.outage = outage{}
		return false
	}
	d.cancelAttempts(func(*Link) bool { return true })
	d.schedule.setNextAttempt(now, link.NodeIndex)
	state.outage.earliestAttemptAt = 0
	state.hasWaited, d.nextAttemptAt = true, now.Add(resumptionTimeout)
	return true
}

// handleSuspendedMessage processes a message on the stream of the suspended session.
func (d *Dialer) handleSuspendedMessage(now controller.Time, message wire.Message) {
	switch message := message.(type) {
	case *wire.Refusal:
		reason := controller.ConvertRefusal(message)
		d.config.Site.HandleFailure(now, reason)
		d.config.Network.ReportFailure(d.suspension.link.NodeIndex, reason)
		d.endSuspension(reason)
	case *wire.Move:
		if message.Address != "" {
			d.handleMove(now.Instant, message)
		}
	case *wire.Watch:
		d.handleWatch(now.Instant, message)
	default:
		if d.suspension.needsReceipt && !isReceipt(message) {
			return
		}
		d.suspension.link.path.isStreamUnproven = false
		d.resumeSession(now, message)
		d.handleSessionMessage(now, message)
	}
}

// resumeSession ends the search, but continues a move that the center has asked for.
// newest is that of controller.Site.ResumeSession.
func (d *Dialer) resumeSession(now controller.Time, newest wire.Message) {
	link, backlogDelay := d.suspension.link, time.Duration(0)
	if now.Instant.Sub(d.suspension.startedAt) >= linkOutageTime {
		backlogDelay = d.drawBacklogDelay()
	}
	d.clearSuspension()
	d.cancelAttempts(func(attempt *Link) bool { return !attempt.isAssigned })
	if d.move.hasSocket = len(d.attempts) == 1 && d.config.Network.ReserveSocket(); !d.move.hasSocket {
		d.cancelAttempts(func(*Link) bool { return true })
	}
	d.session, d.previous.lostAt, d.previous.link = link, 0, nil
	d.congestion = congestion{}
	d.schedule.setAttempt(link.startedAt, link.NodeIndex)
	link.suspendReason, link.path.hasDroppedFrames = nil, false
	link.path.probeAt, link.path.probeInterval = now.Instant, 0
	d.config.Site.ResumeSession(now, newest, backlogDelay)
}

// drawBacklogDelay puts the backlogs of a node's returning sites after their leases: from 5 to 20 s at 12,000 sites.
func (d *Dialer) drawBacklogDelay() time.Duration {
	return d.previous.spareDelay/6 + time.Duration(d.schedule.random.Int64N(int64(d.previous.spareDelay/2+1)))
}

// endSuspension closes the suspended session, if there is one.
func (d *Dialer) endSuspension(reason error) {
	if link := d.suspension.link; link != nil {
		link.Send(&wire.CloseNotice{})
		link.Abort(reason)
		if d.nextAttemptAt == d.suspension.searchAt { // The search need not wait any more.
			d.nextAttemptAt = d.suspension.startedAt
		}
		d.clearSuspension()
		d.closeWatch()
		d.config.Site.HandleDisconnect()
	}
}

func (d *Dialer) clearSuspension() {
	if d.suspension.hasSocket {
		d.config.Network.ReleaseSocket()
	}
	d.suspension = suspension{}
}
