package enrollment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The client has been in contact with the cluster since the removal, and nobody has replaced the authority.
func TestKnownIssueOperatorRefusesTheKeyOfARemovedNode(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	removed, profile := c.loadNode(voterCount), c.copyProfile(config.GetProfileFile(c.directory))
	c.waitForReports(nodeCount)
	c.requireCommand("cluster remove 4")
	_, err := c.runCommandAs(profile, "cluster status")
	require.NoError(t, err)
	c.stopAllNodes()
	err = c.requestStatusFromNodeKey(t, removed, profile)
	expectedfailure.Run(t, "HTTP status 404", func(t require.TestingT) { require.ErrorContains(t, err, "certificate") })
}
