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

// An attempt that fails after TCP has connected shows an overloaded node. Each but the first, which may only
// have met a full one, doubles the time between attempts, up to maxOverloadInterval, for overloadTimeout.
// Only a cluster with gateways has enough sites for their attempts to sustain an overload, so a site with fewer than
// minOverloadNodeCount nodes always retries at once. See journal/overload-collapse.md.
const (
	minOverloadNodeCount = 6
	maxOverloadInterval  = 4 * time.Second
	overloadTimeout      = 20 * time.Second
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
	// overloadCount is the number of recent signs of overload, and overloadedAt the time of the newest.
	overloadCount int
	overloadedAt  units.Instant
}

func (d *schedule) recordOverload(now units.Instant) {
	if now.Sub(d.overloadedAt) > overloadTimeout {
		d.overloadCount = 0
	}
	d.overloadCount++
	d.overloadedAt = now
}

// drawOverloadDelay returns the least time before the next attempt.
func (d *schedule) drawOverloadDelay(now units.Instant) time.Duration {
	if d.overloadCount < 2 || len(d.order) < minOverloadNodeCount || now.Sub(d.overloadedAt) > overloadTimeout {
		return 0
	}
	interval := min(DialInterval<<min(d.overloadCount-1, 8), maxOverloadInterval)
	return interval/2 + time.Duration(d.random.Int64N(int64(interval/2)))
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

// listOtherNodes returns the indexes of all nodes but that of the last attempt, in the order of the next attempts.
func (d *schedule) listOtherNodes() []int {
	last := d.attemptCount % len(d.order)
	return slices.Concat(d.order[last+1:], d.order[:last])
}

// endAttempt returns the delay before the next attempt, once the last one has failed or its session has
// ended. Each node is tried once without delay. After that, each DialInterval has at most two passes over
// nodes that refuse TCP, or two handshakes.
func (d *schedule) endAttempt(now units.Instant, startedHandshake bool) time.Duration {
	elapsed := now.Sub(d.startedAt)
	if elapsed >= DialInterval {
		d.failureCount = 0
		return 0
	}
	d.failureCount++
	if d.failureCount%len(d.order) != 0 && (d.failureCount < len(d.order) || !startedHandshake) {
		return 0
	}
	return max(DialInterval-time.Duration(d.random.Int64N(int64(DialInterval/2)))-elapsed, 0)
}
