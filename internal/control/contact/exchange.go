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
)

// link is the state of the exchange with one other node.
type link struct {
	node        units.NodeID
	incarnation uint64
	// echo holds the stamp and arrival time of the node's newest batch.
	echo lease.Echo
	// echoedStamp is the newest stamp of this node that the other has returned, and echoedAt when it first did.
	echoedStamp, echoedAt units.Instant
	// tightestEcho converts the node's instants to the local clock.
	tightestEcho lease.Echo
	// wallOffset is the node's wall clock minus the local monotonic clock, as of wallMeasuredAt.
	wallOffset     clockOffset
	wallMeasuredAt units.Instant
	isReset        bool
	isLeading      bool
	// silence is the input time since the node's newest batch. watermark is on the local clock.
	silence   time.Duration
	watermark units.Instant
	// late is the newest time in which the node was heard, but late. See Exchange.recordLateness.
	late   lateSpan
	delays delayHistory
	// stalledAt is the arrival time of the last batch before the node's newest stall, or 0.
	stalledAt units.Instant
	nodeProgress
	stallState
}

func (l *link) isAlive(now units.Instant) bool {
	return l.incarnation != 0 && !l.isReset && now.Sub(l.echo.ReceivedAt) < nodeTimeout
}

// isLost uses input time, so that a backlog of this node loses no other.
func (l *link) isLost() bool { return l.isReset || l.silence >= nodeLossTimeout }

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
	// ForcesLargeFleetRules gives a fleet of any size a standby, the renewal sweep and the rules for late gateways.
	// Only simulations set it.
	ForcesLargeFleetRules bool

	self        units.NodeID
	incarnation uint64
	// members holds voters and the learners. Only voters count toward a majority.
	voters, members []units.NodeID
	links           []*link
	calendar        calendar
	isLeading       bool
	// recordDeadline ends a new leader's wait for records. It is zero once that wait is over.
	recordDeadline units.Instant
	// expectsElection is set during the silence of suspectedLeader that this node noticed at suspectedAt.
	expectsElection bool
	suspectedLeader units.NodeID
	suspectedAt     units.Instant
	standby         standbyState
	// ledAt is the time of the newest Publish as the leader, or 0.
	ledAt units.Instant
	// publishedIndex was appliedIndex at publishedAt, the time of the newest Publish.
	appliedIndex, publishedIndex uint64
	publishedAt                  units.Instant
	// inputTime is the arrival time of the newest processed batch.
	inputTime units.Instant
	// watermark is that of this node's own records, and leadingSince the time of the newest StartLeading.
	watermark, leadingSince units.Instant
	lateness
	step         sampledStep
	avoidedNodes []units.NodeID
}

// NewExchange returns the exchange of node self. incarnation is random and nonzero; it keeps the stamps
// of an earlier process, whose clock may differ, from being used.
func NewExchange(self units.NodeID, incarnation uint64) *Exchange {
	return &Exchange{self: self, incarnation: incarnation}
}

// SetVoters sets the members of the control log, which receive batches even if they are silent.
func (e *Exchange) SetVoters(voters []units.NodeID, learners ...units.NodeID) {
	e.voters, e.members = voters, slices.Concat(voters, learners)
	for _, member := range e.members {
		if member != e.self {
			e.getLink(member)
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

// GetNodeID returns that of this node.
func (e *Exchange) GetNodeID() units.NodeID { return e.self }

// HandleReset marks node as down until its next batch.
func (e *Exchange) HandleReset(node units.NodeID) {
	link := e.getLink(node)
	link.isReset = true
	e.setPace(link, paceStalled)
}

// Publish returns one batch for each other node, which Streams.FillBatches completes.
// Call it at least every FlushInterval.
func (e *Exchange) Publish(probeToken uint64, at Time) (outgoing []Outgoing) {
	e.recordLateness(at.Now)
	e.updateAvoidedNodes(at.Now, at.Now.Sub(e.publishedAt))
	e.publishedIndex, e.publishedAt = e.appliedIndex, at.Now
	e.updateSuccession(at.Now)
	for _, link := range e.links {
		link.hasRecords = link.hasRecords && e.needsRecords(link)
		if link.isLost() && !slices.Contains(e.members, link.node) {
			continue // This also ends the node's stream.
		}
		batch := Batch{
			Incarnation:     e.incarnation,
			EchoIncarnation: link.incarnation,
			Echo:            link.echo,
			ProbeToken:      probeToken,
			AppliedIndex:    e.appliedIndex,
			ConfirmsSteps:   e.isGateway,
			IsLeading:       e.isLeading,
			Request:         StreamRequest{IsActive: e.needsRecords(link)},
		}
		e.fillClocks(&batch, at)
		outgoing = append(outgoing, Outgoing{To: link.node, Batch: batch})
	}
	return outgoing
}

// Receive converts the batch's records to the local clock, in place, and stores them. If the sender has restarted, it
// returns the records that the sender has lost. They belong in this node's Outbox, so that a later leader gets them.
func (e *Exchange) Receive(from units.NodeID, batch *Batch, now units.Instant) (orphans []StatusRecord) {
	e.advanceInputTime(now)
	link := e.getLink(from)
	if link.incarnation != batch.Incarnation {
		link.tightestEcho, link.hasRecords, orphans = lease.Echo{}, false, e.markOrphans(from)
	} else if link.silence >= minDelayedSilence {
		link.delays.recordDelay(link.echo.ReceivedAt, now)
	}
	link.isLeading = batch.IsLeading
	link.incarnation, link.isReset, link.silence = batch.Incarnation, false, 0
	link.stallState = stallState{appliedIndex: batch.AppliedIndex, confirmsSteps: batch.ConfirmsSteps}
	link.echo = lease.Echo{Stamp: batch.Stamp, ReceivedAt: now}
	if batch.EchoIncarnation != e.incarnation {
		return orphans // The age of the batch is unbounded.
	}
	if batch.Echo.Stamp > link.echoedStamp {
		link.echoedStamp, link.echoedAt = batch.Echo.Stamp, now
	}
	link.tightestEcho = SelectTighterEcho(link.tightestEcho, batch.Echo, batch.Stamp, now)
	e.receiveClocks(link, batch, now)
	for index := range batch.Records {
		record := &batch.Records[index]
		record.Node, record.relayedAt = from, now
		// An orphaned record may have passed other nodes, each of which lowered its instants.
		earlierMargin := min(max(record.driftMargin, 0), lease.Duration)
		record.driftMargin = earlierMargin + lease.BoundDrift(record.ReceivedAt.Sub(link.tightestEcho.ReceivedAt))
		for _, instant := range []*units.Instant{&record.SampledAt, &record.ContactAt, &record.ReceivedAt} {
			*instant = min(link.tightestEcho.ComputeEarliest(*instant), now)
		}
		e.recordAcknowledgement(link, record)
	}
	e.Store(batch.Records)
	if batch.isStreamCurrent && batch.Part.Watermark != 0 {
		link.watermark = min(link.tightestEcho.ComputeEarliest(batch.Part.Watermark), now)
	}
	e.recordProgress(link, batch, now)
	return orphans
}

// GetInputDelay returns the newest argument of SetInputDelay.
func (e *Exchange) GetInputDelay() time.Duration { return e.inputDelay }
