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

func TestSiteWithMissingReadingsIsIncomplete(t *testing.T) {
	// Each site has these minutes of readings in six intervals. The fleet began 2 minutes into the first.
	minutesBySite := [][]time.Duration{{3, 5, 5, 5, 5, 4}, {3, 4}, {0, 0, 0, 0, 3, 4}, {}}
	readUsage := func(site units.SiteIndex, _ telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) (intervals []telemetry.IntervalUsage, _ error) {
		for index, minutes := range minutesBySite[site] {
			var usage telemetry.IntervalUsage
			usage.StartUnixMilli = economicstest.Time.Add(time.Duration(index) * telemetry.TotalInterval).UnixMilli()
			usage.Load.Count = int64(minutes * time.Minute / lease.ReportInterval)
			if minutes > 0 {
				intervals = append(intervals, usage)
			}
		}
		return intervals, nil
	}
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} }
	inputs, report := economicstest.NewInputs(len(minutesBySite)), Report{}
	for _, period := range []time.Duration{27 * time.Minute, 29 * time.Minute} { // The second report is reused.
		inputs.Time = economicstest.Time.Add(2*time.Minute + period)
		var err error
		report, err = UpdateReport(report, inputs, economicstest.Time, false, getVersion, readUsage)
		require.NoError(t, err)
		for site, metered := range []time.Duration{27 * time.Minute, 7 * time.Minute, 7 * time.Minute, 0} {
			actual := report.ListCompleteness()[site]
			require.Equal(t, Completeness{Metered: metered, Period: period}, actual)
			require.Equal(t, metered == period, actual.IsComplete())
		}
	}
}
