package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFollowerWithOutgoingCutStopsServing(t *testing.T) {
	c := newSimulatedCluster(t, 1, 3)
	_, followers := c.waitForConvergence(5 * time.Second)
	c.dropMessages(func(message Message) bool { return message.From == followers[0].id })
	c.runUntil(contactReadTimeout+2*HeartbeatInterval, func() bool { return !followers[1].status.CaughtUp })
	require.False(t, followers[0].status.CaughtUp)
	require.True(t, followers[1].status.CaughtUp)

	c.isolateNodes()
	c.waitForConvergence(time.Second)
}
