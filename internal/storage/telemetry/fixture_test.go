package telemetry

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var (
	allTime        = TimeRange{math.MinInt64, math.MaxInt64}
	startUnixMilli = time.Date(2027, 7, 14, 23, 50, 0, 0, time.UTC).UnixMilli()
)

// tester is the part of testing.TB that rapid.T also has.
type tester interface {
	require.TestingT
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

func requireEqual[T comparable](t tester, name string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Fatalf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func requireEqualSlices[T comparable](t tester, name string, expected, actual []T) {
	t.Helper()
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			t.Fatalf("%s[%d]: expected %+v, actual %+v", name, index, expected[index], actual[index])
		}
	}
	requireEqual(t, name+" length", len(expected), len(actual))
}

// readingGenerator produces the readings of a 200 kW battery whose power changes about every 5 s,
// with noise in power, load and sample time.
type readingGenerator struct {
	isResting                   bool
	random                      *rand.Rand
	previous                    Reading
	setpoint, load              float64
	charge, charged, discharged float64
}

func newReadingGenerator(seed uint64) *readingGenerator {
	random := rand.New(rand.NewPCG(seed, 1))
	g := &readingGenerator{random: random, load: 300e3, charge: 400e3, charged: 15.5e6, discharged: 14e6}
	g.previous.BootID, g.previous.MeterEpoch = lease.BootID(random.Uint64()), random.Uint64()
	g.previous.CorrectedUnixMilli = startUnixMilli + random.Int64N(2000)
	g.previous.SiteUnixMilli = startUnixMilli + random.Int64N(10_000) - 5000
	return g
}

func (g *readingGenerator) generateReading() Reading {
	if g.random.Float64() < 0.4 {
		g.setpoint = (2*g.random.Float64() - 1) * 200e3
	}
	power := g.setpoint + 100*g.random.NormFloat64()
	if g.isResting {
		power = 0
	}
	energy := power * lease.ReportInterval.Hours()
	g.charge -= energy
	g.charged += max(-energy, 0)
	g.discharged += max(energy, 0)
	g.load += 1000 * g.random.NormFloat64()

	r := &g.previous
	elapsedMilli := 1998 + g.random.Int64N(5)
	r.Sequence++
	r.SampledAt = r.SampledAt.Add(lease.ReportInterval)
	r.SiteUnixMilli += elapsedMilli
	r.CorrectedUnixMilli += elapsedMilli + g.random.Int64N(5) - 2
	r.Power, r.Load, r.Charge = units.Watts(power), units.Watts(g.load), units.WattHours(g.charge)
	r.Charged, r.Discharged = units.WattHours(g.charged), units.WattHours(g.discharged)
	return *r
}

func (g *readingGenerator) generateReadings(count int) []Reading {
	readings := make([]Reading, count)
	for index := range readings {
		readings[index] = g.generateReading()
	}
	return readings
}

func (g *readingGenerator) restartSite() {
	g.previous.BootID, g.previous.Sequence = lease.BootID(g.random.Uint64()), 0
}

func (g *readingGenerator) resetMeter() {
	g.previous.MeterEpoch, g.charged, g.discharged = g.random.Uint64(), 0, 0
}

// computeExpectedTotals is the test oracle. It requires readings in the order of their production.
func computeExpectedTotals(histories ...[]Reading) (totals []IntervalTotal, lifetime Energy) {
	sums := map[int64]Energy{}
	for _, history := range histories {
		valid := slices.DeleteFunc(slices.Clone(history), func(r Reading) bool { return r.Flags != 0 })
		for index := 1; index < len(valid); index++ {
			if previous, current := valid[index-1], valid[index]; previous.MeterEpoch == current.MeterEpoch {
				step := Energy{current.Charged - previous.Charged, current.Discharged - previous.Discharged}
				start := time.UnixMilli(current.CorrectedUnixMilli).Truncate(TotalInterval).UnixMilli()
				sums[start], lifetime = sums[start].add(step), lifetime.add(step)
			}
		}
	}
	for start, energy := range sums {
		if energy != (Energy{}) {
			totals = append(totals, IntervalTotal{start, energy})
		}
	}
	slices.SortFunc(totals, func(a, b IntervalTotal) int { return int(a.StartUnixMilli - b.StartUnixMilli) })
	return totals, lifetime
}

// testStore is a store with a manual clock.
type testStore struct {
	workerCount int
	*store
	t   tester
	now units.Instant
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openTestStore(t tester, fs vfs.FS, directory string, retention Retention) *testStore {
	t.Helper()
	retention, err := retention.resolveDefaults()
	require.NoError(t, err)
	s := &testStore{t: t, now: 1}
	s.store, err = openStore(
		directory,
		&pebble.Options{FS: fs, Logger: silentLogger{pebble.DefaultLogger}},
		retention,
		func() units.Instant { return s.now },
	)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	_, err = s.Load()
	require.NoError(t, err)
	return s
}

func openMemoryStore(t tester) *testStore {
	return openTestStore(t, vfs.NewMem(), "store", Retention{})
}

func (s *testStore) applyEntry(data []byte) (unmatched []int64) {
	entry, err := parseBatch(data)
	require.NoError(s.t, err)
	return s.applyBatch(s.appliedIndex+1, &entry, s.workerCount).unmatched
}

func (s *testStore) applyReadings(site units.SiteIndex, priority Priority, readings ...Reading) {
	s.applyEntry(encodeEntry(site, priority, readings))
}

func encodeEntry(site units.SiteIndex, priority Priority, readings []Reading) []byte {
	writer := newBatchWriter(batchHeader{origin: 1, id: 1, priority: priority}, true)
	writer.appendSubmission(site, readings)
	return writer.data
}

func (s *testStore) writeCheckpoint() { require.NoError(s.t, s.PrepareCheckpoint()()) }

func (s *testStore) readAllPages(query ReadingQuery) []Reading {
	var readings []Reading
	for {
		page, err := s.listReadings(query)
		require.NoError(s.t, err)
		readings = append(readings, page.Readings...)
		query.Cursor = page.NextCursor
		if query.Cursor == "" {
			return readings
		}
		requireEqual(s.t, "size of a page before the last", query.Limit, len(page.Readings))
	}
}

func (s *testStore) readAllTotals(site units.SiteIndex) []IntervalTotal {
	totals, err := s.listTotals(site, allTime)
	require.NoError(s.t, err)
	return totals
}

// requireHistories checks that the store holds exactly histories, one for each site index.
func (s *testStore) requireHistories(histories ...[]Reading) {
	s.t.Helper()
	for index, history := range histories {
		site := units.SiteIndex(index)
		sorted := slices.SortedFunc(
			slices.Values(history),
			func(a, b Reading) int { return compareRows(newRow(&a), newRow(&b)) },
		)
		requireEqualSlices(
			s.t,
			"readings",
			sorted,
			s.readAllPages(ReadingQuery{Site: site, Range: allTime, Limit: len(history)/3 + 1}),
		)
		totals, lifetime := computeExpectedTotals(history)
		requireEqualSlices(s.t, "site totals", totals, s.readAllTotals(site))
		summary := s.getSiteSummary(site)
		requireEqual(s.t, "lifetime energy", lifetime, summary.Lifetime)
		requireEqual(s.t, "reading count", uint64(len(history)), summary.ReadingCount)
	}
	totals, _ := computeExpectedTotals(histories...)
	requireEqualSlices(s.t, "fleet totals", totals, s.readAllTotals(fleetIndex))
}
