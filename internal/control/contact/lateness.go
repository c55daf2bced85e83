package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minLateDelay is the delay from which a node is late. A prompt one stays below 2*FlushInterval and a round trip.
	minLateDelay = 750 * time.Millisecond
	// maxHeardSilence tells a late node from one that has stopped, whose delay exceeds minLateDelay only after it.
	maxHeardSilence = 3 * FlushInterval
	// maxLateSilence is the silence of a site beyond which a late center no longer explains it.
	maxLateSilence = 2 * lease.Duration
)

// lateness records the delays of this node. A message to a site may have waited as long, so a site's slow answer at
// such a time is no evidence against it (E5). See journal/leader-overload.md.
type lateness struct {
	// inputDelay is the argument of the newest SetInputDelay, and inputLateAt the newest time at which it was late.
	inputDelay  time.Duration
	inputLateAt units.Instant
	// lateAt is the newest time at which the exchange was late, and sitesLateAt that for the reads of own sites.
	lateAt, sitesLateAt units.Instant
}

// SetInputDelay sets the time for which the newest batches have waited in this node.
func (e *Exchange) SetInputDelay(delay time.Duration, now units.Instant) {
	e.inputDelay = delay
	if delay >= minLateDelay {
		e.inputLateAt, e.lateAt = now, now
	}
}

func (e *Exchange) getLateAt(now units.Instant) units.Instant {
	if e.publishedAt != 0 && now.Sub(e.publishedAt) >= minLateDelay {
		return now
	}
	return e.lateAt
}

// recordLateness notes the nodes whose records are old, or that have yet to process an old batch of this node.
func (e *Exchange) recordLateness(now units.Instant) {
	e.lateAt = e.getLateAt(now)
	if now.Sub(e.watermark) >= minLateDelay {
		e.sitesLateAt = now
	}
	for _, link := range e.links {
		isHeard := link.watermark != 0 && link.hasRecords && link.silence < maxHeardSilence
		if isHeard && now.Sub(min(link.watermark, link.echoedStamp)) >= minLateDelay {
			link.lateAt = now
		}
	}
}

// isLostToOverload reports whether an overload can explain the loss of a node: it was late just before its silence, or
// the backlog of this node may have blocked or reset its connection.
func (e *Exchange) isLostToOverload(link *link, now units.Instant) bool {
	isRecent := func(at units.Instant) bool { return at != 0 && now.Sub(at) < Timeout }
	return !link.isReset && isRecent(link.lateAt) || isRecent(e.inputLateAt)
}

// WasLateSince reports whether the center has been late for record's site at any time from start on.
func (w *Watermarks) WasLateSince(record *StatusRecord, start units.Instant) bool {
	for _, watermark := range w.nodes {
		if watermark.node == record.Node {
			return watermark.lateAt != 0 && watermark.lateAt >= start
		}
	}
	return false
}

// IsSurelyOutOfContact is IsOutOfContact, unless the center is late for the site. An overloaded node delays each leg of
// a round trip and each reconnect, so no watermark bounds the silence that it causes.
func (w *Watermarks) IsSurelyOutOfContact(record *StatusRecord, now units.Instant) bool {
	switch {
	case !w.IsOutOfContact(record, now):
		return false
	case !record.IsKnown():
		return true
	default:
		return now.Sub(record.ContactAt) >= maxLateSilence || !w.WasLateSince(record, now.Add(-lease.ReportInterval))
	}
}

// AreMostNodesLate reports whether CountLateNodes is over half of the nodes.
func (w *Watermarks) AreMostNodesLate(now units.Instant) bool {
	return 2*w.CountLateNodes(now) > len(w.nodes)
}

// CountLateNodes returns the number of nodes that were late within a report interval.
func (w *Watermarks) CountLateNodes(now units.Instant) (lateCount int) {
	for _, watermark := range w.nodes {
		if watermark.lateAt != 0 && now.Sub(watermark.lateAt) < lease.ReportInterval {
			lateCount++
		}
	}
	return lateCount
}
