package node

import (
	"context"
	"time"
)

// A new leader first plans every site, so the cost of a needless election grows with the fleet.
// See journal/frozen-leader.md.
const (
	// maxAdaptiveSiteCount is the largest fleet whose voters may give up a silent leader early.
	maxAdaptiveSiteCount = 300_000
	// maxQuickTakeoverSiteCount is the largest fleet whose voters may use the shortest timeout.
	maxQuickTakeoverSiteCount = 10_000
)

const leaderTimeoutInterval = time.Second

func (n *node) updateLeaderTimeout(context.Context) error {
	siteCount := n.countSites()
	n.log.group.SetAdaptiveTimeout(siteCount <= maxAdaptiveSiteCount, siteCount > maxQuickTakeoverSiteCount)
	return nil
}
