package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer"
)

const (
	// minFlushPause and flushPausePerSite let urgent records share a batch. A voter takes its lock once for each
	// batch, and in a large fleet each wait for that lock is long.
	minFlushPause     = 3 * time.Millisecond
	flushPausePerSite = 250 * time.Nanosecond
	maxFlushPause     = contact.FlushInterval / 2
)

var batchPool = sync.Pool{New: func() any { return new(contact.Batch) }}

// statusExchange carries site statuses, the leader's probes and state hashes between this node and the others.
type statusExchange struct {
	replica   *controlplane.Node
	transport *peer.Transport
	logger    *slog.Logger

	flushRequests signal
}

func (e *statusExchange) run(ctx context.Context) {
	e.transport.Handle(channelStatus, e.handleBatch)
	e.transport.HandleDisconnect(channelStatus, e.replica.HandleReset)
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-e.flushRequests:
		case <-timer.C:
		}
		timer.Reset(contact.FlushInterval)
		siteCount := e.replica.FlushRecords()
		time.Sleep(min(max(minFlushPause, flushPausePerSite*time.Duration(siteCount)), maxFlushPause))
	}
}

func (e *statusExchange) RequestFlush() { e.flushRequests.notify() }

func (e *statusExchange) SendBatches(outgoing []contact.Outgoing) {
	for index, payload := range contact.EncodeBatches(outgoing) {
		e.transport.Send(outgoing[index].To, channelStatus, payload[:]...)
	}
}

func (e *statusExchange) handleBatch(from units.NodeID, payload []byte) {
	batch := batchPool.Get().(*contact.Batch)
	defer batchPool.Put(batch)
	if err := codec.Decode(payload, batch.Code); err != nil {
		e.logger.Error("cannot decode a status batch", "from", from, "error", err)
		return
	}
	e.replica.HandleBatch(from, batch)
}

// setMembership sets the nodes that receive status records, and the peers that this node dials.
func (e *statusExchange) setMembership(membership consensus.Membership, peers []consensus.Member) {
	var voters []units.NodeID
	addresses := map[units.NodeID]string{}
	for _, member := range membership.Members {
		voters = append(voters, member.ID)
	}
	for _, member := range peers {
		addresses[member.ID] = member.Address
	}
	e.transport.SetPeers(addresses)
	e.replica.SetVoters(voters)
	e.replica.Lock()
	defer e.replica.Unlock()
	for _, node := range membership.Removed {
		e.replica.Agreement.ForgetNode(node)
	}
}
