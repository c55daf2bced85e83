package telemetry

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// The entries mix successors, successors of a wrong base, repeated readings and whole rows, and cross an interval's end.
func TestShardsApplyEntriesLikeOneGoroutine(t *testing.T) {
	const siteCount, readingCount = 1500, 12
	histories, random := generateHistories(siteCount, 155), rand.New(rand.NewPCG(1, 1))
	expected, actual := openMemoryStore(t), openMemoryStore(t)
	for step := 155 - readingCount; step < 155; step++ {
		writer := newBatchWriter(batchHeader{priority: Priority(step % 4 / 3)}, true)
		for _, site := range random.Perm(siteCount) {
			history := histories[site]
			switch random.IntN(10) {
			case 0, 1:
				writer.appendSubmission(units.SiteIndex(site), history[step-random.IntN(3):step+1])
			case 2:
				writer.appendSubmission(units.SiteIndex(site), history[step-3:step-2])
				fallthrough
			default:
				writer.appendSuccessor(units.SiteIndex(site), new(newRow(&history[step-1])), newRow(&history[step]))
			}
		}
		entry, err := parseBatch(writer.data)
		require.NoError(t, err)
		require.Greater(t, len(entry.successorSites), 3*minShardSuccessorCount)
		entry.startsAdjustments = true
		require.Equal(t, expected.applyBatch(1, &entry, 1), actual.applyBatch(1, &entry, 3))
	}
	require.Equal(t, expected.sites, actual.sites)
	require.Equal(t, expected.open, actual.open)
	require.Equal(t, expected.openByteCount, actual.openByteCount)
	require.Len(t, actual.open.findValue(fleetIndex).totals, 2)
}

// BenchmarkApplyReadings times the entries of a million sites that report in no order.
func BenchmarkApplyReadings(b *testing.B) {
	load := newFleetLoad(b, 1_000_000, Retention{})
	load.applyEntry(encodeAdjustmentStart(1))
	load.applyReports(4 * time.Second)
	for _, workerCount := range []int{1, maxApplyWorkerCount} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			load.workerCount, load.applyTime, load.readingCount = workerCount, 0, 0
			for b.Loop() {
				for first := 0; first < len(load.reportOrder); first += 2500 {
					load.applyBatchOf(load.reportOrder[first : first+2500])
				}
			}
			b.ReportMetric(float64(load.applyTime)/float64(load.readingCount), "apply-ns/reading")
		})
	}
}
