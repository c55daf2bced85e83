package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/units"
)

// A restart replays the entries after the checkpoint, and each new limit takes time in proportion to the fleet.
func TestChangesOfLimitsMakeACheckpointDue(t *testing.T) {
	t.Parallel()
	const siteCount, maxLimitCount = 50_000, 100
	f := newFixture(t)
	var checkpoint string
	for id := units.NodeID(1); id <= 3; id++ {
		settings, err := config.LoadNode(config.GetNodeFile(f.clusterDirectory, id))
		require.NoError(t, err)
		f.startNode(settings)
		checkpoint = filepath.Join(settings.DataDirectory, config.ControlDirectory, "checkpoint")
	}
	f.waitUntilReady()
	sites := make([]string, siteCount)
	for index := range sites {
		sites[index] = fmt.Sprintf(`{"id":"site-%d","region":"north","capacity_wh":600000,"rated_power_w":200000,
			"maker_minimum_wh":0,"client_reserve_wh":0}`, index)
	}
	saveChange := func(change request) { f.waitUntil(func(t *assert.CollectT) { f.sendRequest(t, change) }) }
	saveChange(request{Operation: "POST /v1/sites", Key: "sites", Body: `{"sites":[` + strings.Join(sites, ",") + "]}"})
	require.NoFileExists(t, checkpoint)
	for index := range maxLimitCount {
		if _, err := os.Stat(checkpoint); err == nil {
			break
		}
		name := fmt.Sprint("limit-", index)
		saveChange(request{
			Operation: "PUT /v1/limits/" + name, Key: name, Body: `{"scope":"fleet","discharge_w":100000}`,
		})
	}
	require.FileExists(t, checkpoint)
}
