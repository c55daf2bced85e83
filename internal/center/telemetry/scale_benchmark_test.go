package telemetry

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func readProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLargeFleet stores 4 minutes of a fleet that reports in no order, and reads the last minute of some sites.
// A voter's CPU time includes checkpoints, compactions and garbage collection.
func BenchmarkLargeFleet(b *testing.B) {
	for _, siteCount := range []int{100_000, 250_000} {
		b.Run(strconv.Itoa(siteCount), func(b *testing.B) {
			for b.Loop() {
				load := newFleetLoad(b, siteCount, Retention{})
				initialHeap, start := measureHeapBytes(), readProcessTime(b)
				load.applyReports(4 * time.Minute)
				for load.db.Metrics().Compact.NumInProgress > 0 {
					time.Sleep(10 * time.Millisecond)
				}
				voterTime := readProcessTime(b) - start - load.generationTime - load.submitTime
				b.ReportMetric(float64(voterTime)/float64(load.readingCount), "voter-ns/reading")
				b.ReportMetric((load.peakHeapBytes-initialHeap)/float64(siteCount), "heap-B/site")
				load.reportCosts(b)
				b.ReportMetric(float64(load.measureRecentRead(b).Microseconds()), "read-µs")
			}
		})
	}
}

// measureRecentRead returns the mean CPU time of reading the last minute of a random site.
func (l *fleetLoad) measureRecentRead(b *testing.B) time.Duration {
	const readCount = 1000
	random, start := rand.New(rand.NewPCG(1, 1)), readProcessTime(b)
	for range readCount {
		site := random.IntN(len(l.generators))
		end := l.generators[site].previous.CorrectedUnixMilli + lease.ReportInterval.Milliseconds()/2
		lastMinute := TimeRange{end - time.Minute.Milliseconds(), end}
		readings := l.readAllPages(ReadingQuery{Site: units.SiteIndex(site), Range: lastMinute, Limit: MaxPageSize})
		requireEqual(b, "reading count", 30, len(readings))
	}
	return (readProcessTime(b) - start) / readCount
}
