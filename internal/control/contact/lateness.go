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

// lateSpan is the newest period in which a node was late, with gaps below Timeout. It is zero if there was none.
type lateSpan struct{ start, end units.Instant }

// extend returns the span after a delay from start until now.
func (s lateSpan) extend(start, now units.Instant) lateSpan {
	if s.endsAfter(now.Add(-Timeout)) {
		start = min(start, s.start)
	}
	return lateSpan{start, now}
}

// join returns the later of two spans, extended by the other if their gap is short.
func (s lateSpan) join(other lateSpan) lateSpan {
	if s.end > other.end {
		s, other = other, s
	}
	return s.extend(other.start, other.end)
}

func (s lateSpan) endsAfter(at units.Instant) bool { return s.end != 0 && s.end >= at }

// lateness records the delays of this node. A message to a site may have waited as long, so a site's slow answer at
// such a time is no evidence against it (E5). See journal/leader-overload.md.
type lateness struct {
	// inputDelay is the argument of the newest SetInputDelay, and inputLateAt the newest time at which it was late.
	inputDelay  time.Duration
	inputLateAt units.Instant
	// ownSpan is for the exchange, and sitesSpan for the reads of this node's sites.
	ownSpan, sitesSpan lateSpan
	// congestedUntil is set by detectCongestion.
	congestedUntil units.Instant
}

// SetInputDelay sets the time for which the newest batches have waited in this node.
func (e *Exchange) SetInputDelay(delay time.Duration, now units.Instant) {
	e.inputDelay = delay
	if delay >= minLateDelay {
		e.inputLateAt, e.ownSpan = now, e.ownSpan.extend(now.Add(-delay), now)
	}
}

func (e *Exchange) getOwnLateSpan(now units.Instant) lateSpan {
	if e.publishedAt != 0 && now.Sub(e.publishedAt) >= minLateDelay {
		return e.ownSpan.extend(e.publishedAt, now)
	}
	return e.ownSpan
}

// recordLateness notes the nodes whose records are old, or that have yet to process an old batch of this node.
func (e *Exchange) recordLateness(now units.Instant) {
	e.ownSpan = e.getOwnLateSpan(now)
	if now.Sub(e.watermark) >= minLateDelay {
		e.sitesSpan = e.sitesSpan.extend(e.watermark, now)
	}
	for _, link := range e.links {
		isHeard := link.watermark != 0 && link.hasRecords && link.silence < maxHeardSilence
		if start := min(link.watermark, link.echoedStamp); isHeard && now.Sub(start) >= minLateDelay {
			link.late = link.late.extend(start, now)
		}
	}
	e.detectCongestion(now)
}

// isLostToOverload reports whether an overload can explain the loss of a node: it was late just before its silence, or
// the backlog of this node may have blocked or reset its connection.
func (e *Exchange) isLostToOverload(link *link, now units.Instant) bool {
	isRecent := func(at units.Instant) bool { return at != 0 && now.Sub(at) < Timeout }
	return !link.isReset && isRecent(link.late.end) || isRecent(e.inputLateAt)
}

func (w *Watermarks) findLateSpan(record *StatusRecord) lateSpan {
	if watermark := w.findNode(record.Node); watermark != nil {
		return watermark.late
	}
	return lateSpan{}
}

// WasLateSince reports whether the center has been late for record's site at any time from start on.
func (w *Watermarks) WasLateSince(record *StatusRecord, start units.Instant) bool {
	return w.findLateSpan(record).endsAfter(start)
}

// IsSurelyOutOfContact is IsOutOfContact, unless the center is late for the site. An overloaded node delays each leg of
// a round trip and each reconnect, so no watermark bounds the silence that it causes. A site that was out of contact
// before that delay still is, so the load of a region's return does not end its split.
func (w *Watermarks) IsSurelyOutOfContact(record *StatusRecord, now units.Instant) bool {
	switch {
	case !w.IsOutOfContact(record, now):
		return false
	case !record.IsKnown():
		return true
	default:
		late := w.findLateSpan(record)
		precedesDelay := late.start.Sub(record.ContactAt) >= Timeout+lease.ReportInterval
		return !late.endsAfter(now.Add(-lease.ReportInterval)) || precedesDelay ||
			now.Sub(record.ContactAt) >= maxLateSilence
	}
}

// AreMostNodesLate reports whether CountLateNodes is over half of the nodes.
func (w *Watermarks) AreMostNodesLate(now units.Instant) bool {
	return 2*w.CountLateNodes(now) > len(w.nodes)
}

// CountLateNodes returns the number of nodes that were late within a report interval.
func (w *Watermarks) CountLateNodes(now units.Instant) (lateCount int) {
	for _, watermark := range w.nodes {
		if watermark.late.endsAfter(now.Add(-lease.ReportInterval)) {
			lateCount++
		}
	}
	return lateCount
}
