package runner_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
)

func TestStopOutlastsARestoreThatHasIt(t *testing.T) { checkStopAcrossRestore(t, true, "north") }

func TestStopOutlastsARestoreThatLacksIt(t *testing.T) {
	checkStopAcrossRestore(t, false, "recovered sites")
}

// The fixture's orders keep the other regions running.
func checkStopAcrossRestore(t *testing.T, isStopInBackup bool, expectedScope string) {
	outputDirectory := t.ArtifactDir()
	f := startRecoveryFixture(t, outputDirectory)
	backupPath := filepath.Join(outputDirectory, "backup.zip")
	if !isStopInBackup {
		f.runCommand(0, "cluster", "backup", backupPath)
	}
	f.runCommand(0, "stop", "--scope", "north", "--reason", "test", "--wait", "20s")
	if isStopInBackup {
		f.runCommand(0, "cluster", "backup", backupPath)
	}
	epoch := f.recoverCluster(5, "restore", backupPath)
	f.waitUntil(func(t *assert.CollectT) {
		report, err := f.api.GetStop(f.t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, expectedScope, report.Scope)
		require.Empty(t, report.RunningSites)
		require.Positive(t, report.Undeliverable)
	})
	f.waitUntil(func(attempt *assert.CollectT) { // Sites buffer their records.
		isStopped, recovered := map[string]bool{}, map[string]bool{}
		scanHistory(t, outputDirectory, func(record history.Record) {
			if apply := record.Apply; apply != nil && (apply.IsOperatorStop || isStopped[record.Site]) {
				require.True(t, apply.IsOperatorStop, "envelope %v of %s", apply.Version, record.Site)
				isStopped[record.Site], recovered[record.Site] = true, apply.Version[0] == epoch
			}
			if record.Battery != nil && recovered[record.Site] {
				require.Zero(t, record.Battery.Power, "power of %s", record.Site)
			}
		})
		for _, site := range f.plan.Sites {
			require.Equal(attempt, site.Region == "north", recovered[site.ID], site.ID)
		}
	})
	require.Contains(t, f.runCommand(0, "stops", "list"), expectedScope)
	f.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, f.runCommand(0, "alarms"), "stop 1 of "+expectedScope)
	})

	change, err := f.api.Resume(t.Context(), 1)
	require.NoError(t, err)
	if isStopInBackup { // The lost changes may have replaced the saved stop.
		require.Equal(t, []string{"stop 2 (recovered sites) holds sites of this scope at 0 W"}, change.Warnings)
		_, err = f.api.Resume(t.Context(), 2)
		require.NoError(t, err)
	}
	f.waitUntil(func(t *assert.CollectT) {
		sites, err := f.api.ListSites(f.t.Context(), client.SiteQuery{Region: "north"})
		require.NoError(t, err)
		require.NotZero(t, sites.Sites[0].Reading.Power)
	})
}
