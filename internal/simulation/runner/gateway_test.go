package runner_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// countConnections returns the number of established TCP connections whose local port is port.
func countConnections(t require.TestingT, port uint16) int {
	table, err := os.ReadFile("/proc/net/tcp")
	require.NoError(t, err)
	return len(regexp.MustCompile(fmt.Sprintf(`: \w+:%04X \w+:\w+ 01 `, port)).FindAll(table, -1))
}

// The history checker judges the run. No site is configured with the new gateway, so each one there has been moved.
func TestAddedGatewayTakesSites(t *testing.T) {
	outputDirectory := t.ArtifactDir()
	o := newClusterOperator(t, filepath.Join(outputDirectory, "deployment"))
	var run sync.WaitGroup
	t.Cleanup(run.Wait)
	run.Go(func() {
		command := newCommand(t, o.executable, "sim", "run", operationsScenario, "--output", outputDirectory)
		output, err := command.CombinedOutput()
		assert.NoError(t, err, "%s", output)
	})
	o.waitUntil(func(t *assert.CollectT) { require.FileExists(t, filepath.Join(o.directory, "read-only.yaml")) })
	api := o.newClient()
	o.waitUntil(func(t *assert.CollectT) {
		status, _ := api.GetFleetStatus(o.t.Context())
		require.NotEmpty(t, status.Orders, "the load has not started")
	})
	status, err := api.GetClusterStatus(t.Context())
	require.NoError(t, err)
	addGateway := func(expectedCode int, address string) string {
		return o.runCommand(expectedCode, "cluster", "add-gateway", "--cluster", o.directory, "--gateway", address)
	}

	require.Contains(t, addGateway(1, status.Members[0].APIAddress), "belongs to node 1")
	address := o.reserveAddress()
	require.Contains(t, addGateway(0, address), o.getNodeFile(5))
	o.startNodes(5)
	sitePort := netip.MustParseAddrPort(address).Port() + 1
	o.waitUntil(func(t *assert.CollectT) { require.GreaterOrEqual(t, countConnections(t, sitePort), 3) })
	run.Wait()
}
