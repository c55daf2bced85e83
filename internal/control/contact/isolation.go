package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// isolationDelay is the silence of a majority of voters after which a node suspects that it is cut off.
	isolationDelay = 3 * FlushInterval
	// isolationTimeout ends that suspicion. By then a node that is cut off has stopped serving, and one that still
	// serves has a quorum through another node.
	isolationTimeout = 2500 * time.Millisecond
)

// HasJustLostMajority reports whether this node may be cut off, although the control log does not yet say so.
func (e *Exchange) HasJustLostMajority(now units.Instant) bool {
	return !e.hasMajorityContact(now, isolationDelay) && e.hasMajorityContact(now, isolationTimeout)
}

// IsMajorityStopped reports whether so many voters have reset their connections, as ended processes do, that no
// leader can exist. Silence proves nothing, because this node may be the one that is cut off.
func (e *Exchange) IsMajorityStopped() bool {
	stoppedCount := 0
	for _, voter := range e.voters {
		if voter != e.self && e.findLink(voter).isReset {
			stoppedCount++
		}
	}
	return stoppedCount > 0 && 2*stoppedCount >= len(e.voters)
}

func (e *Exchange) hasMajorityContact(now units.Instant, period time.Duration) bool {
	contactCount := 0
	for _, voter := range e.voters {
		if voter == e.self || now.Sub(e.findLink(voter).getContactTime()) <= period {
			contactCount++
		}
	}
	return 2*contactCount > len(e.voters)
}

// getContactTime returns the last time at which the link worked in both directions. The margin allows for two batches
// of the other node between two of this one.
func (l *link) getContactTime() units.Instant {
	return min(l.echo.ReceivedAt, l.echoedAt.Add(FlushInterval))
}
