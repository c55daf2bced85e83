package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestBusyNodeMayBeSilentForLonger(t *testing.T) {
	for isBusy, expectedTickCount := range map[bool]int{false: 8, true: 31} {
		nodes := createStatuses(0, 0, 0, 5000)
		nodes[3].IsBusy = isBusy
		voter := directory{voters: []units.NodeID{1, 2, 3}}
		voter.storeReport(0, nodes[3:])
		for tickCount := 1; tickCount <= expectedTickCount; tickCount++ {
			voter.ageReports()
			report, _ := voter.createReport(nodes[0])
			require.Equal(t, tickCount == expectedTickCount, report.Nodes[1].IsSilent, "after %d ticks", tickCount)
		}
	}
}

func TestNodeWithManySitesMayBeSilentForLonger(t *testing.T) {
	for siteCount, expectedTickCount := range map[int]int{5000: 7, 8000: 17, 12_000: 30, 50_000: 30} {
		nodes := createStatuses(0, 0, 0, siteCount)
		voter := directory{voters: []units.NodeID{1, 2, 3}}
		voter.storeReport(0, nodes[3:])
		for tickCount := 1; tickCount <= expectedTickCount+1; tickCount++ {
			voter.ageReports()
			report, _ := voter.createReport(nodes[0])
			require.Equal(t, tickCount > expectedTickCount, report.Nodes[1].IsSilent, "%d sites", siteCount)
		}
	}
}
