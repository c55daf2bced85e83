package runner_test

import (
	"bytes"
	"os"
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
	executable := filepath.Join(t.TempDir(), "zephra")
	build := exec.Command("go", "build", "-C", moduleRoot, "-tags", "synthetic", "-o", executable, "./cmd/zephra")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Parallel()

	t.Run("one machine", func(t *testing.T) {
		t.Parallel()
		outputDirectory := t.ArtifactDir()
		runProgram(t, 0, executable, "sim", "run", syntheticScenario, "--output", outputDirectory)
		report, err := verify.CheckDirectory(outputDirectory)
		require.NoError(t, err)
		checkSyntheticReport(t, report)
	})
	t.Run("several machines", func(t *testing.T) {
		t.Parallel()
		checkSyntheticReport(t, new(runSyntheticMachines(t, executable)))
	})
}

// runSyntheticMachines runs syntheticScenario without its crash, which only an operator could inject.
func runSyntheticMachines(t *testing.T, executable string) verify.Report {
	m := newMachines(t, executable)
	text, err := os.ReadFile(syntheticScenario)
	require.NoError(t, err)
	text, _, hasCrash := bytes.Cut(text, []byte("  - {at: 33s, action: kill_replica"))
	require.True(t, hasCrash)
	require.NoError(t, os.WriteFile(m.getPath("scenario.yaml"), text, 0o600))
	m.prepareBundle(m.getPath("scenario.yaml"), 5)
	for _, index := range []string{"0", "1", "2", "3", "4"} {
		m.startOn("center"+index, "center", "--index", index, "--data", m.getPath("data"+index))
	}
	m.startOn("operator", "collect")
	m.runOn("operator", 0, "register")
	require.Contains(t, m.runOn("operator", 2, "mark", "--event", "0", "--phase", "start"), "takes no mark")
	require.Contains(t, m.runOn("center3", 2, "center", "--index", "3", "--data", m.getPath("data3"), "--restart"),
		"cannot be restarted")
	m.runOn("operator", 0, "load")
	require.Contains(t, m.runOn("center3", 2, "upload"), "a gateway with synthetic sites")
	report := m.verifyHistory()
	require.Len(t, report.Windows, 1, "the cuts of both gateways are one event")
	return report
}

func checkSyntheticReport(t *testing.T, report *verify.Report) {
	t.Helper()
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
