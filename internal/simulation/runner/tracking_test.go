package runner_test

import (
	"flag"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/simulation/verify"
)

var isFullSize = flag.Bool("full-size", false, "run the scenarios of TestFleetTracksOrders with 4,000 site processes")

// trackingExpectations holds what each scenario's report must show, besides no violation.
var trackingExpectations = map[string]func(*testing.T, *verify.Report){
	"held-order": func(t *testing.T, report *verify.Report) {
		for _, window := range report.Windows {
			assert.LessOrEqual(t, window.Tracking.OffTargetS, 1.0, "%s at %.0f s", window.Action, window.StartS)
		}
		assert.Equal(t, 4, report.Tracking.KnownSettling.Count)
		assert.LessOrEqual(t, report.Tracking.KnownSettling.Max, selectLatencyLimit(150))
	},
	"long-outage": func(t *testing.T, report *verify.Report) {
		for _, outage := range report.Windows[1:] {
			// No lease ends before the outage has lasted this long.
			const leasedSeconds = 20
			assert.LessOrEqual(t, outage.Tracking.OffTargetS, outage.EndS-outage.StartS-leasedSeconds+3)
			assert.LessOrEqual(t, outage.RecoveryMS, 3000.0, "%s at %.0f s", outage.Action, outage.StartS)
		}
		assert.Zero(t, report.Tracking.WorstImportMW)
		assertExcusedOnlyAs(t, report, tracking.LapsedLease)
	},
	"two-regions-cut": func(t *testing.T, report *verify.Report) {
		assertExcusedOnlyAs(t, report, tracking.Commitment)
	},
	"partial-losses": func(t *testing.T, report *verify.Report) {
		assert.Equal(t, 1, report.Requests.ForbiddenLowerings)
		assert.Equal(t, 1, report.Requests.Refused)
		assert.Zero(t, report.Requests.Unknown)
		assert.Zero(t, report.Tracking.InfeasibleS)
		assertExcusedOnlyAs(t, report, tracking.HiddenStop)
	},
	"retirement-under-order": func(t *testing.T, report *verify.Report) {
		assert.Zero(t, report.Requests.Refused)
		assert.Zero(t, report.Requests.Unknown)
		assert.Zero(t, report.Tracking.InfeasibleS)
		assert.Empty(t, report.Tracking.Excused)
	},
	"standby-call": func(t *testing.T, report *verify.Report) {
		call := report.Calls[0]
		assert.Positive(t, call.ResponseMS)
		if *isFullSize {
			assert.Less(t, call.ResponseMS, 1000.0)
		}
		assert.GreaterOrEqual(t, call.MeteredMWh, call.CalledMWh)
		assert.Zero(t, call.TradedMWh)
		assert.Positive(t, call.RefillS)
	},
	"slow-inverters": func(t *testing.T, report *verify.Report) {
		assert.Zero(t, report.Tracking.WorstOvershootMW)
		assert.Empty(t, report.Tracking.Excused)
	},
	"blackout": func(t *testing.T, report *verify.Report) { assert.Zero(t, report.Tracking.InfeasibleS) },
	"mixed-trading": func(t *testing.T, report *verify.Report) {
		require.Len(t, report.Sales, 3)
		for _, sale := range report.Sales {
			assert.Positive(t, sale.SoldMWh)
			assert.LessOrEqual(
				t,
				sale.MissingMWh+sale.DisplacedMWh,
				sale.SoldMWh/100,
				"the sale from %.0f s",
				sale.AcceptedS,
			)
		}
	},
	"three-failures": assertOrdersSettle,
	"long-cut":       assertOrdersSettle,
}

func assertOrdersSettle(t *testing.T, report *verify.Report) {
	assert.LessOrEqual(t, report.Tracking.Settling.P50, selectLatencyLimit(1000))
	assert.Zero(t, report.Tracking.InfeasibleS)
	assert.Zero(t, report.InfeasibleOrderCount)
	if *isFullSize { // In a small fleet, one churning site exceeds the tolerance.
		assert.LessOrEqual(t, report.Tracking.Settling.P99, 1000.0)
	}
}

// selectLatencyLimit returns fullSizeMS for a run that has the machine to itself. The small scenarios share a few
// cores, so their limit only tells a change that was prepared from one that waited for the end of a fault.
func selectLatencyLimit(fullSizeMS float64) float64 {
	if *isFullSize {
		return fullSizeMS
	}
	return 1000
}

func assertExcusedOnlyAs(t *testing.T, report *verify.Report, expected tracking.Reason) {
	for _, excused := range report.Tracking.Excused {
		assert.Equal(t, expected, excused.Reason, "from %.1f s to %.1f s", excused.StartS, excused.EndS)
	}
}

func TestFleetTracksOrders(t *testing.T) {
	if testing.Short() {
		t.Skip("each scenario runs in real time for up to 100 s")
	}
	t.Parallel()
	executable := buildPrograms(t)
	for name, assertReport := range trackingExpectations {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(moduleRoot, "scenarios")
			if !*isFullSize {
				if name == "long-cut" || name == "mixed-trading" {
					t.Skip("runs for 5 minutes or more, and has no small variant")
				}
				t.Parallel()
				directory = filepath.Join(directory, "small")
			}
			path, outputDirectory := filepath.Join(directory, name+".yaml"), t.ArtifactDir()
			output := runProgram(t, 0, executable, "sim", "run", path, "--output", outputDirectory)
			defer t.Log(output) // A failed assertion is printed first.
			report, err := verify.CheckDirectory(outputDirectory)
			require.NoError(t, err)
			require.NotZero(t, report.Tracking.Settling.Count)
			assertReport(t, report)
		})
	}
}
