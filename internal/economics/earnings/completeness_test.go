package earnings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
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
			require.Equal(t, metered == period, actual.IsSufficient())
		}
	}
}

func TestReportOfOneSiteShowsAGapAtTheStartOfTheMonth(t *testing.T) {
	inputs, month := economicstest.NewInputs(1), time.Date(2027, time.July, 1, 0, 0, 0, 0, time.UTC)
	inputs.Saved.Terms[0].TimeZone, inputs.Time = "UTC", month.Add(time.Hour)
	createUsage := func(start time.Time) []telemetry.IntervalUsage {
		var usage telemetry.IntervalUsage
		usage.StartUnixMilli, usage.Load.Count = start.UnixMilli(), int64(telemetry.TotalInterval/lease.ReportInterval)
		return []telemetry.IntervalUsage{usage}
	}
	report, err := UpdateReport(Report{}, inputs, month, false,
		func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} },
		func(units.SiteIndex, telemetry.TimeRange, []telemetry.IntervalUsage) ([]telemetry.IntervalUsage, error) {
			return createUsage(month.Add(55 * time.Minute)), nil
		})
	require.NoError(t, err)
	for fleetStartMinute, expectedMinutes := range map[time.Duration]time.Duration{-600: 60, 25: 30, 55: 5} {
		report.SetFleetUsage(createUsage(month.Add(fleetStartMinute * time.Minute)))
		expected := Completeness{Metered: 5 * time.Minute, Period: expectedMinutes * time.Minute}
		require.Equal(t, []Completeness{expected}, report.ListCompleteness())
	}
}
