package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/latency"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/logstore"
	"zephra.example/zephra/internal/replication/replica"
	"zephra.example/zephra/internal/replication/witness"
)

// Group is one voter of a replicated state machine. Its methods are safe for concurrent use.
//
// Each input runs the replica on the caller's goroutine, under a mutex and without disk I/O. One goroutine
// writes the log and another runs the state machine.
type Group struct {
	*lifecycle
	config       Config
	applier      *applier
	readSequence watchedValue[uint64]
	// writeSignal and taskSignal have capacity 1; a signal that finds them full is redundant.
	writeSignal, taskSignal chan struct{}
	closeStore              func() error
	diskAppends             chan replica.Message
	syncMeter               latency.Meter
	// readMutex lets one read at a time wait for mutex, so that a burst of reads delays no heartbeat.
	readMutex sync.Mutex

	// mutex protects the fields below.
	mutex   sync.Mutex
	replica *replica.Replica
	witness *witness.File
	timer   *time.Timer
	// diskAppendCounts holds the number of each follower's messages that are in diskAppends or being read.
	diskAppendCounts map[units.NodeID]int
}

// Open starts a voter. An empty config.Directory never forms a cluster: it is filled from the other voters.
func Open(config Config) (*Group, error) {
	config.CheckpointInterval = cmp.Or(config.CheckpointInterval, defaultCheckpointInterval)
	config.CheckpointBytes = cmp.Or(config.CheckpointBytes, defaultCheckpointBytes)
	stateIndex, err := config.StateMachine.Load()
	if err != nil {
		return nil, fmt.Errorf("load the state in %s: %w", config.Directory, err)
	}
	store, disk, err := openLog(config, stateIndex)
	if err != nil {
		return nil, err
	}
	witnessFile, previousWitness := openWitness(config.WitnessPath, config.Logger)
	closeStore := sync.OnceValue(func() error { return errors.Join(witnessFile.Close(), store.Close()) })
	core, err := replica.New(replica.Config{ID: config.ID, Members: config.Members, Witness: previousWitness,
		HasConstraints:   true,
		Random:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		RetainedLogBytes: min(config.CheckpointBytes, maxRetainedLogBytes),
		ResidentLogBytes: min(config.CheckpointBytes/2, maxResidentLogBytes),
	}, disk, stateIndex, clock.Now())
	if err != nil {
		return nil, errors.Join(err, closeStore())
	}
	g := &Group{lifecycle: newLifecycle(config.OnStatus), config: config, replica: core, closeStore: closeStore,
		witness: witnessFile, writeSignal: make(chan struct{}, 1), taskSignal: make(chan struct{}, 1),
		diskAppends: make(chan replica.Message, diskAppendCapacity), diskAppendCounts: map[units.NodeID]int{}}
	g.applier = newApplier(g, stateIndex)
	g.mutex.Lock()
	g.timer = time.AfterFunc(0, func() { g.runReplica(func() {}) })
	g.mutex.Unlock()
	g.workers.Go(func() { g.stop(g.writeLog(store)) })
	g.workers.Go(func() { g.stop(g.sendDiskAppends(store)) })
	g.workers.Go(g.applier.run)
	config.Transport.Handle(config.Channel, g.handleMessage)
	config.Transport.HandleStream(config.Channel, g.handleStream)
	config.Transport.HandleDisconnect(
		config.Channel,
		func(id units.NodeID) { g.runReplica(func() { g.replica.ReportPeerDown(id) }) },
	)
	return g, nil
}

// Propose appends data to the log if this node leads term. It does not block, forward or retain data.
// After a nil result the entry is applied, in the order of the calls, unless the Status changes first.
func (g *Group) Propose(term uint64, data []byte) error {
	err := ErrStopped
	g.runReplica(func() { err = g.replica.Propose(term, data) })
	return err
}

// WaitForRead returns once the state machine has applied every entry that was committed before the
// call. It works on any voter, and without a quorum it waits until ctx ends.
func (g *Group) WaitForRead(ctx context.Context) error {
	var sequence uint64
	g.readMutex.Lock()
	isRunning := g.runReplica(func() { sequence = g.replica.RequestRead() })
	g.readMutex.Unlock()
	if !isRunning {
		return ErrStopped
	}
	return g.readSequence.waitUntil(ctx, g.Done(), func(completed uint64) bool { return completed >= sequence })
}

// TransferLeadership, on the leader, makes target the leader and waits until it is or ctx ends.
func (g *Group) TransferLeadership(ctx context.Context, target units.NodeID) error {
	err := ErrStopped
	g.runReplica(func() { err = g.replica.TransferLeadership(target) })
	if err != nil {
		return err
	}
	return g.status.waitUntil(ctx, g.Done(), func(status Status) bool { return status.Leader == target })
}

// Progress returns the log position and the voters.
func (g *Group) Progress() Progress {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.GetProgress()
}

// SetAdaptiveTimeout is replica.Replica.SetAdaptiveTimeout and SetSlowTakeover.
func (g *Group) SetAdaptiveTimeout(isAdaptive, isTakeoverSlow bool) {
	g.runReplica(func() {
		g.replica.SetAdaptiveTimeout(isAdaptive)
		g.replica.SetSlowTakeover(isTakeoverSlow)
	})
}

// GetSyncTotal returns the durations of this voter's writes of the log.
func (g *Group) GetSyncTotal() latency.Total { return g.syncMeter.GetTotal() }

// GetCommitTotal returns the commit times of a sample of this voter's proposals.
func (g *Group) GetCommitTotal() latency.Total { return g.replica.GetCommitTotal() }

// Close stops the Group and waits until it no longer uses the state machine.
func (g *Group) Close() error {
	g.mutex.Lock()
	g.stop(ErrStopped)
	g.timer.Stop()
	g.mutex.Unlock()
	g.workers.Wait()
	return g.closeStore()
}

// runReplica runs input with exclusive access to the replica, and dispatches the outputs.
// It does nothing once the Group has stopped.
func (g *Group) runReplica(input func()) (isRunning bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	now := clock.Now()
	g.replica.AdvanceTime(now)
	input()
	if err := g.witness.Store(g.replica.GetWitness(), now); err != nil {
		g.stop(fmt.Errorf("store the witness: %w", err))
		return false
	}
	sendSignal(g.writeSignal, g.replica.HasWrite())
	sendSignal(g.taskSignal, g.replica.HasTasks())
	for _, message := range g.replica.TakeMessages() {
		g.dispatchMessage(message)
	}
	g.timer.Reset(g.replica.GetDeadline().Sub(now))
	return true
}

func sendSignal(signal chan<- struct{}, condition bool) {
	if condition {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}

// writeLog saves the replica's writes until the Group stops, and returns the reason.
func (g *Group) writeLog(store *logstore.Store) error {
	for {
		select {
		case <-g.Done():
			return ErrStopped
		case <-g.writeSignal:
		}
		var write replica.Write
		var exists bool
		isRunning := g.runReplica(func() { write, exists = g.replica.TakeWrite() })
		if !isRunning || !exists {
			continue
		}
		startedAt := clock.Now()
		if err := store.Save(write); err != nil {
			return fmt.Errorf("write the log in %s: %w", g.config.Directory, err)
		}
		g.syncMeter.RecordDuration(clock.Now().Sub(startedAt))
		if count := len(write.Entries); count > 0 && g.config.TracesWrites {
			tracing.RecordSpan(history.Span{
				Kind:  history.SpanSync,
				Start: startedAt,
				End:   tracing.ReadTime(),
				Index: write.Entries[count-1].GetIndex(),
			})
		}
		g.runReplica(g.replica.CompleteWrite)
	}
}

// isGateway reports whether a node is certainly no voter, which a replica without a quorum cannot tell from its log.
func (g *Group) isGateway(node units.NodeID) bool {
	return g.config.Transport.IsGateway(node) && replica.FindMember(g.Membership().Members, node) == nil
}

func (g *Group) handleMessage(from units.NodeID, payload []byte) {
	if g.isGateway(from) {
		return
	}
	message, err := decodeMessage(from, payload)
	if err != nil {
		g.config.Logger.Warn("dropped an invalid replication message", "peer", from, "error", err)
		return
	}
	g.runReplica(func() { g.replica.Receive(message) })
}

func (g *Group) handleStream(from units.NodeID, connection net.Conn) {
	err := useStream(g.ctx, connection, func(s *stream) error {
		if g.Membership().IsRemoved(from) {
			return fmt.Errorf("node %d was removed from the cluster", from)
		}
		var request streamRequest
		if err := s.receiveValue(&request); err != nil {
			return err
		}
		if err := checkProtocolVersion(request.Version); err != nil {
			return err
		}
		if len(request.SnapshotMessage) == 0 {
			return fmt.Errorf("node %d requests the whole log, as gateways of an earlier release do; upgrade it", from)
		}
		return g.receiveSnapshot(s, from, request.SnapshotMessage)
	})
	if err != nil && g.ctx.Err() == nil {
		g.config.Logger.Warn("incoming replication stream failed", "peer", from, "error", err)
	}
}
