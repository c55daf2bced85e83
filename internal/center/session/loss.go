package session

import (
	"cmp"
	"slices"
	"sync"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// lossWindow is the number of packets over which loss is averaged. A run above maxLossRun is an outage.
	lossWindow = 4096
	maxLossRun = 8
	// lossGroupCount is the least number of groups whose median one group cannot move.
	lossGroupCount = 3
)

// lossEstimate is the packet loss from a node's sites, which is taken to equal that toward them. It is the median
// over groups of sites, so that one site that skips packet counters adds no copies for the others (R5).
type lossEstimate struct {
	// mutex protects groups.
	mutex  sync.Mutex
	groups [lossGroupCount]lossSums
}

// lossSums holds the decaying sums of one group of sites.
type lossSums struct{ packetCount, lostCount, runCount float64 }

func (s lossSums) getLoss() float64 { return s.lostCount / max(s.packetCount, 1) }

// getLossAfterLoss returns the probability that a packet is lost after its predecessor was.
func (s lossSums) getLossAfterLoss() float64 {
	return max(s.getLoss(), 1-s.runCount/max(s.lostCount, s.runCount, 1e-9))
}

func (l *lossEstimate) addPacket(site units.SiteIndex, missingCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sums := &l.groups[site%lossGroupCount]
	sums.packetCount++
	if missingCount > 0 && missingCount <= maxLossRun {
		sums.packetCount += float64(missingCount)
		sums.lostCount += float64(missingCount)
		sums.runCount++
	}
	if sums.packetCount > 2*lossWindow/lossGroupCount {
		*sums = lossSums{sums.packetCount / 2, sums.lostCount / 2, sums.runCount / 2}
	}
}

// selectMedian returns the group with the median loss among those that have sent packets, and the lower of two.
func (l *lossEstimate) selectMedian() lossSums {
	l.mutex.Lock()
	groups := l.groups
	l.mutex.Unlock()
	measured := slices.DeleteFunc(groups[:], func(sums lossSums) bool { return sums.packetCount == 0 })
	slices.SortFunc(measured, func(a, b lossSums) int { return cmp.Compare(a.getLoss(), b.getLoss()) })
	return groups[max(len(measured)-1, 0)/2]
}
