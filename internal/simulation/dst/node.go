package dst

import (
	"context"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// maxReserveTaskTime bounds the random duration of a reserve task.
const maxReserveTaskTime = 4 * time.Millisecond

// urgentFlushDelay and planDelay are the times from a signal to the goroutine of package node that it wakes.
const (
	urgentFlushDelay = 3 * time.Millisecond
	planDelay        = 200 * time.Microsecond
)

// node is one process of a voter or a gateway. It connects the production logic as package node does.
type node struct {
	*voter
	*process
	sim       *simulation
	consensus *replica.Replica
	control   *controlplane.Node
	status    replica.Status
	// gateway is nil on a voter, and consensus on a gateway.
	gateway     *gatewayRole
	feedStreams [maxVoterCount + maxScriptedGatewayCount]stream
	// indexAtStart is the highest index that any node had applied when this process started.
	indexAtStart uint64

	consensusTimer, taskTimer, flushTimer, planTimer timer

	// connections holds those that this process has accepted and not closed.
	connections []*connection
	// pendingContactAt is the true time at which the sender of the present input had last heard from a node.
	pendingContactAt units.Instant
	// entries holds the entry that is being applied, and those that were committed with it.
	entries []*raftpb.Entry
	reads   []pendingRead
	// taskResultTimer ends the running reserve task, so entries and statuses arrive while it runs.
	taskResultTimer timer
	// extraTaskTime adds to maxReserveTaskTime.
	extraTaskTime time.Duration

	balancer *placement.Balancer
	load     placement.Load
}

func (s *simulation) startNode(v *voter) {
	n := &node{voter: v, process: s.newProcess(), sim: s, indexAtStart: s.log.getLastIndex()}
	defer s.useStream(n.random)()
	v.node = n
	n.control = controlplane.New(
		clusterID,
		contact.NewExchange(v.id, s.random.Uint64()|1),
		n,
		slog.New(slog.DiscardHandler),
	)
	n.control.ScanLimits = s.profile.scanLimits
	n.control.Contacts.ForcesLargeFleetRules = s.profile.HasLargeFleetRules
	var handler session.Handler = n.control
	if v.isGateway {
		n.startGateway()
		handler = n.gateway
	} else {
		s.scheduleAfter(n.process, 0, n.startConsensus)
	}
	n.control.Sessions = session.NewTable(session.Config{
		ClusterID: clusterID, Node: v.id, Handler: checkedHandler{handler, n}, Ingest: n, FlushOutput: func() {},
	})
	var ids []units.NodeID
	for _, member := range s.members {
		ids = append(ids, member.ID)
	}
	n.control.SetVoters(ids)
	n.consensusTimer = timer{owner: n.process, run: func() { n.runConsensus(func() {}) }}
	n.taskResultTimer = timer{owner: n.process}
	n.taskTimer = timer{owner: n.process, run: func() { n.runConsensus(n.runTasks) }}
	n.flushTimer = timer{owner: n.process, run: n.flushRecords}
	n.planTimer = timer{owner: n.process, run: n.planRounds}
	n.flushTimer.requestCallAfter(0)
	n.startPlacement(ids)
}

// stopNode ends the process. Its peers see connection resets unless isSilent, as in a power loss.
func (s *simulation) stopNode(n *node, isSilent bool) {
	n.isStopped = true
	if isSilent {
		n.witness = replica.Witness{}
		return
	}
	n.closeConnections()
	if n.isGateway {
		return // Only the end that has dialled a connection reports its reset.
	}
	s.sendResetsToGateways(n)
	for _, v := range s.voters {
		peer := v.node
		s.sendDatagram(&n.host, &peer.host, peer.process, func() {
			peer.control.HandleBatches(controlplane.Incoming{From: n.id, ReceivedAt: peer.readClock()})
			peer.runConsensus(func() { peer.consensus.ReportPeerDown(n.id) })
		})
	}
}

func (n *node) ReadClocks() contact.Time {
	return contact.Time{Now: n.readClock(), Wall: n.sim.readWallClock(&n.host)}
}

// applyEntries skips the entries that the state has. They share holds of the lock only with the backlogs of a large fleet.
func (n *node) applyEntries(committed []*raftpb.Entry) {
	var entries []controlplane.Entry
	for _, entry := range committed {
		if entry.GetIndex() > n.getAppliedIndex() {
			entries = append(
				entries,
				controlplane.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data},
			)
			n.entries = append(n.entries, entry)
		}
	}
	for len(entries) > 0 {
		count := 1
		if n.sim.profile.scanLimits.SiteCount != 0 {
			count = len(entries)
		}
		remaining, err := n.control.ApplyEntries(entries[:count])
		requireNoError(err)
		entries = entries[count-len(remaining):]
	}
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
	}
	n.control.Sessions.SetServing(status.CaughtUp)
	n.control.SetCaughtUp(status.CaughtUp)
	if status.IsLeader && n.control.GetLeaderTerm() != status.Term {
		n.sim.recordEvent("leader elected", "node %d, term %d", n.id, status.Term)
	}
	n.control.Publisher.SetStatus(status)
	n.control.SetLeadership(status.IsLeader, status.Term)
}

func (n *node) planRounds() {
	if wakeAt, _ := n.control.PlanRounds(); wakeAt != 0 {
		n.planTimer.requestCallAt(n.convertToTrue(wakeAt))
	}
	if finish := n.control.RunReserveTask(n.control.ReadView); finish != nil {
		n.taskResultTimer.run = finish
		n.taskResultTimer.requestCallAfter(
			time.Duration(n.sim.random.Int64N(int64(maxReserveTaskTime + n.extraTaskTime))),
		)
	}
}

// flushRecords also does the periodic work of the gateway's loop, and the leader's sales tasks.
func (n *node) flushRecords() {
	n.control.DetectTimeouts(n.readClock())
	n.control.FlushRecords()
	requireNoError(n.control.RunSalesTask(context.Background()))
	n.control.Sessions.HandOverSites(n.ReadClocks().Now, maxSiteCount+n.sim.profile.AddedSiteCount)
	for _, c := range n.connections {
		c.session.RefuseIfSilent(n.readClock())
	}
	n.flushTimer.requestCallAfter(contact.FlushInterval)
}

// The exported methods below implement controlplane.Host.

func (n *node) DrawRandom() uint32 { return n.sim.random.Uint32() }

func (n *node) RequestPlan() {
	if n.control.GetLeaderTerm() != 0 {
		n.planTimer.requestCallAfter(planDelay)
	}
}

func (n *node) RequestFlush() { n.flushTimer.requestCallAfter(urgentFlushDelay) }

func (n *node) SendBatches(outgoing []contact.Outgoing) {
	for index := range outgoing {
		n.sendBatch(outgoing[index].To, &outgoing[index].Batch)
	}
}

func (n *node) sendBatch(to units.NodeID, sent *contact.Batch) {
	receiver, payload := n.sim.machines[to-1].node, codec.Append(nil, sent.Code)
	n.sim.sendDatagram(&n.host, &receiver.host, receiver.process, func() {
		var batch contact.Batch
		requireNoError(codec.Decode(payload, batch.Code))
		receiver.control.HandleBatches(
			controlplane.Incoming{From: n.id, Batch: &batch, ReceivedAt: receiver.ReadClocks().Now})
		stored := receiver.control.Contacts.Records
		for index := range batch.Records {
			if site := batch.Records[index].Site; int(site) < len(stored) && stored[site].IsKnown() {
				n.sim.checkStaleness(receiver, &stored[site])
			}
		}
	})
}

func (n *node) ProposeCommand(term uint64, command *fleet.Command) error {
	command.AuditedSequence = n.control.State.Audit.LastSequence // The simulation has no audit log.
	data, err := command.Encode()
	requireNoError(err)
	n.sim.checkProposal(n.control.State, command, data)
	n.runConsensus(func() { err = n.consensus.Propose(term, data) })
	return err
}

func (*node) IsNodeRemoved(units.NodeID) bool { return false }

func (n *node) HandleEntry(command *fleet.Command, effect *fleet.Effect) {
	n.sim.checkEntry(n, n.entries[0], command)
	n.entries = n.entries[1:]
	n.sim.recordEnvelopes(n.control.State, effect)
	for _, result := range effect.Results {
		n.sim.handleResult(result)
	}
}

func (*node) HandleLeaderReset() {}

func (n *node) AbandonChange(abandoned *round.AbandonedChange) {
	n.sim.recordEvent("abandoned", "request %s", abandoned.Change.Key)
}
