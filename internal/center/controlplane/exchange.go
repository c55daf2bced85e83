package controlplane

import (
	"cmp"
	"slices"
	"sync"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// maxOutboxCount bounds the unpublished records. The site's next report replaces a dropped one.
const maxOutboxCount = 1 << 18

// recordOutbox holds what this node has yet to publish to the others.
type recordOutbox struct {
	// mutex protects the fields below. taken is the previous result of takeAll.
	mutex          sync.Mutex
	records, taken []contact.StatusRecord
	probeToken     uint64
}

func (o *recordOutbox) addRecord(record *contact.StatusRecord) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.records) < maxOutboxCount {
		o.records = append(o.records, *record)
	}
}

func (o *recordOutbox) addProbe(token uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.probeToken = token
}

// takeAll empties the outbox. records is valid until the next call.
func (o *recordOutbox) takeAll() (records []contact.StatusRecord, probeToken uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.records, o.taken = o.taken[:0], o.records
	probeToken, o.probeToken = o.probeToken, 0
	return o.taken, probeToken
}

// SetVoters sets the nodes that receive status records.
func (n *Node) SetVoters(voters []units.NodeID) {
	n.Lock()
	defer n.Unlock()
	n.Contacts.SetVoters(voters)
}

// FlushRecords sends this node's site statuses, the leader's probes and state hashes to the other nodes.
// Call it at least every contact.FlushInterval. It returns the size of the fleet.
func (n *Node) FlushRecords() (siteCount int) {
	records, probeToken := n.outbox.takeAll()
	n.Lock()
	at, siteCount := n.host.ReadClocks(), len(n.State.Sites)
	outgoing := n.Contacts.Publish(records, probeToken, at)
	for index := range outgoing {
		n.Agreement.FillBatch(&outgoing[index].Batch, uint32(fleet.SupportedVersion))
	}
	n.fleetTimeOffset.Store(n.Contacts.GetFleetTime(at).UnixNano() - int64(at.Now))
	hasJustLostMajority := n.Contacts.HasJustLostMajority(at.Now)
	n.Unlock()
	n.Sessions.UpdateIsolation(hasJustLostMajority)
	n.host.RequestPlan()
	n.host.SendBatches(outgoing)
	if probeToken != 0 {
		n.Sessions.SendProbe(probeToken)
	}
	return siteCount
}

// Incoming is a batch from another node, and the time of its arrival. A nil Batch is a reset of the connection.
type Incoming struct {
	From       units.NodeID
	Batch      *contact.Batch
	ReceivedAt units.Instant
}

// HandleBatches processes batches in order, under one acquisition of the lock. It changes batches and their records.
func (n *Node) HandleBatches(batches ...Incoming) {
	batches = slices.DeleteFunc(batches, func(incoming Incoming) bool { return n.host.IsNodeRemoved(incoming.From) })
	batches = n.removeInvalidInput(batches)
	var divergences []contact.Divergence
	var probeToken uint64
	n.Lock()
	for _, incoming := range batches {
		if incoming.Batch == nil {
			n.Contacts.HandleReset(incoming.From)
			continue
		}
		n.Contacts.Receive(incoming.From, incoming.Batch, incoming.ReceivedAt)
		divergences = append(divergences, n.Agreement.HandleBatch(incoming.From, incoming.Batch)...)
		probeToken = cmp.Or(incoming.Batch.ProbeToken, probeToken)
	}
	n.Unlock()
	n.logDivergences(divergences)
	n.host.RequestPlan()
	if probeToken != 0 {
		n.Sessions.SendProbe(probeToken)
	}
}
