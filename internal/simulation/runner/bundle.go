package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/simulation/collector"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/scenario"
)

// Version and file names of a bundle.
const (
	bundleVersion        = 1
	manifestName         = "manifest.json"
	scenarioName         = "scenario.yaml"
	clusterDirectoryName = "cluster"
)

// Layout names the machines of a run.
type Layout struct {
	// NodeAddresses holds a HOST:PORT for each voter, then each gateway. A node uses PORT and the next two ports.
	NodeAddresses    []string
	CollectorAddress string
	SiteMachineCount int
	// HasExternalNetwork means that the network between the machines applies the scenario's delays and packet loss.
	HasExternalNetwork bool
}

// Bundle is the read-only directory that every machine of a run needs. See docs/multi-machine.md.
type Bundle struct {
	Version      int                `json:"version"`
	Cluster      deployment.Cluster `json:"cluster"`
	Collector    collector.Config   `json:"collector"`
	SiteMachines []scenario.Machine `json:"site_machines"`
	// HasExternalNetwork is that of the Layout.
	HasExternalNetwork bool `json:"external_network,omitempty"`

	plan *scenario.Setup
}

// WriteBundle creates the bundle of the scenario at scenarioPath in directory, which must be absent or empty.
func WriteBundle(scenarioPath, directory string, layout Layout) (*Bundle, error) {
	source, err := scenario.ReadFile(scenarioPath)
	if err != nil {
		return nil, err
	}
	bundle, err := newBundle(source, layout)
	if err != nil {
		return nil, err
	}
	text, readError := os.ReadFile(scenarioPath)
	manifest, encodeError := json.Marshal(bundle)
	if err := errors.Join(readError, encodeError, config.CreateEmptyDirectory(directory)); err != nil {
		return nil, err
	}
	bundle.Cluster.Directory = filepath.Join(directory, clusterDirectoryName)
	if err := errors.Join(
		bundle.Cluster.Initialize(source),
		copyDataFiles(source, filepath.Dir(scenarioPath), directory),
		os.WriteFile(filepath.Join(directory, scenarioName), text, 0o600),
		os.WriteFile(filepath.Join(directory, manifestName), manifest, 0o600),
	); err != nil {
		return nil, err
	}
	return ReadBundle(directory)
}

// getDataFileName returns the name in a bundle of the element at index of Scenario.ListFilePaths.
func getDataFileName(index int, path string) string {
	return fmt.Sprintf("data_%d_%s", index, filepath.Base(path))
}

func copyDataFiles(source *scenario.Scenario, scenarioDirectory, bundleDirectory string) error {
	for index, path := range source.ListFilePaths() {
		data, err := os.ReadFile(scenario.ResolvePath(scenarioDirectory, *path))
		if err == nil {
			err = os.WriteFile(filepath.Join(bundleDirectory, getDataFileName(index, *path)), data, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func selectBundledFiles(source *scenario.Scenario) {
	for index, path := range source.ListFilePaths() {
		*path = getDataFileName(index, *path)
	}
}

func newBundle(source *scenario.Scenario, layout Layout) (bundle *Bundle, err error) {
	if err := checkDistributable(source, layout); err != nil {
		return nil, err
	}
	if expected := source.Replicas + source.Gateways; len(layout.NodeAddresses) != expected {
		return nil, fmt.Errorf(
			"expected %d node addresses for the replicas and gateways, actual %d",
			expected,
			len(layout.NodeAddresses),
		)
	}
	if _, _, err := net.SplitHostPort(layout.CollectorAddress); err != nil {
		return nil, fmt.Errorf("collector address %q: %w", layout.CollectorAddress, err)
	}
	bundle = &Bundle{Version: bundleVersion, Cluster: deployment.NewCluster(source)}
	bundle.HasExternalNetwork = layout.HasExternalNetwork
	for _, address := range layout.NodeAddresses {
		host, portText, _ := net.SplitHostPort(address)
		port, err := strconv.Atoi(portText)
		if err != nil || port < 1 || port > 65533 {
			return nil, fmt.Errorf("node address %q: expected HOST:PORT with a port from 1 to 65533", address)
		}
		getAddress := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
		bundle.Cluster.Nodes = append(
			bundle.Cluster.Nodes,
			config.Addresses{Peer: getAddress(0), Site: getAddress(1), API: getAddress(2)},
		)
	}
	if !source.Fleet.IsSynthetic {
		if bundle.SiteMachines, err = source.DivideFleet(layout.SiteMachineCount); err != nil {
			return nil, err
		}
	}
	bundle.Collector, err = collector.NewConfig(layout.CollectorAddress)
	return bundle, err
}

func checkDistributable(source *scenario.Scenario, layout Layout) error {
	if source.CommitmentMWh == 0 {
		return errors.New(
			"commitment_mwh is 0, expected a positive value: its confirmation starts the run on every machine",
		)
	}
	if source.Fleet.IsSynthetic != (layout.SiteMachineCount == 0) {
		return fmt.Errorf("--site-machines is %d, expected 0 with fleet.synthetic and a positive number without it",
			layout.SiteMachineCount)
	}
	if source.Network.RoutesCuts {
		return errors.New("network.routed_cuts works only on one machine")
	}
	if source.RelaysPackets() && !layout.HasExternalNetwork {
		return errors.New("network.loss_percent works only on one machine; apply it yourself, with --external-network")
	}
	for index, event := range source.Events {
		stopsLeader := event.Replica == scenario.Leader &&
			(event.Action == scenario.KillReplica || event.Action == scenario.PauseReplica)
		if isAppliedByLeader(event) && (!stopsLeader || event.Disk == scenario.Stale) {
			return fmt.Errorf(
				"events[%d]: on several machines, a fault with a trigger must kill or pause the leader, "+
					"without a stale disk",
				index,
			)
		}
	}
	return nil
}

// isAppliedByLeader reports whether event is a fault with a trigger, for which external injection is too slow.
func isAppliedByLeader(event scenario.Event) bool {
	return event.Trigger != "" && !event.Action.IsRequest()
}

// IsSynthetic reports whether the bundle's sites run inside its gateways.
func (b *Bundle) IsSynthetic() bool { return b.plan.Fleet.IsSynthetic }

// ReadBundle reads the bundle in directory.
func ReadBundle(directory string) (*Bundle, error) {
	path := filepath.Join(directory, manifestName)
	manifest, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the bundle of zephra sim prepare: %w", err)
	}
	bundle := &Bundle{}
	if err := json.Unmarshal(manifest, bundle); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if bundle.Version != bundleVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, bundle.Version, bundleVersion)
	}
	source, err := scenario.ReadFile(filepath.Join(directory, scenarioName), selectBundledFiles)
	if err != nil {
		return nil, err
	}
	bundle.plan = scenario.NewSetup(source)
	bundle.Cluster.Directory, err = filepath.Abs(filepath.Join(directory, clusterDirectoryName))
	return bundle, err
}
