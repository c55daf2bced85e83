package telemetry

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// fleetLoad applies a fleet's reports to a store on disk, on virtual time, with the Service's checkpoint triggers.
type fleetLoad struct {
	*testStore
	generators   []*readingGenerator
	reportOrder  []int
	readings     []Reading
	outbox       outbox
	checkpointAt units.Instant
	logSize      int

	readingCount, entryBytes              int
	generationTime, submitTime, applyTime time.Duration
	// peakHeapBytes is measured at the start of the first checkpoint.
	peakHeapBytes float64
}

func newFleetLoad(b *testing.B, siteCount int, retention Retention) *fleetLoad {
	load := &fleetLoad{testStore: openTestStore(b, vfs.Default, b.TempDir(), retention)}
	load.reportOrder, load.outbox.leader = rand.New(rand.NewPCG(1, 1)).Perm(siteCount), leadership{1, 1}
	for site := range siteCount {
		load.generators = append(load.generators, newReadingGenerator(uint64(site)))
	}
	return load
}

func (l *fleetLoad) applyReports(duration time.Duration) {
	for range duration / lease.ReportInterval {
		for sites := range slices.Chunk(l.reportOrder, 1000) {
			l.applyBatchOf(sites)
		}
		l.now = l.now.Add(lease.ReportInterval)
		if l.now.Sub(l.checkpointAt) >= l.retention.computeCheckpointInterval() ||
			l.logSize >= defaultCheckpointBytes ||
			l.isCheckpointDue() {
			writeCheckpoint := l.PrepareCheckpoint()
			if l.checkpointAt == 0 {
				l.peakHeapBytes = measureHeapBytes()
			}
			require.NoError(l.t, writeCheckpoint())
			l.checkpointAt, l.logSize = l.now, 0
		}
	}
}

// applyBatchOf passes the next reading of each of sites through the outbox to the store.
func (l *fleetLoad) applyBatchOf(sites []int) {
	start := time.Now()
	l.readings = l.readings[:0]
	for _, site := range sites {
		l.readings = append(l.readings, l.generators[site].generateReading())
	}
	generatedAt := time.Now()
	for index, site := range sites {
		err := l.outbox.addSubmission(l.now, units.SiteIndex(site), Live, l.readings[index:index+1], nil)
		if err != nil {
			l.t.Fatalf("submit site %d: %v", site, err)
		}
	}
	entry := l.outbox.collectDue(l.now.Add(time.Second))[0]
	l.outbox.confirmBatch(message{value: l.outbox.lastBatchID, allowsCompact: true})
	submittedAt := time.Now()
	l.applyEntry(entry)
	l.generationTime += generatedAt.Sub(start)
	l.submitTime += submittedAt.Sub(generatedAt)
	l.applyTime += time.Since(submittedAt)
	l.logSize += len(entry)
	l.entryBytes += len(entry)
	l.readingCount += len(sites)
}

func (l *fleetLoad) reportCosts(b *testing.B) {
	count, metrics := float64(l.readingCount), l.db.Metrics()
	total := metrics.Total()
	b.ReportMetric(float64(metrics.DiskSpaceUsage())/count, "disk-B/reading")
	b.ReportMetric(float64(total.TableBytesIngested+total.TableBytesCompacted)/count, "written-B/reading")
	b.ReportMetric(float64(l.entryBytes)/count, "log-B/reading")
	b.ReportMetric(float64(l.applyTime)/count, "apply-ns/reading")
	b.ReportMetric(float64(l.submitTime)/count, "submit-ns/reading")
}

func measureHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkFleetDay stores one day of 4,000 sites and then reads the whole day of 100 of them.
func BenchmarkFleetDay(b *testing.B) {
	for b.Loop() {
		load := newFleetLoad(b, 4000, Retention{})
		load.applyReports(24 * time.Hour)
		load.reportCosts(b)
		var latencies []float64
		for site := units.SiteIndex(0); site < 4000; site += 40 {
			start := time.Now()
			actual := load.readAllPages(ReadingQuery{Site: site, Range: allTime, Limit: MaxPageSize})
			latencies = append(latencies, time.Since(start).Seconds()*1000)
			requireEqualSlices(b, "readings", newReadingGenerator(uint64(site)).generateReadings(43_200), actual)
		}
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2], "query-p50-ms")
		b.ReportMetric(slices.Max(latencies), "query-max-ms")
	}
}

// BenchmarkRetention logs the disk and heap size of 1,000 sites over 8 retention periods.
func BenchmarkRetention(b *testing.B) {
	for b.Loop() {
		load := newFleetLoad(b, 1000, Retention{Readings: 6 * time.Hour})
		for period := 1; period <= 8; period++ {
			load.applyReports(load.retention.Readings)
			b.Logf(
				"period %d: disk %.0f MB, heap %.1f MB",
				period,
				float64(load.db.Metrics().DiskSpaceUsage())/1e6,
				measureHeapBytes()/1e6,
			)
		}
	}
}

// BenchmarkClusterBacklog saves 10 minutes of 1,200 sites through one gateway on three voters.
func BenchmarkClusterBacklog(b *testing.B) {
	for b.Loop() {
		c, histories := startCluster(b, 0), generateHistories(1200, 300)
		c.waitForLeader()
		start := time.Now()
		c.submitRange(gatewayID, Backlog, histories, 0, 300)()
		b.ReportMetric(time.Since(start).Seconds(), "saved-s")
		c.requireSaved(histories, 300)
	}
}

// BenchmarkClusterLive saves 20 single reports from each of 100,000 sites through one gateway on three voters.
func BenchmarkClusterLive(b *testing.B) {
	const siteCount, reportCount = 100_000, 20
	for b.Loop() {
		c, histories := startCluster(b, 0), generateHistories(siteCount, reportCount)
		c.waitForLeader()
		start := time.Now()
		for report := range reportCount {
			c.submitRange(gatewayID, Live, histories, report, report+1)()
		}
		b.ReportMetric(siteCount*reportCount/time.Since(start).Seconds(), "readings/s")
		expected, _ := computeExpectedTotals(histories...)
		actual, err := c.services[1].ListFleetTotals(c.ctx, allTime)
		require.NoError(b, err)
		requireEqualSlices(b, "fleet totals", expected, actual)
	}
}

// BenchmarkBacklogAfterRestarts applies a 10-minute backlog of each of 100 sites that have restarted every 8 hours.
func BenchmarkBacklogAfterRestarts(b *testing.B) {
	const siteCount, backlogLength = 100, 300
	for _, restartCount := range []int{1, 100, 1000} {
		b.Run(strconv.Itoa(restartCount), func(b *testing.B) {
			load := newFleetLoad(b, siteCount, Retention{})
			for site, generator := range load.generators {
				state := load.sites.getOrCreate(units.SiteIndex(site))
				for range restartCount {
					generator.restartSite()
					generator.previous.CorrectedUnixMilli += generator.random.Int64N(16 * time.Hour.Milliseconds())
					state.runs = append(state.runs, newRun(new(generator.generateReading())))
				}
			}
			for b.Loop() {
				for site, generator := range load.generators {
					readings := generator.generateReadings(backlogLength + 1)
					load.applyReadings(units.SiteIndex(site), Live, readings[backlogLength])
					load.applyReadings(units.SiteIndex(site), Backlog, readings[:backlogLength]...)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*siteCount*backlogLength), "µs/reading")
		})
	}
}

// BenchmarkMeterInterval reads the registers at both ends of one interval of a site that has a full hour on disk.
func BenchmarkMeterInterval(b *testing.B) {
	const siteCount = 1000
	load := newFleetLoad(b, siteCount, Retention{})
	load.applyReports(70 * time.Minute)
	start := startUnixMilli + time.Hour.Milliseconds()
	for site := units.SiteIndex(0); b.Loop(); site++ {
		end := start + TotalInterval.Milliseconds()
		values, err := load.readMeter(site%siteCount, []int64{start, end})
		requireEqual(b, "finality", true, err == nil && values[1].IsFinal)
		ranges, err := load.readRanges(RangeQuery{Site: site % siteCount, Periods: []TimeRange{{start, end}}})
		requireEqual(b, "completeness", true, err == nil && !ranges[0].LacksReadings)
	}
}
