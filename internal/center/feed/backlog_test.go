package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestGatewayReadsItsBacklogBeforeItDeliversAStep(t *testing.T) {
	c := startCluster(t, 2, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0, 1)
	gateway.updated = nil
	c.commitCommand(createStep(2, 200_000))
	c.commitCommand(createStep(2, 0))
	c.now = c.now.Add(400 * time.Millisecond)
	c.exchangeMessages()
	require.Empty(t, gateway.updated)
	c.now = c.now.Add(backlogTimeout)
	c.exchangeMessages()
	require.Equal(t, []units.SiteIndex{0, 1}, gateway.updated)
	gateway.requireCurrentEnvelope(0)
}

func TestGatewayConfirmsOnlyChangedSetpointsAtOnce(t *testing.T) {
	c := startCluster(t, 2, 1)
	gateway := c.gateways[0]
	gateway.connectSites(0, 1)
	c.commitCommand(createRenewals(2, 5))
	c.exchangeMessages()
	require.Zero(t, gateway.confirmationCount)
	c.commitCommand(createStep(2, 200_000))
	c.exchangeMessages()
	require.Equal(t, 1, gateway.confirmationCount)
}
