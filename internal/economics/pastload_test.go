package economics

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func (i *Inputs) setPastLoad(past fleet.PastLoad) {
	i.Saved.PastLoads = []fleet.SavedPastLoad{{Revision: lease.Version{Index: 1}, Load: past}}
}

// newRatchetInputs returns sites that pay for at least half of their peak in March.
func newRatchetInputs(siteCount int) *Inputs {
	inputs := newInputs(siteCount)
	inputs.Saved.Tariffs[0].Source = `{"flatdemandstructure": [[{"rate": 10}]],
		"lookbackpercent": 0.5, "lookbackrange": 4, "lookbackmonths": [0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0]}`
	return inputs
}

func TestNewLeaderReadsTheRatchetsOfAFewSitesInEachReplan(t *testing.T) {
	inputs := newRatchetInputs(lookbacksPerTask + 1)
	readUsage := newReader(inputs, func(start time.Time) (int64, int64) {
		if start.Format("01-02 15") == "03-09 12" {
			return 920, 120
		}
		return 100, 0
	})
	var replanner Replanner
	for _, expectedLastKW := range []float64{100, 400} {
		plans, err := replanner.ComputePlans(t.Context(), inputs, readUsage)
		require.NoError(t, err)
		require.InDelta(t, 400, plans[0].Steps[0].Plan.Demand.Power.KW(), 0.01)
		require.InDelta(t, expectedLastKW, plans[lookbacksPerTask].Steps[0].Plan.Demand.Power.KW(), 0.01)
	}
}

func TestImportedPeaksEnterPlansAndEarnings(t *testing.T) {
	inputs := newRatchetInputs(1)
	readUsage := newReader(inputs, func(time.Time) (int64, int64) { return 100, 0 })
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} }
	var replanner Replanner
	var report Report
	for _, expectedKW := range []float64{100, 300} {
		require.InDelta(t, expectedKW, computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Demand.Power.KW(), 0.01)
		var err error
		report, err = UpdateReport(report, inputs, testTime.AddDate(0, -1, 0), false, getVersion, readUsage)
		require.NoError(t, err)
		require.InDelta(t, 10*expectedKW, report.Sites[0].BillWithoutBattery, 1e-6)
		require.InDelta(t, 10*expectedKW, report.Sites[0].BillWithBattery, 1e-6)
		inputs.setPastLoad(fleet.PastLoad{MonthPeaks: map[string]units.Watts{"2027-03": 600 * units.Kilowatt}})
	}
}

func TestImportedLoadRaisesTheFirstDemandLimit(t *testing.T) {
	// The imported load is 100 kW, and 900 kW in the 6 hours from 12:00 local time.
	day := slices.Repeat([]units.Watts{100 * units.Kilowatt}, 24)
	copy(day[3:], slices.Repeat([]units.Watts{900 * units.Kilowatt}, 6))
	for _, telemetryLength := range []time.Duration{0, 2 * time.Hour} {
		inputs := newRatchetInputs(1)
		readUsage := newReader(inputs, func(start time.Time) (int64, int64) {
			if start.Before(testTime.Add(-telemetryLength)) {
				return -1, 0
			}
			return 100, 0
		})
		var replanner Replanner
		require.LessOrEqual(t, computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Demand.Power.KW(), 200.0)
		end := testTime.Truncate(time.Hour).AddDate(0, 0, -3)
		inputs.setPastLoad(fleet.PastLoad{End: end, Hourly: slices.Repeat(day, 7)})
		require.InDelta(t, 900-500*0.95/6, computeSteps(t, &replanner, inputs, readUsage)[0].Plan.Demand.Power.KW(), 10)
	}
}
