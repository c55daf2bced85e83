package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestMoveOutOfAStopNeedsTheFlagAndLeavesAStopOfNothing(t *testing.T) {
	startCluster(t)
	assertOutput(t, "sites add clinic --region north --group a --capacity 600kWh --power 200kW "+
		"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	assertOutput(t, "stop --scope north/a --reason fire --wait 1s", `State +enforced`)
	path := filepath.Join(t.TempDir(), "groups.csv")
	require.NoError(t, os.WriteFile(path, []byte("site_id,group\nclinic,b"), 0o600))
	for _, command := range []string{"groups set b clinic", "groups import " + path, "sites edit clinic --group b"} {
		assertError(t, command, `frees site "clinic" from stop 1 (north/a)`)
		assertOutput(t, command+" --free-sites --wait 0s", `stop 1 \(north/a\) ends for the sites that leave it`)
		assertOutput(t, "groups set a clinic", `State +enforced`)
	}
	assertOutput(t, "stop --scope north/b --reason fire", `^Effect +none; this stop stops nothing.*State +pending`)
	assertError(t, "stop --scope north/b --reason fire --wait 100ms", "the scope north/b has no site")
}

func TestRepeatedResumptionWithoutAQuorumHasAnUnknownOutcome(t *testing.T) {
	cluster := startCluster(t)
	assertOutput(t, "stop --reason fire", `Stop +1`)
	const command = "resume --idempotency-key resume-1 --timeout 1s"
	assertOutput(t, command, `Stop +1`)
	cluster.SetLeader(0)
	// Only the read of the earlier result fails. The list of stops would then be empty.
	defer time.AfterFunc(1500*time.Millisecond, func() { cluster.SetLeader(1) }).Stop()
	_, err := runCommand(t, command)
	require.ErrorIs(t, err, ErrUnknownOutcome)
}
