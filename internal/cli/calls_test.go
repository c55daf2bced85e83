package cli

import "testing"

func TestStandbyCallWorkflow(t *testing.T) {
	cluster := startCluster(t)
	assertOutput(t, "sites add clinic --region north --capacity 600kWh --power 200kW "+
		"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	cluster.ReportSite(0, 100_000, 0)
	assertOutput(t, "standby-calls list", "No standby calls")
	assertError(t, "standby-calls place --power -5kW --for 1h", "power_w")
	assertOutput(t, "standby-calls place --power 150kW --for 1h --reference event-7 --wait 100ms",
		`Call +1.*Warning +standby call 1 will be \d+\.\d+ kWh short of its 150.000 kWh`)
	assertOutput(t, "alarms", "critical +standby_call_short")
	assertError(t, "standby-calls place --power 1kW --for 1h", "standby call 1 is active")
	assertOutput(t, "orders place --power -50kW --wait 100ms", "suspended, because standby call 1")
	assertOutput(t, "standby-calls end 1 --wait 0s", `State +saved`)
	assertOutput(t, "standby-calls show 1", `ended_early.*150.0 kW +150.0 kWh.*event-7`)
	assertError(t, "standby-calls end 1", "already ended_early")
	assertOutput(t, "settings set --standby-call-in-split true --call-duration 2h --wait 0s", `State +saved`)
	assertOutput(t, "settings show", `Standby call in split +true\nCall duration +2h`)
}
