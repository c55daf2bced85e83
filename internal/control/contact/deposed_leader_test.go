package contact

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewLeaderWaitsForItsPredecessorOnlyWhileItIsHeard(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		c := startTestCluster(t)
		c.leader.StartLeading(c.leader.getTime(c.elapsed).Now)
		c.runFor(3*FlushInterval, c.leader, c.another, c.host)
		if isFrozen {
			c.runFor(3*FlushInterval, c.another, c.host)
		}
		c.another.StartLeading(c.another.getTime(c.elapsed).Now)
		require.Equal(t, !isFrozen, c.another.isNodeServing(c.leader.self), "is frozen: %t", isFrozen)
	}
}
