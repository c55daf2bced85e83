// Package deployment runs a cluster and a simulated fleet as child processes, and provides
// the faults that act on their processes, disks, clocks and connections.
package deployment

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"golang.org/x/time/rate"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/siteserver"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback"
	"zephra.example/zephra/internal/simulation/process"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/simulation/synthetic"
)

// Options locates the programs and files of a deployment.
type Options struct {
	// Executable is the path of zephra. zephra-site must be in the same directory.
	Executable string
	// ProductDirectory, if not empty, holds the zephra and zephra-site that run the nodes and the sites instead.
	ProductDirectory string
	// Directory receives credentials, configuration, data directories and logs. It is an absolute path.
	Directory string
	// HistoryDirectory, if not empty, receives the records of sites and batteries. It is an absolute path.
	HistoryDirectory string
	// Cluster, if not nil, is an initialized cluster. Otherwise Prepare creates one on loopback.
	Cluster *Cluster
	Tracing Tracing
}

func (o Options) getNodeExecutable() string {
	if o.ProductDirectory != "" {
		return filepath.Join(o.ProductDirectory, "zephra")
	}
	return o.Executable
}

func (o Options) getSiteExecutable() string {
	return filepath.Join(filepath.Dir(o.getNodeExecutable()), "zephra-site")
}

func (o Options) getClusterDirectory() string { return filepath.Join(o.Directory, "cluster") }

// Deployment is the set of processes of one plan.
type Deployment struct {
	Plan *scenario.Setup
	// Nodes holds the voters, then the gateways.
	Nodes []*Node
	// Client is an operator's client of the voters.
	Client *client.Client
	// ReadClients are the clients of scenario.ReadLoad.Clients.
	ReadClients []*client.Client

	options        Options
	cluster        Cluster
	siteProcesses  []*siteProcess
	relayProcesses []*process.Process
	ports          loopback.Reservation
	// nodeRelay, and the element of siteRelays for a site index, are nil if that traffic is direct.
	nodeRelay  *relay.Controller
	siteRelays []*relay.Controller
	// router is nil without scenario.Network.RoutesCuts.
	router *relay.Router
	// syntheticControl replaces siteProcesses and siteRelays in a synthetic fleet.
	syntheticControl *synthetic.Control
	// originalRoot and successor are nil unless the plan replaces the authority.
	originalRoot []byte
	successor    *auth.Authority
}

// Prepare starts the relays and writes the credentials and configuration of every node and site.
// If it succeeds, the caller must call Stop.
func Prepare(plan *scenario.Setup, options Options) (*Deployment, error) {
	d := &Deployment{Plan: plan, options: options}
	steps := []func() error{
		d.checkMachine,
		d.createCluster,
		d.configureNodes,
		d.startNodeRelay,
		d.startSiteRelays,
		d.checkPorts,
		d.configureSites,
	}
	if plan.Fleet.IsSynthetic {
		steps = []func() error{d.createCluster, d.configureNodes, d.startNodeRelay, d.configureLocalGateways}
	}
	for _, step := range append(steps, d.configureTracing) {
		if err := step(); err != nil {
			d.Stop()
			return nil, err
		}
	}
	return d, nil
}

func (d *Deployment) checkMachine() error {
	if _, err := os.Stat(d.options.getSiteExecutable()); err != nil {
		return fmt.Errorf("zephra-site must be in the same directory as zephra (make build puts it there): %w", err)
	}
	limit, err := siteserver.ReadDescriptorLimit()
	if err != nil {
		return err
	}
	const otherFileCount = 256
	count := len(d.Plan.Sites) / (d.Plan.Replicas + d.Plan.Gateways)
	if count > siteserver.ComputeConnectionLimit(limit) {
		return fmt.Errorf(
			"%d connections on each node exceed the open-file limit of %d; increase --gateways",
			count,
			limit,
		)
	}
	if count := len(d.Plan.ProcessSites); count+otherFileCount > limit {
		return fmt.Errorf(
			"%d site processes exceed the open-file limit of %d; increase fleet.sites_per_process",
			count,
			limit,
		)
	}
	return nil
}

// NewCalendar returns a clock that shows the simulated calendar time without error.
func (d *Deployment) NewCalendar() *clock.Clock { return clock.New(d.cluster.CalendarOffset, 0) }

// StartNode starts a voter or a gateway.
func (d *Deployment) StartNode(node *Node) error {
	node.Arguments = append(node.Arguments, "--data", node.dataDirectory)
	if d.nodeRelay != nil {
		node.Arguments = append(node.Arguments, "--proxy", d.nodeRelay.Address)
	}
	node.isStarted = true
	return node.Start()
}

// Sites start no faster, per second, than nodes accept them. Tens of thousands that redial from one host
// would spend its CPU on the kernel's search for free ports.
const (
	siteStartRate  = 2000
	siteStartBurst = 16_000
)

// StartSites starts the site processes.
func (d *Deployment) StartSites(ctx context.Context) error {
	if d.syntheticControl != nil {
		return d.syntheticControl.StartSites()
	}
	limiter := rate.NewLimiter(siteStartRate, siteStartBurst)
	return ForEach(d.siteProcesses, func(site *siteProcess) error {
		if err := limiter.WaitN(ctx, min(len(site.config.Sites), siteStartBurst)); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		return site.Start()
	})
}

func (d *Deployment) listProcesses() []*process.Process {
	var processes []*process.Process
	for _, node := range d.Nodes {
		processes = append(processes, &node.Process)
	}
	for _, site := range d.siteProcesses {
		processes = append(processes, &site.Process)
	}
	return append(processes, d.relayProcesses...)
}

// CheckExits returns an error that describes the first process that has exited by itself.
func (d *Deployment) CheckExits() (err error) {
	for _, child := range d.listProcesses() {
		err = cmp.Or(err, child.CheckExit())
	}
	return err
}

// Stop kills every process and waits for it.
func (d *Deployment) Stop() {
	_ = ForEach(d.listProcesses(), func(child *process.Process) error { child.Kill(); return nil })
	for _, node := range d.Nodes {
		node.removeWitnesses()
	}
	d.ports.Close()
	if d.router != nil {
		_ = d.router.Close()
		d.router = nil
	}
}

// ForEach calls function on every item, with bounded parallelism, and returns the first error.
func ForEach[T any](items []T, function func(T) error) error {
	return ForEachWithLimit(max(16, 2*runtime.GOMAXPROCS(0)), items, function)
}

// ForEachWithLimit is ForEach with at most limit concurrent calls.
func ForEachWithLimit[T any](limit int, items []T, function func(T) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error { return function(item) })
	}
	return group.Wait()
}
