package enrollment_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
)

// rebootVoter starts a stopped voter without its witnesses, and with a commit index of at most commitIndex, as if it
// had not saved a later one.
func (c *cluster) rebootVoter(index int, commitIndex uint64) {
	voter := c.loadNode(index)
	for _, directory := range []string{config.ControlDirectory, config.TelemetryDirectory} {
		require.NoError(c, os.RemoveAll(voter.GetWitnessPath(directory)))
	}
	path := filepath.Join(voter.DataDirectory, config.ControlDirectory, "log")
	store, disk, err := logstore.Open(vfs.Default, path, slog.New(slog.DiscardHandler))
	require.NoError(c, err)
	disk.HardState.Commit = new(min(commitIndex, disk.HardState.GetCommit()))
	require.NoError(c, store.Save(replica.Write{HardState: disk.HardState}))
	require.NoError(c, store.Close())
	c.startNode(index)
}

// Voter 1 misses the replacement of the operator's token, voter 2 has it unapplied, and voter 3 does not start again.
func TestTrustDisksRefusesATokenThatARunningVoterShowsAsRevoked(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	revoked, created := config.GetProfileFile(c.directory), filepath.Join(t.TempDir(), "alice.yaml")
	c.waitUntilCaughtUp(0, true)
	c.stopNode[0]()
	status, err := c.newClient(revoked, 1).GetClusterStatus(t.Context())
	require.NoError(t, err)
	c.requireCommand("tokens create alice --role operator --output " + created)
	alice := c.newClient(created, 1)
	_, err = alice.RevokeToken(t.Context(), "operator")
	require.NoError(t, err)
	_, err = alice.RevokeToken(t.Context(), "alice")
	require.ErrorContains(t, err, "last with role operator")
	c.stopAllNodes()
	for index := range 2 {
		c.rebootVoter(index, status.AppliedIndex)
	}
	waitForVoter3 := func(api *client.Client) {
		c.waitForSuccess(func() error {
			status, err := api.GetClusterStatus(t.Context())
			if err == nil && !strings.Contains(status.WaitingReason, "--missing 3 ") {
				err = fmt.Errorf("waiting reason is %q", status.WaitingReason)
			}
			return err
		})
	}
	waitForVoter3(c.newClient(revoked, 0))
	waitForVoter3(alice)

	statement := client.TrustDisksRequest{MissingNodeIDs: []uint64{3}, Reason: "power loss"}
	for index := range 2 {
		_, err = c.newClient(revoked, index).TrustDisks(t.Context(), statement)
		require.ErrorContains(t, err, `token "operator" is revoked`, "voter %d", index+1)
	}
	waitForVoter3(alice)
	_, err = alice.TrustDisks(t.Context(), statement)
	require.NoError(t, err)
	_, err = c.newClient(created, 0).ListTokens(t.Context())
	require.NoError(t, err)
}
