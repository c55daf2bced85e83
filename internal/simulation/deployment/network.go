package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"zephra.example/zephra/internal/simulation/process"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
)

// sitesPerRelay keeps a relay below 20,000 open files while its sites retry during a cut.
const sitesPerRelay = 2_500

// Undo is a list of steps that end a fault.
type Undo []func() error

// Run runs every step, even after one fails.
func (u Undo) Run() error { return ForEach(u, func(step func() error) error { return step() }) }

// startNodeRelay routes the traffic between nodes through a relay, if the plan cuts or delays it.
func (d *Deployment) startNodeRelay() (err error) {
	isolatesNodes := func(event scenario.Event) bool {
		return event.Action == scenario.IsolateMinority || event.Action == scenario.IsolateReplica ||
			event.Action == scenario.SlowReplica && event.Delay != nil
	}
	if d.Plan.Network.ReplicaRoundTrip > 0 || slices.ContainsFunc(d.Plan.Events, isolatesNodes) {
		d.nodeRelay, err = d.startRelay(newReplicaRule(d.Plan.Network))
	}
	return err
}

// startSiteRelays routes through relays only the sites whose traffic the plan cuts or delays.
func (d *Deployment) startSiteRelays() error {
	plan := d.Plan
	allSitesRelayed := plan.Network.RoundTrip+plan.Network.Jitter > 0 || plan.Network.RelaysPackets()
	d.siteRelays = make([]*relay.Controller, len(plan.Sites))
	if plan.Network.RoutesCuts {
		return d.openRouter()
	}
	siteRelayed := make([]bool, len(plan.Sites))
	for _, outage := range plan.Outages {
		siteRelayed[outage.SiteIndex] = true
	}
	for eventIndex, event := range plan.Events {
		switch event.Action {
		case scenario.IsolateMinority:
			allSitesRelayed = true
		case scenario.IsolateSites, scenario.DelaySites:
			for _, siteIndex := range plan.EventSites[eventIndex] {
				siteRelayed[siteIndex] = true
			}
		}
	}
	relayedSites := plan.FilterSites(func(index int) bool { return allSitesRelayed || siteRelayed[index] })
	groupSize, flags := sitesPerRelay, []string(nil)
	if plan.Network.RelaysPackets() {
		groupSize, flags = len(plan.Sites), []string{"--packets"}
		if err := relay.SetTCPMinTimeout(plan.Network.TCPMinTimeout); err != nil {
			return err
		}
	}
	for group := range slices.Chunk(relayedSites, groupSize) {
		controller, err := d.startRelay(newSiteRule(plan.Network), flags...)
		if err != nil {
			return err
		}
		for _, siteIndex := range group {
			d.siteRelays[siteIndex] = controller
		}
	}
	return nil
}

// startRelay starts a relay process that can reach only the nodes, with link as a permanent rule.
func (d *Deployment) startRelay(link relay.Rule, flags ...string) (*relay.Controller, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	parentEnd, childEnd := os.NewFile(uintptr(descriptors[0]), "relay"), os.NewFile(uintptr(descriptors[1]), "relay")
	child := &process.Process{
		Arguments: append([]string{d.options.Executable, "sim", "relay"}, flags...),
		LogPath:   filepath.Join(d.options.Directory, "relay.log"),
		Pipe:      childEnd,
	}
	for _, node := range d.Nodes {
		child.Arguments = append(child.Arguments, node.addresses.Peer, node.addresses.Site, node.addresses.API)
	}
	d.relayProcesses = append(d.relayProcesses, child)
	if err := errors.Join(child.Start(), childEnd.Close()); err != nil {
		return nil, err
	}
	controller, err := relay.NewController(parentEnd, parentEnd)
	if err != nil {
		return nil, describeRelayFailure(child, err)
	}
	_, err = controller.AddRule(link)
	return controller, err
}

// getRelayClient returns the name of a site in relay.Rule.Clients.
func (d *Deployment) getRelayClient(siteIndex int) string {
	if d.Plan.Network.RelaysPackets() {
		return relay.GetLinkAddress(siteIndex).String()
	}
	return d.Plan.Sites[siteIndex].ID
}

// ImpairSites applies rule to the connections of the given sites. The Undo is valid even with an error.
func (d *Deployment) ImpairSites(siteIndexes []int, rule relay.Rule) (Undo, error) {
	if d.syntheticControl != nil {
		undo, err := d.syntheticControl.CutCohorts(d.Plan.ListCohorts(siteIndexes), rule)
		return Undo{undo}, err
	}
	if d.router != nil {
		undo, err := d.cutRoutes(siteIndexes, rule)
		return Undo{undo}, err
	}
	clients := map[*relay.Controller][]string{}
	for _, siteIndex := range siteIndexes {
		controller := d.siteRelays[siteIndex]
		clients[controller] = append(clients[controller], d.getRelayClient(siteIndex))
	}
	var undo Undo
	for controller, siteIDs := range clients {
		rule.Clients = siteIDs
		remove, err := controller.AddRule(rule)
		if err != nil {
			return undo, err
		}
		undo = append(undo, remove)
	}
	return undo, nil
}

// Partition silently cuts the given nodes off from the other nodes. With divideSites, the given sites
// (ascending) reach only those nodes, and all other sites reach only the other nodes.
// The Undo is valid even with an error.
func (d *Deployment) Partition(nodeIndexes, siteIndexes []int, divideSites bool) (Undo, error) {
	var undo Undo
	for _, inside := range []bool{true, false} {
		nodeCut := relay.Rule{CutUplink: true, CutDownlink: true}
		siteCut := nodeCut
		for index, node := range d.Nodes {
			if slices.Contains(nodeIndexes, index) == inside {
				nodeCut.Clients = append(nodeCut.Clients, node.relayUsername)
			} else {
				nodeCut.Targets = append(nodeCut.Targets, node.addresses.Peer, node.addresses.API)
				siteCut.Targets = append(siteCut.Targets, node.addresses.Site)
			}
		}
		if len(nodeCut.Clients) > 0 && len(nodeCut.Targets) > 0 {
			remove, err := d.nodeRelay.AddRule(nodeCut)
			if err != nil {
				return undo, err
			}
			undo = append(undo, remove)
		}
		if divideSites && len(siteCut.Targets) > 0 {
			steps, err := d.ImpairSites(d.Plan.FilterSites(func(index int) bool {
				_, found := slices.BinarySearch(siteIndexes, index)
				return found == inside
			}), siteCut)
			undo = append(undo, steps...)
			if err != nil {
				return undo, err
			}
		}
	}
	return undo, nil
}
