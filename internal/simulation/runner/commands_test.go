package runner_test

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/scenario"
)

// This test is not parallel: its six nodes use twice the processor time of another live test, and its last
// trigger fires only if they elect a leader within 2 s of their restart.
func TestEveryActionKeepsEveryPromise(t *testing.T) { runSmallScenarios(t, "every-action") }

// Each of these has 200 sites and uses over half a core, so they run one at a time.
func TestLargerScenariosKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"overlapping-faults", "stopped-controllers", "unobservable-sites"} {
		t.Run(name, func(t *testing.T) { checkScenario(t, name) })
	}
}

func TestSmallScenariosKeepEveryPromise(t *testing.T) {
	t.Parallel()
	runSmallScenarios(
		t,
		"regional-cut",
		"mass-reconnect",
		"steady",
		"leader-crash",
		"earning",
		"replica-disks",
		"maintenance",
		"stop",
		"limits",
		"authority",
		"lossy-link",
		"second-restart",
	)
}

func runSmallScenarios(t *testing.T, names ...string) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkScenario(t, name)
		})
	}
}

// checkScenario runs the file name of scenarios/small.
func checkScenario(t *testing.T, name string) {
	if testing.Short() {
		t.Skip("each scenario runs in real time for up to 90 s")
	}
	executable := buildPrograms(t)
	t.Cleanup(func() {
		if count := countProcesses(t, executable); count > 0 {
			t.Errorf("%d processes outlived their runs", count)
		}
	})
	path, outputDirectory := filepath.Join(moduleRoot, "scenarios", "small", name+".yaml"), t.ArtifactDir()
	source, err := scenario.ReadFile(path)
	require.NoError(t, err)
	runProgram(t, 0, executable, "sim", "run", path, "--output", outputDirectory)
	if name == "mass-reconnect" {
		scanHistory(t, outputDirectory, func(record history.Record) {
			if record.Fallback != nil && !strings.HasPrefix(record.Site, "north-") {
				t.Errorf("site %q is in fallback although it was not cut off", record.Site)
			}
		})
	}

	data, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	require.NoError(t, err)
	var report struct {
		SiteCount int                 `json:"site_count"`
		Delivery  struct{ Count int } `json:"delivery_latency_ms"`
		Readings  struct{ Stored int }
		Windows   []json.RawMessage
		Awards    []struct{ Precision float64 }
	}
	require.NoError(t, json.Unmarshal(data, &report))
	hasDelivery := report.Delivery.Count > 0
	if name == "award" { // It has no order.
		hasDelivery = len(report.Awards) == 1 && report.Awards[0].Precision > 0
	}
	if report.SiteCount != source.Fleet.CountSites() || len(report.Windows) != len(source.Events) ||
		!hasDelivery ||
		report.Readings.Stored == 0 {
		t.Errorf(
			"expected %d sites, %d windows, delivered orders and stored readings; actual report:\n%s",
			source.Fleet.CountSites(),
			len(source.Events),
			data,
		)
	}
}

func TestSimRunExitCodes(t *testing.T) {
	t.Parallel()
	executable := buildPrograms(t)
	const validFile = "duration: 1s\nfleet: {regions: {north: 2}}\n"
	for _, testCase := range []struct {
		file, existingName string
		expectedCode       int
		expectedOutput     string
	}{
		{validFile + "voters: 3", "notes", 2, `unknown field "voters"`},
		{validFile, "history", 2, "is not the output of an earlier run"},
		{validFile + "events: [{action: kill_replica, replica: leader, trigger: rebalance_half_done}]", "notes", 1, "never fired"},
	} {
		directory := t.TempDir()
		path, existingPath := filepath.Join(directory, "scenario.yaml"), filepath.Join(directory, testCase.existingName)
		require.NoError(t, os.WriteFile(path, []byte(testCase.file), 0o600))
		require.NoError(t, os.Mkdir(existingPath, 0o700))
		output := runProgram(t, testCase.expectedCode, executable, "sim", "run", path, "--output", directory)
		if !strings.Contains(output, testCase.expectedOutput) {
			t.Errorf("expected output containing %q, actual:\n%s", testCase.expectedOutput, output)
		}
		_, err := os.Stat(existingPath)
		require.NoError(t, err)
	}
}

func TestDemoLeavesNoProcess(t *testing.T) {
	t.Parallel()
	executable := buildPrograms(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		temporaryDirectory := t.TempDir()
		demo := newCommand(t, executable, "demo", "--sites", "20")
		demo.Env, demo.Stderr = append(os.Environ(), "TMPDIR="+temporaryDirectory), t.Output()
		output, err := demo.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, demo.Start())
		profilePath := readProfilePath(t, output)
		status := runProgram(t, 0, executable, "status", "--profile", profilePath)
		if !strings.Contains(status, "north") {
			t.Errorf("expected the status to list the region north, actual:\n%s", status)
		}
		if count := countProcesses(t, executable); count != 6 {
			t.Errorf("expected the demo, 3 replicas, 1 relay and 1 site process, actual %d processes", count)
		}

		require.NoError(t, demo.Process.Signal(signal))
		err = demo.Wait()
		if files, _ := os.ReadDir(temporaryDirectory); signal == syscall.SIGINT && (err != nil || len(files) > 0) {
			t.Errorf("after SIGINT: expected exit code 0 and no files, actual %v and %v", err, files)
		}
		deadline := time.Now().Add(10 * time.Second)
		for ; countProcesses(t, executable) > 0; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("processes remain after signal %q", signal)
			}
		}
	}
}

func readProfilePath(t *testing.T, demoOutput io.Reader) string {
	t.Helper()
	scanner := bufio.NewScanner(demoOutput)
	scanner.Split(bufio.ScanWords)
	for scanner.Scan() {
		if quoted, found := strings.CutPrefix(scanner.Text(), "ZEPHRA_PROFILE="); found {
			return strings.Trim(quoted, "'")
		}
	}
	t.Fatal("the demo ended without printing ZEPHRA_PROFILE")
	return ""
}
