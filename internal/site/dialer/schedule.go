package dialer

import (
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// DialInterval is the longest time between the starts of two connection attempts while no node answers.
const DialInterval = 700 * time.Millisecond

// BusyInterval replaces DialInterval while the nodes seem busy and not paused: one has completed its
// handshake, or two have accepted TCP.
const BusyInterval = 5 * DialInterval

// A node that accepts TCP has rejected the site if it closes the connection without a handshake, or refuses within
// DialInterval: it is overloaded, or does not know the site. Each rejection but the first doubles the time between
// attempts, up to maxRejectionInterval, for rejectionTimeout. A later refusal is that of a node that has waited for a
// quorum, and a timeout may be that of a paused one. Both must find the site waiting when they return.
const (
	maxRejectionInterval = 8 * time.Second
	rejectionTimeout     = 20 * time.Second
)

// schedule chooses the node and the time of each connection attempt.
type schedule struct {
	random *rand.Rand
	// order is the site's own permutation of the nodes, so the sites of a failed node spread over all others.
	order        []int
	attemptCount int
	startedAt    units.Instant
	// failureCount is the number of attempts since the last one that outlasted DialInterval.
	failureCount int
	// rejectionCount is the number of recent rejections, and rejectedAt the time of the newest.
	rejectionCount int
	rejectedAt     units.Instant
}

// recordRejection returns the least delay before the next attempt.
func (d *schedule) recordRejection(now units.Instant) time.Duration {
	if now.Sub(d.rejectedAt) > rejectionTimeout {
		d.rejectionCount = 0
	}
	d.rejectionCount++
	d.rejectedAt = now
	if d.rejectionCount == 1 {
		return 0
	}
	return d.drawDelay(min(DialInterval<<min(d.rejectionCount-2, 8), maxRejectionInterval))
}

// drawDelay returns a random duration between half of limit and limit.
func (d *schedule) drawDelay(limit time.Duration) time.Duration {
	return limit - time.Duration(d.random.Int64N(int64(limit/2)))
}

// newSchedule returns the schedule of a site. It depends only on the arguments.
func newSchedule(siteID string, nodeCount int) *schedule {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(siteID))
	random := rand.New(rand.NewPCG(hash.Sum64(), hash.Sum64()))
	return &schedule{random: random, order: random.Perm(nodeCount)}
}

// startAttempt returns the index of the node to dial.
func (d *schedule) startAttempt(now units.Instant) int {
	d.attemptCount++
	d.startedAt = now
	return d.order[d.attemptCount%len(d.order)]
}

// setAttempt makes an attempt at nodeIndex the last one, so that the schedule continues with the other nodes.
func (d *schedule) setAttempt(startedAt units.Instant, nodeIndex int) {
	d.attemptCount, d.startedAt = max(slices.Index(d.order, nodeIndex), 0), startedAt
}

// setNextAttempt notes an attempt outside the schedule, and makes one at nodeIndex follow its failure without delay.
func (d *schedule) setNextAttempt(startedAt units.Instant, nodeIndex int) {
	d.setAttempt(startedAt, nodeIndex)
	d.attemptCount, d.failureCount = d.attemptCount+len(d.order)-1, 0
}

// listOtherNodes returns the indexes of all nodes but that of the last attempt, in the order of the next attempts.
func (d *schedule) listOtherNodes() []int {
	last := d.attemptCount % len(d.order)
	return slices.Concat(d.order[last+1:], d.order[:last])
}

// endAttempt returns the delay before the next attempt, once the last one has failed or its session has ended. Each
// node is tried once without delay. Then each DialInterval has at most two attempts, however many nodes there are.
func (d *schedule) endAttempt(now units.Instant) time.Duration {
	elapsed := now.Sub(d.startedAt)
	if elapsed >= DialInterval {
		d.failureCount = 0
		return 0
	}
	d.failureCount++
	if d.failureCount < len(d.order) {
		return 0
	}
	return max(d.drawDelay(DialInterval)-elapsed, 0)
}
