package contact

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// FlushInterval is the longest time between two batches to the same node.
	FlushInterval = 100 * time.Millisecond
	// nodeTimeout is the silence after which a node is considered down.
	nodeTimeout = 6 * FlushInterval
	// fleetTimeError is the assumed bound of the difference between two nodes' fleet times.
	fleetTimeError = time.Second
	// maxBatchRecordCount bounds the size of one message.
	maxBatchRecordCount = 4096
	// repeatIntervalPerSite spaces the repetitions of all records to one voter, which may only have been slow.
	repeatIntervalPerSite = 100 * time.Microsecond
	// A voter whose echo is maxEchoAge old gets only the reports and disconnects from minSheddingCount or more records.
	maxEchoAge       = time.Second
	minSheddingCount = 64
)

// link is the state of the exchange with one other node.
type link struct {
	node        units.NodeID
	incarnation uint64
	// echo holds the stamp and arrival time of the node's newest batch.
	echo lease.Echo
	// tightestEcho converts the node's instants to the local clock.
	tightestEcho lease.Echo
	// publishedThrough is the newest of this node's stamps that the other has echoed.
	publishedThrough units.Instant
	// wallOffset is the node's wall clock minus the local monotonic clock, as of wallMeasuredAt.
	wallOffset     clockOffset
	wallMeasuredAt units.Instant
	isReset        bool
	// needsAllRecords is set when the node may have missed batches.
	needsAllRecords bool
	nextRepeatAt    units.Instant
}

func (l *link) isAlive(now units.Instant) bool {
	return l.incarnation != 0 && !l.isReset && now.Sub(l.echo.ReceivedAt) < nodeTimeout
}

func (l *link) isLagging(now units.Instant) bool {
	return l.publishedThrough != 0 && now.Sub(l.publishedThrough) > maxEchoAge
}

// Time is one reading of a node's two clocks.
type Time struct {
	Now  units.Instant
	Wall time.Time
}

// Outgoing is a batch and its destination.
type Outgoing struct {
	To    units.NodeID
	Batch Batch
}

// Exchange is one node's side of the status exchange. Batches double as heartbeats between nodes.
type Exchange struct {
	Table

	self        units.NodeID
	incarnation uint64
	voters      []units.NodeID
	links       []*link
	calendar    calendar
}

// NewExchange returns the exchange of node self. incarnation is random and nonzero; it keeps the stamps
// of an earlier process, whose clock may differ, from being used.
func NewExchange(self units.NodeID, incarnation uint64) *Exchange {
	return &Exchange{self: self, incarnation: incarnation}
}

// SetVoters sets the nodes that receive records.
func (e *Exchange) SetVoters(voters []units.NodeID) {
	e.voters = voters
	for _, voter := range voters {
		if voter != e.self {
			e.getLink(voter)
		}
	}
}

func (e *Exchange) findLink(node units.NodeID) *link {
	for _, link := range e.links {
		if link.node == node {
			return link
		}
	}
	return nil
}

func (e *Exchange) getLink(node units.NodeID) *link {
	if e.findLink(node) == nil {
		e.links = append(e.links, &link{node: node})
	}
	return e.findLink(node)
}

// IsNodeAlive reports whether node has been heard from recently.
func (e *Exchange) IsNodeAlive(node units.NodeID, now units.Instant) bool {
	link := e.findLink(node)
	return node == e.self || link != nil && link.isAlive(now)
}

// HandleReset marks node as down until its next batch.
func (e *Exchange) HandleReset(node units.NodeID) { e.getLink(node).isReset = true }

// Publish stores records from this node's own connections and returns the batches to send.
// Call it at least every FlushInterval. The batches share memory with records.
func (e *Exchange) Publish(records []StatusRecord, probeToken uint64, at Time) (outgoing []Outgoing) {
	e.Store(records)
	var essential []StatusRecord
	for _, link := range e.links {
		var selected []StatusRecord
		switch isVoter := slices.Contains(e.voters, link.node); {
		case isVoter && link.needsAllRecords && at.Now >= link.nextRepeatAt:
			selected, link.needsAllRecords = e.listRepeatedRecords(at.Now), false
			link.nextRepeatAt = at.Now.Add(repeatIntervalPerSite * time.Duration(e.siteCount))
		case isVoter && len(records) >= minSheddingCount && link.isLagging(at.Now):
			if essential == nil {
				essential = slices.DeleteFunc(slices.Clone(records), isBetweenReports)
			}
			selected = essential
		case isVoter:
			selected = records
		case !link.isAlive(at.Now):
			continue
		}
		batch := Batch{Incarnation: e.incarnation, EchoIncarnation: link.incarnation, Echo: link.echo, ProbeToken: probeToken}
		e.fillClocks(&batch, at)
		for start := 0; start == 0 || start < len(selected); start += maxBatchRecordCount {
			batch.Records = selected[start:min(start+maxBatchRecordCount, len(selected))]
			outgoing = append(outgoing, Outgoing{To: link.node, Batch: batch})
			batch.ProbeToken = 0
		}
	}
	return outgoing
}

// listRepeatedRecords returns this node's own records, and the statements of silent sites.
// The node that received those may have restarted since. Their number is limited, because all sites look silent to
// an overloaded node, and the log soon holds such statements too.
func (e *Exchange) listRepeatedRecords(now units.Instant) (records []StatusRecord) {
	silentCount := 0
	for index := range e.Records {
		switch record := &e.Records[index]; {
		case record.Node == e.self:
			records = append(records, *record)
		case record.IsKnown() && now.Sub(record.ReceivedAt) > lease.ReportInterval && silentCount < maxBatchRecordCount:
			records = append(records, *record)
			silentCount++
		}
	}
	return records
}

func isBetweenReports(record StatusRecord) bool {
	return record.Status.AnchorAge > 0 && !record.Disconnected
}

// Receive converts the batch's records to the local clock, in place, and stores them.
func (e *Exchange) Receive(from units.NodeID, batch *Batch, now units.Instant) {
	link := e.getLink(from)
	link.needsAllRecords = link.needsAllRecords || !link.isAlive(now) || link.incarnation != batch.Incarnation
	if link.incarnation != batch.Incarnation {
		link.nextRepeatAt, link.tightestEcho = 0, lease.Echo{}
	}
	link.incarnation, link.isReset = batch.Incarnation, false
	link.echo = lease.Echo{Stamp: batch.Stamp, ReceivedAt: now}
	if batch.EchoIncarnation != e.incarnation {
		return // The age of the records is unbounded. The sender repeats them once it has heard this process.
	}
	link.tightestEcho = SelectTighterEcho(link.tightestEcho, batch.Echo, batch.Stamp, now)
	e.receiveClocks(link, batch, now)
	link.publishedThrough = max(link.publishedThrough, min(batch.Echo.Stamp, now))
	for index := range batch.Records {
		record := &batch.Records[index]
		record.Node, record.relayedAt = from, now
		// A repeated record may have passed other nodes, each of which lowered its instants.
		earlierMargin := min(max(record.driftMargin, 0), lease.Duration)
		record.driftMargin = earlierMargin + lease.BoundDrift(record.ReceivedAt.Sub(link.tightestEcho.ReceivedAt))
		for _, instant := range []*units.Instant{&record.SampledAt, &record.ContactAt, &record.ReceivedAt} {
			*instant = min(link.tightestEcho.ComputeEarliest(*instant), now)
		}
	}
	e.Store(batch.Records)
}
