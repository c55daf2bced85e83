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

func TestLimitFileOfAnotherGroupOrSiteIsRefused(t *testing.T) {
	startCluster(t)
	for id, group := range map[string]string{"a": "north --group f7", "b": "north --group f8", "c": "south --group f8"} {
		assertOutput(t, "sites add "+id+" --region "+group+" --capacity 600kWh --power 200kW "+
			"--maker-minimum 5% --client-reserve 10% --wait 0s", `State +saved`)
	}
	path, start := filepath.Join(t.TempDir(), "steps.csv"), apitest.StartTime.UTC()
	setLimit := func(columns, cells, scope string) error {
		content := fmt.Sprintf("start,export kW,%s\n%s,250,%s\n%s,0,%[3]s\n",
			columns, start.Format(time.RFC3339), cells, start.Add(time.Hour).Format(time.RFC3339))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := runCommand(t, "limits set feeder "+path+" --default-discharge 5kW --dry-run --scope "+scope)
		return err
	}
	for _, test := range []struct{ columns, cells, scope, expectedError string }{
		{"region,group", "north,f8", "north/f7", `names the scope "north/f8"`},
		{"region,group", "north,f8", "north/f8", ""},
		{"group,region", "north/f8,north", "site:b", ""},
		{"region,group", "north,f9", "north/f7", `the group "north/f9", which does not exist`},
		{"group", "f7", "north/f7", ""},
		{"group", "f7", "north/f8", `names the scope "north/f7"`},
		{"group", "f8", "north/f8", "add a column region"},
		{"site_id", "b", "site:a", `names the scope "site:b"`},
		{"site_id", "b", "north", `names the scope "site:b"`},
		{"region,scope", "north,site:b", "site:b", ""},
		{"site_id", "meter-1234", "site:a", ""},
	} {
		if err := setLimit(test.columns, test.cells, test.scope); test.expectedError == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%+v", test)
		}
	}
}
