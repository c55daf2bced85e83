package earnings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// BenchmarkUpdateOf100000Sites has no readings, so it shows the memory that a report needs besides them.
func BenchmarkUpdateOf100000Sites(b *testing.B) {
	inputs := economicstest.NewInputs(100_000)
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} }
	readUsage := func(units.SiteIndex, telemetry.TimeRange, []telemetry.IntervalUsage) ([]telemetry.IntervalUsage, error) {
		return nil, nil
	}
	b.ReportAllocs()
	for b.Loop() {
		_, err := UpdateReport(Report{}, inputs, economicstest.Time, false, getVersion, readUsage)
		require.NoError(b, err)
	}
}
