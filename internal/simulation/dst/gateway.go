package dst

import (
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/feed"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	maxGatewayCount = 3
	// maxScriptedGatewayCount is for the scripts that call addGateway.
	maxScriptedGatewayCount = 10
	// gatewaySeedInterval selects the seeds that have gateways.
	gatewaySeedInterval = 3
	// feedFlushDelay is the time from a signal to the goroutine of package node that it wakes.
	feedFlushDelay = time.Millisecond
	// peerSilenceTimeout is the longest cut that a connection between nodes outlasts.
	peerSilenceTimeout = 3 * time.Second
)

var gatewayActions = []action{
	{3, (*simulation).crashGateway},
	{2, (*simulation).pauseGateway},
	{4, (*simulation).cutGateway},
	{2, (*simulation).degradeGatewayLinks},
}

// gatewayRole is the part of a node's process that only a gateway has. It implements controlplane.GatewayHost.
type gatewayRole struct {
	*controlplane.Gateway
	node       *node
	flushTimer timer
	// sender is the voter whose update is being handled, and source the one that sent the newest view.
	sender, source    *node
	index             uint64
	view              feed.View
	unreachableVoters []units.NodeID
}

// addGateways starts gateways. It must precede the first site.
func (s *simulation) addGateways() {
	for index := range 1 + s.random.IntN(maxGatewayCount) {
		s.addGateway(maxVoterCount + maxLargeSiteCount + index)
	}
}

func (s *simulation) addGateway(address int) {
	added := &voter{id: units.NodeID(len(s.machines) + 1), isGateway: true, host: host{
		address: address, latency: s.voters[0].latency, wallOffset: s.drawWallOffset(5 * time.Second),
	}}
	s.machines, s.gateways = append(s.machines, added), append(s.gateways, added)
	s.startNode(added)
}

func (n *node) startGateway() {
	g := &gatewayRole{node: n}
	g.Gateway = controlplane.NewGateway(n.control, n.id, n.sim.members, g)
	g.flushTimer = timer{owner: n.process, run: func() {
		g.Subscriber.Flush(n.readClock())
		g.flushTimer.requestCallAfter(replica.HeartbeatInterval)
	}}
	g.flushTimer.requestCallAfter(0)
	n.gateway = g
}

func (g *gatewayRole) RequestFeedFlush() { g.flushTimer.requestCallAfter(feedFlushDelay) }

func (g *gatewayRole) HandleView(view feed.View) {
	n, s := g.node, g.node.sim
	if view.Status.CaughtUp && g.source != g.sender {
		s.recordEvent("gateway follows a voter", "node %d, voter %d", n.id, g.sender.id)
		g.source = g.sender
	}
	s.checkGatewayIndex(g, view.Version.Index)
	g.view = view
	g.updateStatus()
}

func (g *gatewayRole) updateStatus() {
	if n, status := g.node, g.view.GetServingStatus(g.unreachableVoters); status != n.status {
		n.sim.writeTrace("node %d has status %+v", n.id, status)
		n.status = status
		n.control.Sessions.SetServing(status.CaughtUp)
	}
}

// SendFeedMessage implements controlplane.Host. Messages keep their order, except on a degraded link.
func (n *node) SendFeedMessage(to units.NodeID, payload []byte) {
	s, receiver := n.sim, n.sim.machines[to-1].node
	if n.cutUntil[receiver.address].Sub(s.now) > peerSilenceTimeout {
		return
	}
	path := &n.feedStreams[to-1]
	if path.receiver != receiver.process {
		*path = stream{from: &n.host, to: &receiver.host, receiver: receiver.process}
	}
	s.sendOnStream(path, func() {
		if now := receiver.readClock(); receiver.isGateway {
			receiver.gateway.sender = n
			requireNoError(receiver.gateway.Subscriber.HandleUpdate(now, n.id, payload))
		} else {
			membership := replica.Membership{Index: replica.InitialIndex, Members: s.members}
			requireNoError(receiver.control.Publisher.HandleRequest(now, n.id, payload, membership))
		}
	})
}

// sendResetsToGateways tells the gateways that the process of a voter has ended.
func (s *simulation) sendResetsToGateways(stopped *node) {
	for _, machine := range s.gateways {
		peer := machine.node
		s.sendDatagram(&stopped.host, &peer.host, peer.process, func() {
			peer.control.HandleBatches(controlplane.Incoming{From: stopped.id, ReceivedAt: peer.readClock()})
			peer.gateway.Subscriber.HandleReset(stopped.id)
		})
	}
}

func (s *simulation) crashGateway() {
	if machine, end := drawElement(s.random, s.gateways...), s.drawFaultEnd(); !machine.node.isStopped {
		s.recordEvent("gateway crash", "node %d until %v", machine.id, time.Duration(end))
		s.stopNode(machine.node, s.drawBool(0.3))
		s.scheduleAt(nil, end, func() { s.startNode(machine) })
	}
}

func (s *simulation) pauseGateway() {
	machine := drawElement(s.random, s.gateways...)
	s.pauseProcess("gateway pause", &machine.host, machine.node.process)
}

// cutGateway cuts a gateway off from some voters, or from all.
func (s *simulation) cutGateway() {
	side, voters := []*host{&drawElement(s.random, s.gateways...).host}, s.drawVoterHosts()
	if s.drawBool(0.5) {
		s.cutLinks("partial gateway cut", side, voters[:1+s.random.IntN(len(voters)-1)], s.drawFaultEnd())
	} else {
		s.cutLinks("gateway cut", side, voters, s.drawFaultEnd())
	}
}

func (s *simulation) degradeGatewayLinks() {
	s.degradeHosts([]*host{&drawElement(s.random, s.gateways...).host})
}

// drawNodeHosts returns drawVoterHosts, followed by the gateways.
func (s *simulation) drawNodeHosts() []*host {
	hosts := s.drawVoterHosts()
	for _, machine := range s.gateways {
		hosts = append(hosts, &machine.host)
	}
	return hosts
}
