package dialer

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
)

// learnedNodeIndex is that of a gateway that the site's configuration lacks.
const learnedNodeIndex = 5

// searchAfterSession returns a dialer that has lost its session at learnedNodeIndex, and has dialled for duration.
func searchAfterSession(duration time.Duration) (*Dialer, *reportingNetwork, controller.Time) {
	network, now := &reportingNetwork{}, controller.Time{Instant: units.Instant(time.Hour)}
	d := New(now.Instant, Config{SiteID: "north-0", NodeCount: 3, Site: &controller.Site{}, Network: network})
	d.previous = previousNode{index: learnedNodeIndex, spareDelay: 5 * time.Second, lostAt: now.Instant}
	for d.continueSearch(now); d.nextAttemptAt.Sub(d.previous.lostAt) <= duration; d.continueSearch(now) {
		now.Instant = d.nextAttemptAt
	}
	return d, network, now
}

func TestSiteReturnsToItsNodeAfterAnOutageOfItsLink(t *testing.T) {
	d, network, now := searchAfterSession(time.Minute)
	answered := network.link
	d.HandleConnect(now, answered)
	require.ErrorIs(t, answered.closeReason, errCancelled)
	require.Equal(t, []*Link{network.link}, d.attempts)
	require.Equal(t, learnedNodeIndex, network.link.NodeIndex)
	require.Equal(t, DialInterval, d.nextAttemptAt.Sub(now.Instant), "the node may be unreachable")
	d.HandleConnect(now, network.link)
	require.Equal(t, 5*time.Second, d.nextAttemptAt.Sub(now.Instant))
}

func TestSiteTriesItsNodeOnlyOnce(t *testing.T) {
	d, network, now := searchAfterSession(time.Minute)
	answered := network.link
	d.HandleConnect(now, answered)
	d.HandleClose(now, network.link, syscall.ECONNREFUSED)
	d.continueSearch(now)
	require.Equal(t, answered.NodeIndex, network.link.NodeIndex)
	d.HandleConnect(now, network.link)
	require.NoError(t, network.link.closeReason)
}

func TestSiteWithAWorkingLinkLeavesItsNode(t *testing.T) {
	d, network, now := searchAfterSession(2 * DialInterval)
	answered := network.link
	d.HandleConnect(now, answered)
	require.NoError(t, answered.closeReason)
	require.Same(t, answered, network.link)
}
