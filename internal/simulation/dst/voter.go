package dst

import (
	"bytes"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// retainedLogBytes is small, so that a short outage needs a snapshot.
const retainedLogBytes = 4 << 10

// checkpoint is an encoded fleet.State. The zero value is the state of a new cluster.
type checkpoint struct {
	index uint64
	data  []byte
}

type voterDisk struct {
	log        replica.Disk
	checkpoint checkpoint
}

// voter is the machine of a center node.
type voter struct {
	host
	id units.NodeID
	// isGateway marks a machine that has no vote, and uses none of the fields about disks.
	isGateway    bool
	disk, backup voterDisk
	// witness outlives a process and a rollback of the disk, but not a power loss.
	witness replica.Witness
	// highestSavedIndex is the highest index that any write has made durable. A rollback does not lower it.
	highestSavedIndex uint64
	// isRolledBack is true from the loss of disk contents until the node has caught up.
	isRolledBack bool
	// Writes and applies take up to maxWriteDelay and maxApplyDelay before slowUntil.
	slowUntil units.Instant
	// delayedUntil is the end of the last write or apply that began before slowUntil.
	delayedUntil                 units.Instant
	maxWriteDelay, maxApplyDelay time.Duration
	// node is the newest process, which may have stopped.
	node *node
}

func (v *voter) saveWrite(write replica.Write) {
	v.disk.log = v.disk.log.ApplyWrite(write)
	for _, entry := range write.Entries {
		v.highestSavedIndex = max(v.highestSavedIndex, entry.GetIndex())
	}
}

// startConsensus loads the disk, as consensus.Open does.
func (n *node) startConsensus() {
	if n.disk.checkpoint.index != 0 {
		n.restoreCheckpoint(n.disk.checkpoint)
	}
	config := replica.Config{
		ID:               n.id,
		Members:          n.sim.members,
		Random:           rand.New(rand.NewPCG(n.sim.random.Uint64(), 0)),
		RetainedLogBytes: retainedLogBytes,
	}
	config.Witness = n.witness
	var err error
	n.consensus, err = replica.New(config, n.disk.log, n.disk.checkpoint.index, n.readClock())
	requireNoError(err)
	n.consensus.SetAdaptiveTimeout(true)
	n.consensus.SetSlowTakeover(n.sim.profile.HasLargeFleetRules)
	if n.consensus.GetWitness() != (replica.Witness{}) {
		n.sim.recordEvent("start with a witness", "node %d", n.id)
	}
	n.runConsensus(func() {})
}

// runConsensus passes one input to the Raft replica and dispatches its outputs, as consensus.Group does.
func (n *node) runConsensus(input func()) {
	n.consensus.AdvanceTime(n.readClock())
	input()
	for _, message := range n.consensus.TakeMessages() {
		n.sendConsensusMessage(
			message,
			func(receiver *node, message replica.Message) { receiver.consensus.Receive(message) },
		)
	}
	if write, exists := n.consensus.TakeWrite(); exists {
		// A crash between the two events leaves a durable write that was never acknowledged.
		delay := n.drawDelay(2*time.Millisecond, n.maxWriteDelay)
		n.sim.scheduleAfter(n.process, delay/2, func() { n.saveWrite(write) })
		n.sim.scheduleAfter(n.process, delay, func() { n.runConsensus(n.consensus.CompleteWrite) })
	}
	n.witness = n.consensus.GetWitness()
	if n.consensus.HasTasks() && n.taskTimer.dueAt == 0 {
		n.taskTimer.requestCallAfter(n.drawDelay(200*time.Microsecond, n.maxApplyDelay))
	}
	n.consensusTimer.requestCallAt(max(n.convertToTrue(n.consensus.GetDeadline()), n.sim.now+1))
}

func (n *node) drawDelay(normalLimit, slowLimit time.Duration) time.Duration {
	if n.sim.now < n.slowUntil {
		delay := n.sim.drawDuration(slowLimit)
		n.delayedUntil = max(n.delayedUntil, n.sim.now.Add(delay))
		return delay
	}
	return n.sim.drawDuration(normalLimit)
}

func (n *node) sendConsensusMessage(message replica.Message, receive func(*node, replica.Message)) bool {
	receiver := n.sim.voters[message.To-1].node
	return !receiver.isStopped && n.sim.sendDatagram(&n.host, &receiver.host, receiver.process, func() {
		if n.isStopped && message.Raft.GetType() == raftpb.MsgHeartbeat &&
			message.Raft.GetTerm() == receiver.status.Term && n.sim.findLeader() == nil {
			n.sim.electionDelayedUntil = n.sim.now.Add(replica.LeaderTimeout)
		}
		delivered := message
		if kind := message.Raft.GetType(); kind == raftpb.MsgSnap || kind == raftpb.MsgReadIndex {
			delivered.Raft = proto.CloneOf(message.Raft) // The receiver modifies these two kinds.
		}
		receiver.runConsensus(func() { receive(receiver, delivered) })
	})
}

func (n *node) runTasks() {
	for _, task := range n.consensus.TakeTasks() {
		n.applyEntries(task.Entries)
		if task.SendSnapshot != nil {
			n.sendSnapshot(*task.SendSnapshot)
		}
		if task.Notification != nil {
			n.handleStatus(task.Notification.Status)
			n.completeReads(task.Notification.ReadSequence)
		}
		n.consensus.CompleteTask(task)
	}
	if n.getAppliedIndex() >= n.disk.checkpoint.index+n.sim.checkpointEntryCount {
		n.disk.checkpoint = n.encodeCheckpoint()
		n.consensus.CompactLog(n.disk.checkpoint.index)
	}
}

func (n *node) getAppliedIndex() uint64 {
	return max(n.control.State.Version.Index, replica.InitialIndex)
}

func (n *node) encodeCheckpoint() checkpoint {
	var buffer bytes.Buffer
	requireNoError(n.control.State.WriteSnapshot(&buffer))
	return checkpoint{index: n.getAppliedIndex(), data: buffer.Bytes()}
}

func (n *node) restoreCheckpoint(saved checkpoint) {
	state, err := fleet.ReadSnapshot(bytes.NewReader(saved.data))
	requireNoError(err)
	n.disk.checkpoint = saved
	n.control.Restore(state, n.readClock())
	n.control.Publisher.RestoreState(state)
}

func (n *node) sendSnapshot(message replica.Message) {
	snapshot := n.encodeCheckpoint()
	isSent := n.sendConsensusMessage(message, func(receiver *node, message replica.Message) {
		if snapshot.index > receiver.getAppliedIndex() {
			n.sim.recordEvent("snapshot restored", "node %d, index %d", receiver.id, snapshot.index)
			receiver.restoreCheckpoint(snapshot)
		}
		receiver.consensus.ReceiveSnapshot(message)
	})
	n.sim.scheduleAfter(n.process, 100*time.Millisecond, func() {
		n.runConsensus(func() { n.consensus.ReportSnapshot(message.To, isSent) })
	})
}
