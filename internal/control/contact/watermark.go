package contact

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minStallDuration is the gap between two reads of a node's sockets from which the node has stalled.
	minStallDuration = 2 * FlushInterval
	// nodeLossTimeout is the silence after which a node counts as lost and not as slow. Its sites wait as long for a
	// Receipt before they leave it.
	nodeLossTimeout = 3 * time.Second
	// maxWatermarkAge bounds the delay that excuses a site's silence. Its lease has ended by then.
	maxWatermarkAge = lease.ContactDuration
	// slowLinkMargin extends Timeout in IsOutOfContact for a site whose round trip exceeds it. A Receipt that takes a report
	// interval is echoed one report later, so such a site reaches Timeout, give or take its jitter, before each report.
	slowLinkMargin = lease.ReportInterval / 2
	// hintCount exceeds the usual number of nodes.
	hintCount = 128
)

// stallLog holds the recent periods in which this node did not read its sockets.
type stallLog struct {
	readThrough units.Instant
	stalls      []stall
}

type stall struct {
	endedAt  units.Instant
	duration time.Duration
}

// recordRead notes that the node has processed all that arrived before readThrough.
func (l *stallLog) recordRead(readThrough units.Instant) {
	if gap := readThrough.Sub(l.readThrough); gap >= minStallDuration && l.readThrough != 0 {
		l.stalls = append(l.stalls, stall{readThrough, gap})
	}
	l.readThrough = max(l.readThrough, readThrough)
	l.stalls = slices.DeleteFunc(l.stalls, func(s stall) bool { return readThrough.Sub(s.endedAt) > Timeout })
}

// GetWatermark returns the time at which the silence of this node's sites may be measured. It precedes the newest read
// by the recent stalls, because a stalled node sends nothing that a site could echo.
func (l *stallLog) GetWatermark() units.Instant {
	watermark := l.readThrough
	for _, recent := range l.stalls {
		watermark = watermark.Add(-recent.duration)
	}
	return watermark
}

// Watermarks holds, for each running node, the time up to which a table has its records. A site's silence is measured
// at that time, so a delay of its node, of the stream or of this node never counts as silence. Evidence of contact
// gets no such allowance. The zero value measures every site at the present.
type Watermarks struct {
	nodes []nodeWatermark
	// hints holds the likely index in nodes for each remainder of a node's ID.
	hints [hintCount]uint8
	// isIncomplete is set while a running node has yet to send all of its records.
	isIncomplete bool
	// inputDelay is that of Exchange.SetInputDelay. It does not count toward maxWatermarkAge.
	inputDelay time.Duration
	// isCongested is set until Exchange.congestedUntil.
	isCongested bool
	// withheldCount sums StreamPart.WithheldCount.
	withheldCount uint64
}

type nodeWatermark struct {
	node units.NodeID
	at   units.Instant
	// late joins the spans of the node and of the table's own node.
	late lateSpan
}

// GetTime returns the time, at most now, at which the silence of record's site is measured.
func (w *Watermarks) GetTime(record *StatusRecord, now units.Instant) units.Instant {
	if watermark := w.findNode(record.Node); watermark != nil {
		return min(max(watermark.at, now.Add(-maxWatermarkAge-w.inputDelay)), now)
	}
	return now
}

// findNode returns nil for a node without a watermark. It runs for every site while statuses are late.
func (w *Watermarks) findNode(node units.NodeID) *nodeWatermark {
	if hint := int(w.hints[node%hintCount]); hint < len(w.nodes) && w.nodes[hint].node == node {
		return &w.nodes[hint]
	}
	for index := range w.nodes {
		if w.nodes[index].node == node {
			return &w.nodes[index]
		}
	}
	return nil
}

// IsOutOfContact reports whether the site is unreachable, and no delay in the center or of its link can explain that.
func (w *Watermarks) IsOutOfContact(record *StatusRecord, now units.Instant) bool {
	if !record.IsKnown() {
		return !w.isIncomplete
	}
	if record.IsReachable(now) {
		return false
	}
	measuredAt := w.GetTime(record, now)
	if record.GetRoundTrip() > slowLinkMargin {
		measuredAt = measuredAt.Add(-slowLinkMargin)
	}
	return !record.IsReachable(measuredAt)
}

// SetWatermark takes the result of Outbox.GetWatermark, once the table has the records that the Outbox had then.
func (e *Exchange) SetWatermark(watermark units.Instant) { e.watermark = watermark }

// GetWatermarks returns those of the present records. They stay valid for any later records.
func (e *Exchange) GetWatermarks(now units.Instant) (watermarks Watermarks) {
	watermarks.nodes = make([]nodeWatermark, 0, len(e.links)+1)
	watermarks.inputDelay, watermarks.isCongested = e.inputDelay, now < e.congestedUntil
	ownSpan := e.getOwnLateSpan(now)
	if e.watermark != 0 {
		watermarks.nodes = append(watermarks.nodes, nodeWatermark{e.self, e.watermark, ownSpan.join(e.sitesSpan)})
	}
	for _, link := range e.links {
		if link.incarnation == 0 || link.isLost() && !e.isLostToOverload(link, now) || !e.needsRecords(link) {
			continue
		}
		watermarks.nodes = append(watermarks.nodes, nodeWatermark{link.node, link.watermark, ownSpan.join(link.late)})
		watermarks.withheldCount += link.withheldCount
		watermarks.isIncomplete = watermarks.isIncomplete ||
			!e.hasRecentRecords(link) && now.Sub(e.leadingSince) < maxWatermarkAge+e.inputDelay
	}
	for index := range watermarks.nodes {
		watermarks.hints[watermarks.nodes[index].node%hintCount] = uint8(index)
	}
	return watermarks
}
