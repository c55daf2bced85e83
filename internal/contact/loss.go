package contact

import "zephra.example/zephra/internal/units"

// DetectLostNodes returns, once for each outage, the nodes that are silent while a majority of voters is heard.
// A node that is itself cut off, or has just been paused, therefore reports nobody.
func (e *Exchange) DetectLostNodes(now units.Instant) (lost []units.NodeID) {
	heardCount := 0
	for _, voter := range e.voters {
		if link := e.findLink(voter); voter == e.self || link.isAlive(now.Add(nodeTimeout/2)) {
			heardCount++
		}
	}
	for _, link := range e.links {
		switch {
		case link.isAlive(now) || 2*heardCount <= len(e.voters):
			link.suspectedAt, link.isLost = 0, false
		case link.suspectedAt == 0:
			link.suspectedAt = now
		case !link.isLost && now.Sub(link.suspectedAt) >= FlushInterval:
			lost, link.isLost = append(lost, link.node), true
		}
	}
	return lost
}
