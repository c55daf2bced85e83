package enrollment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The client has been in contact with the cluster since the removal, and nobody has replaced the authority.
func TestKnownIssueOperatorRefusesTheKeyOfARemovedNode(t *testing.T) {
	t.Parallel()
	c := initCluster(t)
	removed, profile := c.loadNode(0), c.copyProfile(config.GetProfileFile(c.directory))
	_, err := backup.ForceRecovery(config.GetNodeFile(c.directory, removed.ID), backup.Options{
		ClusterSpec: config.ClusterSpec{Voters: c.addresses[:voterCount]}, ClusterDirectory: c.directory,
		KeptTokens: []string{"operator"},
	})
	require.NoError(t, err)
	c.idOffset = nodeCount
	for index := range voterCount {
		c.startNode(index)
	}
	c.waitForReports(voterCount)
	_, err = c.runCommandAs(profile, "cluster status")
	require.NoError(t, err)
	c.stopAllNodes()
	err = c.requestStatusFromNodeKey(t, removed, profile)
	expectedfailure.Run(t, "HTTP status 404", func(t require.TestingT) { require.ErrorContains(t, err, "certificate") })
}
