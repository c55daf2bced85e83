package runner_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/simulation/verify"
)

func TestOfflineTradesAreDeliveredThroughAnOutageAndACut(t *testing.T) {
	if testing.Short() {
		t.Skip("runs in real time for 2 minutes")
	}
	t.Parallel()
	path, outputDirectory := filepath.Join(moduleRoot, "scenarios", "small", "offline-delivery.yaml"), t.ArtifactDir()
	runProgram(t, 0, buildPrograms(t), "sim", "run", path, "--output", outputDirectory)
	data, err := os.ReadFile(filepath.Join(outputDirectory, "report.json"))
	require.NoError(t, err)
	var report struct {
		Sales []verify.SaleReport `json:"sales"`
		Calls []verify.CallReport `json:"standby_calls"`
	}
	require.NoError(t, json.Unmarshal(data, &report))
	sale, call := report.Sales[0], report.Calls[0]
	require.InEpsilon(t, sale.NetMWh, sale.SettledMWh, 0.02, "settled energy of the sale")
	// A call runs for a second more than its minute.
	require.InEpsilon(t, call.CalledMWh*61/60, call.MeteredMWh, 0.02, "true energy of the call")
}

// A restore cancels the schedule and keeps the call, so only the call's parts return.
func TestRestoreEndsTheOfflinePartsOfASchedule(t *testing.T) {
	if testing.Short() {
		t.Skip("runs in real time for a minute")
	}
	const calledPower, soldPower, offlineMS = 300_000, 200_000, 600_000
	f := settlementFixture{outputDirectory: t.ArtifactDir()}
	f.recoveryFixture = launchFleet(t, operationsScenario, f.outputDirectory)
	f.calendar, f.gateway, f.api = f.target.NewCalendar(), f.loadNode(4).Listen, f.newNodeClient(4)
	waitForCoverage := func(power client.Watts) {
		f.waitUntil(func(check *assert.CollectT) {
			delivery, err := f.api.GetOfflineDelivery(t.Context())
			require.NoError(check, err)
			require.InEpsilon(check, power.For(10*time.Minute).KWh(), delivery.Due.KWh(), 0.01)
			require.InEpsilon(check, delivery.Due.KWh(), delivery.Covered.KWh(), 0.01)
		})
	}
	requirePowerInOutage := func(power client.Watts) {
		for _, node := range f.nodes {
			node.Kill()
		}
		time.Sleep(35 * time.Second) // Every lease has ended after 30 s.
		end := f.calendar.ReadWall().Add(-time.Second)
		require.InEpsilon(t, float64(power.For(4*time.Second)), f.sumBatteryEnergy(end.Add(-4*time.Second), end), 0.02)
	}
	now := f.calendar.ReadWall()
	_, err := f.api.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "sale", OfflineDurationMS: new(int64(offlineMS)),
		Intervals: []client.ScheduleInterval{{Start: now, End: now.Add(15 * time.Minute), Power: soldPower}},
	})
	require.NoError(t, err)
	f.placeCall(client.StandbyCallRequest{Power: calledPower, DurationMS: 2 * offlineMS, OfflineDurationMS: offlineMS})
	waitForCoverage(calledPower + soldPower)
	backupPath := filepath.Join(f.outputDirectory, "backup.zip")
	f.runCommand(0, "cluster", "backup", backupPath)
	requirePowerInOutage(calledPower + soldPower)
	f.recoverCluster(5, "restore", backupPath)
	waitForCoverage(calledPower)
	requirePowerInOutage(calledPower)
}
