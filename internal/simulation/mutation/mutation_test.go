// Package mutation shows that the tests can fail. It compiles them against copies of the source that each
// break one safety rule, through the compiler's -overlay option. See docs/verification.md.
package mutation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// Any change of the code changes what a seed does, so no mutant depends on a particular seed.
	maxSeedCount  = 2000
	seedBatchSize = 10
)

var runsMutants = flag.Bool("mutants", false, "compile and test every mutant")

// Mutants use the simulation as their detector, unless another safeguard hides the defect from it or few seeds reach
// it.
var allMutants = slices.Concat(
	authorityMutants,
	awardMutants,
	callMutants,
	centerMutants,
	claimMutants,
	contactMutants,
	ledgerMutants,
	stopMutants,
	groupMutants,
	limitMutants,
	offlineMutants,
	overloadMutants,
	positionMutants,
	readingMutants,
	replicationMutants,
	roundMutants,
	siteMutants,
	trackingMutants,
)

// mutant is a defect that breaks one rule. Its name starts with the rule's.
type mutant struct {
	name         string
	detector     detector
	replacements []replacement
}

// replacement changes the only occurrence of original in file, which is relative to internal/.
type replacement struct{ file, original, mutated string }

// detector is a test in packagePath, relative to internal/, and a regular expression for its expected failure.
type detector struct{ packagePath, testName, failurePattern string }

// expectViolation returns the deterministic simulation as a detector.
func expectViolation(pattern string) detector {
	return detector{"simulation/dst", "TestSeeds", `seed \d+ at \S+ (` + pattern + `)`}
}

// listRuns returns the arguments of the test binary for each run.
func (d detector) listRuns() (runs [][]string) {
	selection := "-test.run=^" + d.testName + "$"
	if d.testName != "TestSeeds" {
		return [][]string{{selection}}
	}
	for seed := 0; seed < maxSeedCount; seed += seedBatchSize {
		runs = append(runs, []string{selection, "-seed=" + strconv.Itoa(seed), "-seeds=" + strconv.Itoa(seedBatchSize)})
	}
	return runs
}

func (d detector) compileTest(executable string, flags ...string) error {
	arguments := append([]string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-o", executable}, flags...)
	if output, err := exec.Command("go", append(arguments, "../../"+d.packagePath)...).CombinedOutput(); err != nil {
		return fmt.Errorf("compile the tests of %s: %w\n%s", d.packagePath, err, output)
	}
	return nil
}

func (d detector) runTest(t *testing.T, executable string, arguments []string) (output string, err error) {
	command := exec.CommandContext(t.Context(), executable, append(arguments, "-test.timeout=5m", "-test.cpu=2")...)
	command.Dir = filepath.Join("../..", d.packagePath)
	data, err := command.CombinedOutput()
	return string(data), err
}

// writeOverlay writes the mutated files and returns the path of the overlay file that names them.
func (m mutant) writeOverlay(t *testing.T) string {
	t.Helper()
	directory, paths := t.TempDir(), map[string]string{}
	for index, r := range m.replacements {
		path, err := filepath.Abs(filepath.Join("../..", r.file))
		require.NoError(t, err)
		require.NotContains(t, paths, path, "a mutant has one replacement in each file")
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(
			t,
			1,
			strings.Count(string(source), r.original),
			"occurrences of %q in %s; update mutant %q",
			r.original,
			r.file,
			m.name,
		)
		paths[path] = filepath.Join(directory, strconv.Itoa(index)+".go")
		require.NoError(
			t,
			os.WriteFile(paths[path], []byte(strings.Replace(string(source), r.original, r.mutated, 1)), 0o600),
		)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": paths})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func TestMutantsMatchSourceAndCoverRules(t *testing.T) {
	var rules []string
	for _, m := range allMutants {
		t.Run(m.name, func(t *testing.T) { m.writeOverlay(t) })
		rules = append(rules, strings.Fields(m.name)[0])
	}
	require.Subset(t, rules, strings.Fields("L1 L2 L3 L4 L5 E1 E2 E3 E4 E5 S2 S3 R2 T1 T2"))
}

func TestMutantsAreDetected(t *testing.T) {
	if !*runsMutants {
		t.Skip("needs -mutants; run make mutations")
	}
	originals := map[string]func() (executable string, err error){}
	for _, m := range allMutants {
		executable := filepath.Join(t.TempDir(), "original.test")
		originals[m.detector.packagePath] = sync.OnceValues(
			func() (string, error) { return executable, m.detector.compileTest(executable) },
		)
	}
	for _, m := range allMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			arguments := m.findFailingRun(t)
			original, err := originals[m.detector.packagePath]()
			require.NoError(t, err)
			output, err := m.detector.runTest(t, original, arguments)
			require.NoError(t, err, "%v also fails without the mutant:\n%s", arguments, output)
		})
	}
}

// findFailingRun returns the arguments of the first run in which the mutant causes the expected failure.
func (m mutant) findFailingRun(t *testing.T) []string {
	t.Helper()
	executable := filepath.Join(t.TempDir(), "mutant.test")
	require.NoError(t, m.detector.compileTest(executable, "-overlay", m.writeOverlay(t)))
	expected, otherFailure := regexp.MustCompile(m.detector.failurePattern+".*"), "none"
	for _, arguments := range m.detector.listRuns() {
		if output, err := m.detector.runTest(t, executable, arguments); err != nil {
			if failure := expected.FindString(output); failure != "" {
				t.Logf("%s: %s", m.detector.testName, failure)
				return arguments
			}
			otherFailure = output
		}
	}
	t.Fatalf(
		"%s had no failure that matches %q; last other failure: %.2000s",
		m.detector.testName,
		m.detector.failurePattern,
		otherFailure,
	)
	return nil
}
