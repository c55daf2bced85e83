package node

import (
	"context"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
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

// takeAll empties the outbox, which then reuses the memory of spare.
func (o *recordOutbox) takeAll(spare []contact.Record) (records []contact.Record, probeToken uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	records, probeToken, o.records, o.probeToken = o.records, o.probeToken, spare[:0], 0
	return records, probeToken
}

// runExchange publishes this node's records and the leader's probes.
func (n *node) runExchange(ctx context.Context) {
	n.transport.Handle(channelStatus, n.handleBatch)
	n.transport.HandleDisconnect(channelStatus, func(node units.NodeID) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.replica.Contacts.HandleReset(node)
	})
	var records []contact.Record
	for timer := time.NewTimer(0); ; time.Sleep(minFlushInterval) {
		select {
		case <-ctx.Done():
			return
		case <-n.outbox.urgent:
		case <-timer.C:
		}
		timer.Reset(contact.FlushInterval)
		var probeToken uint64
		records, probeToken = n.outbox.takeAll(records)
		n.mutex.Lock()
		at := n.readClocks()
		outgoing := n.replica.Contacts.Publish(records, probeToken, at)
		lostNodes := n.replica.Contacts.DetectLostNodes(at.Now)
		n.fleetTimeOffset.Store(n.replica.Contacts.GetFleetTime(at).UnixNano() - int64(at.Now))
		n.mutex.Unlock()
		n.planSignal.notify()
		for _, message := range outgoing {
			n.transport.Send(message.To, channelStatus, codec.Append(make([]byte, 0, typicalRecordSize*(len(message.Batch.Records)+1)), message.Batch.Code))
		}
		if probeToken != 0 {
			n.sites.SendProbe(probeToken)
		}
		for _, node := range lostNodes {
			n.Logger.Warn("node lost; taking over its sites", "lost_node", node)
			n.sites.TakeOverSites(node)
		}
	}
}

func (n *node) handleBatch(from units.NodeID, payload []byte) {
	if membership := n.membership.Load(); membership != nil && membership.IsRemoved(from) {
		return
	}
	batch := batchPool.Get().(*contact.Batch)
	defer batchPool.Put(batch)
	if err := codec.Decode(payload, batch.Code); err != nil {
		n.Logger.Error("cannot decode a status batch", "from", from, "error", err)
		return
	}
	n.mutex.Lock()
	n.replica.Contacts.Receive(from, batch, clock.Now())
	n.mutex.Unlock()
	n.planSignal.notify()
	if batch.ProbeToken != 0 {
		n.sites.SendProbe(batch.ProbeToken)
	}
}
