package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
)

func TestLimitWorkflow(t *testing.T) {
	cluster := startCluster(t)
	assertOutput(t, "sites add clinic --region north --capacity 600kWh --power 200kW "+
		"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	cluster.ReportSite(0, 100_000, 0)
	cluster.AdvanceTime(10 * time.Second)
	assertError(t, "limits set feeder --discharge 50kW", "scope")
	assertError(t, "limits set feeder --scope north", "the limit has no value")
	assertError(t, "limits set feeder --scope south --charge 0kW", `no region is named "south"`)
	assertOutput(
		t,
		"limits set feeder --scope north --discharge 50kW --default-discharge 10kW --wait 0s",
		`State +pending.*feeder +north +pending +50.0 kW / - +190.0 kW / -.*Deadline +none.*clinic +no_contact +200.0 kW`,
	)
	assertError(t, "limits release clinic", "has a lease")

	path, start := filepath.Join(t.TempDir(), "steps.csv"), apitest.StartTime.UTC()
	content := fmt.Sprintf("\ufeffStart;Import limit (MW)\r\n%s;0,25\r\n%s;0\r\n",
		start.Format(time.DateTime), start.Add(time.Hour).Format(time.DateTime))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	command := "limits set feeder " + path + " --scope site:clinic --wait 0s"
	assertError(t, command, "--file-time-zone")
	command += " --file-time-zone UTC"
	assertError(t, command, "no default")
	assertOutput(t, command+" --default-charge 5kW --dry-run", `- / 250.0 kW\n.*- / 0`)
	assertOutput(t, "limits list", `feeder +north .* unknown since \d+`)
	assertError(t, command+" --default-charge 5kW", "the scope site:clinic frees sites from it")
	assertOutput(t, command+" --default-charge 5kW --free-sites", `feeder +site:clinic +pending +- / 250.0 kW`)
	assertOutput(t, "limits show feeder", `Default +- / 5.0 kW.*Steps +2.*START +END`)
	assertOutput(t, "limits remove feeder --wait 0s", `State +saved`)
	assertError(t, "limits show feeder", "does not exist")
	assertOutput(t, "limits list", "No limit is in force")
	assertOutput(t, "audit", `remove_limit .*name=feeder.*min_charge_w=0 max_charge_w=250000 default_charge_w=5000`+
		`.*scope=north discharge_w=50000 default_discharge_w=10000`)
}
