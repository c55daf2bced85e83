package verify

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
)

// checkWithStall checks the files of f, with a stall of 2 s in the process of its first site that ends at endSeconds.
func (f *scriptedFleet) checkWithStall(t *testing.T, endSeconds float64) *Report {
	stall := &history.Stall{Duration: 2 * time.Second}
	f.records = append(f.records, history.Record{Time: getInstant(endSeconds), Site: f.sites[0].id, Stall: stall})
	return f.checkFiles(t)
}

func (f *scriptedFleet) checkFiles(t *testing.T) *Report {
	f.finishRun()
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, HistoryDirectory), 0o700))
	writer, err := history.OpenWriter(filepath.Join(directory, HistoryDirectory, "all"+history.Extension))
	require.NoError(t, err)
	for _, record := range f.records {
		writer.Append(record)
	}
	require.NoError(t, writer.Close())
	report, err := CheckDirectory(directory)
	require.NoError(t, err)
	return report
}

func TestStallsInvalidateOnlyARunWhoseViolationsTheyExplain(t *testing.T) {
	// Each script runs while the second site is cut off, and falls back 0.1 s late.
	for name, test := range map[string]struct {
		script          func(*scriptedFleet)
		stallEndSeconds float64
		expected        string
	}{
		"stall at the fallback":    {func(*scriptedFleet) {}, 30.1, "INVALID"},
		"stall after the fallback": {func(f *scriptedFleet) { f.advanceTo(45) }, 43, "FAIL: violations: P4="},
		"command outlasts the lease": {func(f *scriptedFleet) {
			f.advanceTo(26)
			f.sites[1].commandBattery(ratedPower, 5*time.Second)
		}, 30.1, "FAIL: violations: P4="},
		"floor is broken": {func(f *scriptedFleet) {
			f.advanceTo(29)
			f.sites[2].commandBattery(3000*ratedPower, 4*time.Second)
		}, 30.1, "FAIL: violations: P1="},
		"process is paused": {func(f *scriptedFleet) {
			f.advanceTo(28)
			defer f.startFault(history.Fault{Action: history.PauseSites}, f.sites[0])()
			f.advanceTo(30)
		}, 30.1, "FAIL: violations: P4="},
	} {
		t.Run(name, func(t *testing.T) {
			f := newScriptedFleet(4)
			undoCut := f.cutSites(f.sites[1])
			f.sites[1].leaseEnd = getInstant(30.1)
			test.script(f)
			f.advanceTo(40)
			undoCut()
			report := f.checkWithStall(t, test.stallEndSeconds)
			var summary strings.Builder
			require.NoError(t, report.WriteSummary(&summary))
			require.Contains(t, summary.String(), test.expected)
			require.Equal(t, test.expected == "INVALID", report.IsInvalid)
			require.NotEmpty(t, report.Violations)
		})
	}
}

func TestManyLateFallbacksHideNeitherTheirStallNorAnotherViolation(t *testing.T) {
	for _, outlastsLease := range []bool{false, true} {
		f := newScriptedFleet(maxListedViolations + 20)
		undoCut := f.cutSites(f.sites[1:]...)
		for _, s := range f.sites[1:] {
			s.leaseEnd = getInstant(30.1)
		}
		if f.advanceTo(26); outlastsLease {
			slices.MaxFunc(f.sites, func(x, y *scriptedSite) int { return strings.Compare(x.id, y.id) }).
				commandBattery(ratedPower, 5*time.Second)
		}
		f.advanceTo(40)
		undoCut()
		report := f.checkWithStall(t, 30.1)
		require.Greater(t, report.ViolationCounts[Fallback], maxListedViolations)
		require.Equal(t, outlastsLease, slices.ContainsFunc(report.Violations, func(violation Violation) bool {
			return strings.Contains(violation.Detail, "without a live lease")
		}), "whether the command is listed")
		require.Equal(t, !outlastsLease, report.IsInvalid)
	}
}

func TestRunWithoutViolationsPassesDespiteAStall(t *testing.T) {
	report := newScriptedFleet(4).checkWithStall(t, 3)
	require.Empty(t, report.Violations)
	require.False(t, report.IsInvalid)
	require.Equal(t, "1 of 1 site processes stalled 1 times for up to 2.0 s, from 1 s to 3 s", report.Starvation)
}

func TestStallExplainsAWrongTimestampButNoMissingOne(t *testing.T) {
	for detail, expected := range map[string]bool{
		`a site read (site "a") showed timestamp 2027-01-01T00:00:00Z, 2s from that of reading 7`: true,
		`a site read (site "a") showed timestamp 0 ms and staleness 1s`:                           false,
	} {
		_, actual := findStallWindow(Violation{Promise: Staleness, Detail: detail}, interval{})
		require.Equal(t, expected, actual, detail)
	}
}

func TestSiteWithoutADatagramSocketInvalidatesARunThatWouldPass(t *testing.T) {
	for _, breaksFloor := range []bool{false, true} {
		f := newScriptedFleet(4)
		f.sites[1].addRecord(history.Record{SocketFailure: &history.SocketFailure{Reason: "no free port"}})
		if breaksFloor {
			f.sites[2].commandBattery(3000*ratedPower, 4*time.Second)
		}
		report := f.checkFiles(t)
		require.Equal(
			t,
			"1 of 12 sites could not open a UDP socket, such as north-1: no free port",
			report.SocketFailures,
		)
		require.Equal(t, !breaksFloor, report.IsInvalid)
	}
}
