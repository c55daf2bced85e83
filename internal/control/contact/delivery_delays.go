package contact

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// An order waits for the slowest node among those of its sites, so dispatch avoids the nodes that are often late.
// See journal/slow-gateways.md.
const (
	// minDelayedSilence is the gap between two batches from which a node has stalled.
	minDelayedSilence = 2*FlushInterval + FlushInterval/4
	// minStepExcess is the excess of a node's mean acknowledgement time over the median node's that counts as a delay.
	minStepExcess = 60 * time.Millisecond
	// stepSampleDuration is the time for which the acknowledgements of a step are collected.
	stepSampleDuration = time.Second
	// minStepSampleCount is the number of acknowledgements from which one lost packet adds less than minStepExcess.
	minStepSampleCount = 16
	// minDelayInterval keeps one stall from counting twice. It precedes the start of a delay.
	minDelayInterval = 200 * time.Millisecond

	// A node's score counts its delays, and halves in scoreHalfLife.
	scoreHalfLife = time.Minute
	maxScore      = 8
	// A node is avoided from two recent delays on, if it also has minScoreRatio times the median score. It stays so
	// until its score is below 1/releaseDivisor of that threshold.
	minAvoidedScore = 1.5
	minScoreRatio   = 3
	releaseDivisor  = 3
	// maxAvoidedPercent bounds the sites of the avoided nodes, and so the added work of the others.
	maxAvoidedPercent = 30
)

// delayHistory holds the recent delays of one node.
type delayHistory struct {
	score float64
	// delayedUntil is the end of the newest delay.
	delayedUntil units.Instant
	// ackTimeSum and ackCount are for the acknowledgements of the sampled step.
	ackTimeSum time.Duration
	ackCount   int
	isAvoided  bool
}

func (h *delayHistory) recordDelay(start, end units.Instant) {
	if h.delayedUntil == 0 || start.Sub(h.delayedUntil) >= minDelayInterval {
		h.score, h.delayedUntil = min(h.score+1, maxScore), end
	}
}

func (h *delayHistory) getMeanAckTime() time.Duration {
	return h.ackTimeSum / time.Duration(h.ackCount)
}

// sampledStep is the entry whose acknowledgements are being timed. index is zero if there is none.
type sampledStep struct {
	index     uint64
	appliedAt units.Instant
}

// SampleStep times the acknowledgements of the entry at index, unless those of an earlier one are still arriving.
func (e *Exchange) SampleStep(index uint64, now units.Instant) {
	if e.step.index == 0 {
		e.step = sampledStep{index: index, appliedAt: now}
	}
}

// IsNodeAvoided reports whether node has recently been late much more often than most nodes.
func (e *Exchange) IsNodeAvoided(node units.NodeID) bool {
	return slices.Contains(e.avoidedNodes, node)
}

// CountAvoidedNodes returns the number of nodes for which IsNodeAvoided is true.
func (e *Exchange) CountAvoidedNodes() int { return len(e.avoidedNodes) }

// recordAcknowledgement takes a record of link's node before it is stored.
func (e *Exchange) recordAcknowledgement(link *link, record *StatusRecord) {
	if record.Status.Version.Index != e.step.index || e.step.index == 0 || int(record.Site) >= len(e.Records) {
		return
	}
	if e.Records[record.Site].Status.Version.Before(record.Status.Version) {
		link.delays.ackTimeSum += record.ReceivedAt.Sub(e.step.appliedAt)
		link.delays.ackCount++
	}
}

// finishStepSample records a delay of each node whose sites have acknowledged the step later than most nodes'.
func (e *Exchange) finishStepSample() {
	var means []time.Duration
	for _, link := range e.links {
		if link.delays.ackCount >= minStepSampleCount {
			means = append(means, link.delays.getMeanAckTime())
		}
	}
	slices.Sort(means)
	for _, link := range e.links {
		history := &link.delays
		if history.ackCount >= minStepSampleCount && history.getMeanAckTime()-means[len(means)/2] >= minStepExcess {
			history.recordDelay(e.step.appliedAt, e.step.appliedAt.Add(history.getMeanAckTime()))
		}
		history.ackTimeSum, history.ackCount = 0, 0
	}
	e.step = sampledStep{}
}

// updateAvoidedNodes selects the nodes with the highest scores. elapsed is the time since the previous call.
func (e *Exchange) updateAvoidedNodes(now units.Instant, elapsed time.Duration) {
	if e.step.index != 0 && now.Sub(e.step.appliedAt) >= stepSampleDuration {
		e.finishStepSample()
	}
	decay, siteCount := math.Exp2(-float64(elapsed)/float64(scoreHalfLife)), e.siteCounts[e.self]
	var hosts []*link
	for _, link := range e.links {
		link.delays.score *= decay
		if count := e.siteCounts[link.node]; count > 0 {
			hosts, siteCount = append(hosts, link), siteCount+count
		} else {
			link.delays.isAvoided = false
		}
	}
	e.avoidedNodes = e.avoidedNodes[:0]
	if len(hosts) == 0 {
		return
	}
	slices.SortStableFunc(hosts, func(a, b *link) int { return cmp.Compare(b.delays.getRank(), a.delays.getRank()) })
	threshold := max(minAvoidedScore, minScoreRatio*hosts[len(hosts)/2].delays.score)
	freeCount := siteCount * maxAvoidedPercent / 100
	for _, link := range hosts {
		count := e.siteCounts[link.node]
		isAvoided := link.delays.getRank() >= threshold && count <= freeCount
		if isAvoided {
			e.avoidedNodes, freeCount = append(e.avoidedNodes, link.node), freeCount-count
		}
		if isAvoided != link.delays.isAvoided {
			link.delays.isAvoided = isAvoided
			e.markSitesOf(link.node)
		}
	}
}

// getRank returns the score with the hysteresis of an avoided node.
func (h *delayHistory) getRank() float64 {
	if h.isAvoided {
		return releaseDivisor * h.score
	}
	return h.score
}
