package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
)

const timedStep = 20 * time.Millisecond

// timedNode is a node whose reports take delay in each direction, and which runs only while isPaused is nil or false.
type timedNode struct {
	*Balancer
	load     Load
	delay    time.Duration
	isPaused func(units.Instant) bool
	// isEarlierRelease removes the fields that a6bdb883 lacks from the node's reports.
	isEarlierRelease bool
	inbox            []timedReport
	tickAt           units.Instant
	health           Health
}

type timedReport struct {
	arrivesAt units.Instant
	report    Report
}

// timedCluster has three voters and then gateways, on virtual time.
type timedCluster struct {
	t     *testing.T
	now   units.Instant
	nodes []*timedNode
}

func newTimedCluster(t *testing.T, gatewayCount int) *timedCluster {
	c := &timedCluster{t: t, now: units.Instant(time.Hour)}
	for _, own := range createStatuses(make([]int, voterCount+gatewayCount)...) {
		sessions := session.NewTable(session.Config{FlushOutput: func() {}})
		sessions.SetServing(true)
		balancer := NewBalancer(Config{Own: own, Sessions: sessions, Random: rand.New(rand.NewPCG(1, 1))})
		balancer.SetVoters([]units.NodeID{1, 2, 3}, nil)
		c.nodes = append(c.nodes, &timedNode{Balancer: balancer, load: own.Load})
	}
	require.Empty(t, c.runFor(10*time.Second))
	return c
}

// runFor returns the nodes that were slow at any time.
func (c *timedCluster) runFor(duration time.Duration) (slow []units.NodeID) {
	for end := c.now.Add(duration); c.now < end; c.now = c.now.Add(timedStep) {
		for _, node := range c.nodes {
			if node.isPaused == nil || !node.isPaused(c.now) {
				c.runNode(node)
			}
			if node.health.IsSlow {
				slow = append(slow, node.config.Own.Node)
			}
		}
		slices.Sort(slow)
		slow = slices.Compact(slow)
	}
	return slow
}

func (c *timedCluster) runNode(node *timedNode) {
	node.inbox = slices.DeleteFunc(node.inbox, func(queued timedReport) bool {
		if queued.arrivesAt <= c.now {
			node.HandleReport(c.now, queued.report.Nodes[0].Node, queued.report)
		}
		return queued.arrivesAt <= c.now
	})
	if c.now < node.tickAt {
		return
	}
	output := node.RunTick(c.now, node.load)
	node.tickAt, node.health = c.now.Add(TickInterval), output.Health[node.config.Own.Node]
	for index := 0; node.isEarlierRelease && index < len(output.Report.Nodes); index++ {
		status := &output.Report.Nodes[index]
		status.Health, status.SentAt, status.HoldTime, node.health = Health{}, 0, 0, Health{}
	}
	for _, to := range output.Receivers {
		var report Report
		require.NoError(c.t, codec.Decode(codec.Append(nil, output.Report.Code), report.Code))
		receiver := c.nodes[to-1]
		receiver.inbox = append(receiver.inbox, timedReport{c.now.Add(node.delay + receiver.delay), report})
	}
}

// throttle makes a node run for 100 ms of each 800 ms, from offset.
func (n *timedNode) throttle(offset time.Duration) {
	n.isPaused = func(now units.Instant) bool {
		return time.Duration(now.Add(offset))%(800*time.Millisecond) >= 100*time.Millisecond
	}
}

func (n *timedNode) addDelay(time.Duration) { n.delay = 300 * time.Millisecond }

var slowdowns = map[string]func(*timedNode, time.Duration){
	"throttled": (*timedNode).throttle, "delayed": (*timedNode).addDelay,
}

func TestOnlyTheSlowNodeHandsOver(t *testing.T) {
	for name, slowDown := range slowdowns {
		for _, test := range []struct {
			gatewayCount int
			node         units.NodeID
		}{{0, 1}, {3, 2}, {1, 4}, {2, 5}, {3, 4}} {
			c := newTimedCluster(t, test.gatewayCount)
			slowDown(c.nodes[test.node-1], 0)
			require.Equal(t, []units.NodeID{test.node}, c.runFor(9*time.Second), "%s %+v", name, test)
			require.Equal(t, []units.NodeID{test.node}, c.runFor(minSlowTime+5*time.Second), "%s %+v", name, test)
			require.True(t, c.nodes[test.node-1].health.IsSlow, "%s %+v", name, test)
		}
	}
}

func TestEquallySlowNodesKeepTheirWork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, slowDown := range slowdowns {
		for _, firstIndex := range []int{0, voterCount} { // All nodes, or all gateways.
			for range 4 {
				c := newTimedCluster(t, 3)
				for _, node := range c.nodes[firstIndex:] {
					slowDown(node, time.Duration(random.IntN(40))*timedStep)
				}
				require.Empty(t, c.runFor(15*time.Second), "%s from index %d", name, firstIndex)
				for _, node := range c.nodes {
					node.delay, node.isPaused = 0, nil
				}
				require.Empty(t, c.runFor(12*time.Second), "no longer %s from index %d", name, firstIndex)
			}
		}
	}
}

func TestOnePauseIsNoSlowness(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 3 * time.Second, 20 * time.Second} {
		c := newTimedCluster(t, 2)
		end := c.now.Add(duration)
		c.nodes[0].isPaused = func(now units.Instant) bool { return now < end }
		require.Empty(t, c.runFor(40*time.Second), "pause of %v", duration)
	}
}

func TestSlowNodeKeepsItsWorkIfOthersCannotTakeIt(t *testing.T) {
	for name, prepare := range map[string]func(*timedCluster){
		"it is busy": func(c *timedCluster) { c.nodes[0].load.IsBusy = true },
		"the others have no room": func(c *timedCluster) {
			c.nodes[1].load.Capacity, c.nodes[2].load.Capacity = 0, 0
		},
		"the others do not measure": func(c *timedCluster) {
			c.nodes[1].isEarlierRelease, c.nodes[2].isEarlierRelease = true, true
		},
	} {
		c := newTimedCluster(t, 0)
		prepare(c)
		c.nodes[0].addDelay(0)
		require.Empty(t, c.runFor(30*time.Second), name)
	}
}

func TestSlowNodeReturnsAtOnceIfTheOthersStopServing(t *testing.T) {
	c := newTimedCluster(t, 0)
	c.nodes[0].addDelay(0)
	require.NotEmpty(t, c.runFor(9*time.Second))
	c.nodes[1].config.Sessions.SetServing(false)
	c.nodes[2].config.Sessions.SetServing(false)
	c.runFor(time.Second)
	require.False(t, c.nodes[0].health.IsSlow)
}

func TestNodeThatItsWorkMakesSlowReturnsEverLessOften(t *testing.T) {
	c := newTimedCluster(t, 2)
	node := c.nodes[3]
	for _, expected := range []time.Duration{minSlowTime, 2 * minSlowTime, 4 * minSlowTime} {
		node.addDelay(0)
		for !node.health.IsSlow {
			require.Less(t, c.now.Sub(units.Instant(time.Hour)), 10*time.Minute)
			c.runFor(TickInterval)
		}
		node.delay = 0
		c.runFor(expected - time.Second)
		require.True(t, node.health.IsSlow)
		c.runFor(2 * time.Second)
		require.False(t, node.health.IsSlow)
	}
}
