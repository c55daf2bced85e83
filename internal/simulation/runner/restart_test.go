package runner_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/simulation/process"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestRestartedFollowerShowsLiveSiteInItsFirstAnswer(t *testing.T) {
	directory := t.ArtifactDir()
	o := newClusterOperator(t, directory)
	cluster := o.startEmptyCluster()
	configPath, tokenPath := filepath.Join(directory, "site.json"), filepath.Join(directory, "token.txt")
	o.runCommand(
		0,
		"sites",
		"add",
		"a",
		"--region",
		"north",
		"--capacity",
		"600kWh",
		"--power",
		"200kW",
		"--maker-minimum",
		"5%",
		"--client-reserve",
		"20%",
	)
	o.runCommand(0, "sites", "create-tokens", "a", "--output", tokenPath)
	require.NoError(t, siteconfig.Save(configPath, siteconfig.Config{
		Version:          siteconfig.FormatVersion,
		Nodes:            []string{cluster.Members[cluster.LeaderID-1].SiteAddress},
		CAFile:           config.GetCAFile(o.directory),
		BatteryStateFile: "battery.bin",
		Sites: []siteconfig.Site{{
			ID: "a", CertificateFile: "a.pem", KeyFile: "a.key", DataDirectory: "a",
			Battery: siteconfig.Battery{Capacity: 600_000, RatedPower: 200_000, InitialCharge: 500_000},
		}},
	}))
	site := &process.Process{
		Arguments: []string{o.executable + "-site", "--config", configPath},
		LogPath:   filepath.Join(directory, "site.log"),
	}
	runProgram(t, 0, site.Arguments[0], "--config", configPath, "--enroll", tokenPath)
	require.NoError(t, site.Start())
	t.Cleanup(site.Kill)

	follower := cluster.Members[cluster.LeaderID%3]
	api := o.newClient(follower.APIAddress)
	o.waitUntil(func(c *assert.CollectT) {
		status, _ := api.GetFleetStatus(t.Context())
		require.Equal(c, 1, status.LeasedCount)
	})
	for range 10 {
		o.nodes[follower.ID].Kill()
		o.startNodes(follower.ID)
		status, err := api.GetFleetStatus(t.Context())
		require.NoError(t, err)
		assert.Equal(t, 1, status.LeasedCount)
	}
}
