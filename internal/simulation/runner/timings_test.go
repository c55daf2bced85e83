package runner_test

import (
	"bytes"
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/cli"
	"zephra.example/zephra/internal/simulation/demo"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

var timingSiteCount = flag.Int("timing-sites", 0, "run TestMeasureTimings on the fleet of benchmarks/steady-`N`.yaml")

const timingRepetitionCount = 5

// timingStages run in order on one fleet, each as a subtest. Stages that add sites or change the voters come last.
var timingStages = []struct {
	name string
	run  func(*timingRun)
}{
	{"reads", measureReads},
	{"console", measureConsole},
	{"changes", measureChanges},
	{"settlement", measureSettlement},
	{"trading", measureTrading},
	{"utility", measureUtilityCommands},
	{"history", measureHistoryImport},
	{"client", measureClientToken},
	{"maintenance", measureMaintenance},
	{"alarms", measureAlarms},
	{"offline", measureOfflineCommands},
	{"cluster", measureCluster},
	{"enrollment", measureEnrollment},
}

// untimedCommands run until they are stopped, take the time of a scenario, or belong to the command-line library.
var untimedCommands = []string{
	"center", "demo", "serve-battery", "sim", "verify", "completion", "help",
}

// timingRun is a running fleet and the durations measured on it.
type timingRun struct {
	t          *testing.T
	executable string
	// directory is the working directory of the commands. It holds the deployment, with the subdirectory cluster.
	directory string
	target    *deployment.Deployment
	siteCount int

	rowNames  []string
	durations map[string][]time.Duration
	// unenforcedCounts holds, for each row, the number of changes that were not yet enforced when --wait ended.
	unenforcedCounts map[string]int
	// commandLines holds the arguments of each timed command.
	commandLines []string
}

// TestMeasureTimings prints the time of every command and console page. It checks results, and no duration.
func TestMeasureTimings(t *testing.T) {
	if *timingSiteCount == 0 {
		t.Skip("make timings runs this measurement")
	}
	run := &timingRun{
		t: t, executable: buildPrograms(t), directory: t.TempDir(), siteCount: *timingSiteCount,
		durations: map[string][]time.Duration{}, unenforcedCounts: map[string]int{},
	}
	run.startFleet()
	defer run.printTable()
	completedCount := 0
	for _, stage := range timingStages {
		t.Run(stage.name, func(t *testing.T) {
			run.t = t
			stage.run(run)
			completedCount++
		})
	}
	run.t = t
	if completedCount == len(timingStages) {
		run.checkCommandsAreTimed("")
	}
}

// startFleet starts the sites with the examples' tariff, load and prices, and places order 1.
func (r *timingRun) startFleet() {
	source, err := scenario.ReadFile(fmt.Sprintf("%s/benchmarks/steady-%d.yaml", moduleRoot, r.siteCount))
	require.NoError(r.t, err)
	// A larger fleet would take all 28,232 default ephemeral UDP ports, and the browser loads no page without one.
	source.Fleet.DisableDatagrams = r.siteCount > 25_000
	source.Economics, err = demo.ReadExamples()
	require.NoError(r.t, err)
	r.target, err = deployment.Prepare(
		scenario.NewSetup(source),
		deployment.Options{Executable: r.executable, Directory: r.directory},
	)
	require.NoError(r.t, err)
	r.t.Cleanup(r.target.Stop)
	require.NoError(r.t, runner.Launch(r.t.Context(), r.target, func(step string) { r.t.Log(step) }))
	r.t.Setenv(cli.ProfileVariable, r.target.GetProfilePath())
	r.runCommand(
		r.executable,
		fmt.Sprintf("orders place --power %dkW --idempotency-key first-order --wait 1m", 50*r.siteCount),
		`Order +1\n`,
	)
}

// readAddresses returns the addresses of node 1.
func (r *timingRun) readAddresses() config.Addresses {
	node, err := config.LoadNode(config.GetNodeFile(filepath.Join(r.directory, "cluster"), 1))
	require.NoError(r.t, err)
	return node.Listen
}

func (r *timingRun) addDuration(rowName string, duration time.Duration) {
	if r.durations[rowName] == nil {
		r.rowNames = append(r.rowNames, rowName)
	}
	r.durations[rowName] = append(r.durations[rowName], duration)
}

// runCommand returns the time from the start of a process to its exit, with its output in a pipe.
// The test fails unless the exit code is 0 and the last 4 KiB of the output match expectedPattern.
func (r *timingRun) runCommand(executable, commandLine, expectedPattern string) (_ time.Duration, outputTail string) {
	r.t.Helper()
	command := newCommand(r.t, executable, strings.Fields(commandLine)...)
	var output tailWriter
	command.Dir, command.Stdout, command.Stderr = r.directory, &output, &output
	start := time.Now()
	err := command.Run()
	duration := time.Since(start)
	if err != nil || !regexp.MustCompile(expectedPattern).Match(output.tail.Bytes()) {
		r.t.Errorf(
			"%s: expected exit code 0 and %q, actual error %v and\n%s",
			commandLine,
			expectedPattern,
			err,
			&output.tail,
		)
	}
	return duration, output.tail.String()
}

// tailWriter keeps the last 4 KiB that it receives.
type tailWriter struct{ tail bytes.Buffer }

func (w *tailWriter) Write(data []byte) (int, error) {
	w.tail.Write(data)
	w.tail.Next(max(w.tail.Len()-4<<10, 0))
	return len(data), nil
}

// measureCommand adds the duration of one zephra command to the row rowName.
func (r *timingRun) measureCommand(rowName, commandLine, expectedPattern string) {
	r.t.Helper()
	r.commandLines = append(r.commandLines, commandLine)
	duration, output := r.runCommand(r.executable, commandLine, expectedPattern)
	r.addDuration(rowName, duration)
	if regexp.MustCompile(`State +(saved|pending) `).MatchString(output) {
		r.unenforcedCounts[rowName]++
	}
}

// measureRepeatedly adds a row for a command that can be repeated. It replaces $N with the repetition's number, from 1.
func (r *timingRun) measureRepeatedly(commandLine, expectedPattern string) {
	r.t.Helper()
	for index := range timingRepetitionCount {
		r.measureCommand(
			"`"+commandLine+"`",
			strings.ReplaceAll(commandLine, "$N", fmt.Sprint(index+1)),
			expectedPattern,
		)
	}
}

// checkCommandsAreTimed fails the test for each command at or below path that no stage has timed.
func (r *timingRun) checkCommandsAreTimed(path string) {
	if slices.Contains(untimedCommands, path) {
		return
	}
	_, list, isGroup := strings.Cut(
		runProgram(r.t, 0, r.executable, strings.Fields(path+" --help")...),
		"Available Commands:\n",
	)
	list, _, _ = strings.Cut(list, "\n\n")
	for line := range strings.Lines(list) {
		r.checkCommandsAreTimed(strings.TrimSpace(path + " " + strings.Fields(line)[0]))
	}
	if !isGroup &&
		!slices.ContainsFunc(r.commandLines, func(line string) bool { return strings.HasPrefix(line+" ", path+" ") }) {
		r.t.Errorf("no stage times zephra %s", path)
	}
}

func (r *timingRun) printTable() {
	fmt.Printf("\n| Command or page | %d sites: median (maximum) in ms |\n| --- | --- |\n", r.siteCount)
	for _, name := range r.rowNames {
		if slices.Max(r.durations[name]) > time.Second {
			defer r.t.Logf("%s, in order: %v", name, r.durations[name])
		}
		durations := slices.Sorted(slices.Values(r.durations[name]))
		note := ""
		if count := r.unenforcedCounts[name]; count > 0 {
			note = fmt.Sprintf(", %d not yet enforced", count)
		}
		fmt.Printf(
			"| %s | %d (%d)%s |\n",
			name,
			durations[len(durations)/2].Milliseconds(),
			slices.Max(durations).Milliseconds(),
			note,
		)
	}
}
