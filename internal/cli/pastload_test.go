package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeConstantLoad returns the path of a file with dayCount days of loadKW from the first of month in 2025.
func writeConstantLoad(t *testing.T, month time.Month, dayCount, loadKW int) string {
	content := []byte("timestamp,kW\n")
	for hour := range dayCount * 24 {
		start := time.Date(2025, month, 1, hour, 0, 0, 0, time.UTC)
		content = fmt.Appendf(content, "%s,%d\n", start.Format(time.DateTime), loadKW)
	}
	path := filepath.Join(t.TempDir(), "load.csv")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestHistoryImportWorkflow(t *testing.T) {
	startCluster(t)
	command := "terms import-history clinic " + writeConstantLoad(t, time.May, 40, 500)
	assertError(t, command, `site "clinic" does not exist`)
	assertOutput(t, "sites add clinic --region north --capacity 0.6MWh --power 200kW --maker-minimum 5% "+
		"--client-reserve 100kWh --wait 0s", `saved`)
	assertError(t, command, "has no time zone")
	assertOutput(t, "terms set clinic --time-zone America/Chicago --wait 0s", `saved`)
	assertError(t, command+" --demand-window 7m", "expected a divisor of 1h")
	assertError(t, "terms import-history clinic "+writeConstantLoad(t, time.May, 6, 500), "less than a week")
	assertOutput(t, command, `enforced`)
}

func TestBacktestBillsTheRatchetOfItsHistory(t *testing.T) {
	rate := filepath.Join(t.TempDir(), "rate.json")
	source := `{"flatdemandstructure": [[{"rate": 10}]], "lookbackpercent": 0.8, "lookbackrange": 11}`
	require.NoError(t, os.WriteFile(rate, []byte(source), 0o600))
	command := "backtest --json --tariff " + rate + " --load " + writeConstantLoad(t, time.July, 3, 100)
	assertOutput(t, command, `^\{\s+"bill_without_battery": \{\s+"energy": 0,\s+"demand": 1000,`)
	assertOutput(t, command+" --history "+writeConstantLoad(t, time.May, 40, 500),
		`"demand": 4000,[^}]+\},\s+"bill_with_battery": \{\s+"energy": 0,\s+"demand": 4000,`)
	assertError(t, command+" --history "+writeConstantLoad(t, time.July, 40, 500), "less than a week")
}
