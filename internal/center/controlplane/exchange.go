package controlplane

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/units"
)

// SetVoters sets the members of the control log.
func (n *Node) SetVoters(voters []units.NodeID, learners ...units.NodeID) {
	n.Lock()
	defer n.Unlock()
	n.Contacts.SetVoters(voters, learners...)
}

// SetCaughtUp is contact.Exchange.SetCaughtUp.
func (n *Node) SetCaughtUp(isCaughtUp bool) {
	n.Lock()
	defer n.Unlock()
	n.Contacts.SetCaughtUp(isCaughtUp)
}

// HasCalendarTime reports whether this node could plan as the leader (R6).
func (n *Node) HasCalendarTime() bool {
	n.RLock()
	defer n.RUnlock()
	return n.Contacts.HasCalendarTime(n.host.ReadClocks())
}

// FlushRecords sends this node's site statuses, the leader's probes and state hashes to the other nodes.
// Call it at least every contact.FlushInterval.
func (n *Node) FlushRecords() {
	probeToken := n.probeToken.Swap(0)
	var siteProbes contact.SiteProbes
	if pending := n.siteProbes.Swap(nil); pending != nil && probeToken == 0 {
		siteProbes = *pending
	}
	var watermark units.Instant
	if !n.Contacts.IsGateway() {
		n.outboxMutex.Lock()
		n.ownRecords, watermark = n.outbox.AppendChanges(n.ownRecords[:0], &n.outboxCursor), n.outbox.GetWatermark()
		n.outboxMutex.Unlock()
	}
	n.Lock()
	n.recordsMutex.Lock()
	n.Contacts.Store(n.ownRecords)
	n.recordsMutex.Unlock()
	n.Contacts.SetWatermark(watermark)
	at := n.host.ReadClocks()
	outgoing := n.Contacts.Publish(probeToken, at)
	for index := range outgoing {
		n.Agreement.FillBatch(&outgoing[index].Batch, uint32(fleet.SupportedVersion))
		outgoing[index].Batch.IsOverloaded = int64(at.Now) < n.overloadedUntil.Load()
		outgoing[index].Batch.SiteProbe = siteProbes[outgoing[index].To]
	}
	n.stallMetrics.Store(n.StallMetrics)
	n.timeConverter.Store(n.Contacts.GetTimeConverter(at))
	hasJustLostMajority, isMajorityStopped := n.Contacts.HasJustLostMajority(at.Now), n.Contacts.IsMajorityStopped()
	n.Unlock()
	n.Sessions.UpdateIsolation(hasJustLostMajority)
	n.Sessions.SetMajorityStopped(isMajorityStopped)
	n.host.RequestPlan()
	n.host.SendBatches(n.fillBatches(outgoing))
	if probeToken != 0 {
		n.Sessions.SendProbe(probeToken)
	}
	own := siteProbes[n.Contacts.GetNodeID()]
	n.Sessions.ProbeSites(own.Token, own.Sites)
}

// GetStallMetrics returns those of the newest FlushRecords. It takes no lock.
func (n *Node) GetStallMetrics() round.StallMetrics {
	metrics, _ := n.stallMetrics.Load().(round.StallMetrics)
	return metrics
}

func (n *Node) fillBatches(heartbeats []contact.Outgoing) []contact.Outgoing {
	n.streamsMutex.Lock()
	defer n.streamsMutex.Unlock()
	n.outboxMutex.Lock()
	defer n.outboxMutex.Unlock()
	return n.streams.FillBatches(heartbeats)
}

// Incoming is a batch from another node, and the time of its arrival. A nil Batch is a reset of the connection.
type Incoming struct {
	From       units.NodeID
	Batch      *contact.Batch
	ReceivedAt units.Instant
}

const (
	// minStoredRecordCount is the number of records after which HandleBatches may release the lock, for about 1 ms of work.
	minStoredRecordCount = 4096
	// delayPerStoredRecord gives late batches a hold of about a quarter of their delay. With a fixed number of records,
	// long rounds make statuses late, and late statuses make rounds longer. See journal/leader-overload.md.
	delayPerStoredRecord = time.Microsecond
)

// HandleBatches processes batches in order. It changes batches. Small batches share one hold of the lock: each wait
// for it can last a whole plan, so a backlog would otherwise grow.
func (n *Node) HandleBatches(batches ...Incoming) {
	batches = slices.DeleteFunc(batches, func(incoming Incoming) bool { return n.host.IsNodeRemoved(incoming.From) })
	for len(batches) > 0 {
		var decoded []Incoming
		for decoded, batches = n.decodeBatches(batches); len(decoded) > 0; {
			decoded = n.storeBatches(decoded)
		}
	}
}

// storeBatches processes the first of the decoded batches in one hold of the lock, and returns the others.
func (n *Node) storeBatches(batches []Incoming) (remaining []Incoming) {
	var orphans []contact.StatusRecord
	var divergences []contact.Divergence
	var probeToken uint64
	var siteProbe contact.SiteProbe
	n.lockAfterEntries()
	n.recordsMutex.Lock()
	lockedAt, now := tracing.ReadTime(), n.host.ReadClocks().Now
	delay := now.Sub(batches[0].ReceivedAt)
	n.recordDelay(delay, now)
	n.Contacts.SetInputDelay(delay, now)
	limit := max(minStoredRecordCount, int(delay/delayPerStoredRecord))
	for recordCount := 0; len(batches) > 0 && recordCount < limit; batches = batches[1:] {
		incoming := batches[0]
		if incoming.Batch == nil {
			n.Contacts.HandleReset(incoming.From)
			continue
		}
		if incoming.Batch.IsLeading && incoming.Batch.IsOverloaded {
			n.leaderOverloadedUntil.Store(int64(now.Add(leaderOverloadDuration)))
		}
		recordCount += len(incoming.Batch.Records)
		orphans = append(orphans, n.Contacts.Receive(incoming.From, incoming.Batch, incoming.ReceivedAt)...)
		divergences = append(divergences, n.Agreement.HandleBatch(incoming.From, incoming.Batch)...)
		probeToken = cmp.Or(incoming.Batch.ProbeToken, probeToken)
		if incoming.Batch.SiteProbe.Token != 0 {
			siteProbe = incoming.Batch.SiteProbe
		}
	}
	n.recordsMutex.Unlock()
	n.Unlock()
	traceStep(history.SpanStore, lockedAt)
	for index := range orphans {
		n.HandleRecord(&orphans[index], false)
	}
	n.logDivergences(divergences)
	n.host.RequestPlan()
	if probeToken != 0 {
		n.Sessions.SendProbe(probeToken)
	} else {
		n.Sessions.ProbeSites(siteProbe.Token, siteProbe.Sites)
	}
	return batches
}

// ReadRecords lets read use Records and Revisions of the table. It takes no lock that a plan holds, but new statuses and
// entries wait for read, so that must not pass over the fleet.
func (n *Node) ReadRecords(read func(*contact.Table)) {
	n.recordsMutex.RLock()
	defer n.recordsMutex.RUnlock()
	read(&n.Contacts.Table)
}
