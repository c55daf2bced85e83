package placement

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	lateIndex    = voterCount
	fullCapacity = 18_000
)

// lateFleet runs the shedding of the first of four gateways, which hold 12,000 sites each.
type lateFleet struct {
	nodes    []NodeStatus
	now      units.Instant
	shedding shedding
}

func newLateFleet() *lateFleet {
	return &lateFleet{nodes: createStatuses(0, 0, 0, 12_000, 12_000, 12_000, 12_000), now: units.Instant(time.Hour)}
}

// runFor returns the least capacity that the gateway has reported.
func (f *lateFleet) runFor(duration, lag time.Duration) (minCapacity int) {
	own := &f.nodes[lateIndex]
	minCapacity = fullCapacity
	for range duration / TickInterval {
		f.now, own.Capacity, own.IsBusy, own.Lag = f.now.Add(TickInterval), fullCapacity, false, lag
		f.shedding.limitLoad(f.now, own, f.nodes)
		minCapacity = min(minCapacity, own.Capacity)
	}
	return minCapacity
}

func TestLateGatewayShedsSitesOnlyUntilItIsPrompt(t *testing.T) {
	f := newLateFleet()
	own := &f.nodes[lateIndex]
	require.Zero(t, f.runFor(1500*time.Millisecond, time.Second))
	require.Len(t, planFlows(f.nodes, own.Node), 3)
	require.Equal(t, relief{[]units.NodeID{own.Node}, reliefCountPerTick}, planRelief(&f.nodes[lateIndex+1], f.nodes))

	own.SiteCount = 6000
	for index := lateIndex + 1; index < len(f.nodes); index++ {
		f.nodes[index].SiteCount += 2000
	}
	f.runFor(minSlowTime-time.Second, 0)
	require.Empty(t, planRelief(&f.nodes[lateIndex+1], f.nodes).nodes)
	require.Equal(t, []int{0, 0, 0, 6000, 14_000, 14_000, 14_000}, runFlows(t, slices.Clone(f.nodes)))
	f.runFor(2*time.Second, 0)
	require.InEpsilon(t, 12_000, runFlows(t, f.nodes)[lateIndex], 0.05)
}

func TestGatewayThatIsLateAgainGetsItsSitesBackLater(t *testing.T) {
	f := newLateFleet()
	for _, holdTime := range []time.Duration{minSlowTime, 2 * minSlowTime, 4 * minSlowTime} {
		f.runFor(2*time.Second, time.Second)
		f.runFor(holdTime-time.Second, 0)
		require.Less(t, f.nodes[lateIndex].Capacity, fullCapacity)
		f.runFor(2*time.Second, 0)
		require.Equal(t, fullCapacity, f.nodes[lateIndex].Capacity)
	}
}

func TestShortLagsShedNoSite(t *testing.T) {
	f := newLateFleet()
	for range 10 {
		require.Equal(t, fullCapacity, f.runFor(900*time.Millisecond, 3*time.Second))
		require.Equal(t, fullCapacity, f.runFor(TickInterval, 0))
	}
}

func TestLateGatewayKeepsItsSitesUnlessMostPeersArePrompt(t *testing.T) {
	f := newLateFleet()
	f.nodes[lateIndex+1].Lag, f.nodes[lateIndex+2].IsBusy = 200*time.Millisecond, true
	require.Equal(t, fullCapacity, f.runFor(10*time.Second, time.Second))
	require.True(t, f.nodes[lateIndex].IsBusy, "no other node may send it sites")
	require.Empty(t, planRelief(&f.nodes[lateIndex+3], f.nodes).nodes)
}

func TestLateGatewaySendsTheVotersNoSite(t *testing.T) {
	f := newLateFleet()
	for index := lateIndex + 1; index < len(f.nodes); index++ {
		f.nodes[index].Capacity = 14_000
	}
	f.runFor(2*time.Second, time.Second)
	require.Empty(t, planRelief(&f.nodes[0], f.nodes).nodes)
	f.nodes[lateIndex].IsBusy = false
	counts := runFlows(t, f.nodes)
	require.Equal(t, []int{0, 0, 0}, counts[:voterCount])
	require.InEpsilon(t, 8100, counts[lateIndex], 0.05)
}

func TestOnlyAPromptNodeWithRoomRelievesALateOne(t *testing.T) {
	for name, change := range map[string]func(*NodeStatus){
		"busy":     func(s *NodeStatus) { s.IsBusy = true },
		"lagging":  func(s *NodeStatus) { s.Lag = lateLag },
		"full":     func(s *NodeStatus) { s.Capacity = s.SiteCount },
		"draining": func(s *NodeStatus) { s.IsServing = false },
	} {
		f := newLateFleet()
		f.runFor(2*time.Second, time.Second)
		change(&f.nodes[lateIndex+1])
		planned := planRelief(&f.nodes[lateIndex+1], f.nodes)
		require.LessOrEqual(t, min(len(planned.nodes), planned.siteCount), 0, name)
	}
}

func TestWatcherCallsTheSitesOfALateNodeInGroups(t *testing.T) {
	const siteCount = 10 * reliefCountPerTick
	nodes, watches := createStatuses(0, 0, 0, 0, 0), watchTable{}
	for site := range units.SiteIndex(2 * siteCount) {
		source := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(site))
		watches.storeTicket(nodes, createTicket(&nodes[lateIndex+site%2], site), source, 0)
	}
	noticeCounts, planned := map[uint16]int{}, relief{[]units.NodeID{lateIndex + 1}, reliefCountPerTick}
	for tick := 1; tick <= 10+noticeCount; tick++ {
		for _, notice := range watches.takeNotices(nil, planned, tick) {
			noticeCounts[notice.To.Port()]++
		}
		require.Len(t, noticeCounts, min(tick*reliefCountPerTick, siteCount))
	}
	for site, count := range noticeCounts {
		require.Zero(t, site%2, "a site of the prompt node")
		require.Equal(t, noticeCount, count)
	}
}
