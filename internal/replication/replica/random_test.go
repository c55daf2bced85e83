package replica

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seeds", 300, "number of seeds for TestRandomFaults")

func (c *simulatedCluster) drawDuration(limits ...time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limits[c.random.IntN(len(limits))])))
}

// drawNetwork replaces the network with one that has random one-way cuts, a partition, loss, duplication and
// reordering.
func (c *simulatedCluster) drawNetwork() {
	var cutLinks, side uint64
	switch c.random.IntN(3) {
	case 0:
		cutLinks = c.random.Uint64()
		cutLinks &= c.random.Uint64()
	case 1:
		side = c.random.Uint64()
	}
	faultPercent := []int{0, 2, 10}[c.random.IntN(3)]
	c.getDelays = func(message Message) (delays []time.Duration) {
		if cutLinks>>((message.From*8+message.To)%64)&1 == 1 || side>>message.From&1 != side>>message.To&1 {
			return nil
		}
		if c.random.IntN(100) >= faultPercent {
			delays = append(delays, c.drawDuration(time.Millisecond, 20*time.Millisecond))
		}
		if c.random.IntN(100) < faultPercent {
			delays = append(delays, c.drawDuration(200*time.Millisecond, 3*time.Second))
		}
		return delays
	}
}

func (c *simulatedCluster) injectFault(node *simulatedNode) {
	other := c.nodes[c.random.IntN(len(c.nodes))]
	// R2 tolerates a minority of rolled-back disks at a time.
	rolledBackCount, toleratedCount := 1, 1
	for _, peer := range c.nodes {
		if peer.isRolledBack && peer != node {
			rolledBackCount++
		}
	}
	if c.hasFixedMembers {
		toleratedCount = len(c.nodes) / 2
	}
	mayRollBack := rolledBackCount <= toleratedCount
	switch c.random.IntN(12) {
	case 0:
		c.killNode(node)
		c.scheduleEvent(c.drawDuration(5*time.Second), func() { c.startNode(node) })
	case 1:
		c.reportNodeDown(node)
	case 2:
		c.startNode(node)
	case 3, 4, 5:
		if mayRollBack {
			// The last disk has an empty log under a current checkpoint.
			disks := []simulatedDisk{{}, node.backup, {checkpoint: node.disk.checkpoint}}
			c.restartWithDisk(node, disks[c.random.IntN(len(disks))])
		}
	case 6:
		node.backup = node.disk
	case 7:
		node.writeDelay = c.drawDuration(2*time.Millisecond, 20*time.Millisecond, 400*time.Millisecond)
		node.applyDelay = c.drawDuration(time.Millisecond, 100*time.Millisecond)
	case 8:
		c.runInput(node, func() { _ = node.replica.TransferLeadership(other.id) })
	default:
		c.drawNetwork()
	}
}

func runRandomFaults(t *testing.T, seed uint64, extraSteps ...func(*simulatedCluster)) *simulatedCluster {
	t.Helper()
	c := newSimulatedCluster(t, seed, 3+2*int(seed%2))
	c.hasFixedMembers = len(extraSteps) == 0
	for range 500 {
		c.runFor(c.drawDuration(3*time.Millisecond, 200*time.Millisecond))
		for _, node := range c.nodes {
			_ = c.proposeEntry(node) // Followers refuse.
		}
		for _, step := range extraSteps {
			step(c)
		}
		switch node := c.nodes[c.random.IntN(len(c.nodes))]; c.random.IntN(5) {
		case 0:
			c.injectFault(node)
		case 1:
			c.runInput(node, func() {
				node.disk.checkpoint = node.state
				node.replica.CompactLog(node.state.index)
			})
		default:
			c.requestRead(node)
		}
	}
	c.isolateNodes()
	c.runFor(8 * time.Second) // All nodes have restarted and all delayed messages have arrived.
	leader, _ := c.waitForConvergence(20 * time.Second)
	previousIndex := c.highestIndex
	require.NoError(t, c.proposeEntry(leader))
	c.runFor(2 * time.Second)
	for _, node := range c.listMemberNodes() {
		require.Greater(t, node.state.index, previousIndex, "node %d did not apply the final entry", node.id)
	}
	return c
}

// Replay one seed with: go test -run 'TestRandomFaults/seed=N$' -seeds N+1.
func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

// restartRandomProcess restarts a process without a reboot, often during a write or an election.
func restartRandomProcess(c *simulatedCluster) {
	node := c.nodes[c.random.IntN(len(c.nodes))]
	if node.replica != nil && c.random.IntN(8) == 0 {
		c.scheduleEvent(c.drawDuration(3*time.Millisecond, 200*time.Millisecond), func() { c.startProcess(node) })
	}
}

func TestRandomFaultsWithProcessRestarts(t *testing.T) {
	for seed := range *seedCount / 4 {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, restartRandomProcess)
		})
	}
}

func TestRandomFaultsAreReproducible(t *testing.T) {
	first, second := runRandomFaults(t, 1), runRandomFaults(t, 1)
	require.Equal(t, first.digests, second.digests)
	require.Equal(t, first.leaders, second.leaders)
	require.Greater(t, len(first.leaders), 5)
	require.Greater(t, len(first.digests), 50)
	require.Greater(t, first.readCount, 50)
	require.Positive(t, first.snapshotCount)
}
