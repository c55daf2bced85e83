package replica

import (
	"cmp"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/protocol/units"
)

var digestTable = crc64.MakeTable(crc64.ISO)

// simulatedState is a state machine: the digest of all entries up to index.
type simulatedState struct {
	index, digest uint64
}

type simulatedDisk struct {
	log        Disk
	checkpoint simulatedState
}

type simulatedNode struct {
	id           units.NodeID
	disk, backup simulatedDisk
	// witness outlives a process, but not a reboot.
	witness Witness
	// isRolledBack is true from a restart with an old or empty disk until recovery is complete.
	isRolledBack           bool
	writeDelay, applyDelay time.Duration
	writeCount             int

	// The fields below belong to one process. replica is nil while the node is down.
	replica    *Replica
	state      simulatedState
	status     Status
	isApplying bool
	timerAt    units.Instant
	// indexAtStart and reads hold the highest index applied anywhere at the start and at each read.
	indexAtStart uint64
	reads        []confirmedRead
}

type simulatedEvent struct {
	at  units.Instant
	run func()
}

// simulatedCluster runs replicas on virtual time and checks safety at every step.
type simulatedCluster struct {
	t       *testing.T
	random  *rand.Rand
	now     units.Instant
	events  []simulatedEvent
	members []Member
	nodes   []*simulatedNode
	// membership is the newest one that any node has known to be committed.
	membership Membership
	// hasFixedMembers is false if a test may change the number of voters.
	hasFixedMembers bool
	// hasConstraints is Config.HasConstraints of the next processes.
	hasConstraints bool

	// getDelays returns one delay for each delivery of a message: none for loss, several for duplication.
	getDelays func(Message) []time.Duration
	// holdSnapshot, if set, receives each snapshot, whose transfer then never ends.
	holdSnapshot func(Message)

	digests       map[uint64]uint64
	leaders       map[uint64]units.NodeID
	highestIndex  uint64
	readCount     int
	snapshotCount int
}

func newSimulatedCluster(t *testing.T, seed uint64, voterCount int) *simulatedCluster {
	t.Helper()
	c := &simulatedCluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1,
		digests: map[uint64]uint64{}, leaders: map[uint64]units.NodeID{}}
	c.isolateNodes()
	for i := range voterCount {
		id := units.NodeID(i + 1)
		c.members = append(c.members, Member{ID: id, Address: fmt.Sprintf("node-%d:7000", id)})
		c.nodes = append(c.nodes, &simulatedNode{id: id, writeDelay: time.Millisecond})
	}
	write, err := NewInitialWrite(c.members)
	require.NoError(t, err)
	for _, node := range c.nodes {
		node.disk.log = Disk{}.ApplyWrite(write)
		node.backup = node.disk
		c.startNode(node)
	}
	return c
}

// dropMessages replaces the network with one that delivers all other messages in 1 ms.
func (c *simulatedCluster) dropMessages(isDropped func(Message) bool) {
	c.getDelays = func(message Message) []time.Duration {
		if isDropped(message) {
			return nil
		}
		return []time.Duration{time.Millisecond}
	}
}

// isolateNodes separates side from the other nodes. An empty side restores the network.
func (c *simulatedCluster) isolateNodes(side ...*simulatedNode) {
	c.dropMessages(func(message Message) bool {
		return slices.Contains(side, c.nodes[message.From-1]) != slices.Contains(side, c.nodes[message.To-1])
	})
}

func (c *simulatedCluster) reportNodeDown(node *simulatedNode) {
	for _, peer := range c.nodes {
		if peer != node {
			c.runInput(peer, func() { peer.replica.ReportPeerDown(node.id) })
		}
	}
}

func (c *simulatedCluster) killNode(node *simulatedNode) {
	node.replica = nil
	c.reportNodeDown(node)
}

// startNode boots the node's host, which loses the witness, and starts a process.
func (c *simulatedCluster) startNode(node *simulatedNode) {
	node.witness = Witness{}
	c.startProcess(node)
}

// startProcess starts a new process, and kills the previous one if it is running.
func (c *simulatedCluster) startProcess(node *simulatedNode) {
	config := Config{
		ID:               node.id,
		Members:          c.members,
		Random:           rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		RetainedLogBytes: 1000,
	}
	config.Witness, config.HasConstraints = node.witness, c.hasConstraints
	replica, err := New(config, node.disk.log, node.disk.checkpoint.index, c.now)
	require.NoError(c.t, err)
	node.replica, node.state, node.indexAtStart = replica, node.disk.checkpoint, c.highestIndex
	node.status, node.isApplying, node.timerAt, node.reads = Status{}, false, 0, nil
	c.runInput(node, func() {})
}

func (c *simulatedCluster) restartWithDisk(node *simulatedNode, disk simulatedDisk) {
	node.disk, node.isRolledBack = disk, true
	c.startProcess(node)
}

func (c *simulatedCluster) scheduleEvent(delay time.Duration, run func()) {
	at := c.now.Add(delay)
	index, _ := slices.BinarySearchFunc(
		c.events,
		at+1,
		func(event simulatedEvent, t units.Instant) int { return cmp.Compare(event.at, t) },
	)
	c.events = slices.Insert(c.events, index, simulatedEvent{at, run})
}

// scheduleInput runs input after delay, unless the node's process has ended by then.
func (c *simulatedCluster) scheduleInput(node *simulatedNode, delay time.Duration, input func()) {
	process := node.replica
	c.scheduleEvent(delay, func() {
		if node.replica == process {
			c.runInput(node, input)
		}
	})
}

// runUntil returns the virtual time until condition was true, or timeout.
func (c *simulatedCluster) runUntil(timeout time.Duration, condition func() bool) time.Duration {
	start := c.now
	for !condition() {
		if len(c.events) == 0 || c.events[0].at > start.Add(timeout) {
			c.now = start.Add(timeout)
			break
		}
		event := c.events[0]
		c.now, c.events = event.at, c.events[1:]
		event.run()
	}
	return c.now.Sub(start)
}

func (c *simulatedCluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

// runInput is the driver: it passes one input to a running replica and schedules the outputs.
func (c *simulatedCluster) runInput(node *simulatedNode, input func()) {
	replica := node.replica
	if replica == nil {
		return
	}
	replica.AdvanceTime(c.now)
	input()
	if replica.membership.Index > c.membership.Index {
		c.membership = replica.membership
	}
	node.isRolledBack = node.isRolledBack && !replica.recovery.isComplete
	if term := replica.getTerm(); replica.isLeading() {
		c.leaders[term] = cmp.Or(c.leaders[term], node.id)
		if c.leaders[term] != node.id {
			c.t.Fatalf("nodes %d and %d both lead term %d", c.leaders[term], node.id, term)
		}
	}
	for _, message := range replica.TakeMessages() {
		c.sendMessage(message, func(receiver *simulatedNode, message Message) { receiver.replica.Receive(message) })
	}
	if write, exists := replica.TakeWrite(); exists {
		// A crash between the two steps leaves a durable write that was never acknowledged.
		c.scheduleInput(node, node.writeDelay/2, func() { node.disk.log = node.disk.log.ApplyWrite(write) })
		c.scheduleInput(node, node.writeDelay, replica.CompleteWrite)
		node.writeCount++
	}
	node.witness = replica.GetWitness()
	if !node.isApplying && replica.HasTasks() {
		tasks := replica.TakeTasks()
		node.isApplying = true
		c.scheduleInput(node, node.applyDelay, func() {
			for _, task := range tasks {
				c.runTask(node, task)
			}
			node.isApplying = false
		})
	}
	if deadline := max(replica.GetDeadline(), c.now+1); node.timerAt <= c.now || deadline < node.timerAt {
		node.timerAt = deadline
		c.scheduleInput(node, deadline.Sub(c.now), func() {})
	}
}

func (c *simulatedCluster) sendMessage(message Message, receive func(*simulatedNode, Message)) (isDelivered bool) {
	receiver, delays := c.nodes[message.To-1], c.getDelays(message)
	for _, delay := range delays {
		c.scheduleEvent(delay, func() {
			c.runInput(receiver, func() {
				message.Raft = proto.CloneOf(message.Raft)
				receive(receiver, message)
			})
		})
	}
	return len(delays) > 0
}

func (c *simulatedCluster) runTask(node *simulatedNode, task Task) {
	for _, entry := range task.Entries {
		index := entry.GetIndex()
		if index <= node.state.index {
			continue
		}
		digest := crc64.Update(node.state.digest+entry.GetTerm(), digestTable, entry.Data)
		c.digests[index] = cmp.Or(c.digests[index], digest)
		if index != max(node.state.index, InitialIndex)+1 || c.digests[index] != digest {
			c.t.Fatalf(
				"node %d applied index %d after %d with digest %x, expected %x",
				node.id,
				index,
				node.state.index,
				digest,
				c.digests[index],
			)
		}
		node.state, c.highestIndex = simulatedState{index, digest}, max(c.highestIndex, index)
	}
	if task.SendSnapshot != nil {
		c.sendSnapshot(node, *task.SendSnapshot)
	}
	if task.Notification != nil {
		c.checkNotification(node, *task.Notification)
	}
	node.replica.CompleteTask(task)
}

func (c *simulatedCluster) sendSnapshot(node *simulatedNode, message Message) {
	if c.holdSnapshot != nil {
		c.holdSnapshot(message)
		return
	}
	state := node.state
	require.Equal(c.t, max(state.index, InitialIndex), GetSnapshotPosition(message.Raft.Snapshot).Index)
	isDelivered := c.sendMessage(message, func(receiver *simulatedNode, message Message) {
		if state.index > receiver.disk.checkpoint.index {
			receiver.disk.checkpoint = state
		}
		if state.index > receiver.state.index {
			receiver.state = state
			c.snapshotCount++
		}
		receiver.replica.ReceiveSnapshot(message)
	})
	c.scheduleInput(node, 20*time.Millisecond, func() { node.replica.ReportSnapshot(message.To, isDelivered) })
}

func (c *simulatedCluster) checkNotification(node *simulatedNode, notification Notification) {
	node.status = notification.Status
	if node.status.CaughtUp {
		require.GreaterOrEqual(c.t, node.state.index, node.indexAtStart, "node %d reports CaughtUp", node.id)
	}
	for len(node.reads) > 0 && node.reads[0].sequence <= notification.ReadSequence {
		require.GreaterOrEqual(c.t, node.state.index, node.reads[0].index, "node %d served a stale read", node.id)
		node.reads = node.reads[1:]
		c.readCount++
	}
}

func (c *simulatedCluster) proposeEntry(node *simulatedNode) (err error) {
	c.runInput(node, func() { err = node.replica.Propose(node.status.Term, fmt.Append(nil, c.random.Uint64())) })
	return err
}

func (c *simulatedCluster) requestRead(node *simulatedNode) {
	c.runInput(
		node,
		func() { node.reads = append(node.reads, confirmedRead{node.replica.RequestRead(), c.highestIndex}) },
	)
}

func (c *simulatedCluster) listMemberNodes() (nodes []*simulatedNode) {
	for _, member := range c.membership.Members {
		nodes = append(nodes, c.nodes[member.ID-1])
	}
	return nodes
}

// waitForLeader waits for a leader of a term above previousTerm.
func (c *simulatedCluster) waitForLeader(
	previousTerm uint64,
	timeout time.Duration,
) (leader *simulatedNode, followers []*simulatedNode) {
	c.t.Helper()
	index := -1
	c.runUntil(timeout, func() bool {
		index = slices.IndexFunc(c.nodes, func(node *simulatedNode) bool {
			return node.replica != nil && node.status.IsLeader && node.status.Term > previousTerm
		})
		return index >= 0
	})
	require.GreaterOrEqual(c.t, index, 0, "no leader of a term above %d within %v", previousTerm, timeout)
	return c.nodes[index], slices.Delete(slices.Clone(c.nodes), index, index+1)
}

// waitForConvergence waits until all nodes follow one leader, have applied every entry and have no pending read.
func (c *simulatedCluster) waitForConvergence(
	timeout time.Duration,
) (leader *simulatedNode, followers []*simulatedNode) {
	c.t.Helper()
	elapsed := c.runUntil(timeout, func() bool {
		members := c.listMemberNodes()
		return !slices.ContainsFunc(members, func(node *simulatedNode) bool {
			return !node.status.CaughtUp || node.status.Leader == 0 ||
				node.status.Term != members[0].replica.getTerm() ||
				node.state.index != c.highestIndex ||
				len(node.reads) > 0 ||
				!node.replica.recovery.isComplete
		})
	})
	if elapsed == timeout {
		c.t.Logf("membership: %+v", c.membership)
		for _, node := range c.listMemberNodes() {
			c.t.Logf("node %d: %+v, state %d, log %+v, recovery %+v", node.id, node.status, node.state.index,
				node.replica.log.getLastPosition(), node.replica.recovery)
		}
		c.t.Fatalf("the cluster did not converge on index %d within %v", c.highestIndex, timeout)
	}
	return c.waitForLeader(0, timeout)
}
