package dialer

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// A site with a suspended session finds the end of an outage of its link with datagrams, and dials rarely. Otherwise
// all sites of a region would open a TCP connection at once, and close it unused. See journal/returning-sites.md.
const (
	// A search dials at its usual rate for minFastSearchDuration, in which the lease ends, and until it has tried each node.
	minFastSearchDuration = 10 * time.Second
	// maxOutageDialInterval then bounds the return of a site whose node has lost the session, or whose IP address is new.
	maxOutageDialInterval = 6 * time.Second
	// outageDialTimeout ends such a dial, because TCP would repeat its SYN every second.
	outageDialTimeout = 2 * DialInterval
	// After an answered probe, a site waits for up to maxReturnDelay, and then asks returnRequestCount times.
	maxReturnDelay     = 3 * time.Second
	returnRequestCount = 4
)

// outage is the part of a suspension in which no dial has connected. Its times are 0 outside it.
type outage struct {
	startedAt, probeAt, earliestAttemptAt units.Instant
	// awaitsAnswer is true from a probe until the next packet of the node. From that answer on, the site asks for the
	// resumption at probeAt, requestCount more times.
	awaitsAnswer bool
	requestCount int
}

func (d *Dialer) isProbing(now units.Instant) bool {
	return d.suspension.outage.probeAt != 0 && now >= d.suspension.outage.startedAt
}

func (d *Dialer) isOutageLong(now units.Instant) bool {
	state := &d.suspension
	fastDuration := max(minFastSearchDuration, time.Duration(d.config.NodeCount)*DialInterval)
	return state.outage.probeAt != 0 && now.Sub(state.outage.startedAt) >= fastDuration
}

// continueOutage sends a probe if that is due. A probe has no message, so a cut of the downlink stays a silence.
func (d *Dialer) continueOutage(now units.Instant) {
	link, state := d.suspension.link, &d.suspension.outage
	if state.probeAt == 0 || now < state.probeAt {
		return
	}
	if state.probeAt = now.Add(DialInterval); state.requestCount > 0 {
		state.requestCount--
		d.config.Site.RequestResumption()
		return
	}
	state.awaitsAnswer = true
	link.connection.SendDatagram(link.path.channel.CreateProbe())
	if d.isOutageLong(now) {
		d.cancelAttempts(func(dial *Link) bool {
			return !dial.isConnected && now.Sub(dial.startedAt) >= outageDialTimeout
		})
	}
}

// delayOutageDial follows each attempt that a search starts by its schedule.
func (d *Dialer) delayOutageDial(now units.Instant) {
	if d.isOutageLong(now) {
		d.suspension.outage.earliestAttemptAt = now.Add(d.schedule.drawDelay(maxOutageDialInterval))
	}
}

// handleProbeAnswer takes an authentic packet of the suspended session that does not resume it. A return costs the node
// about eight packets, so its sites spread theirs: over 3 s at 12,000 sites.
func (d *Dialer) handleProbeAnswer(now units.Instant) {
	state := &d.suspension.outage
	if !state.awaitsAnswer {
		return
	}
	delay := time.Duration(d.schedule.random.Int64N(int64(min(d.previous.spareDelay/10, maxReturnDelay) + 1)))
	state.awaitsAnswer, state.requestCount, state.probeAt = false, returnRequestCount, now.Add(delay)
	if d.isOutageLong(now) {
		d.cancelAttempts(func(dial *Link) bool { return !dial.isConnected && !dial.isAssigned })
		state.earliestAttemptAt = max(state.earliestAttemptAt, state.probeAt.Add(resumptionTimeout))
	}
}
