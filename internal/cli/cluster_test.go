package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
)

func TestNodeCommandsRefuseTheDirectoryOfAnotherCluster(t *testing.T) {
	startCluster(t)
	voters, err := parseNodeAddresses([]string{"a.example:7410", "b.example:7410", "c.example:7410"})
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "cluster")
	require.NoError(t, config.InitCluster(directory, config.ClusterSpec{Voters: voters}))

	for _, command := range []string{"add --voter", "replace 3 --voter", "add-gateway --gateway"} {
		line := fmt.Sprintf("cluster %s d.example:7410 --cluster %s", command, directory)
		assertError(t, line, "belongs to another cluster than the profile")
	}
	require.NoFileExists(t, config.GetNodeFile(directory, 4))
}

func TestRecoveryNeedsAChoiceOfSiteKeys(t *testing.T) {
	runRestore := func(flags ...string) error {
		command := newRestoreCommand()
		command.SilenceErrors, command.SilenceUsage = true, true
		command.SetErr(io.Discard)
		command.SetArgs(append(flags, "absent.zip", "--cluster", t.TempDir(), "--voter", "a.example:7410"))
		return command.Execute()
	}
	require.ErrorContains(t, runRestore(), "--trust-site-keys")
	for _, flag := range []string{"--trust-site-keys", "--revoke-site=", "--node-log=nodes.log"} {
		require.ErrorIs(t, runRestore(flag), os.ErrNotExist, flag)
	}
}

func TestLeaderOfAnEarlierReleaseShowsAsAnIncompleteUpgrade(t *testing.T) {
	startCluster(t)
	for _, line := range []string{"alarms", "cluster status"} {
		output, err := runCommand(t, line)
		require.NoError(t, err)
		require.NotContains(t, output, "earlier release")
	}
	var output strings.Builder
	writeAlarms(&output, addOutdatedLeaderAlarm(client.AlarmList{})) // Such a leader omits supported_version.
	writeClusterStatus(&output, client.ClusterStatus{NodeID: 2})
	require.Regexp(t, `(?s)critical +upgrade_incomplete.*node 2 runs an earlier release`, output.String())
}
