package telemetry

import (
	"context"
	"testing"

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

func (m TestMeters) OpenMeterReader(context.Context) (MeterReader, error) {
	return m.store.readMeter, nil
}

func (m TestMeters) OpenRangeReader(context.Context) (RangeReader, error) {
	return m.store.readRanges, nil
}

func (m TestMeters) ListFleetUsage(_ context.Context, timeRange TimeRange) ([]IntervalUsage, error) {
	return m.store.listUsage(fleetIndex, timeRange, nil)
}
