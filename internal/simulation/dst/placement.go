package dst

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"

	"zephra.example/zephra/internal/center/placement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/dialer"
)

// largeNodeProbability is the share of node processes that, under random faults, act as in a large fleet: their sites
// use watches, and they have room for only largeNodeCapacity sites, so that some move.
const (
	largeNodeProbability = 0.3
	largeNodeCapacity    = 1
)

// startPlacement runs the node's Balancer as package node does. The address of a node is its index.
func (n *node) startPlacement(voters []units.NodeID) {
	s := n.sim
	n.load.Capacity = 2 * (maxSiteCount + s.profile.AddedSiteCount)
	// Placement has its own random numbers, so that its heartbeats change no fleet or fault that a seed draws.
	random := rand.New(rand.NewPCG(uint64(n.readClock()), uint64(n.id)))
	config := placement.Config{
		Own: placement.NodeStatus{
			Node: n.id, IsGateway: n.isGateway, Address: fmt.Sprint(n.id - 1), TicketKey: fmt.Sprint(random.Uint64()),
		},
		Sessions: n.control.Sessions, MaxSpareSiteCount: placement.MaxSpareSiteCount,
		Random: random,
	}
	if s.profile.FaultPeriod > 0 && random.Float64() < largeNodeProbability {
		config.MaxSpareSiteCount, n.load.Capacity = 0, largeNodeCapacity
	}
	if s.profile.hasWatches || s.profile.HasLargeFleetRules {
		config.MaxSpareSiteCount = 0
	}
	n.balancer = placement.NewBalancer(config)
	n.balancer.SetVoters(voters, nil)
	var runTick func()
	runTick = func() {
		output := n.balancer.RunTick(n.readClock(), n.load)
		restoreStream := s.useStream(random)
		n.sendPlacementOutput(output)
		restoreStream()
		if n.isGateway {
			n.gateway.unreachableVoters = output.UnreachableVoters
			n.gateway.updateStatus()
		}
		s.scheduleAfter(n.process, placement.TickInterval, runTick)
	}
	s.scheduleAfter(n.process, placement.TickInterval, runTick)
}

func (n *node) sendPlacementOutput(output placement.Output) {
	s := n.sim
	for _, id := range output.Receivers {
		receiver := s.machines[id-1].node
		s.sendDatagram(&n.host, &receiver.host, receiver.process, func() {
			receiver.balancer.HandleReport(receiver.readClock(), n.id, output.Report)
		})
	}
	for _, notice := range output.Notices {
		site := s.sites[notice.To.Port()].controller
		s.sendDatagram(&n.host, &site.host, site.process, func() {
			s.recordEvent("notice", "%s from node %d", site.definition.ID, n.id)
			site.callSite(func(now controller.Time) { site.dialer.HandleNotice(now.Instant, notice.Ticket[:]) })
		})
	}
}

// FindNode implements dialer.Network.
func (c *siteProcess) FindNode(address string) (nodeIndex int, exists bool) {
	nodeIndex, err := strconv.Atoi(address)
	return nodeIndex, err == nil
}

// OpenWatch implements dialer.Network.
func (c *siteProcess) OpenWatch(nodeIndex int) dialer.WatchSocket { return watchSocket{c, nodeIndex} }

// watchSocket has the index of its site as its port.
type watchSocket struct {
	site      *siteProcess
	nodeIndex int
}

func (w watchSocket) SendDatagram(packet []byte) {
	s := w.site.sim
	receiver := s.machines[w.nodeIndex].node
	source := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(slices.Index(s.sites, w.site.siteHost)))
	s.sendDatagram(&w.site.host, &receiver.host, receiver.process, func() {
		receiver.balancer.HandleTicket(packet, source)
	})
}

func (watchSocket) Close() {}
