package node

import (
	"context"
	"time"
)

// maxAdaptiveSiteCount is the largest fleet whose voters may give up a silent leader early. A new leader first collects
// every site's status, so in a larger one a needless election costs more than an early one gains.
// See journal/frozen-leader.md.
const maxAdaptiveSiteCount = 10_000

const leaderTimeoutInterval = time.Second

func (n *node) updateLeaderTimeout(context.Context) error {
	n.log.group.SetAdaptiveTimeout(n.countSites() <= maxAdaptiveSiteCount)
	return nil
}
