package earnings

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

var peakHour = time.Date(2027, time.March, 9, 12, 0, 0, 0, time.UTC)

// ratchetSite has a load of 100 kW, but of peakLoad in peakHour, when the battery supplies 120 kW.
// April has no readings.
type ratchetSite struct {
	inputs    *economics.Inputs
	peakLoad  units.Watts
	version   telemetry.UsageVersion
	readCount int
}

func newRatchetSite() *ratchetSite {
	inputs := economicstest.NewInputs(1)
	inputs.Saved.Terms[0].TimeZone = "UTC"
	inputs.Saved.Tariffs[0].Source = `{"flatdemandstructure": [[{"rate": 10}]],
		"lookbackpercent": 0.5, "lookbackrange": 3}`
	return &ratchetSite{inputs: inputs, peakLoad: 500 * units.Kilowatt}
}

func (s *ratchetSite) readUsage(_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
) (intervals []telemetry.IntervalUsage, _ error) {
	const readingsPerInterval = int64(telemetry.TotalInterval / lease.ReportInterval)
	s.readCount++
	for start := period.FromUnixMilli; start < period.ToUnixMilli; start += telemetry.TotalInterval.Milliseconds() {
		usage := telemetry.IntervalUsage{}
		usage.StartUnixMilli, usage.Load.Count = start, readingsPerInterval
		load := 100 * units.Kilowatt
		if time.UnixMilli(start).Truncate(time.Hour).Equal(peakHour) {
			load, usage.Discharged = s.peakLoad, 10*units.KilowattHour
		}
		usage.Load.Sum = load * units.Watts(readingsPerInterval)
		if time.UnixMilli(start).UTC().Month() != time.April {
			intervals = append(intervals, usage)
		}
	}
	return intervals, nil
}

// requireBills updates previous, and compares its bills without and with the battery.
func (s *ratchetSite) requireBills(t *testing.T, previous Report, month time.Time, expected ...float64) Report {
	t.Helper()
	s.readCount = 0
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return s.version }
	report, err := UpdateReport(previous, s.inputs, month, false, getVersion, s.readUsage)
	require.NoError(t, err)
	actual := []float64{report.Sites[0].BillWithoutBattery, report.Sites[0].BillWithBattery}
	require.InDeltaSlice(t, expected, actual, 1e-6, month)
	return report
}

func TestEarningsApplyTheRatchetOfEachBill(t *testing.T) {
	for age, expected := range map[int][]float64{0: {5000, 3800}, 2: {2500, 1900}, 3: {2500, 1900}, 4: {1000, 1000}} {
		newRatchetSite().requireBills(t, Report{}, peakHour.AddDate(0, age, 0), expected...)
	}
}

func TestRatchetIsCachedUntilAnEarlierMonthChanges(t *testing.T) {
	site, month := newRatchetSite(), peakHour.AddDate(0, 2, 0)
	addReading := func(at time.Time) {
		site.version.RecordChange(at.UnixMilli() / telemetry.TotalInterval.Milliseconds())
	}
	addReading(month)
	report := site.requireBills(t, Report{}, month, 2500, 1900)
	require.Equal(t, 4, site.readCount)

	addReading(month.Add(time.Hour))
	report = site.requireBills(t, report, month, 2500, 1900)
	require.Equal(t, 1, site.readCount)

	site.peakLoad = 700 * units.Kilowatt
	addReading(peakHour) // A backlog arrives.
	report = site.requireBills(t, report, month, 3500, 2900)

	site.peakLoad = 900 * units.Kilowatt
	site.version.Generation++ // A snapshot replaces the totals.
	report = site.requireBills(t, report, month, 4500, 3900)

	tariffs := slices.Clone(site.inputs.Saved.Tariffs)
	tariffs[0].Source = strings.Replace(tariffs[0].Source, "0.5", "0.8", 1)
	site.inputs.Saved.Tariffs = tariffs
	site.requireBills(t, report, month, 7200, 6240)
}

// May was closed in UTC, so June has 7 more hours in Phoenix, and 9 fewer in Tokyo. March is its oldest ratchet month.
func TestNewTimeZoneAfterAClosingKeepsTheAgeOfAPeak(t *testing.T) {
	for zone, hourCount := range map[string]float64{"America/Phoenix": 727, "Asia/Tokyo": 711} {
		site := newRatchetSite()
		site.inputs.Saved.Terms[0].TimeZone, site.inputs.StartZones = zone, map[string]string{"0": "UTC"}
		site.requireBills(t, Report{}, peakHour.AddDate(0, 3, 0), 2500*hourCount/720, 1900*hourCount/720)
	}
}
