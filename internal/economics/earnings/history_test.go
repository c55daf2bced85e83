package earnings

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

var july, august = time.Date(2027, 7, 1, 0, 0, 0, 0, time.UTC), time.Date(2027, 8, 1, 0, 0, 0, 0, time.UTC)

// siteFixture is one site of 200 kW without a tariff, in UTC, at 100 per MWh from June 30 to August 1.
type siteFixture struct {
	t       *testing.T
	inputs  *economics.Inputs
	usage   []telemetry.IntervalUsage
	version telemetry.UsageVersion
	report  Report
	// fleetStart is the start of the fleet's first stored interval.
	fleetStart time.Time
}

func buildPriceBook(perMWh float64) (book commercial.PriceBook) {
	for day := range int64(33) {
		book = append(
			book,
			commercial.PriceDay{Day: july.Unix()/86400 - 1 + day, PerMWh: slices.Repeat([]float64{perMWh}, 288)},
		)
	}
	return book
}

func newSiteFixture(t *testing.T) *siteFixture {
	inputs := economicstest.NewInputs(1)
	inputs.Time, inputs.Regions = august.Add(24*time.Hour), []string{"north", "south"}
	inputs.Saved.Terms[0].Tariff, inputs.Saved.Terms[0].TimeZone = "", "UTC"
	inputs.Saved.Prices = []commercial.PriceBook{buildPriceBook(100), buildPriceBook(500)}
	return &siteFixture{t: t, inputs: inputs, fleetStart: july.AddDate(0, -1, 0)}
}

// addUsage adds complete intervals from start up to end, which each discharge energy, and returns the last.
func (f *siteFixture) addUsage(start, end time.Time, energy units.WattHours) *telemetry.IntervalUsage {
	for ; start.Before(end); start = start.Add(telemetry.TotalInterval) {
		usage := telemetry.IntervalUsage{Load: telemetry.LoadSamples{Count: 150}}
		usage.StartUnixMilli, usage.Discharged = start.UnixMilli(), energy
		f.usage = append(f.usage, usage)
	}
	f.version.Extent = telemetry.ReadingExtent{HasStart: true, NewestUnixMilli: end.UnixMilli()}
	f.version.Extent.FromUnixMilli, f.version.Extent.ToUnixMilli = f.usage[0].StartUnixMilli, end.UnixMilli()
	return &f.usage[len(f.usage)-1]
}

func (f *siteFixture) readUsage(_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
) ([]telemetry.IntervalUsage, error) {
	return slices.DeleteFunc(slices.Clone(f.usage), func(usage telemetry.IntervalUsage) bool {
		return usage.StartUnixMilli < period.FromUnixMilli || usage.StartUnixMilli >= period.ToUnixMilli
	}), nil
}

func (f *siteFixture) updateReport() Earnings {
	var err error
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return f.version }
	f.report, err = UpdateReport(f.report, f.inputs, july, false, getVersion, f.readUsage)
	require.NoError(f.t, err)
	first := telemetry.IntervalTotal{StartUnixMilli: f.fleetStart.UnixMilli()}
	f.report.SetFleetUsage([]telemetry.IntervalUsage{{IntervalTotal: first}})
	return f.report.Sites[0]
}

func TestEditsOfASiteReachItsPastEarnings(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(time.Hour), 10_000)
	require.InDelta(t, 12, f.updateReport().Revenue, 1e-9)
	f.inputs.Sites[0].Region = 1
	require.InDelta(t, 60, f.updateReport().Revenue, 1e-9, "a new region without a record of the move")
	f.inputs.Sites[0].RatedPower, f.inputs.Sites[0].FormerPower, f.report = 50_000, 200_000, Report{}
	require.InDelta(t, 60, f.updateReport().Revenue, 1e-9, "a lower rated power")
}

func TestIslandEarnsNothing(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(telemetry.TotalInterval), 10_000).Island = 8_000
	require.EqualValues(t, 2_000, f.updateReport().Sold)
}

func TestEnergyOfAGapIsSpreadOverIt(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, july.Add(5*time.Minute), 0)
	f.addUsage(july.Add(55*time.Minute), july.Add(time.Hour), 101_000).Gap.Discharged = 100_000
	require.EqualValues(t, 101_000, f.updateReport().Sold)
}

// The site takes no reading for an hour, in which it discharges 120 kWh.
func TestGapAcrossTheStartOfAMonthIsDividedByTime(t *testing.T) {
	for gapStart, expected := range map[time.Time]units.WattHours{
		july.Add(-45 * time.Minute):   30_000,
		july.Add(-time.Hour):          0,
		august.Add(-45 * time.Minute): 90_000,
		august.Add(-time.Hour):        120_000,
		august:                        0,
	} {
		f := newSiteFixture(t)
		f.addUsage(gapStart.Add(-10*time.Minute), gapStart, 0)
		f.addUsage(gapStart.Add(time.Hour), gapStart.Add(65*time.Minute), 120_000).Gap.Discharged = 120_000
		require.Equal(t, expected, f.updateReport().Sold, "gap from %v", gapStart)
	}
}

// The site takes no reading from 50 s before to 10 s after the end of July, and discharges 6 kWh in that time.
func TestShareOfAGapFollowsTheReadingsOfTheNextMonth(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july, august, 0).Load.Count = 125
	after := f.addUsage(august, august.Add(5*time.Minute), 6_000)
	after.Gap.Discharged = 6_000
	getSoldAt := func(elapsed time.Duration, readingCount int64) units.WattHours {
		if readingCount != after.Load.Count {
			f.version.RecordChange(august.UnixMilli() / telemetry.TotalInterval.Milliseconds())
		}
		f.inputs.Time, after.Load.Count = august.Add(elapsed), readingCount
		return f.updateReport().Sold
	}
	require.EqualValues(t, 5_000, getSoldAt(30*time.Second, 10), "future readings are not missing")
	require.Contains(t, f.report.DescribeGap(), "lack readings")
	require.EqualValues(t, 909, getSoldAt(6*time.Minute, 10), "the interval has ended without a further reading")
	require.EqualValues(t, 5_000, getSoldAt(7*time.Minute, 145))
	require.Contains(t, f.report.DescribeGap(), "lack readings")
	f.addUsage(august.Add(5*time.Minute), august.Add(10*time.Minute), 0)
	f.updateReport()
	require.Empty(t, f.report.DescribeGap())
}

// The gap starts an hour before the end of July. A backlog then shortens its part in August from 3 days to 2.
func TestBacklogOfTheNextMonthChangesTheShareOfAGap(t *testing.T) {
	f := newSiteFixture(t)
	f.inputs.Time = august.AddDate(0, 0, 5)
	f.addUsage(july, august.Add(-time.Hour), 0)
	f.version.RecordChange(f.inputs.Time.UnixMilli() / telemetry.TotalInterval.Milliseconds())
	for _, dayCount := range []int{3, 2} {
		gapEnd := august.AddDate(0, 0, dayCount)
		f.addUsage(gapEnd, gapEnd.Add(5*time.Minute), 100_000).Gap.Discharged = 100_000
		f.version.RecordChange(gapEnd.UnixMilli() / telemetry.TotalInterval.Milliseconds())
		require.InDelta(t, 100_000/(24*dayCount+1), int(f.updateReport().Sold), 1)
		f.usage = f.usage[:len(f.usage)-1]
	}
}

// No month has earnings without readings, so a gap that may cover one belongs to the month in which it ends.
func TestGapOfAMonthIsSpreadOverItsLastMonth(t *testing.T) {
	for gapEnd, expected := range map[time.Time]units.WattHours{july.Add(time.Hour): 120_000, august.Add(time.Hour): 0} {
		f := newSiteFixture(t)
		f.addUsage(gapEnd.AddDate(0, 0, -30), gapEnd.AddDate(0, 0, -29), 0)
		f.addUsage(gapEnd, gapEnd.Add(5*time.Minute), 120_000).Gap.Discharged = 120_000
		require.Equal(t, expected, f.updateReport().Sold, "gap until %v", gapEnd)
	}
}

// The site charges 120 kW, and takes no reading from 60 s to 540 s.
func TestShortGapSetsNoDemandPeak(t *testing.T) {
	f := newSiteFixture(t)
	f.inputs = economicstest.NewInputs(1)
	f.addUsage(july, july.Add(10*time.Minute), 0)
	f.usage[0].Charged, f.usage[1].Charged, f.usage[1].Gap.Charged = 2_000, 18_000, 16_000
	f.usage[0].Load.Count, f.usage[1].Load.Count = 30, 30
	var actualKW []float64
	require.NoError(t, f.inputs.ProcessGroups(func(sites *economics.Group) func([]int) error {
		calendar := sites.BuildCalendar(july, august, telemetry.TotalInterval)
		month, err := new(economics.MonthSettler).SettleMonth(&f.inputs.Sites[0], calendar, august, f.readUsage)
		actualKW = month.BilledKW.Values
		return func([]int) error { return err }
	}))
	require.InDeltaSlice(t, []float64{120, 120}, actualKW, 1e-9)
}

func TestMonthStartsWhereTheClosedMonthEnded(t *testing.T) {
	for _, zone := range []string{"Europe/Berlin", "America/New_York"} {
		f := newSiteFixture(t)
		f.addUsage(july.Add(-6*time.Hour), july.Add(6*time.Hour), 1_000)
		f.inputs.Saved.Terms[0].TimeZone, f.inputs.StartZones = zone, map[string]string{"0": "UTC"}
		require.EqualValues(t, 72_000, f.updateReport().Sold, zone)
	}
}

func TestGapsThatKeepAMonthFromClosing(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		prepare     func(f *siteFixture)
		expectedGap string
	}{
		"added in the month":    {func(f *siteFixture) { f.addUsage(july.Add(9*day), august.Add(day), 1) }, ""},
		"added after the month": {func(f *siteFixture) { f.addUsage(august.Add(time.Hour), august.Add(day), 1) }, ""},
		"retired in the month": {func(f *siteFixture) {
			f.addUsage(july, july.Add(day), 1)
			f.inputs.Sites[0].IsInactive = true
		}, ""},
		"retired earlier": {func(f *siteFixture) {
			f.addUsage(july.Add(-2*day), july.Add(-day), 1)
			f.inputs.Sites[0].IsInactive = true
		}, ""},
		"a missing day": {func(f *siteFixture) {
			f.addUsage(july.Add(-day), july, 1)
			f.addUsage(july.Add(day), august.Add(day), 1)
		}, "lack readings"},
		"silent in the last hour": {func(f *siteFixture) { f.addUsage(july, august.Add(-time.Hour), 1) }, "lack readings"},
		"an outstanding backlog": {func(f *siteFixture) {
			f.addUsage(july, august.Add(-time.Hour), 1)
			f.addUsage(august, august.Add(day), 1)
			f.version.Extent.Backlogs = []telemetry.TimeRange{
				{FromUnixMilli: august.Add(-time.Hour).UnixMilli(), ToUnixMilli: august.UnixMilli()},
				{FromUnixMilli: august.Add(time.Hour).UnixMilli(), ToUnixMilli: august.Add(2 * time.Hour).UnixMilli()},
			}
		}, "lack readings"},
		"expired totals": {func(f *siteFixture) {
			f.addUsage(august.Add(-5*time.Minute), august.Add(day), 1)
			f.usage, f.fleetStart = f.usage[1:], august
		}, "lack readings"},
		"expired totals of the first day": {func(f *siteFixture) {
			f.addUsage(july.Add(9*day), august.Add(day), 1)
			f.usage, f.fleetStart = f.usage[288:], july.Add(10*day)
		}, "lack readings"},
		"expired totals of the earlier month too": {func(f *siteFixture) {
			f.addUsage(july.Add(-day), august.Add(day), 1)
			f.usage, f.fleetStart = f.usage[2*288:], july.Add(day)
		}, "lack readings"},
		"a missing price": {func(f *siteFixture) {
			f.addUsage(july, august.Add(day), 1)
			f.inputs.Saved.Prices[0] = f.inputs.Saved.Prices[0][:31]
		}, "lack a price at 2027-07-31T00:00:00Z"},
	} {
		f := newSiteFixture(t)
		test.prepare(f)
		f.updateReport()
		require.Contains(t, f.report.DescribeGap(), test.expectedGap, name)
		require.Equal(t, test.expectedGap == "", f.report.DescribeGap() == "", name)
	}
}

func TestMonthOfASiteThatTheClosedMonthLacksStartsInUTC(t *testing.T) {
	f := newSiteFixture(t)
	f.addUsage(july.Add(time.Hour), july.Add(6*time.Hour), 1_000)
	f.inputs.Saved.Terms[0].TimeZone, f.inputs.StartZones = "America/Phoenix", map[string]string{"other": "UTC"}
	require.EqualValues(t, 60_000, f.updateReport().Sold)
}

// The fleet's stored readings begin with a boot on the last day of July.
func TestMonthWithDiscardedReadingsIsIncomplete(t *testing.T) {
	f := newSiteFixture(t)
	f.fleetStart = august.Add(-24 * time.Hour)
	f.addUsage(f.fleetStart, august.Add(time.Hour), 0)
	for _, discardedUntil := range []int64{0, f.fleetStart.UnixMilli()} {
		f.inputs.DiscardedUntil = units.UnixMilli(discardedUntil)
		f.updateReport()
		require.Equal(t, discardedUntil == 0, f.report.ListCompleteness()[0].IsSufficient())
		require.Equal(t, discardedUntil == 0, f.report.DescribeGap() == "")
	}
}

// The site discharges 156 of 200 kW for half an hour, and its register is updated every 10 minutes.
func TestUpdateOfASlowRegisterIsSold(t *testing.T) {
	for _, firstUpdate := range []time.Duration{0, 1} {
		f := newSiteFixture(t)
		for index := range time.Duration(6) {
			start := july.Add(index * telemetry.TotalInterval)
			if usage := f.addUsage(start, start.Add(telemetry.TotalInterval), 0); index%2 == firstUpdate {
				usage.Discharged = 26_000
			}
		}
		require.EqualValues(t, 78_000, f.updateReport().Sold)
	}
}

func TestBothPassesOfRepeatedTimeAreSold(t *testing.T) {
	for readingCount, expected := range map[int64]units.WattHours{150: 176_000, 300: 208_000} {
		f := newSiteFixture(t)
		last := f.addUsage(july, july.Add(time.Hour), 16_000)
		last.Discharged, last.Load.Count = 32_000, readingCount
		require.Equal(t, expected, f.updateReport().Sold, "%d readings", readingCount)
	}
}
