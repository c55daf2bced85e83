package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// inboxCapacity bounds the batches that wait for the replica's lock.
	inboxCapacity = 1024
	// maxBatchHeaderSize is the size of an encoded batch without its chunk, in bytes.
	maxBatchHeaderSize = 192
	// urgentBatchInterval is the least mean time between two batches of urgent records at the leader, from all nodes
	// together. Each node pauses for its part of that rate, so that its records share a batch.
	urgentBatchInterval = time.Millisecond
	maxFlushPause       = contact.FlushInterval / 2
)

// statusExchange carries site statuses, the leader's probes and state hashes between this node and the others.
type statusExchange struct {
	plane     *controlplane.Node
	transport *peer.Transport
	monitor   *stepMonitor
	logger    *slog.Logger

	flushRequests signal
	// filter belongs to publishRecords.
	filter heartbeatFilter
	// nodeCount is the number of running voters and gateways, or 0 before the first tick of the placement.
	nodeCount atomic.Int64
}

func (e *statusExchange) publishRecords(ctx context.Context) {
	var heartbeatAt time.Time
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-e.flushRequests:
		case <-timer.C:
		}
		if now := time.Now(); !now.Before(heartbeatAt) {
			heartbeatAt, e.filter = now.Add(contact.FlushInterval), heartbeatFilter{}
			timer.Reset(contact.FlushInterval)
		}
		e.monitor.startStep()
		e.plane.FlushRecords()
		e.monitor.endStep()
		time.Sleep(min(urgentBatchInterval*time.Duration(max(e.nodeCount.Load(), 1)), maxFlushPause))
	}
}

func (e *statusExchange) RequestFlush() { e.flushRequests.notify() }

func (e *statusExchange) SendBatches(outgoing []contact.Outgoing) {
	for index := range outgoing {
		if !e.filter.admitBatch(&outgoing[index]) {
			continue
		}
		batch := &outgoing[index].Batch
		buffer := make([]byte, 0, maxBatchHeaderSize+len(batch.Part.Chunk))
		e.transport.Send(outgoing[index].To, channelStatus, codec.Append(buffer, batch.Code))
	}
}

// receiveBatches hands over all waiting batches together, until ctx ends. If each connection waited for the replica's
// lock by itself, an order would queue behind all of them.
func (e *statusExchange) receiveBatches(ctx context.Context) {
	inbox := make(chan controlplane.Incoming, inboxCapacity)
	queueBatch := func(from units.NodeID, batch *contact.Batch) {
		select {
		case inbox <- controlplane.Incoming{From: from, Batch: batch, ReceivedAt: clock.Now()}:
		case <-ctx.Done():
		}
	}
	e.transport.HandleDisconnect(channelStatus, func(from units.NodeID) { queueBatch(from, nil) })
	e.transport.Handle(channelStatus, func(from units.NodeID, payload []byte) {
		batch := new(contact.Batch)
		if err := codec.Decode(payload, batch.Code); err != nil {
			e.logger.Error("cannot decode a status batch", "from", from, "error", err)
			return
		}
		queueBatch(from, batch)
	})
	for {
		var batches []controlplane.Incoming
		for len(batches) == 0 || len(inbox) > 0 && len(batches) < inboxCapacity {
			select {
			case incoming := <-inbox:
				batches = append(batches, incoming)
			case <-ctx.Done():
				return
			}
		}
		e.plane.HandleBatches(batches...)
	}
}

// setMembership sets the voters, and the peers that this node dials.
func (e *statusExchange) setMembership(membership consensus.Membership, peers []consensus.Member) {
	var learners []units.NodeID
	addresses := map[units.NodeID]string{}
	for _, member := range membership.Members {
		if member.IsLearner {
			learners = append(learners, member.ID)
		}
	}
	for _, member := range peers {
		addresses[member.ID] = member.Address
	}
	e.transport.SetPeers(addresses)
	e.plane.SetVoters(replica.ListIDs(membership.ListVoters()), learners...)
	e.plane.Lock()
	defer e.plane.Unlock()
	for _, node := range membership.Removed {
		e.plane.Agreement.ForgetNode(node)
	}
}
