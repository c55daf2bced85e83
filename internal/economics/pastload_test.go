package economics_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/earnings"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func setPastLoad(inputs *economics.Inputs, past commercial.PastLoad) {
	inputs.Saved.PastLoads = []commercial.SavedPastLoad{{Revision: lease.Version{Index: 1}, Load: past}}
}

// newRatchetInputs returns sites that pay for at least half of their peak in March.
func newRatchetInputs(siteCount int) *economics.Inputs {
	inputs := economicstest.NewInputs(siteCount)
	inputs.Saved.Tariffs[0].Source = `{"flatdemandstructure": [[{"rate": 10}]],
		"lookbackpercent": 0.5, "lookbackrange": 4, "lookbackmonths": [0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0]}`
	return inputs
}

func TestNewLeaderReadsTheRatchetsOfAFewSitesInEachReplan(t *testing.T) {
	inputs := newRatchetInputs(economics.LookbacksPerTask + 1)
	readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
		if start.Format("01-02 15") == "03-09 12" {
			return 920, 120
		}
		return 100, 0
	})
	var replanner economics.Replanner
	for _, expectedLastKW := range []float64{100, 400} {
		plans, err := replanner.ComputePlans(t.Context(), inputs, readUsage)
		require.NoError(t, err)
		require.InDelta(t, 400, plans[0].Steps[0].Plan.Demand.Power.KW(), 0.01)
		require.InDelta(t, expectedLastKW, plans[economics.LookbacksPerTask].Steps[0].Plan.Demand.Power.KW(), 0.01)
	}
}

func TestImportedPeaksEnterPlansAndEarnings(t *testing.T) {
	inputs := newRatchetInputs(1)
	readUsage := economicstest.NewReader(inputs, func(time.Time) (int64, int64) { return 100, 0 })
	var replanner economics.Replanner
	var report earnings.Report
	for _, expectedKW := range []float64{100, 300} {
		require.InDelta(t, expectedKW, computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Demand.Power.KW(), 0.01)
		var err error
		report, err = earnings.UpdateReport(
			report,
			inputs,
			economicstest.Time.AddDate(0, -1, 0),
			false,
			getVersion,
			readUsage,
		)
		require.NoError(t, err)
		require.InDelta(t, 10*expectedKW, report.Sites[0].BillWithoutBattery, 1e-6)
		require.InDelta(t, 10*expectedKW, report.Sites[0].BillWithBattery, 1e-6)
		setPastLoad(inputs, commercial.PastLoad{MonthPeaks: map[string]units.Watts{"2027-03": 600 * units.Kilowatt}})
	}
}

func TestImportedLoadRaisesTheFirstDemandLimit(t *testing.T) {
	// The imported load is 100 kW, and 900 kW in the 6 hours from 12:00 local time.
	day := slices.Repeat([]units.Watts{100 * units.Kilowatt}, 24)
	copy(day[3:], slices.Repeat([]units.Watts{900 * units.Kilowatt}, 6))
	for _, telemetryLength := range []time.Duration{0, 2 * time.Hour} {
		inputs := newRatchetInputs(1)
		readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
			if start.Before(economicstest.Time.Add(-telemetryLength)) {
				return -1, 0
			}
			return 100, 0
		})
		var replanner economics.Replanner
		require.LessOrEqual(t, computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Demand.Power.KW(), 200.0)
		end := economicstest.Time.Truncate(time.Hour).AddDate(0, 0, -3)
		setPastLoad(inputs, commercial.PastLoad{End: end, Hourly: slices.Repeat(day, 7)})
		require.InDelta(t, 900-500*0.95/6, computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Demand.Power.KW(), 10)
	}
}
