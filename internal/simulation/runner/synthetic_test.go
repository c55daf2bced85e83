package runner_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/verify"
)

const syntheticScenario = "testdata/synthetic.yaml"

func TestReleaseBuildRefusesSyntheticSites(t *testing.T) {
	executable := buildPrograms(t)
	output := runProgram(t, 2, executable, "sim", "run", syntheticScenario, "--output", t.TempDir())
	require.Contains(t, output, "fleet.synthetic needs a test build")
	require.NotContains(t, runProgram(t, 0, executable, "center", "--help"), "synthetic")
}

func TestSyntheticSitesPassACutAndACrashOfTheLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a scenario in real time for 45 s")
	}
	require.NoError(t, buildOnce())
	executable, outputDirectory := filepath.Join(t.TempDir(), "zephra"), t.ArtifactDir()
	build := exec.Command("go", "build", "-C", moduleRoot, "-tags", "synthetic", "-o", executable, "./cmd/zephra")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Parallel()

	runProgram(t, 0, executable, "sim", "run", syntheticScenario, "--output", outputDirectory)
	report, err := verify.CheckDirectory(outputDirectory)
	require.NoError(t, err)
	require.NotNil(t, report.Synthetic)
	require.Equal(t, 300, report.SiteCount)
	requireLeasesEndedInCut(t, report)
	require.Positive(t, report.Requests.Refused, "lowerings in the split")
	require.GreaterOrEqual(t, report.Tracking.Settling.P50, 50.0, "the delay of the link")
	for _, promise := range []verify.Promise{verify.SiteFloor, verify.FleetReserve, verify.Renewal, verify.Tracking} {
		require.Positive(t, report.Checked[promise], promise)
	}
}

// requireLeasesEndedInCut requires that a whole region was without leases, and then returned.
func requireLeasesEndedInCut(t *testing.T, report *verify.Report) {
	t.Helper()
	require.Less(t, report.MinLeasedReserveMWh, 0.9*report.MinEnforcedReserveMWh)
	require.Positive(t, report.Reconnect.LeaseMS)
}
