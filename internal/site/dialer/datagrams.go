package dialer

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/datagram"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// The time between two probes of a path that is down doubles within these bounds.
const (
	minProbeInterval = 2 * time.Second
	maxProbeInterval = 5 * time.Minute
)

// datagramPath is the UDP side of a session. Its channel is nil if either end has no datagrams.
type datagramPath struct {
	channel *datagram.Channel
	// probeAt is zero until the first Receipt, so that no packet overtakes the session's first report.
	probeAt       units.Instant
	probeInterval time.Duration
	// isStreamUnproven is true if nothing has arrived on the stream since the channel was last up. If only the downlink
	// is cut, TCP sends no new data, but a datagram still tells the center that a step was not confirmed.
	isStreamUnproven bool
	// hasDroppedFrames is true from a drop by writeFallback until the controller is told.
	hasDroppedFrames bool
}

// isInDoubt reports whether neither the channel nor the stream is known to work.
func (p *datagramPath) isInDoubt() bool { return p.isStreamUnproven && !p.channel.IsUp() }

// writeFallback takes the frames that the channel does not carry. A site of a large fleet drops them while its link may
// be down: TCP would double its timeout throughout a cut, and the stream would then stall for about as long again.
func (l *Link) writeFallback(frames []byte) {
	if l.isWatched && l.path.isInDoubt() {
		l.path.hasDroppedFrames = true
	} else {
		l.connection.WriteFrames(frames)
	}
}

func (d *Dialer) recoverFromLoss(now controller.Time) {
	if path := &d.session.path; path.hasDroppedFrames && !path.isInDoubt() {
		path.hasDroppedFrames = false
		d.config.Site.RecoverFromLoss(now)
	}
}

// Send implements controller.Connection.
func (l *Link) Send(message wire.Message) {
	frame := l.coder.AppendFrame(l.frameStorage[:0], message)
	switch message.(type) {
	case *wire.Report, *wire.Status:
		if channel := l.path.channel; channel != nil && channel.IsUp() {
			channel.Queue(frame)
			if status, isStatus := message.(*wire.Status); isStatus && status.AwaitsConfirmation {
				channel.AwaitAnswer()
			}
			return
		}
		if l.path.isStreamUnproven || l.suspendReason != nil {
			l.connection.SendDatagram(l.path.channel.CreateDuplicate(frame))
		}
		if l.suspendReason == nil {
			l.writeFallback(frame)
		}
	default:
		l.connection.WriteFrames(frame)
	}
}

func (l *Link) openPath(welcome *wire.Welcome, roundTrip time.Duration) {
	if welcome.ChannelID == 0 {
		return
	}
	if secret := l.connection.OpenDatagrams(); secret != nil {
		l.path.channel = datagram.NewChannel(secret, welcome.ChannelID, true, roundTrip)
	}
}

// flushPath sends what is due. The site's tick calls it often enough for the probes.
func (l *Link) flushPath(now units.Instant) {
	path := &l.path
	switch {
	case path.channel == nil:
		return
	case path.channel.IsUp():
		path.probeInterval, path.isStreamUnproven = 0, true
	case path.probeAt != 0 && now >= path.probeAt:
		path.probeInterval = min(max(2*path.probeInterval, minProbeInterval), maxProbeInterval)
		path.probeAt = now.Add(path.probeInterval)
		path.channel.Probe()
	}
	packet, streamFrames := path.channel.Flush(now, false)
	if packet != nil {
		l.connection.SendDatagram(packet)
	}
	if streamFrames != nil {
		l.writeFallback(streamFrames)
	}
}

func isReceipt(message wire.Message) bool {
	_, isMatch := message.(*wire.Receipt)
	return isMatch
}

// HandleDatagram processes a packet that arrived on the UDP socket of link.
func (d *Dialer) HandleDatagram(now controller.Time, link *Link, packet []byte) {
	if link != d.session && link != d.suspension.link {
		return
	}
	wasUp := link.path.channel.IsUp()
	arrival, err := link.path.channel.Receive(now.Instant, packet)
	hasReceipt := slices.ContainsFunc(arrival.Messages, isReceipt)
	if link.isWatched && hasReceipt {
		link.isUnanswered = false
		link.path.channel.SetUp() // It answers a duplicate, so both directions work.
		if !wasUp && !d.isProbing(now.Instant) {
			link.path.channel.BackOff()
		}
	}
	if link != d.session {
		if len(arrival.Messages) == 0 || d.suspension.needsReceipt && !hasReceipt {
			if arrival.IsAuthentic {
				d.handleProbeAnswer(now.Instant)
			}
			return
		}
		link.path.isStreamUnproven = true
		d.resumeSession(now, arrival.Messages[len(arrival.Messages)-1])
	}
	for _, message := range arrival.Messages {
		d.config.Site.HandleMessage(now, message)
	}
	if err != nil {
		link.Abort(err)
	}
	d.finishEvent(now)
}
