package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/gateway"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer"
)

const (
	// minFlushInterval lets urgent records that arrive together share a batch.
	minFlushInterval = 3 * time.Millisecond
	// maxOutboxCount bounds the unpublished records. The site's next report replaces a dropped one.
	maxOutboxCount = 1 << 18
	// typicalRecordSize is the size of an encoded record in bytes.
	typicalRecordSize = 192
)

var batchPool = sync.Pool{New: func() any { return new(contact.Batch) }}

// recordOutbox holds what this node has yet to publish to the others.
type recordOutbox struct {
	urgent signal

	// mutex protects the fields below.
	mutex      sync.Mutex
	records    []contact.Record
	probeToken uint64
}

func (o *recordOutbox) addRecord(record *contact.Record, isUrgent bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.records) < maxOutboxCount {
		o.records = append(o.records, *record)
	}
	if isUrgent {
		o.urgent.notify()
	}
}

func (o *recordOutbox) addProbe(token uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.probeToken = token
	o.urgent.notify()
}

// takeAll empties the outbox, which then reuses the memory of buffer.
func (o *recordOutbox) takeAll(buffer []contact.Record) (records []contact.Record, probeToken uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	records, probeToken, o.records, o.probeToken = o.records, o.probeToken, buffer[:0], 0
	return records, probeToken
}

// statusExchange carries site statuses, the leader's probes and state hashes between this node and the others.
type statusExchange struct {
	replica   *sharedReplica
	transport *peer.Transport
	sites     *gateway.Server
	logger    *slog.Logger

	outbox recordOutbox
	// membership is the supervisor's copy of the control log's membership, which batches read without a lock.
	membership atomic.Pointer[consensus.Membership]
	// fleetTimeOffset is fleet time minus monotonic time, in nanoseconds.
	fleetTimeOffset atomic.Int64
}

func (e *statusExchange) run(ctx context.Context) {
	e.transport.Handle(channelStatus, e.handleBatch)
	e.transport.HandleDisconnect(channelStatus, func(node units.NodeID) {
		e.replica.Lock()
		defer e.replica.Unlock()
		e.replica.Contacts.HandleReset(node)
	})
	var records []contact.Record
	for timer := time.NewTimer(0); ; time.Sleep(minFlushInterval) {
		select {
		case <-ctx.Done():
			return
		case <-e.outbox.urgent:
		case <-timer.C:
		}
		timer.Reset(contact.FlushInterval)
		var probeToken uint64
		records, probeToken = e.outbox.takeAll(records)
		e.replica.Lock()
		at := e.replica.readClocks()
		outgoing := e.replica.Contacts.Publish(records, probeToken, at)
		for index := range outgoing {
			e.replica.Agreement.FillBatch(&outgoing[index].Batch, uint32(fleet.SupportedVersion))
		}
		e.sites.SetPublishedThrough(e.replica.Contacts.GetPublishedThrough(at.Now))
		lostNodes := e.replica.Contacts.DetectLostNodes(at.Now)
		e.fleetTimeOffset.Store(e.replica.Contacts.GetFleetTime(at).UnixNano() - int64(at.Now))
		e.replica.Unlock()
		e.replica.changed.notify()
		for _, message := range outgoing {
			buffer := make([]byte, 0, typicalRecordSize*(len(message.Batch.Records)+1))
			e.transport.Send(message.To, channelStatus, codec.Append(buffer, message.Batch.Code))
		}
		if probeToken != 0 {
			e.sites.SendProbe(probeToken)
		}
		for _, node := range lostNodes {
			e.logger.Warn("node lost; taking over its sites", "lost_node", node)
			e.sites.TakeOverSites(node)
		}
	}
}

func (e *statusExchange) handleBatch(from units.NodeID, payload []byte) {
	if membership := e.membership.Load(); membership != nil && membership.IsRemoved(from) {
		return
	}
	batch := batchPool.Get().(*contact.Batch)
	defer batchPool.Put(batch)
	if err := codec.Decode(payload, batch.Code); err != nil {
		e.logger.Error("cannot decode a status batch", "from", from, "error", err)
		return
	}
	e.replica.Lock()
	now := clock.Now()
	e.replica.Contacts.Receive(from, batch, now)
	e.sites.SetPublishedThrough(e.replica.Contacts.GetPublishedThrough(now))
	divergences := e.replica.Agreement.HandleBatch(from, batch)
	e.replica.Unlock()
	logDivergences(e.logger, divergences)
	e.replica.changed.notify()
	if batch.AwaitsEcho() {
		e.outbox.urgent.notify()
	}
	if batch.ProbeToken != 0 {
		e.sites.SendProbe(batch.ProbeToken)
	}
}

// setMembership sets the nodes that receive status records, and the peers that this node dials.
func (e *statusExchange) setMembership(membership consensus.Membership, peers []consensus.Member) {
	e.membership.Store(&membership)
	var voters []units.NodeID
	addresses := map[units.NodeID]string{}
	for _, member := range membership.Members {
		voters = append(voters, member.ID)
	}
	for _, member := range peers {
		addresses[member.ID] = member.Address
	}
	e.transport.SetPeers(addresses)
	e.replica.Lock()
	defer e.replica.Unlock()
	e.replica.Contacts.SetVoters(voters)
	for _, node := range membership.Removed {
		e.replica.Agreement.ForgetNode(node)
	}
}
