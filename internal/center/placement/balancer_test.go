package placement

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
)

const voterCount = 3

// createStatuses returns three voters and then gateways, each of which has its index as its address.
func createStatuses(siteCounts ...int) (nodes []NodeStatus) {
	for index, siteCount := range siteCounts {
		nodes = append(nodes, NodeStatus{
			Node: units.NodeID(index + 1), IsGateway: index >= voterCount, Address: fmt.Sprint(index),
			TicketKey: fmt.Sprint("key", index), Load: Load{IsServing: true, SiteCount: siteCount, Capacity: 18_000},
		})
	}
	return nodes
}

// runFlows moves sites for two minutes. Each node plans from loads that are a second old.
func runFlows(t *testing.T, nodes []NodeStatus) (siteCounts []int) {
	random, history := rand.New(rand.NewPCG(1, 1)), slices.Repeat([][]NodeStatus{slices.Clone(nodes)}, 10)
	for range 1200 {
		arrivalRates := map[string]float64{}
		for index := range nodes {
			for _, planned := range planFlows(history[0], nodes[index].Node) {
				count := min(int(planned.rate*TickInterval.Seconds()+random.Float64()), nodes[index].SiteCount)
				nodes[index].SiteCount -= count
				isDestination := func(n NodeStatus) bool { return n.Address == planned.address }
				nodes[slices.IndexFunc(nodes, isDestination)].SiteCount += count
				arrivalRates[planned.address] += planned.rate
				require.LessOrEqual(t, arrivalRates[planned.address], maxArrivalRate+0.001)
			}
		}
		history = append(history[1:], slices.Clone(nodes))
	}
	for _, node := range nodes {
		require.Empty(t, planFlows(nodes, node.Node), "node %d", node.Node)
		siteCounts = append(siteCounts, node.SiteCount)
	}
	return siteCounts
}

func TestSitesLeaveVotersAndSpreadOverGateways(t *testing.T) {
	counts := runFlows(t, createStatuses(12_400, 12_400, 12_400, 750, 750, 750, 17_000, 0))
	require.Equal(t, []int{0, 0, 0}, counts[:voterCount])
	require.InEpsilonSlice(t, slices.Repeat([]int{11_290}, 5), counts[voterCount:], 0.035)
}

func TestVotersKeepOnlyWhatGatewaysHaveNoRoomFor(t *testing.T) {
	nodes := createStatuses(9000, 0, 0, 0, 0)
	nodes[3].Capacity, nodes[4].Capacity = 1000, 5000
	require.InEpsilonSlice(t, []int{1100, 1100, 1100, 950, 4750}, runFlows(t, nodes), 0.05)
}

func TestLeaderKeepsOnlyWhatFollowersHaveNoRoomFor(t *testing.T) {
	nodes := createStatuses(3000, 3000, 3000, 0)
	nodes[0].IsLeader, nodes[3].Capacity = true, 1000
	counts := runFlows(t, nodes)
	require.Zero(t, counts[0])
	require.InEpsilonSlice(t, []int{4025, 4025, 950}, counts[1:], 0.05)

	nodes[1].Capacity, nodes[2].Capacity = 3000, 3000
	require.InEpsilonSlice(t, []int{2350, 2850, 2850, 950}, runFlows(t, nodes), 0.1)
}

func TestElectionMovesNoSiteWithoutAGateway(t *testing.T) {
	nodes := createStatuses(1000, 1000, 1000)
	nodes[0].IsLeader = true
	require.Empty(t, planFlows(nodes, 1))
}

func TestSitesAreSentOnlyToNodesThatCanAdmitThem(t *testing.T) {
	nodes := createStatuses(600, 0, 0, 0, 0, 0)
	nodes[3].IsServing, nodes[4].Address = false, ""
	nodes[5].IsBusy = true
	require.Empty(t, planFlows(nodes, 1))
	nodes[0].IsServing = false
	require.Len(t, planFlows(nodes, 1), 1, "a busy node is better than one that does not serve")
	nodes[0].IsServing, nodes[5].IsBusy = true, false
	require.Equal(t, []int{0, 0, 0, 0, 0, 600}, runFlows(t, nodes))
}

func TestSmallDifferenceMovesNoSite(t *testing.T) {
	require.Equal(t, []int{1360, 1330, 1310}, runFlows(t, createStatuses(1360, 1330, 1310)))
}

// testCluster holds the Balancer of each node, without sites.
type testCluster struct {
	t         *testing.T
	balancers []*Balancer
	now       units.Instant
	isCut     func(from, to units.NodeID) bool
	// pausedNodes run no tick.
	pausedNodes []units.NodeID
	// keyCount is the number of calls of Config.CreateResumptionKey.
	keyCount int64
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, isCut: func(_, _ units.NodeID) bool { return false }}
	for _, own := range createStatuses(0, 0, 0, 0, 0) {
		balancer := NewBalancer(Config{
			Own: own, Sessions: session.NewTable(session.Config{FlushOutput: func() {}}),
			Random: rand.New(rand.NewPCG(1, 1)),
			CreateResumptionKey: func() ResumptionKey {
				c.keyCount++
				return ResumptionKey{Secret: fmt.Sprint("secret", c.keyCount), CreatedUnixNano: c.keyCount}
			},
		})
		balancer.SetVoters([]units.NodeID{1, 2, 3}, nil)
		c.balancers = append(c.balancers, balancer)
	}
	c.runTicks(3)
	return c
}

// runTicks returns the lost nodes by observer, and all notices.
func (c *testCluster) runTicks(count int) (lost map[units.NodeID][]units.NodeID, notices []Notice) {
	lost = map[units.NodeID][]units.NodeID{}
	for _, balancer := range slices.Repeat(c.balancers, count) {
		from := balancer.config.Own.Node
		if slices.Contains(c.pausedNodes, from) {
			continue
		}
		output := balancer.RunTick(c.now, Load{})
		notices = append(notices, output.Notices...)
		if len(output.LostNodes) > 0 {
			lost[from] = append(lost[from], output.LostNodes...)
		}
		for _, to := range output.Receivers {
			var report Report
			require.NoError(c.t, codec.Decode(codec.Append(nil, output.Report.Code), report.Code))
			if !c.isCut(from, to) {
				c.balancers[to-1].HandleReport(c.now, from, report)
			}
		}
	}
	return lost, notices
}

func TestNodeIsLostOnlyIfAMajorityOfVotersMissesIt(t *testing.T) {
	for name, test := range map[string]struct {
		isCut    func(from, to units.NodeID) bool
		expected map[units.NodeID][]units.NodeID
	}{
		"one link": {func(from, to units.NodeID) bool { return from == 4 && to == 1 }, map[units.NodeID][]units.NodeID{}},
		"gateway": {func(from, to units.NodeID) bool { return from == 4 || to == 4 },
			map[units.NodeID][]units.NodeID{1: {4}, 2: {4}, 3: {4}, 5: {4}}},
		"voter": {func(from, to units.NodeID) bool { return from == 1 || to == 1 },
			map[units.NodeID][]units.NodeID{2: {1}, 3: {1}, 4: {1}, 5: {1}}},
	} {
		c := newTestCluster(t)
		c.isCut = test.isCut
		lost, _ := c.runTicks(silentTickCount - 1)
		require.Empty(t, lost, name)
		lost, _ = c.runTicks(30)
		require.Equal(t, test.expected, lost, name)
	}
}

func TestPausedVotersReportNoLoss(t *testing.T) {
	c := newTestCluster(t)
	c.pausedNodes = []units.NodeID{1, 2, 3}
	lost, _ := c.runTicks(30)
	require.Empty(t, lost)
	c.pausedNodes = nil
	lost, _ = c.runTicks(30)
	require.Empty(t, lost)
}

func TestRemovedVoterIsNoDestinationAndReceivesNoTicketKey(t *testing.T) {
	const removedVoter units.NodeID = 3
	c := newTestCluster(t)
	for _, balancer := range c.balancers {
		balancer.SetVoters([]units.NodeID{1, 2}, []units.NodeID{removedVoter})
	}
	c.runTicks(2 * silentTickCount)
	for _, balancer := range slices.Delete(c.balancers, 2, 3) {
		require.NotContains(t, balancer.RunTick(0, Load{}).Receivers, removedVoter)
		for _, status := range balancer.view.reachable {
			require.NotEqual(t, removedVoter, status.Node)
		}
	}
}

func TestOnlyAnIssuedTicketOfALostNodeIsReturned(t *testing.T) {
	c := newTestCluster(t)
	watcher, source := c.balancers[4], netip.MustParseAddrPort("192.0.2.1:4000")
	ticket := createTicket(&c.balancers[3].config.Own, 7)
	require.True(t, IsTicket(ticket))
	watcher.HandleTicket(ticket, source)
	watcher.HandleTicket(
		createTicket(&NodeStatus{Node: 4, TicketKey: "other"}, 7),
		netip.MustParseAddrPort("192.0.2.2:1"),
	)
	watcher.HandleTicket(createTicket(&c.balancers[0].config.Own, 8), source)
	_, notices := c.runTicks(10)
	require.Empty(t, notices)
	c.pausedNodes = []units.NodeID{4}
	_, notices = c.runTicks(30)
	require.Equal(t, slices.Repeat([]Notice{{source, [ticketSize]byte(ticket)}}, noticeCount), notices)
}

func TestWatchersAreSpreadAndStable(t *testing.T) {
	nodes, counts := createStatuses(make([]int, 15)...), map[units.NodeID]int{}
	for site := range units.SiteIndex(15_000) {
		selected := selectWatcher(nodes, site)
		counts[selected.Node]++
		if selected.Node != 1 {
			require.Same(t, selected, selectWatcher(nodes[1:], site))
		}
	}
	for _, node := range nodes {
		require.InDelta(t, 1000, counts[node.Node], 120)
	}
}

func FuzzReportAndTicket(f *testing.F) {
	nodes := createStatuses(1, 2, 3, 4)
	f.Add(codec.Append(nil, (&Report{Nodes: nodes}).Code), createTicket(&nodes[1], 1))
	f.Fuzz(func(t *testing.T, payload, packet []byte) {
		c := newTestCluster(t)
		var report Report
		if codec.Decode(payload, report.Code) == nil {
			c.balancers[1].HandleReport(c.now, 1, report)
			c.balancers[1].RunTick(0, Load{})
		}
		if IsTicket(packet) {
			c.balancers[1].HandleTicket(packet, netip.AddrPort{})
		}
	})
}

func TestVoterHasASurplusOnlyWhileAGatewayHasRoom(t *testing.T) {
	require.False(t, hasLargeSurplus(createStatuses(5000, 5000, 5000), 1))
	require.False(t, hasLargeSurplus(createStatuses(2000, 2000, 2000, 5000), 1))
	require.True(t, hasLargeSurplus(createStatuses(3000, 3000, 3000, 5000), 1))
	require.False(t, hasLargeSurplus(createStatuses(3000, 3000, 3000, 5000), 4))
	require.False(t, hasLargeSurplus(createStatuses(3000, 3000, 3000, 17_000), 1))
	nodes := createStatuses(10, 0, 0, 5000, 5000)
	nodes[3].IsBusy = true
	require.False(t, hasLargeSurplus(nodes, 1))
	nodes[4].IsBusy = true
	require.True(t, hasLargeSurplus(nodes, 1))
}

func TestOnlyAVoterWithManySitesBesideGatewaysIsLoaded(t *testing.T) {
	nodes := createStatuses(maxSurplus+1, maxSurplus, 0, 17_000)
	require.True(t, isLoadedVoter(&nodes[0], nodes))
	require.False(t, isLoadedVoter(&nodes[0], nodes[:voterCount]))
	require.False(t, isLoadedVoter(&nodes[1], nodes))
	require.False(t, isLoadedVoter(&nodes[3], nodes))
}

func TestGatewayNoticesCutFromOneVoterInEitherDirection(t *testing.T) {
	for _, link := range [][2]units.NodeID{{1, 4}, {4, 1}} {
		c := newTestCluster(t)
		gateway := c.balancers[3]
		c.runTicks(2 * unreachableTickCount)
		c.isCut = func(from, to units.NodeID) bool { return link == [2]units.NodeID{from, to} }
		c.runTicks(unreachableTickCount - 2)
		require.Empty(t, gateway.RunTick(0, Load{}).UnreachableVoters)
		c.runTicks(silentTickCount + 3)
		gateway.SetVoters([]units.NodeID{1, 2, 3, 5}, nil) // A new voter has had no time to answer.
		require.Equal(t, []units.NodeID{1}, gateway.RunTick(0, Load{}).UnreachableVoters)
		c.isCut = func(_, _ units.NodeID) bool { return false }
		c.runTicks(2)
		require.Empty(t, gateway.RunTick(0, Load{}).UnreachableVoters)
	}
}
