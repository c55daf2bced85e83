package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
