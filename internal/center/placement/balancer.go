// Package placement decides which node holds each site. Nodes exchange their loads through the voters. Each node then
// moves its own surplus of sites to emptier nodes, and tells the sites of a lost node to come to it.
// The package performs no I/O and reads no clock. See journal/site-placement.md.
package placement

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// TickInterval is the period of Balancer.RunTick.
	TickInterval = 100 * time.Millisecond
	// MaxSpareSiteCount is the usual value of Config.MaxSpareSiteCount.
	MaxSpareSiteCount = lease.MaxSmallFleetSiteCount
	// assignmentTickCount is the period at which sites are given watchers.
	assignmentTickCount = 5
	// A node that has not served for isolationTickCount, and knows none that does, may be the only one that is cut off.
	// It asks isolationMoveCount sites in each tick to try another node. All others keep their sessions for its return.
	isolationTickCount = 50
	isolationMoveCount = 10
)

// Config holds the dependencies of a Balancer.
type Config struct {
	// Own supplies Node, IsGateway, Address and TicketKey.
	Own      NodeStatus
	Sessions *session.Table
	// MaxSpareSiteCount is the cluster's session count above which sites replace their spare connection with a watch.
	MaxSpareSiteCount int
	Random            *rand.Rand
	// CreateResumptionKey returns a new secret and the time. It is nil on a node without TLS.
	CreateResumptionKey func() ResumptionKey
}

// Output is the result of a tick.
type Output struct {
	Report    Report
	Receivers []units.NodeID
	Notices   []Notice
	// LostNodes holds each lost node once for each outage.
	LostNodes []units.NodeID
	// ReadyNodes have caught up on both logs. UnreachableVoters have no working connection to this node.
	ReadyNodes, UnreachableVoters []units.NodeID
	// NodeCount is the number of nodes that any voter hears, and this one.
	NodeCount int
	// HasLargeSurplus is set while this node should leave new sites to the others.
	HasLargeSurplus bool
	// IsShedding is set while this node moves sites away because it is late.
	IsShedding bool
	// IsLoadedVoter is set while this node is a voter with over maxSurplus sites, in a cluster with gateways.
	IsLoadedVoter bool
	// Health holds that of this node, and of each other that any voter has heard recently.
	Health map[units.NodeID]Health
}

// Balancer is one node's part of the placement. It is safe for concurrent use.
type Balancer struct {
	config       Config
	isCatchingUp atomic.Bool
	cpuPercent   atomic.Int64

	// mutex protects the fields below.
	mutex     sync.Mutex
	directory directory
	view      view
	watches   watchTable
	// zone and logTimes are those of this node's status.
	zone          string
	logTimes      LogTimes
	roundTrip     roundTripMeter
	slowness      slowness
	shedding      shedding
	spareRefusals spareRefusals
	resumptionKey ResumptionKey
	// watchers holds the nodes among which those of this node's sites were last selected.
	watchers []NodeStatus
	// servedAtTick is the newest tick in which any known node served.
	tick, servedAtTick int
}

// NewBalancer returns a Balancer that knows no other node.
func NewBalancer(config Config) *Balancer {
	return &Balancer{
		config: config, watches: watchTable{}, spareRefusals: spareRefusals{},
		directory: directory{listedAtTicks: map[units.NodeID]int{}},
	}
}

// SetVoters sets the nodes that relay reports, and the former voters, whose reports are ignored.
func (b *Balancer) SetVoters(voters, removedVoters []units.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, voter := range voters {
		if !b.directory.isVoter(voter) {
			b.directory.listedAtTicks[voter] = b.tick
		}
	}
	b.directory.voters, b.directory.removedVoters = voters, removedVoters
}

// SetCatchingUp sets this node's NodeStatus.IsCatchingUp.
func (b *Balancer) SetCatchingUp(isCatchingUp bool) { b.isCatchingUp.Store(isCatchingUp) }

// SetCPUPercent sets this node's Health.CPUPercent.
func (b *Balancer) SetCPUPercent(percent int) { b.cpuPercent.Store(int64(percent)) }

// DescribeNode sets this node's NodeStatus.Zone and Health.LogTimes.
func (b *Balancer) DescribeNode(zone string, logTimes LogTimes) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.zone, b.logTimes = zone, logTimes
}

// HandleReport stores a report of the node from, unless it claims another sender or from is a removed voter.
func (b *Balancer) HandleReport(now units.Instant, from units.NodeID, report Report) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(report.Nodes) == 0 || report.Nodes[0].Node != from || slices.Contains(b.directory.removedVoters, from) {
		return
	}
	b.directory.storeReport(now, report.Nodes)
	b.resumptionKey.adoptIfOlder(report.ResumptionKey)
	// TicketKey tells this process from an earlier one. A voter of an earlier release returns no SentAt.
	index := slices.IndexFunc(report.Nodes, func(node NodeStatus) bool { return node.Node == b.config.Own.Node })
	if index > 0 && report.Nodes[index].SentAt != 0 && report.Nodes[index].TicketKey == b.config.Own.TicketKey {
		b.roundTrip.recordEcho(now, from, &report.Nodes[index])
	}
}

// HandleTicket processes a packet for which IsTicket is true.
func (b *Balancer) HandleTicket(packet []byte, source netip.AddrPort) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.watches.storeTicket(b.view.reachable, packet, source, b.tick)
}

// RunTick moves sites, and returns what the caller must send. It sets load's IsServing and SiteCount itself.
func (b *Balancer) RunTick(now units.Instant, load Load) (output Output) {
	own := b.config.Own
	own.Load, own.IsCatchingUp = load, b.isCatchingUp.Load()
	own.SiteCount, own.IsServing = b.config.Sessions.GetLoad()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tick++
	own.Zone, own.SentAt, own.Health = b.zone, now, Health{LogTimes: b.logTimes, CPUPercent: int(b.cpuPercent.Load())}
	own.RoundTrip = b.roundTrip.updateRoundTrip(now, b.directory.countMajorityPeers(own.Node))
	if own.IsGateway || b.directory.isVoter(own.Node) { // A joining voter must serve in order to be promoted.
		own.IsSlow = b.slowness.updateSlowness(now, &own, &b.view)
	}
	output.IsShedding = b.shedding.limitLoad(now, &own, b.view.reachable)
	b.directory.ageReports()
	output.Report, output.Receivers = b.directory.createReport(own)
	b.updateResumptionKey()
	output.Report.ResumptionKey = b.resumptionKey
	output.ReadyNodes, output.UnreachableVoters = b.directory.listReadyNodes(), b.directory.listUnreachableVoters(
		b.tick,
	)
	previous := b.view
	b.view = b.directory.mergeReports(output.Report)
	for _, node := range b.view.lost {
		if !slices.Contains(previous.lost, node) {
			output.LostNodes = append(output.LostNodes, node)
			b.config.Sessions.TakeOverSites(node)
		}
	}
	output.NodeCount = len(b.view.reachable)
	output.HasLargeSurplus = output.IsShedding || hasLargeSurplus(b.view.reachable, own.Node)
	output.IsLoadedVoter = isLoadedVoter(&own, b.view.known)
	output.Health = make(map[units.NodeID]Health, len(b.view.known))
	for index := range b.view.known {
		output.Health[b.view.known[index].Node] = b.view.known[index].Health
	}
	relief := planRelief(&own, b.view.reachable)
	output.Notices = b.watches.takeNotices(b.view.lost, relief, b.tick)
	b.config.Sessions.RelieveNodes(now, relief.nodes, relief.siteCount)
	b.config.Sessions.MoveSites(now, b.drawDestinations(), b.config.Random)
	if b.tick%assignmentTickCount == 0 {
		b.refuseSparesInZone(&own)
		if countSites(b.view.reachable) > b.config.MaxSpareSiteCount {
			b.assignWatchers(&own)
		}
	}
	return output
}

// drawDestinations returns a wire.Move.Address for each site that should move in this tick.
func (b *Balancer) drawDestinations() (addresses []string) {
	if slices.ContainsFunc(b.view.reachable, func(status NodeStatus) bool { return status.IsServing }) {
		b.servedAtTick = b.tick
	}
	if b.tick-b.servedAtTick > isolationTickCount {
		return make([]string, isolationMoveCount)
	}
	for _, planned := range planFlows(b.view.reachable, b.config.Own.Node) {
		count := int(planned.rate*TickInterval.Seconds() + b.config.Random.Float64())
		addresses = append(addresses, slices.Repeat([]string{planned.address}, count)...)
	}
	return addresses
}

// assignWatchers spreads the watches of this node's sites over the other gateways or, without any, over the voters.
// It selects those outside this node's zone, if there are any.
func (b *Balancer) assignWatchers(own *NodeStatus) {
	candidates, voters := listHosts(listOtherNodes(own, b.view.reachable))
	if len(candidates) == 0 {
		candidates = voters
	}
	if len(candidates) == 0 {
		return
	}
	candidates = preferOtherZones(own, candidates)
	isSameNode := func(a, b NodeStatus) bool { return a.Node == b.Node && a.Address == b.Address }
	b.config.Sessions.AssignWatchers(!slices.EqualFunc(candidates, b.watchers, isSameNode),
		func(site units.SiteIndex) string { return selectWatcher(candidates, site).Address },
		func(site units.SiteIndex) string { return string(createTicket(own, site)) })
	b.watchers = candidates
}
