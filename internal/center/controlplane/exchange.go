package controlplane

import (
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
	records, taken []contact.Record
	probeToken     uint64
}

func (o *recordOutbox) addRecord(record *contact.Record) {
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
func (o *recordOutbox) takeAll() (records []contact.Record, probeToken uint64) {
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

// FlushRecords sends this node's site statuses, the leader's probes and state hashes to the other nodes, and takes over
// the sites of lost nodes. Call it at least every contact.FlushInterval. It returns the size of the fleet.
func (n *Node) FlushRecords() (siteCount int) {
	records, probeToken := n.outbox.takeAll()
	n.Lock()
	at, siteCount := n.host.ReadClocks(), len(n.State.Sites)
	outgoing := n.Contacts.Publish(records, probeToken, at)
	for index := range outgoing {
		n.Agreement.FillBatch(&outgoing[index].Batch, uint32(fleet.SupportedVersion))
	}
	n.Sessions.SetPublishedThrough(n.Contacts.GetPublishedThrough(at.Now))
	lostNodes := n.Contacts.DetectLostNodes(at.Now)
	n.fleetTimeOffset.Store(n.Contacts.GetFleetTime(at).UnixNano() - int64(at.Now))
	n.Unlock()
	n.host.RequestPlan()
	n.host.SendBatches(outgoing)
	if probeToken != 0 {
		n.Sessions.SendProbe(probeToken)
	}
	for _, node := range lostNodes {
		n.logger.Warn("node lost; taking over its sites", "lost_node", node)
		n.Sessions.TakeOverSites(node)
	}
	return siteCount
}

// HandleBatch processes a batch from another node. It changes the batch's records.
func (n *Node) HandleBatch(from units.NodeID, batch *contact.Batch) {
	if n.host.IsNodeRemoved(from) {
		return
	}
	n.Lock()
	now := n.host.ReadClocks().Now
	n.Contacts.Receive(from, batch, now)
	n.Sessions.SetPublishedThrough(n.Contacts.GetPublishedThrough(now))
	divergences := n.Agreement.HandleBatch(from, batch)
	n.Unlock()
	n.logDivergences(divergences)
	n.host.RequestPlan()
	if batch.AwaitsEcho() {
		n.host.RequestFlush()
	}
	if batch.ProbeToken != 0 {
		n.Sessions.SendProbe(batch.ProbeToken)
	}
}

// HandleReset notes that the connection to node was reset.
func (n *Node) HandleReset(node units.NodeID) {
	n.Lock()
	defer n.Unlock()
	n.Contacts.HandleReset(node)
}
