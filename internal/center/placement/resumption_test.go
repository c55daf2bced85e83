package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestAllNodesKeepTheOldestResumptionKeyThroughRestarts(t *testing.T) {
	c := newTestCluster(t)
	for index, balancer := range c.balancers {
		c.balancers[index] = NewBalancer(balancer.config)
		c.balancers[index].SetVoters([]units.NodeID{1, 2, 3}, nil)
		c.runTicks(3)
		for _, node := range c.balancers {
			require.Equal(t, "secret1", node.resumptionKey.Secret, "after the restart of node %d", index+1)
		}
	}
}

// The nodes learn of the removal of gateway 5 one after another. That gateway offers an old key of the next generation.
func TestRemovedNodeNeitherLearnsNorChoosesTheNextResumptionKey(t *testing.T) {
	c := newTestCluster(t)
	chosen, removed := ResumptionKey{Secret: "chosen", Generation: 1}, c.balancers[4]
	removed.resumptionKey = chosen
	c.runTicks(2)
	for _, balancer := range c.balancers[:4] {
		balancer.SetVoters([]units.NodeID{1, 2, 3}, []units.NodeID{5})
		output := balancer.RunTick(c.now, Load{})
		require.NotContains(t, output.Receivers, units.NodeID(5), "key of node 5")
		c.runTicks(2)
	}
	for index, balancer := range c.balancers[:4] {
		expected := ResumptionKey{Secret: "secret6", Generation: 1, CreatedUnixNano: 6}
		require.Equal(t, expected, balancer.resumptionKey, "key of node %d", index+1)
	}
}
