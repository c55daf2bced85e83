package telemetry

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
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

// BenchmarkLargeFleet stores 30 million readings of a fleet that reports in no order, and reads the last minute of some
// sites. A voter's CPU time includes checkpoints, compactions and garbage collection.
func BenchmarkLargeFleet(b *testing.B) {
	for _, siteCount := range []int{100_000, 250_000} {
		b.Run(strconv.Itoa(siteCount), func(b *testing.B) {
			for b.Loop() {
				load := newFleetLoad(b, siteCount, Retention{})
				initialHeap, start := measureHeapBytes(), readProcessTime(b)
				load.applyReports(30_000_000 / time.Duration(siteCount) * lease.ReportInterval)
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

// BenchmarkClusterReturningSites saves the one-minute backlogs of 75,000 sites, after their next live readings, through
// one gateway. A refused backlog is submitted again a report interval later.
func BenchmarkClusterReturningSites(b *testing.B) {
	const siteCount, backlogLength = 75_000, 30
	for b.Loop() {
		c, histories := startCluster(b, 0), generateHistories(siteCount, backlogLength+2)
		c.submitRange(gatewayID, Live, histories, 0, 1)()
		c.submitRange(gatewayID, Live, histories, backlogLength+1, backlogLength+2)()
		start := time.Now()
		var unsaved sync.WaitGroup
		var submitBacklog func(site int)
		submitBacklog = func(site int) {
			backlog := histories[site][1 : backlogLength+1]
			c.services[gatewayID].Submit(units.SiteIndex(site), Backlog, backlog, func(_ uint64, err error) {
				if err != nil {
					time.AfterFunc(lease.ReportInterval, func() { submitBacklog(site) })
				} else {
					unsaved.Done()
				}
			})
		}
		unsaved.Add(siteCount)
		for site := range siteCount {
			submitBacklog(site)
		}
		unsaved.Wait()
		b.ReportMetric(time.Since(start).Seconds(), "saved-s")
		expected, _ := computeExpectedTotals(histories...)
		actual, err := c.services[1].ListFleetTotals(c.ctx, allTime)
		require.NoError(b, err)
		requireEqualSlices(b, "fleet totals", expected, actual)
	}
}

// BenchmarkClusterSteadyLoad measures the CPU time of three voters and a gateway, which share the sites evenly.
func BenchmarkClusterSteadyLoad(b *testing.B) {
	const reportCount, stepCount = 6, 100
	for _, siteCount := range []int{0, 4000, 100_000} {
		b.Run(strconv.Itoa(siteCount), func(b *testing.B) {
			for b.Loop() {
				c, histories := startCluster(b, 0), generateHistories(siteCount, reportCount+1)
				c.waitForLeader()
				var failureCount atomic.Int64
				countFailure := func(_ uint64, err error) {
					if err != nil {
						failureCount.Add(1)
					}
				}
				var start time.Duration
				ticks := time.Tick(lease.ReportInterval / stepCount)
				for step := range (reportCount + 1) * stepCount {
					if step == stepCount {
						start = readProcessTime(b)
					}
					<-ticks
					for site := step % stepCount; site < siteCount; site += stepCount {
						node := c.services[1+units.NodeID(site/stepCount)%gatewayID]
						node.Submit(units.SiteIndex(site), Live, histories[site][step/stepCount:][:1], countFailure)
					}
				}
				b.ReportMetric(float64(readProcessTime(b)-start)/float64(reportCount*lease.ReportInterval), "cores")
				requireEqual(b, "failed submissions", 0, failureCount.Load())
			}
		})
	}
}
