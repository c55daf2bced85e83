package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	confirmationDelayPerSite = 10 * time.Microsecond
	stallFactor              = 3
	// stallDecayDivisor makes a stall of 1 s count for 10 s.
	stallDecayDivisor = 10
)

// DetectLostNodes returns, once for each outage, the nodes that are silent while a majority of voters is heard.
// A node that is itself cut off, or has just been paused, therefore reports nobody.
func (e *Exchange) DetectLostNodes(now units.Instant) (lost []units.NodeID) {
	// A false alarm moves every site of a node, so a large fleet, or a stall of this node, needs a longer silence.
	if e.checkedAt != 0 {
		gap := now.Sub(e.checkedAt)
		e.recentStall = max(min(gap-FlushInterval, time.Second), e.recentStall-gap/stallDecayDivisor, 0)
	}
	e.checkedAt = now
	confirmationDelay := FlushInterval + confirmationDelayPerSite*time.Duration(e.siteCount) + stallFactor*e.recentStall
	aliveCount := 0
	for _, voter := range e.voters {
		if link := e.findLink(voter); voter == e.self || link.isAlive(now.Add(nodeTimeout/2)) {
			aliveCount++
		}
	}
	for _, link := range e.links {
		switch {
		case link.isAlive(now) || 2*aliveCount <= len(e.voters):
			link.suspectedAt, link.isLost = 0, false
		case link.suspectedAt == 0:
			link.suspectedAt = now
		case !link.isLost && now.Sub(link.suspectedAt) >= confirmationDelay:
			lost, link.isLost = append(lost, link.node), true
		}
	}
	return lost
}
