// Package replica is the deterministic core of one Raft voter: rules R1 and R2, election timing,
// linearizable reads and log compaction. It has no goroutine, clock or I/O.
//
// A driver calls AdvanceTime before every other input and no later than GetDeadline. After an input
// it collects three independent outputs: TakeMessages for the network, TakeWrite for the disk and
// TakeTasks for the state machine. It stores GetWitness before it acts on any of them.
package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// MaxEntrySize is the largest proposal in bytes.
const MaxEntrySize = 16 << 20

// Flow control limits. Together with diskStallTimeout they bound the write and task queues.
const (
	maxAppendBytes      = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 8 << 20
	maxApplyingBytes    = 8 << 20
	maxUnappliedReads   = 64
	// maxProposedBytes limits the leader's unapplied proposals; Propose refuses more.
	maxProposedBytes = 64 << 20
	// maxUnappliedEntries limits a follower's committed but unapplied entries; it drops further appends.
	maxUnappliedEntries = 1 << 14
)

// Errors of Propose. After each of them the proposal is certain not to be applied.
var (
	ErrNotLeader  = errors.New("node is not the leader of the requested term")
	ErrOverloaded = errors.New("too many proposals are waiting to be applied")
)

// Config holds the parameters of a Replica.
type Config struct {
	ID units.NodeID
	// Members are the voters to recover from if the disk is empty. Otherwise the disk's list is used.
	Members []Member
	// Random must produce a different sequence at each start: it generates request nonces.
	Random *rand.Rand
	// RetainedLogBytes is the size of the log suffix that compaction keeps for lagging followers.
	RetainedLogBytes int
	// ResidentLogBytes, unless zero, limits the saved and applied entries that keep their data in memory.
	// In each message, the driver must then replace every entry for which IsEvicted is true from its disk.
	ResidentLogBytes int
	// Witness is the last result of GetWitness in the previous process, or zero if that is lost.
	Witness Witness
	// HasConstraints makes a leader wait for SetConstraints before it promotes or removes a member.
	HasConstraints bool
}

// Replica is one voter from one start to the next. It is not safe for concurrent use.
type Replica struct {
	config Config
	node   *raft.RawNode
	now    units.Instant

	// membership is the result of GetMembership. voters are those of the library's configuration.
	membership  Membership
	voters      []Member
	constraints Constraints
	// reconfiguringTerm is the term of this replica's uncommitted membership proposal, or zero. The
	// library also discards such a proposal until the entry at reconfigurationBarrier is applied.
	reconfiguringTerm, reconfigurationBarrier uint64
	// heartbeatAt is the arrival time of the last heartbeat, even a dropped one.
	heartbeatAt units.Instant
	// lastProbes holds the last large probe to each follower.
	lastProbes map[uint64]probe

	log      durableLog
	diskLag  diskLag
	recovery recoveryState
	peerWait peerWait
	fences   FenceTable
	election electionState
	reads    readState

	commitTimer commitTimer

	// applying is the last entry that was queued as a Task; appliedIndex, the last one completed.
	applying     Position
	appliedIndex uint64
	// restoredIndex is the index of the last checkpoint or snapshot that the state machine loaded.
	restoredIndex uint64
	// transferIndexes holds the index of each follower's snapshot until ReportSnapshot. See updateBacklog.
	transferIndexes map[units.NodeID]uint64
	backlogBytes    int

	notification Notification
	tasks        []Task
	messages     []Message
}

// New starts a replica from its disk, which may be current, old or empty. stateIndex is the index
// of the state machine's loaded state; disk.CanReplayFrom(stateIndex) must be true.
func New(config Config, disk Disk, stateIndex uint64, now units.Instant) (*Replica, error) {
	if !disk.CanReplayFrom(stateIndex) {
		return nil, fmt.Errorf("state index %d precedes log base %d", stateIndex, GetSnapshotPosition(disk.Base).Index)
	}
	r := &Replica{config: config, membership: Membership{Members: config.Members}, now: now, restoredIndex: stateIndex}
	r.transferIndexes = map[units.NodeID]uint64{}
	if err := r.loadDisk(disk, stateIndex); err != nil {
		return nil, err
	}
	if FindMember(r.membership.Members, config.ID) == nil && !r.membership.IsRemoved(config.ID) {
		return nil, fmt.Errorf("node %d is not one of the voters %v", config.ID, r.voters)
	}
	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(config.ID),
		HeartbeatTick:             1,
		ElectionTick:              checkQuorumTicks,
		Storage:                   raftStorage{r.log.memory, r},
		Applied:                   r.appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxProposedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return nil, err
	}
	r.election.lastMessageAt = map[units.NodeID]units.Instant{}
	r.lastProbes = map[uint64]probe{}
	r.reads.nonce = config.Random.Uint64()
	r.startRecovery()
	if config.Witness.provesCurrent(r.log.saved) {
		r.loadWitness(config.Witness)
	}
	r.AdvanceTime(now)
	return r, nil
}

// Receive handles a message from another voter. Messages may be lost, repeated or reordered.
func (r *Replica) Receive(message Message) {
	if message.Raft.GetType() == raftpb.MsgHeartbeat {
		r.heartbeatAt = r.now
	}
	if FindMember(r.membership.Members, message.From) == nil && !r.membership.IsRemoved(message.From) {
		r.recovery.unknownSender = message.From
	}
	switch {
	case message.From == r.config.ID || r.isDiskStalled():
		return
	case r.membership.IsRemoved(message.From):
		if message.Kind != KindTermResponse {
			r.sendRecoveryResponse(Message{From: message.From}, KindTermResponse) // Informs the sender of its removal.
		}
	case !r.AcceptsSender(message.From):
		return
	case message.Kind == KindRaft:
		r.receiveRaftMessage(message.From, message.Raft)
	default:
		r.receiveRecoveryMessage(message)
	}
	r.processReady()
}

// AcceptsSender reports whether the messages of a node may affect this replica.
// A replica with a quorum learns of each new member from its leader. One without cannot tell an unknown node from a
// member that was added after the end of its log, and which it may need as its leader.
func (r *Replica) AcceptsSender(sender units.NodeID) bool {
	isMember := func(membership Membership) bool { return FindMember(membership.Members, sender) != nil }
	return !r.membership.IsRemoved(sender) && (isMember(r.membership) || sender == r.election.leader ||
		!r.hasQuorum() || slices.ContainsFunc(r.listMemberships(), isMember))
}

// ReceiveSnapshot handles the message of a Task.SendSnapshot. The state machine must already
// durably contain the snapshot's index; a snapshot is committed state, so restoring it is always safe.
func (r *Replica) ReceiveSnapshot(message Message) {
	r.restoredIndex = max(r.restoredIndex, GetSnapshotPosition(message.Raft.GetSnapshot()).Index)
	r.raiseTerm(message.Raft.GetTerm())
	r.processReady()
	if message.From == r.election.leader {
		// The sender may have been re-elected during a long transfer. Its log still contains the snapshot.
		message.Raft.Term = new(r.getTerm())
	}
	r.Receive(message)
}

func (r *Replica) receiveRaftMessage(from units.NodeID, message *raftpb.Message) {
	if !r.recovery.allowsMessage(message) {
		return
	}
	if r.provesLostEntries(message) {
		r.abandonLeader()
		r.startRecovery()
		return
	}
	kind := message.GetType()
	if kind == raftpb.MsgApp && r.node.BasicStatus().GetCommit() > r.appliedIndex+maxUnappliedEntries {
		return
	}
	if kind == raftpb.MsgApp {
		r.skipCommittedEntries(message)
	}
	if r.holdPreVote(message) {
		return
	}
	if kind == raftpb.MsgVote && message.GetTerm() < r.getTerm() {
		// The library ignores an outdated vote request, and answers an outdated pre-vote request with its term.
		message = &raftpb.Message{
			Type: raftpb.MsgPreVote.Enum(),
			From: message.From,
			To:   message.To,
			Term: message.Term,
		}
	}
	if kind == raftpb.MsgPreVote {
		// R2: a vote in term t implies that a majority has persisted at least t-1.
		r.raiseTerm(message.GetTerm() - 1)
	}
	if err := r.node.Step(message); err != nil {
		return // A response to an earlier process, received while the empty disk lists no voters.
	}
	r.recordContact(from, message)
}

// Propose appends data to the log if this replica leads term. The entry is then applied unless
// the term or the leader changes.
func (r *Replica) Propose(term uint64, data []byte) error {
	if len(data) > MaxEntrySize {
		return fmt.Errorf("entry size %d exceeds the limit of %d bytes", len(data), MaxEntrySize)
	}
	if !r.canPropose(term) {
		return ErrNotLeader
	}
	if len(r.voters) == 2 && (r.reconfiguringTerm == term || r.applying.Term != term) {
		// A promoted learner forms a majority with one voter. Vote floors ignore it until it knows of its promotion,
		// so each later entry must arrive with that commit index.
		return ErrOverloaded
	}
	if err := r.node.Propose(data); err != nil {
		return ErrOverloaded
	}
	r.processReady()
	r.commitTimer.recordProposal(r.log.getLastPosition(), r.now)
	return nil
}

func (r *Replica) canPropose(term uint64) bool {
	state := r.node.BasicStatus()
	return state.RaftState == raft.StateLeader && state.GetTerm() == term && state.LeadTransferee == raft.None
}

// TransferLeadership asks target to take over. The leader refuses proposals until it has, or for
// checkQuorumTicks heartbeat intervals.
func (r *Replica) TransferLeadership(target units.NodeID) error {
	if FindMember(r.voters, target) == nil {
		return fmt.Errorf("target node %d is not one of the voters %v", target, r.voters)
	}
	if !r.isLeading() {
		return ErrNotLeader
	}
	r.node.TransferLeader(uint64(target))
	r.processReady()
	return nil
}

// TakeMessages returns the messages to send. None of them depends on an incomplete Write.
func (r *Replica) TakeMessages() []Message {
	messages := r.messages
	r.messages = nil
	return messages
}

// processReady moves all of the library's pending output into the three output queues.
func (r *Replica) processReady() {
	for {
		r.observeElection()
		r.sendReadRequest()
		// A change of leader is queued before the entries that the new leader has committed.
		r.queueNotification()
		if !r.node.HasReady() {
			return
		}
		ready := r.node.Ready()
		for _, message := range ready.Messages {
			r.routeMessage(message)
		}
		r.confirmReads(ready.ReadStates)
	}
}

func (r *Replica) routeMessage(message *raftpb.Message) {
	switch to := message.GetTo(); to {
	case raft.LocalAppendThread:
		r.queueAppend(message)
	case raft.LocalApplyThread:
		previousTerm := r.applying.Term
		r.applying = getEntryPosition(message.Entries[len(message.Entries)-1])
		r.commitTimer.recordCommit(r.applying, r.now)
		r.tasks = append(r.tasks, Task{Entries: message.Entries, responses: message.Responses})
		r.applyConfChanges(message.Entries, previousTerm) // It can request a snapshot at r.applying.
	case uint64(r.config.ID):
		// A removed replica is unknown to its own library.
		if err := r.node.Step(message); !errors.Is(err, raft.ErrStepPeerNotFound) {
			requireNoError(err)
		}
	default:
		if message.GetFrom() != uint64(r.config.ID) {
			return // The library forwards another voter's read to the new leader. That voter retries by itself.
		}
		r.trimRepeatedProbe(message)
		outgoing := Message{From: r.config.ID, To: units.NodeID(to), Kind: KindRaft, Raft: message}
		if message.GetType() == raftpb.MsgSnap {
			// The driver continues a running transfer.
			r.transferIndexes[outgoing.To] = cmp.Or(
				r.transferIndexes[outgoing.To],
				GetSnapshotPosition(message.Snapshot).Index,
			)
			r.tasks = append(r.tasks, Task{SendSnapshot: new(outgoing)})
		} else {
			r.messages = append(r.messages, outgoing)
			r.recordVoteRequest(outgoing)
		}
	}
}

// requireNoError panics on a library error that only a defect in this package can cause.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
