package synthetic

import (
	"bytes"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minRetransmitTimeout, plus a round trip, is the delay of a lost segment of a stream.
	minRetransmitTimeout = 200 * time.Millisecond
	// cutRetryInterval is the period at which a segment or a connection attempt tests whether a cut has ended.
	cutRetryInterval = time.Second
)

// path is one direction of a site's link. It keeps the order of packets.
type path struct {
	newestArrival   units.Instant
	wasPreviousLost bool
}

func (s *shard) drawDelay() time.Duration {
	return s.config.Link.Delay + time.Duration(s.random.Float64()*float64(s.config.Link.Jitter))
}

// drawArrival returns the time at which a packet that is sent now arrives, unless it is lost.
func (s *site) drawArrival(d direction) (arrival units.Instant, isLost bool) {
	p := &s.paths[d]
	p.wasPreviousLost = s.shard.random.Float64() < s.shard.config.Link.Loss.GetProbability(p.wasPreviousLost)
	p.newestArrival = max(p.newestArrival, s.shard.now.Add(s.shard.drawDelay()))
	return p.newestArrival, p.wasPreviousLost
}

func (s *site) isCut(d direction) bool { return s.shard.control.isCut(s.cohort, d) }

func (c *connection) sendDatagram(d direction, packet []byte) {
	if arrival, isLost := c.site.drawArrival(d); !isLost {
		c.site.shard.wheel.addEvent(
			event{kind: datagramArrived, connection: c, direction: d, dueAt: arrival, packet: bytes.Clone(packet)},
		)
	}
}

// sendSegment sends whole frames on the stream. Without frames it ends the stream.
func (c *connection) sendSegment(d direction, frames []byte) {
	arrival, isLost := c.site.drawArrival(d)
	if isLost {
		arrival = arrival.Add(minRetransmitTimeout + 2*c.site.shard.config.Link.Delay)
	}
	c.segments[d] = append(c.segments[d], bytes.Clone(frames))
	c.site.shard.wheel.addEvent(event{kind: segmentArrived, connection: c, direction: d, dueAt: arrival})
}

// takeSegment returns the oldest segment of the stream. During a cut it repeats the event later instead.
func (c *connection) takeSegment(d direction) (frames []byte, hasArrived bool) {
	if c.site.isCut(d) {
		retryAt := c.site.shard.now.Add(cutRetryInterval)
		c.site.shard.wheel.addEvent(event{kind: segmentArrived, connection: c, direction: d, dueAt: retryAt})
		return nil, false
	}
	frames = c.segments[d][0]
	c.segments[d] = slices.Delete(c.segments[d], 0, 1)
	return frames, true
}

// scheduleRoundTrip adds an event one round trip after start.
func (c *connection) scheduleRoundTrip(kind eventKind, start units.Instant) {
	s := c.site.shard
	s.wheel.addEvent(event{kind: kind, connection: c, dueAt: start.Add(s.drawDelay() + s.drawDelay())})
}

// completesRoundTrip reports whether the site still waits for an event of kind, and no cut prevents it. During a cut it
// repeats the event later.
func (c *connection) completesRoundTrip(kind eventKind) bool {
	isCut := c.site.isCut(uplink) || c.site.isCut(downlink)
	if isCut && !c.isClosedAtSite {
		c.scheduleRoundTrip(kind, c.site.shard.now.Add(cutRetryInterval))
	}
	return !isCut && !c.isClosedAtSite
}
