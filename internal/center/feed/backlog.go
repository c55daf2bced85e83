package feed

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// After minUpdateGap without an update, the gateway may have stalled, and a later update may withdraw a step that it has
// yet to send. So it sends nothing until no update has come for backlogTimeout, or for at most maxBacklogTime.
// See journal/slow-gateways.md.
const (
	minUpdateGap   = replica.HeartbeatInterval * 3 / 2
	backlogTimeout = 2 * time.Millisecond
	maxBacklogTime = 20 * time.Millisecond
)

// updateBacklog holds the updated sites that wait until the gateway has read the updates that arrived in its stall.
type updateBacklog struct {
	sites []units.SiteIndex
	// startedAt is zero without a backlog. updatedAt is the time of the newest update from any voter.
	startedAt, updatedAt units.Instant
}

func (b *updateBacklog) isActive() bool { return b.startedAt != 0 }

// addUpdate takes the sites of an update, and returns those that are due at once.
func (b *updateBacklog) addUpdate(now units.Instant, updated []units.SiteIndex) []units.SiteIndex {
	if !b.isActive() && b.updatedAt != 0 && now.Sub(b.updatedAt) >= minUpdateGap {
		b.startedAt = now
	}
	if b.updatedAt = max(b.updatedAt, now); !b.isActive() {
		return updated
	}
	b.sites = append(b.sites, updated...)
	return nil
}

// takeSites returns each site once if the backlog has ended, and otherwise none.
func (b *updateBacklog) takeSites(now units.Instant) (sites []units.SiteIndex) {
	if now.Sub(b.updatedAt) < backlogTimeout && now.Sub(b.startedAt) < maxBacklogTime {
		return nil
	}
	sites, b.sites, b.startedAt = b.sites, nil, 0
	slices.Sort(sites)
	return slices.Compact(sites)
}
