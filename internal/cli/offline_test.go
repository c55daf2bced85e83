package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
)

func TestOfflineDeliveryWorkflow(t *testing.T) {
	cluster := startCluster(t)
	assertOutput(t, "sites add clinic --region north --capacity 600kWh --power 200kW "+
		"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	cluster.ReportSite(0, 500_000, 0)
	assertOutput(t, "offline", `Due without contact +0.*with a timetable +0`)
	const place = "standby-calls place --power 100kW --for 2h --wait 0s --offline-duration "
	assertError(t, place+"241m", "offline duration is 14460 s, expected 0 or from 1m0s to 4h0m0s")
	assertError(t, place+"30s", "offline duration is 30 s")
	cluster.UpdateView(func(view *round.View) { view.State.ClusterVersion = 5 })
	assertError(t, place+"1h", "refused until every voter is upgraded")
	cluster.UpdateView(func(view *round.View) { view.State.ClusterVersion = 6 })

	path := filepath.Join(t.TempDir(), "sale.json")
	require.NoError(t, os.WriteFile(
		path,
		[]byte(
			`{"intervals": [{"start": "2027-07-15T10:00:00Z", "end": "2027-07-15T10:15:00Z", "power_w": 1000}]}`,
		),
		0o600,
	))
	assertOutput(t, "schedules submit "+path+" --reference a --offline-duration 4h --wait 0s", `State +saved`)
	assertOutput(t, "schedules amend 1 "+path+" --wait 0s", `State +saved`)
	assertOutput(t, "schedules list", "Schedule 1 continues for 4h0m0s without contact")
	assertOutput(t, "schedules amend 1 "+path+" --offline-duration 0s --wait 0s", `State +saved`)
	cluster.UpdateView(func(view *round.View) { require.Zero(t, view.State.Schedules.Open[0].OfflineDuration) })

	assertOutput(t, place+"1h", `without contact, the call would lack 100.000 of the 100.000 kWh`)
	assertOutput(t, "standby-calls show 1", "sites continue for 1h0m0s without contact")
	cluster.CutSiteWithOfflinePart(0, 60_000)
	assertOutput(t, "offline", `Due without contact +100.0 kWh\nCovered by timetables +59.\d+ kWh.*`+
		`clinic +0.* 60.0 kW +2027-07-14T17:00:05.000Z +1.0 kWh +58.4 kWh`)
	const warning = `cannot reach 1 sites .* at 0.000 to 0.060 MW in all: clinic until 2027-07-14T17:00:05Z`
	assertOutput(t, "standby-calls end 1 --wait 0s", warning)
	assertOutput(t, "schedules withdraw 1 --wait 0s", warning)
	assertOutput(t, "reserve set clinic 50% --wait 0s", warning)
}
