package telemetry

import (
	"context"
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// TestMeters lets the tests of other packages read a store in memory like a Service.
type TestMeters struct{ store *testStore }

// OpenTestMeters returns an empty store.
func OpenTestMeters(t *testing.T) TestMeters {
	s := openMemoryStore(t)
	s.applyEntry(encodeAdjustmentStart(1))
	return TestMeters{s}
}

// SaveReadings applies one log entry.
func (m TestMeters) SaveReadings(site units.SiteIndex, priority Priority, readings ...Reading) {
	m.store.applyReadings(site, priority, readings...)
}

// WriteCheckpoint moves the saved readings from memory into chunks.
func (m TestMeters) WriteCheckpoint() { m.store.writeCheckpoint() }

// ExpireReadings lets the retention of all saved readings pass.
func (m TestMeters) ExpireReadings() {
	m.store.writeCheckpoint()
	m.store.advanceAndCheckpoint(2 * m.store.retention.Readings)
}

func (m TestMeters) OpenMeterReader(context.Context) (MeterReader, error) {
	return m.store.readMeter, nil
}

func (m TestMeters) OpenRangeReader(context.Context) (RangeReader, error) {
	return m.store.readRanges, nil
}

func (m TestMeters) ListFleetUsage(_ context.Context, timeRange TimeRange) ([]IntervalUsage, error) {
	return m.store.listUsage(fleetIndex, timeRange, nil)
}

func (m TestMeters) ListReadings(_ context.Context, query ReadingQuery) (ReadingPage, error) {
	return m.store.listReadings(query)
}

func (m TestMeters) ListCopiedSites(lostSites []units.SiteIndex) []units.SiteIndex {
	return m.store.listCopiedSites(lostSites)
}

// OpenFleetMeters returns a store on disk with a partition for each minute, and its last complete interval.
func OpenFleetMeters(b *testing.B, siteCount int, isResting bool) (TestMeters, TimeRange) {
	const minuteCount = 32
	load := newFleetLoad(b, siteCount, Retention{})
	load.applyEntry(encodeAdjustmentStart(1))
	for range minuteCount {
		load.applyReports(time.Minute)
		load.generation.byteCount, load.checkpointAt = fullGenerationBytes, load.now
		load.writeCheckpoint()
		for _, generator := range load.generators {
			generator.isResting = isResting
		}
	}
	end := startUnixMilli + minuteCount*time.Minute.Milliseconds()
	return TestMeters{load.testStore}, getIntervalRange(computePeriod(end, TotalInterval) - 1)
}
