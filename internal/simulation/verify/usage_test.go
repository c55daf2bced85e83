package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
)

func TestUsageSumsNodesWithinTheWindow(t *testing.T) {
	run := &history.Run{Start: getInstant(0), End: getInstant(4), ReplicaCount: 1}
	a := &analysis{run: run, report: newReport(run, 1000)}
	var records []history.Record
	for second := range 6 {
		for nodeID := 1; nodeID <= 2; nodeID++ {
			records = append(records, history.Record{Time: getInstant(float64(second + 1)), Usage: &history.Usage{
				NodeID: nodeID, Since: getInstant(float64(second)), CPUTime: 25 * time.Millisecond,
				RSSBytes: 1e6, MaxRSSBytes: uint64(second+1) * 1_024_000,
				ReceivedBytes: uint64(nodeID) * 3e6, PacketCount: 1500,
			}})
		}
	}
	center := a.summarizeUsage(records, interval{getInstant(1), getInstant(2.5)})
	require.InDelta(t, 50, center.SiteCPUMicroseconds, 1e-9)
	require.InDelta(t, 3, center.SitePackets, 1e-9)
	require.InDelta(t, 2, center.MeanRSSMB, 1e-9)
	require.InDelta(t, 6, center.SitePeakRSSKiB, 1e-9)
	require.InDelta(t, 0.025, center.VoterCPUCores, 1e-9)
	require.InDelta(t, 3.072, center.VoterPeakRSSMB, 1e-9)
	require.InDeltaSlice(t, []float64{3}, center.VoterReceivedMB, 1e-9)
}
