package contact

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// maxRecordWait bounds the time for which a new leader waits for the records of a node that it can hear.
const maxRecordWait = 3 * time.Second

// deposedLeaderTimeout replaces nodeTimeout for the previous leader, which a majority has already stopped hearing.
const deposedLeaderTimeout = 2 * FlushInterval

// pace is how soon a node passes on a committed envelope.
type pace uint8

const (
	paceStalled pace = iota
	// paceSlow takes from nodeTimeout to nodeLossTimeout.
	paceSlow
	pacePrompt
)

// nodeProgress tracks whether another node passes on committed envelopes and its sites' records in time.
type nodeProgress struct {
	// awaitedIndex is the log index that this node had applied at awaitedAt, when the other last made progress.
	awaitedIndex uint64
	awaitedAt    units.Instant
	// lag is the input time since awaitedAt. See Exchange.advanceInputTime.
	lag       time.Duration
	pace      pace
	isServing bool
	// hasRecords is set once the node has sent all of its records, for as long as this node asks for them.
	hasRecords bool
	// recordsAsOf is a local time that preceded the newest batch with which the node's stream was current.
	recordsAsOf units.Instant
	// withheldCount is StreamPart.WithheldCount of the newest batch.
	withheldCount uint64
}

// IsResponsive reports whether an envelope for the site can be expected to take effect at once.
// It detects a loss of contact sooner than Timeout does.
func (e *Exchange) IsResponsive(site units.SiteIndex, now units.Instant) bool {
	record := &e.Records[site]
	return record.IsReachable(now) && !record.Disconnected && !record.IsOverdue && e.isNodeServing(record.Node)
}

func (e *Exchange) isNodeServing(node units.NodeID) bool {
	link := e.findLink(node)
	return node == e.self || link != nil && link.isServing
}

// SetAppliedIndex sets the log index up to which this node has passed envelopes to its sessions.
func (e *Exchange) SetAppliedIndex(index uint64) { e.appliedIndex = index }

// StartLeading makes this node ask every other for its records.
func (e *Exchange) StartLeading(now units.Instant) {
	e.isLeading, e.leadingSince, e.recordDeadline = true, now, now.Add(maxRecordWait)
	for _, link := range e.links {
		if link.isLeading && link.silence >= deposedLeaderTimeout {
			link.lag = max(link.lag, nodeTimeout)
			e.setPace(link, paceStalled)
		}
	}
	e.StopAdjustingCalendar()
}

// StopLeading ends the effect of StartLeading.
func (e *Exchange) StopLeading() {
	e.isLeading, e.recordDeadline = false, 0
	e.StopAdjustingCalendar()
}

// IsAwaitingRecords reports whether this node is a new leader that lacks the records of a running node.
// Its table then says nothing about which sites are silent.
func (e *Exchange) IsAwaitingRecords(now units.Instant) bool {
	return now < e.recordDeadline && slices.ContainsFunc(e.links, func(link *link) bool {
		return link.incarnation != 0 && !link.isReset && link.lag < nodeTimeout && !e.hasRecentRecords(link)
	})
}

// needsRecords reports whether this node asks another for its records. The leader's own go to every voter, so that
// no record is lost with one node.
func (e *Exchange) needsRecords(link *link) bool {
	return e.isLeading || !e.isGateway && (link.isLeading || e.expectsElection || e.standby.isActive)
}

// advanceInputTime adds the time since the arrival of the previous batch, from any node, to the lag of every node.
// A node therefore lags only while later batches of the others are processed. A backlog or a stall of this node
// delays all batches alike, and counts against none.
func (e *Exchange) advanceInputTime(arrivedAt units.Instant) {
	for _, link := range e.links {
		link.silence += min(max(arrivedAt.Sub(e.inputTime), 0), FlushInterval)
		link.stallTime += min(max(arrivedAt.Sub(e.inputTime), 0), maxStallStep)
		if link.stallTime >= stallTimeout {
			link.stalledAt = link.echo.ReceivedAt
		}
		if !link.pausesLag() {
			link.lag += min(max(arrivedAt.Sub(max(e.inputTime, link.awaitedAt)), 0), FlushInterval)
		}
		isSlow := link.pace == paceSlow && link.lag < nodeLossTimeout && link.silence < nodeTimeout
		if link.lag >= nodeTimeout && !isSlow {
			e.setPace(link, paceStalled)
		}
	}
	e.inputTime = max(e.inputTime, arrivedAt)
}

func (e *Exchange) recordProgress(link *link, batch *Batch, arrivedAt units.Instant) {
	link.withheldCount = batch.Part.WithheldCount
	if batch.isStreamCurrent {
		link.hasRecords, link.recordsAsOf = true, max(link.recordsAsOf, batch.Echo.Stamp)
	}
	if batch.AppliedIndex >= link.awaitedIndex && (batch.isStreamCurrent || !link.hasRecords) {
		switch {
		case link.lag < nodeTimeout:
			e.setPace(link, pacePrompt)
		case link.lag < nodeLossTimeout:
			e.setPace(link, paceSlow)
		}
		link.awaitedIndex, link.awaitedAt, link.lag = e.publishedIndex, max(e.publishedAt, arrivedAt), 0
	}
	if !e.IsAwaitingRecords(arrivedAt) {
		e.recordDeadline = 0
	}
}

// setPace also decides which nodes serve. Other sites take over the orders of a slow node's sites, unless slow nodes
// hold most of the fleet. A late order is then better than none.
func (e *Exchange) setPace(changed *link, pace pace) {
	if changed.pace == pace {
		return
	}
	changed.pace = pace
	isFleetSlow := e.isFleetSlow()
	for _, link := range e.links {
		e.setServing(link, link.pace == pacePrompt || link.pace == paceSlow && isFleetSlow)
	}
}

// isFleetSlow reports whether slow nodes hold more sites than prompt ones.
func (e *Exchange) isFleetSlow() bool {
	siteCounts := [...]int{pacePrompt: e.siteCounts[e.self]}
	for _, link := range e.links {
		siteCounts[link.pace] += e.siteCounts[link.node]
	}
	return siteCounts[paceSlow] > siteCounts[pacePrompt]
}

func (e *Exchange) setServing(link *link, isServing bool) {
	if link.isServing == isServing {
		return
	}
	link.isServing = isServing
	e.markSitesOf(link.node)
}

func (e *Exchange) markSitesOf(host units.NodeID) {
	for site, node := range e.nodes {
		if node == host {
			e.markChanged(units.SiteIndex(site), changeSignificant)
		}
	}
}

// markOrphans marks and returns the records of a node's earlier process. They are overdue, as no node times them out.
func (e *Exchange) markOrphans(node units.NodeID) (orphans []StatusRecord) {
	for site := range units.SiteIndex(len(e.Records)) {
		if record := &e.Records[site]; e.nodes[site] == node {
			record.IsOverdue = true
			e.Revisions[site]++
			e.markChanged(site, changeSignificant)
			orphans = append(orphans, *record)
		}
	}
	return orphans
}
