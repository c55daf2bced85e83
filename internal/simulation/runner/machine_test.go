package runner_test

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/simulation/timing"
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

// machines runs the commands of several machines, each with an output directory of its name.
type machines struct {
	t                     *testing.T
	executable, directory string
	running               map[string]*exec.Cmd
}

func newMachines(t *testing.T, executable string) *machines {
	return &machines{t: t, executable: executable, directory: t.ArtifactDir(), running: map[string]*exec.Cmd{}}
}

func (m *machines) getPath(name string) string { return filepath.Join(m.directory, name) }

func (m *machines) getArguments(machine string, arguments ...string) []string {
	return slices.Concat([]string{"sim"}, arguments,
		[]string{"--bundle", m.getPath("bundle"), "--output", m.getPath(machine)})
}

func (m *machines) prepareBundle(scenarioPath string, nodeCount int, flags ...string) string {
	addresses := loopbacktest.ReserveAddresses(m.t, 1+nodeCount*3) // A node uses three consecutive ports.
	for index := range nodeCount {
		flags = append(flags, "--nodes", addresses[1+3*index])
	}
	return runProgram(m.t, 0, m.executable, append(
		[]string{"sim", "prepare", scenarioPath, "--bundle", m.getPath("bundle"), "--collector", addresses[0]},
		flags...)...)
}

func (m *machines) runOn(machine string, expectedCode int, arguments ...string) string {
	return runProgram(m.t, expectedCode, m.executable, m.getArguments(machine, arguments...)...)
}

func (m *machines) startOn(machine string, arguments ...string) {
	m.running[machine] = newCommand(m.t, m.executable, m.getArguments(machine, arguments...)...)
	m.running[machine].Stderr = os.Stderr
	require.NoError(m.t, m.running[machine].Start())
}

func (m *machines) stopOn(machine string) {
	require.NoError(m.t, m.running[machine].Process.Signal(syscall.SIGTERM))
	require.NoError(m.t, m.running[machine].Wait())
}

// verifyHistory stops every machine, uploads its history, and requires that the run passes.
func (m *machines) verifyHistory() (report verify.Report) {
	for machine := range m.running {
		if machine != "operator" {
			m.stopOn(machine)
			m.runOn(machine, 0, "upload")
		}
	}
	m.stopOn("operator")
	runProgram(m.t, 0, m.executable, "verify", m.getPath("operator"))
	data, err := os.ReadFile(m.getPath("operator/report.json"))
	require.NoError(m.t, err)
	require.NoError(m.t, json.Unmarshal(data, &report))
	return report
}

func TestSeparateCommandsRecordOneHistory(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario runs in real time for 35 s")
	}
	t.Parallel()
	m := newMachines(t, buildPrograms(t))
	require.NoError(t, os.WriteFile(m.getPath("scenario.yaml"), []byte(multiMachineScenario), 0o600))
	output := m.prepareBundle(m.getPath("scenario.yaml"), 4, "--site-machines", "3", "--external-network")
	require.Contains(t, output, "region south: site machines 1 to 1")
	m.startOn("operator", "collect")
	for _, index := range []string{"0", "1", "2", "3"} {
		m.startOn("center"+index, "center", "--index", index, "--data", m.getPath("data"+index))
	}
	for _, index := range []string{"0", "1", "2"} {
		m.startOn("sites"+index, "sites", "--index", index)
	}
	m.runOn("operator", 0, "register")
	require.Contains(t, m.runOn("sites0", 2, "sites", "--index", "0"), "already holds a run")
	require.Contains(t, m.runOn("operator", 2, "mark", "--event", "0", "--phase", "start"), "expected nodes")
	require.Contains(t, m.runOn("operator", 2, "mark", "--event", "1", "--phase", "start"), "takes no mark")

	load := newCommand(t, m.executable, m.getArguments("operator", "load")...)
	stages, err := load.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, load.Start())
	waitForLine(t, stages, "applying the load")
	m.runOn("operator", 0, "mark", "--event", "0", "--phase", "start", "--nodes", "3")
	m.stopOn("center3")
	m.runOn("operator", 0, "mark", "--event", "0", "--phase", "applied")
	time.Sleep(2 * time.Second)
	m.runOn("center3", 0, "mark", "--event", "0", "--phase", "undo")
	m.startOn("center3", "center", "--index", "3", "--data", m.getPath("data3"), "--restart")
	m.runOn("center3", 0, "mark", "--event", "0", "--phase", "end")
	require.NoError(t, load.Wait())

	require.Contains(t, m.runOn("sites0", 2, "upload"), "stop zephra sim sites")
	report := m.verifyHistory()
	require.Equal(t, 40, report.SiteCount)
	require.Len(t, report.Windows, 3)
	require.Positive(t, report.Delivery.Count)
	require.Positive(t, report.Center.CPUCores)
	// Every order of this scenario is near a fault, so it has no table.
	require.True(t, slices.ContainsFunc(report.Timing.SlowOrders, func(order timing.SlowOrder) bool {
		figures := order.Figures
		return slices.IsSorted([]float64{0.1, figures["proposed"], figures["committed"], figures["published"]}) &&
			figures["setpoints 50%"] > figures["proposed"] && figures["leader's fsync"] > 0
	}), "no order has all phases: %+v", report.Timing.SlowOrders)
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
