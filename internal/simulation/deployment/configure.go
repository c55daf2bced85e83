package deployment

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/relay"
	"zephra.example/zephra/internal/simulation/scenario"
	"zephra.example/zephra/internal/site/siteconfig"
)

// GetProfilePath returns the operator profile with which the CLI reaches the cluster.
func (d *Deployment) GetProfilePath() string {
	return config.GetProfileFile(d.cluster.Directory)
}

func (d *Deployment) createCluster() error {
	if d.options.Cluster != nil {
		d.cluster = *d.options.Cluster
		return nil
	}
	free, err := d.ports.ReserveAddresses(3 * (d.Plan.Replicas + d.Plan.Gateways))
	if err != nil {
		return err
	}
	d.cluster = NewCluster(d.Plan.Scenario)
	d.cluster.Directory = d.options.getClusterDirectory()
	for group := range slices.Chunk(free, 3) {
		if d.Plan.RelaysPackets() {
			group[1] = netip.AddrPortFrom(relay.CenterAddress, netip.MustParseAddrPort(group[1]).Port()).String()
		}
		d.cluster.Nodes = append(d.cluster.Nodes, config.Addresses{Peer: group[0], Site: group[1], API: group[2]})
	}
	return d.cluster.Initialize(d.Plan.Scenario)
}

func (d *Deployment) configureNodes() error {
	profile, err := config.LoadProfile(d.GetProfilePath())
	if err == nil && d.Plan.CountEvents(scenario.ReplaceAuthority) > 0 {
		err = d.prepareReplacement(&profile)
	}
	if err != nil {
		return err
	}
	for index, addresses := range d.cluster.Nodes {
		node, err := d.configureNode(units.NodeID(index+1), addresses, profile)
		if err != nil {
			return err
		}
		d.Nodes = append(d.Nodes, node)
	}
	for range d.Plan.Load.Reads.Clients {
		readClient, err := client.New(profile)
		if err != nil {
			return err
		}
		d.ReadClients = append(d.ReadClients, readClient)
	}
	d.Client, err = client.New(profile)
	return err
}

func (d *Deployment) configureNode(
	id units.NodeID,
	addresses config.Addresses,
	profile client.Config,
) (node *Node, err error) {
	configPath := config.GetNodeFile(d.cluster.Directory, id)
	dataDirectory := config.GetDataDirectory(d.options.getClusterDirectory(), id)
	node = &Node{
		configPath:      configPath,
		relayUsername:   fmt.Sprintf("node-%d", id),
		addresses:       addresses,
		clockOffsetPath: filepath.Join(filepath.Dir(dataDirectory), "clock-offset"),
	}
	node.dataDirectory = dataDirectory
	node.LogPath = filepath.Join(filepath.Dir(dataDirectory), "node.log")
	node.Arguments = []string{
		d.options.getNodeExecutable(),
		"center",
		"--config",
		configPath,
		"--clock-offset-file",
		node.clockOffsetPath,
	}
	profile.Endpoints = []string{addresses.API}
	node.Client, err = client.New(profile)
	return node, errors.Join(err, os.MkdirAll(node.dataDirectory, 0o700), node.StepClock(d.cluster.CalendarOffset))
}

func (d *Deployment) configureSites() error {
	issuer, err := config.OpenSiteIssuer(d.cluster.Directory)
	if err != nil {
		return err
	}
	for range d.Plan.ProcessSites {
		d.siteProcesses = append(d.siteProcesses, &siteProcess{})
	}
	return ForEach(
		d.Plan.ProcessSites,
		func(siteIndexes []int) error { return d.configureSiteProcess(siteIndexes, issuer) },
	)
}

// configureSiteProcess fills the directory of one process, which has the name of its first site.
func (d *Deployment) configureSiteProcess(siteIndexes []int, issuer *config.SiteIssuer) error {
	name := d.Plan.Sites[siteIndexes[0]].ID
	directory := filepath.Join(d.options.Directory, "sites", name)
	target := d.getSiteProcess(siteIndexes[0])
	target.configPath = filepath.Join(directory, "site.json")
	target.dataDirectory = filepath.Join(directory, "data")
	target.LogPath = filepath.Join(directory, "site.log")
	target.ReloadFIFO = filepath.Join(directory, "reload")
	target.Arguments = []string{
		d.options.getSiteExecutable(),
		"--config",
		target.configPath,
		"--reload-fifo",
		target.ReloadFIFO,
	}
	// The runtime starts threads before main can lower GOMAXPROCS, and 4,000 processes would exhaust pid_max.
	processorCount := siteconfig.ComputeProcessorCount(len(siteIndexes), len(d.Plan.ProcessSites))
	target.Environment = []string{fmt.Sprint("GOMAXPROCS=", processorCount)}
	target.config.CAFile = d.getSiteCAFile()
	target.config.BatteryStateFile = filepath.Join(directory, "batteries")
	target.config.DisableSpare = d.Plan.Fleet.DisableSpare
	target.config.DisableDatagrams = d.Plan.Fleet.DisableDatagrams
	if d.options.HistoryDirectory != "" {
		target.config.HistoryFile = filepath.Join(d.options.HistoryDirectory, name+history.Extension)
	}
	for _, node := range d.Nodes {
		target.config.Nodes = append(target.config.Nodes, node.addresses.Site)
	}
	err := errors.Join(os.MkdirAll(target.dataDirectory, 0o700), syscall.Mkfifo(target.ReloadFIFO, 0o600))
	if err != nil {
		return err
	}
	for _, index := range siteIndexes {
		planned := &d.Plan.Sites[index]
		site := siteconfig.Site{
			ID:                planned.ID,
			CertificateFile:   filepath.Join(directory, planned.ID+".crt"),
			KeyFile:           filepath.Join(directory, planned.ID+".key"),
			DataDirectory:     filepath.Join(target.dataDirectory, planned.ID),
			ClockOffsetMillis: (d.cluster.CalendarOffset + planned.ClockOffset).Milliseconds(),
			ClockDriftPPM:     planned.ClockDriftPPM,
			Battery:           describeBattery(planned),
		}
		site.SourceAddress = d.getSourceAddress(index)
		if d.Plan.Network.RelaysPackets() {
			site.NodeHost = d.getRelayClient(index)
		} else if controller := d.siteRelays[index]; controller != nil {
			site.Proxy = controller.Address
		}
		if err := issuer.Issue(site.ID, site.CertificateFile, site.KeyFile); err != nil {
			return err
		}
		target.config.Sites = append(target.config.Sites, site)
	}
	return siteconfig.Save(target.configPath, target.config)
}

func describeBattery(planned *scenario.Site) siteconfig.Battery {
	return siteconfig.Battery{
		Capacity: planned.Capacity, RatedPower: planned.RatedPower, InitialCharge: planned.InitialCharge,
		LoadProfile: planned.LoadProfile, RampPercentPerSecond: planned.RampPercentPerSecond,
		ResponseDelayMillis: planned.ResponseDelay.Milliseconds(),
	}
}
