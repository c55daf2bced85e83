package dst

import (
	"math/rand/v2"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// maxRetransmissionDelay is the longest cut that a message between nodes can outlast.
const maxRetransmissionDelay = 10 * time.Second

// host is the machine of a node or a site. It outlives their processes.
type host struct {
	address    int
	latency    time.Duration
	wallOffset time.Duration
	// hasFixedLatency removes the jitter of this host's links, which otherwise adds up to latency to each message.
	hasFixedLatency bool
	// cutUntil holds, by destination address, the end of the cut of outgoing traffic.
	cutUntil    [maxHostCount]units.Instant
	degradation degradation
	// linkStreams holds, by destination address, the stream for the delays and losses of outgoing traffic.
	linkStreams [maxHostCount]*rand.Rand
}

// degradation describes an unreliable link. It applies to both directions of a host's traffic.
type degradation struct {
	until                                 units.Instant
	lossProbability, duplicateProbability float64
	maxDelay                              time.Duration
	// isOrdered keeps site connections reliable and in order, as TLS does, so that only maxDelay applies to them.
	isOrdered bool
}

func (s *simulation) readWallClock(h *host) time.Time {
	return calendarOrigin.Add(time.Duration(s.now) + h.wallOffset)
}

func (s *simulation) isCut(from, to *host) bool { return s.now < from.cutUntil[to.address] }

func (s *simulation) findDegradation(from, to *host) *degradation {
	switch {
	case s.now < from.degradation.until:
		return &from.degradation
	case s.now < to.degradation.until:
		return &to.degradation
	default:
		return nil
	}
}

// getLinkStream returns the stream of the traffic from one host to another.
func (s *simulation) getLinkStream(from, to *host) *rand.Rand {
	if !s.hasSeparateStreams {
		return s.random
	}
	if from.linkStreams[to.address] == nil {
		from.linkStreams[to.address] = rand.New(rand.NewPCG(s.linkSeed, uint64(from.address*maxHostCount+to.address)))
	}
	return from.linkStreams[to.address]
}

// drawArrival returns the arrival time of a message that is retransmitted until any cut has ended.
func (s *simulation) drawArrival(from, to *host) units.Instant {
	defer s.useStream(s.getLinkStream(from, to))()
	latency := max(from.latency, to.latency)
	if !from.hasFixedLatency && !to.hasFixedLatency {
		latency += s.drawDuration(latency)
	}
	arrival := max(s.now, from.cutUntil[to.address]).Add(latency)
	if degraded := s.findDegradation(from, to); degraded != nil {
		return arrival.Add(s.drawDuration(degraded.maxDelay/20, degraded.maxDelay))
	}
	return arrival
}

// sendDatagram calls deliver any number of times, in no order with other messages. It returns false for a loss.
func (s *simulation) sendDatagram(from, to *host, receiver *process, deliver func()) bool {
	defer s.useStream(s.getLinkStream(from, to))()
	if s.isCut(from, to) && (from.cutUntil[to.address].Sub(s.now) > maxRetransmissionDelay || s.drawBool(0.9)) {
		return false
	}
	if degraded := s.findDegradation(from, to); degraded != nil {
		if s.drawBool(degraded.lossProbability) {
			return false
		}
		if s.drawBool(degraded.duplicateProbability) {
			s.scheduleAt(receiver, s.drawArrival(from, to), deliver)
		}
	}
	s.scheduleAt(receiver, s.drawArrival(from, to), deliver)
	return true
}

// stream is one direction of a site connection.
type stream struct {
	from, to    *host
	receiver    *process
	lastArrival units.Instant
}

// sendOnStream calls deliver once and in order, unless a degradation without isOrdered applies.
func (s *simulation) sendOnStream(path *stream, deliver func()) {
	if degraded := s.findDegradation(path.from, path.to); degraded != nil && !degraded.isOrdered {
		s.sendDatagram(path.from, path.to, path.receiver, deliver)
		return
	}
	path.lastArrival = max(path.lastArrival, s.drawArrival(path.from, path.to))
	s.scheduleAt(path.receiver, path.lastArrival, deliver)
}
