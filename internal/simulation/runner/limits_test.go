package runner_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestLimitOutlastsARestore(t *testing.T) {
	const limit = 50 * units.Kilowatt
	outputDirectory := t.ArtifactDir()
	f := startRecoveryFixture(t, outputDirectory)
	require.Regexp(t, `State +enforced`, f.runCommand(0,
		"limits", "set", "feeder", "--scope", "north", "--discharge", "50kW", "--charge", "50kW", "--wait", "20s"))
	backupPath := filepath.Join(outputDirectory, "backup.zip")
	f.runCommand(0, "cluster", "backup", backupPath)
	epoch := f.recoverCluster(5, "restore", backupPath)
	f.waitUntil(func(t *assert.CollectT) {
		report, err := f.api.GetLimit(f.t.Context(), "feeder")
		require.NoError(t, err)
		require.Equal(t, client.StateEnforced, report.State)
		require.InEpsilon(t, limit.KW(), report.Counted.Discharge.KW(), 0.05)
		require.NotZero(t, report.Power)
	})
	f.waitUntil(func(attempt *assert.CollectT) { // Sites buffer their records.
		isLimited, recovered := map[string]bool{}, map[string]bool{}
		scanHistory(t, outputDirectory, func(record history.Record) {
			if apply := record.Apply; apply != nil &&
				(apply.Allowance != nil && apply.Allowance.Discharge <= limit || isLimited[record.Site]) {
				require.NotNil(t, apply.Allowance, "envelope %v of %s", apply.Version, record.Site)
				require.LessOrEqual(t, max(apply.Allowance.Discharge, apply.Allowance.Charge), limit)
				isLimited[record.Site], recovered[record.Site] = true, apply.Version[0] == epoch
			}
		})
		for _, site := range f.plan.Sites {
			require.Equal(attempt, site.Region == "north", recovered[site.ID], site.ID)
		}
	})
}
