package dst

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// urgentFlushDelay and planDelay are the times from a signal to the goroutine of package center that it wakes.
const (
	urgentFlushDelay = 3 * time.Millisecond
	planDelay        = 200 * time.Microsecond
)

// node is one process of a voter. It connects the production logic as package center does.
type node struct {
	*voter
	*process
	sim       *simulation
	consensus *replica.Replica
	control   *round.Replica
	status    replica.Status
	// indexAtStart is the highest index that any node had applied when this process started.
	indexAtStart uint64

	consensusTimer, taskTimer, flushTimer, planTimer timer

	// connections is indexed by units.SiteIndex.
	connections [maxSiteCount]*connection
	// records and probeToken await the next flush.
	records    []contact.Record
	probeToken uint64
	reads      []pendingRead
}

func (s *simulation) startNode(v *voter) {
	n := &node{voter: v, process: s.newProcess(), sim: s, indexAtStart: s.log.getLastIndex()}
	v.node = n
	n.control = round.NewReplica(contact.NewExchange(v.id, s.random.Uint64()|1))
	var ids []units.NodeID
	for _, member := range s.members {
		ids = append(ids, member.ID)
	}
	n.control.Contacts.SetVoters(ids)
	n.consensusTimer = timer{owner: n.process, run: func() { n.runConsensus(func() {}) }}
	n.taskTimer = timer{owner: n.process, run: func() { n.runConsensus(n.runTasks) }}
	n.flushTimer = timer{owner: n.process, run: n.flushRecords}
	n.planTimer = timer{owner: n.process, run: n.planRounds}
	s.scheduleAfter(n.process, 0, n.startConsensus)
	n.flushTimer.requestCallAfter(0)
}

// stopNode ends the process. Its peers see connection resets unless isSilent, as in a power loss.
func (s *simulation) stopNode(n *node, isSilent bool) {
	n.isStopped = true
	if isSilent {
		n.witness = replica.Witness{}
		return
	}
	n.closeConnections()
	for _, v := range s.voters {
		peer := v.node
		s.sendDatagram(&n.host, &peer.host, peer.process, func() {
			peer.control.Contacts.HandleReset(n.id)
			peer.runConsensus(func() { peer.consensus.ReportPeerDown(n.id) })
		})
	}
}

func (n *node) readClocks() contact.Time {
	return contact.Time{Now: n.readClock(), Wall: n.sim.readWallClock(&n.host)}
}

func (n *node) applyEntry(entry *raftpb.Entry) {
	command, err := fleet.DecodeCommand(entry.Data)
	requireNoError(err)
	effect := n.control.Apply(entry.GetIndex(), entry.GetTerm(), command, n.readClock())
	n.sim.checkEntry(n, entry, command)
	for _, index := range effect.Updated {
		if c := n.connections[index]; c != nil {
			c.sendEnvelope()
		}
	}
	for _, index := range effect.Dismissed {
		if c := n.connections[index]; c != nil {
			c.closeAtNode()
		}
	}
	for _, result := range effect.Results {
		n.sim.handleResult(result)
	}
	n.requestPlan()
}

func (n *node) handleStatus(status replica.Status) {
	if status == n.status {
		return
	}
	n.sim.writeTrace("node %d has status %+v", n.id, status)
	n.status = status
	n.sim.checkStatus(n)
	if status.CaughtUp {
		n.isRolledBack = false
	} else {
		n.closeConnections()
	}
	if !status.IsLeader {
		n.control.StopLeading()
	} else if n.control.GetLeaderTerm() != status.Term {
		n.sim.recordEvent("leader elected", "node %d, term %d", n.id, status.Term)
		n.control.StartLeading(status.Term, n.sim.random.Uint32(), n.readClock())
		n.requestPlan()
	}
}

func (n *node) requestPlan() {
	if n.control.GetLeaderTerm() != 0 {
		n.planTimer.requestCallAfter(planDelay)
	}
}

func (n *node) planRounds() {
	term, plan := n.control.GetLeaderTerm(), n.control.Plan(n.readClocks())
	for _, command := range plan.Commands {
		command.AuditedSequence = n.control.State.Audit.LastSequence // The simulation has no audit log.
		data, err := command.Encode()
		requireNoError(err)
		n.sim.checkProposal(n.control.State, command, data)
		if n.runConsensus(func() { err = n.consensus.Propose(term, data) }); err != nil {
			n.control.StartLeading(term, n.sim.random.Uint32(), n.readClock())
			return
		}
	}
	if plan.ProbeToken != 0 {
		n.probeToken = plan.ProbeToken
		n.flushTimer.requestCallAfter(urgentFlushDelay)
	}
	if plan.WakeAt != 0 {
		n.planTimer.requestCallAt(n.convertToTrue(plan.WakeAt))
	}
}

func (n *node) addRecord(record contact.Record, isUrgent bool) {
	n.records = append(n.records, record)
	if isUrgent {
		n.flushTimer.requestCallAfter(urgentFlushDelay)
	}
}

func (n *node) flushRecords() {
	for _, outgoing := range n.control.Contacts.Publish(n.records, n.probeToken, n.readClocks()) {
		receiver, batch := n.sim.voters[outgoing.To-1].node, outgoing.Batch
		n.sim.sendDatagram(&n.host, &receiver.host, receiver.process, func() { receiver.receiveBatch(n.id, batch) })
	}
	n.sendProbe(n.probeToken)
	n.records, n.probeToken = nil, 0
	n.flushTimer.requestCallAfter(contact.FlushInterval)
	n.requestPlan()
}

func (n *node) receiveBatch(from units.NodeID, batch contact.Batch) {
	batch.Records = slices.Clone(batch.Records)
	n.control.Contacts.Receive(from, &batch, n.readClock())
	n.releaseReceipts(&batch)
	n.sendProbe(batch.ProbeToken)
	for index := range batch.Records {
		if site, stored := batch.Records[index].Site, n.control.Contacts.Records; int(site) < len(stored) && stored[site].IsKnown() {
			n.sim.checkStaleness(n, &stored[site])
		}
		n.requestPlan()
	}
}
