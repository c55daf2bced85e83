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

// maxSearchDelay bounds the time from a suspension to its search. The watcher has reported no loss, so the node is late
// or the site's own link is down, and dials would only add to the load. The lease then has 10 s left, in which
// the search tries about ten nodes.
const maxSearchDelay = 4 * time.Second

// suspension is a session whose node is silent. The search runs as without it, and whichever succeeds first continues.
// Only a site of a large fleet suspends a session. See journal/returning-sites.md.
type suspension struct {
	// link is nil without a suspended session.
	link      *Link
	startedAt units.Instant
	// Until searchAt, the site asks for a resumption once in each report interval, next at requestAt.
	searchAt, requestAt units.Instant
	// hasWaited is set once the search has paused for resumptionTimeout.
	hasWaited bool
	outage    outage
}

// Suspend implements controller.Connection.
func (l *Link) Suspend(reason error) bool {
	if l.isWatched {
		l.suspendReason = reason
	}
	return l.isWatched
}

// suspendSession starts a search if the controller has just suspended the session. The watch's socket is closed, so
// that the first attempt needs no further descriptor.
func (d *Dialer) suspendSession(now units.Instant) {
	link := d.session
	if link == nil || link.suspendReason == nil {
		return
	}
	link.path.channel.SetDown()
	link.path.probeAt = 0
	link.flushPath(now)
	d.session, d.previous.lostAt, d.suspension = nil, now, suspension{link: link, startedAt: now}
	d.previous.endedAt = now
	d.endMove(false)
	d.closeWatchSocket()
	d.config.Network.ReportFailure(link.NodeIndex, link.suspendReason)
	d.nextAttemptAt = now.Add(d.schedule.endAttempt(now))
	if len(d.attempts) == 0 {
		d.nextAttemptAt = now.Add(d.schedule.drawDelay(maxSearchDelay))
		d.previous.lostAt, d.suspension.searchAt = d.nextAttemptAt, d.nextAttemptAt
		d.suspension.requestAt = now.Add(lease.ReportInterval / 2)
	}
	d.suspension.outage = outage{startedAt: d.nextAttemptAt, probeAt: d.nextAttemptAt}
}

// continueSuspension runs its timers. The site's tick calls it often enough.
func (d *Dialer) continueSuspension(now units.Instant) {
	switch state := &d.suspension; {
	case state.link == nil:
	case now.Sub(state.startedAt) >= wire.MaxSuspension:
		d.endSuspension(state.link.suspendReason)
	case state.requestAt <= now && now < state.searchAt:
		state.requestAt = now.Add(lease.ReportInterval / 2)
		d.config.Site.RequestResumption()
	default:
		d.continueOutage(now)
	}
}

// requestResumption follows each TCP connection of the search, which shows that the site's own link works. After an
// outage of that link, it cancels the attempts once, and returns true.
func (d *Dialer) requestResumption(now units.Instant) (isWaiting bool) {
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
		d.endSuspension(reason)
	case *wire.Move:
	case *wire.Watch:
		d.handleWatch(now.Instant, message)
	default:
		d.suspension.link.path.isStreamUnproven = false
		d.resumeSession(now, message)
		d.handleSessionMessage(now, message)
	}
}

// resumeSession ends the search. newest is that of controller.Site.ResumeSession.
func (d *Dialer) resumeSession(now controller.Time, newest wire.Message) {
	link, backlogDelay := d.suspension.link, time.Duration(0)
	if now.Instant.Sub(d.suspension.startedAt) >= linkOutageTime {
		backlogDelay = d.drawBacklogDelay()
	}
	d.cancelAttempts(func(*Link) bool { return true })
	d.session, d.suspension, d.previous.lostAt, d.previous.link = link, suspension{}, 0, nil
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
		d.suspension = suspension{}
		d.closeWatch()
		d.config.Site.HandleDisconnect()
	}
}
