package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// See journal/bugs/replication/voter-dies-at-first-start.md.
func TestKnownIssueNewClusterElectsALeaderAfterAVoterDiesAtItsFirstStart(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	c.killNode(c.nodes[2])
	c.runFor(10 * time.Second)
	expectedfailure.Run(t, "a voter leads", func(t require.TestingT) {
		isLeader := func(node *simulatedNode) bool { return node.status.IsLeader }
		require.True(t, slices.ContainsFunc(c.nodes[:2], isLeader), "a voter leads")
	})
}
