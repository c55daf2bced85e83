package controlplane

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// SetVoters sets the members of the control log.
func (n *Node) SetVoters(voters []units.NodeID) {
	n.Lock()
	defer n.Unlock()
	n.Contacts.SetVoters(voters)
}

// FlushRecords sends this node's site statuses, the leader's probes and state hashes to the other nodes.
// Call it at least every contact.FlushInterval. It returns the size of the fleet.
func (n *Node) FlushRecords() (siteCount int) {
	probeToken := n.probeToken.Swap(0)
	n.ownRecords = n.outbox.AppendChanges(n.ownRecords[:0], &n.outboxCursor)
	n.Lock()
	n.Contacts.Store(n.ownRecords)
	at, siteCount := n.host.ReadClocks(), len(n.State.Sites)
	outgoing := n.Contacts.Publish(probeToken, at)
	for index := range outgoing {
		n.Agreement.FillBatch(&outgoing[index].Batch, uint32(fleet.SupportedVersion))
	}
	n.fleetTimeOffset.Store(n.Contacts.GetFleetTime(at).UnixNano() - int64(at.Now))
	hasJustLostMajority := n.Contacts.HasJustLostMajority(at.Now)
	n.Unlock()
	n.Sessions.UpdateIsolation(hasJustLostMajority)
	n.host.RequestPlan()
	n.host.SendBatches(n.streams.FillBatches(outgoing))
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
	batches = n.decodeBatches(batches)
	var orphans []contact.StatusRecord
	var divergences []contact.Divergence
	var probeToken uint64
	n.Lock()
	for _, incoming := range batches {
		if incoming.Batch == nil {
			n.Contacts.HandleReset(incoming.From)
			continue
		}
		orphans = append(orphans, n.Contacts.Receive(incoming.From, incoming.Batch, incoming.ReceivedAt)...)
		divergences = append(divergences, n.Agreement.HandleBatch(incoming.From, incoming.Batch)...)
		probeToken = cmp.Or(incoming.Batch.ProbeToken, probeToken)
	}
	n.Unlock()
	for index := range orphans {
		n.outbox.AddRecord(&orphans[index])
	}
	n.logDivergences(divergences)
	n.host.RequestPlan()
	if probeToken != 0 {
		n.Sessions.SendProbe(probeToken)
	}
}
