package earnings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestEarningsApplyTheRatchetOfEachBill(t *testing.T) {
	const readingsPerInterval = int64(telemetry.TotalInterval / lease.ReportInterval)
	inputs := economicstest.NewInputs(1)
	inputs.Saved.Terms[0].TimeZone = "UTC"
	inputs.Saved.Tariffs[0].Source = `{"flatdemandstructure": [[{"rate": 10}]],
		"lookbackpercent": 0.5, "lookbackrange": 3}`
	// The load is 100 kW. In one hour of March it is 500 kW, of which the battery supplies 120 kW.
	// April has no readings.
	peakHour := time.Date(2027, time.March, 9, 12, 0, 0, 0, time.UTC)
	readUsage := func(_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) (intervals []telemetry.IntervalUsage, _ error) {
		for start := period.FromUnixMilli; start < period.ToUnixMilli; start += telemetry.TotalInterval.Milliseconds() {
			usage := telemetry.IntervalUsage{}
			usage.StartUnixMilli, usage.Load.Count = start, readingsPerInterval
			load := 100 * units.Kilowatt
			if time.UnixMilli(start).Truncate(time.Hour).Equal(peakHour) {
				load, usage.Discharged = 500*units.Kilowatt, 10*units.KilowattHour
			}
			usage.Load.Sum = load * units.Watts(readingsPerInterval)
			if time.UnixMilli(start).UTC().Month() != time.April {
				intervals = append(intervals, usage)
			}
		}
		return intervals, nil
	}
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} }
	for age, expected := range map[int][2]float64{0: {5000, 3800}, 2: {2500, 1900}, 3: {2500, 1900}, 4: {1000, 1000}} {
		report, err := UpdateReport(Report{}, inputs, peakHour.AddDate(0, age, 0), false, getVersion, readUsage)
		require.NoError(t, err)
		require.InDelta(t, expected[0], report.Sites[0].BillWithoutBattery, 1e-6, age)
		require.InDelta(t, expected[1], report.Sites[0].BillWithBattery, 1e-6, age)
	}
}
