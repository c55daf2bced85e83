package runner_test

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/simulation/verify"
)

const multiMachineScenario = `
duration: 15s
gateways: 1
commitment_mwh: 6
fleet: {regions: {north: 16, south: 12, west: 12}, sites_per_process: 4, initial_headroom_kwh: [50, 100]}
churn: {offline_percent: 2, outage: [2s, 4s]}
network: {loss_percent: 2}
load: {orders: {per_second: 1, power_mw: [-2, 2]}, reads: {per_second: 10}}
events:
  - {at: 1s, action: kill_replica, replica: gateway, for: 2s}
  - {at: 3s, action: rebalance}
  - {at: 3s, action: kill_replica, replica: leader, trigger: rebalance_half_done, for: 3s}
`

func TestSeparateCommandsRecordOneHistory(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario runs in real time for 35 s")
	}
	t.Parallel()
	executable, directory := buildPrograms(t), t.ArtifactDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	getArguments := func(machine string, arguments ...string) []string {
		return append(
			append([]string{"sim"}, arguments...),
			"--bundle",
			getPath("bundle"),
			"--output",
			getPath(machine),
		)
	}
	runOn := func(machine string, expectedCode int, arguments ...string) string {
		return runProgram(t, expectedCode, executable, getArguments(machine, arguments...)...)
	}
	running := map[string]*exec.Cmd{}
	startOn := func(machine string, arguments ...string) {
		running[machine] = newCommand(t, executable, getArguments(machine, arguments...)...)
		running[machine].Stderr = os.Stderr
		require.NoError(t, running[machine].Start())
	}
	stopOn := func(machine string) {
		require.NoError(t, running[machine].Process.Signal(syscall.SIGTERM))
		require.NoError(t, running[machine].Wait())
	}

	addresses := loopbacktest.ReserveAddresses(t, 1+4*3) // A node uses three consecutive ports.
	require.NoError(t, os.WriteFile(getPath("scenario.yaml"), []byte(multiMachineScenario), 0o600))
	output := runProgram(
		t,
		0,
		executable,
		"sim",
		"prepare",
		getPath("scenario.yaml"),
		"--bundle",
		getPath("bundle"),
		"--site-machines",
		"3",
		"--external-network",
		"--collector",
		addresses[0],
		"--nodes",
		strings.Join([]string{addresses[1], addresses[4], addresses[7], addresses[10]}, ","),
	)
	require.Contains(t, output, "region south: site machines 1 to 1")
	startOn("operator", "collect")
	for _, index := range []string{"0", "1", "2", "3"} {
		startOn("center"+index, "center", "--index", index, "--data", getPath("data"+index))
	}
	for _, index := range []string{"0", "1", "2"} {
		startOn("sites"+index, "sites", "--index", index)
	}
	runOn("operator", 0, "register")
	require.Contains(t, runOn("sites0", 2, "sites", "--index", "0"), "already holds a run")
	require.Contains(t, runOn("operator", 2, "mark", "--event", "0", "--phase", "start"), "expected nodes")
	require.Contains(t, runOn("operator", 2, "mark", "--event", "1", "--phase", "start"), "takes no mark")

	load := newCommand(t, executable, getArguments("operator", "load")...)
	stages, err := load.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, load.Start())
	waitForLine(t, stages, "applying the load")
	runOn("operator", 0, "mark", "--event", "0", "--phase", "start", "--nodes", "3")
	stopOn("center3")
	runOn("operator", 0, "mark", "--event", "0", "--phase", "applied")
	time.Sleep(2 * time.Second)
	runOn("center3", 0, "mark", "--event", "0", "--phase", "undo")
	startOn("center3", "center", "--index", "3", "--data", getPath("data3"), "--restart")
	runOn("center3", 0, "mark", "--event", "0", "--phase", "end")
	require.NoError(t, load.Wait())

	require.Contains(t, runOn("sites0", 2, "upload"), "stop zephra sim sites")
	for machine := range running {
		if machine != "operator" {
			stopOn(machine)
			runOn(machine, 0, "upload")
		}
	}
	stopOn("operator")
	runProgram(t, 0, executable, "verify", getPath("operator"))
	data, err := os.ReadFile(getPath("operator/report.json"))
	require.NoError(t, err)
	var report verify.Report
	require.NoError(t, json.Unmarshal(data, &report))
	require.Equal(t, 40, report.SiteCount)
	require.Len(t, report.Windows, 3)
	require.Positive(t, report.Delivery.Count)
	require.Positive(t, report.Center.CPUCores)
}

func waitForLine(t *testing.T, output io.Reader, expected string) {
	t.Helper()
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		t.Log(scanner.Text())
		if strings.Contains(scanner.Text(), expected) {
			return
		}
	}
	t.Fatalf("the output ended without a line containing %q", expected)
}
