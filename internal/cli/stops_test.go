package cli

import (
	"testing"
	"time"
)

func TestStopWorkflow(t *testing.T) {
	cluster := startCluster(t)
	assertOutput(t, "sites add clinic --region north --capacity 600kWh --power 200kW "+
		"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	cluster.ReportSite(0, 100_000, 0)
	assertOutput(t, "orders place --power 50kW --wait 0s", `Order +1`)
	cluster.AdvanceTime(10 * time.Second)
	assertError(t, "stop", "reason")
	assertError(t, "stop --scope= --reason fire", "the scope is empty")
	assertOutput(t, "stop --scope north --reason fire",
		`Stop +1.*State +pending.*order 1 +fleet +reassigned.*clinic +no_contact +200.0 kW +may `)
	assertError(t, "stop --scope north --reason utility --wait 10ms", "1 sites may still run")
	assertOutput(t, "status", `1 +north .* fire\n2 +north .* utility`)
	assertOutput(t, "stops show 2", "clinic +no_contact")
	assertError(t, "resume", "0 of the 2 stops in force have the scope fleet")
	assertError(t, "resume --scope north", "2 of the 2 stops in force have the scope north")
	assertOutput(t, "resume 1 --wait 0s", `Warning +stop 2 \(north\) holds sites`)
	assertOutput(t, "resume --scope north --idempotency-key once", `Stop +2`)
	assertOutput(t, "stops list", "No stop is in force")
	assertOutput(t, "stop --scope north --reason flood", `Stop +3`)
	assertOutput(t, "resume --scope north --idempotency-key once", `Stop +2`)
	assertOutput(t, "stops list", "3 +north .* flood")
	assertOutput(t, "audit", `resume .*stop_id=2.*stop .*stop_id=1 scope=north reason=fire`)
}
