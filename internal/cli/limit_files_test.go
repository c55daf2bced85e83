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

func TestLimitFileOfAnotherRegionIsRefused(t *testing.T) {
	startCluster(t)
	for _, region := range []string{"north", "south"} {
		assertOutput(t, "sites add "+region+"-0 --region "+region+" --capacity 600kWh --power 200kW "+
			"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	}
	path, start := filepath.Join(t.TempDir(), "steps.csv"), apitest.StartTime.UTC()
	content := fmt.Sprintf("start,export kW,region\n%s,250,South\n%s,0,South\n",
		start.Format(time.RFC3339), start.Add(time.Hour).Format(time.RFC3339))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	command := "limits set feeder " + path + " --default-discharge 5kW --dry-run --scope "
	assertOutput(t, command+"south", "250.0 kW")
	assertOutput(t, command+"site:south-0", "250.0 kW")
	for _, scope := range []string{"north", "fleet", "site:north-0"} {
		_, err := runCommand(t, command+scope)
		require.ErrorContains(t, err, `names the scope "south"`)
	}
}
