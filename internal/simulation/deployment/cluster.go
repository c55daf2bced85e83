package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/scenario"
)

// Cluster is what all machines of a run know about the center.
type Cluster struct {
	// Directory is the absolute path of the output of config.InitCluster.
	Directory string `json:"-"`
	// Nodes holds the voters, then the gateways.
	Nodes []config.Addresses `json:"nodes"`
	// CalendarOffset is added to every wall clock, so that the run begins at the scenario's start time.
	CalendarOffset time.Duration `json:"calendar_offset_ns"`
}

// NewCluster returns a Cluster without nodes whose calendar shows the start time of source now.
func NewCluster(source *scenario.Scenario) (cluster Cluster) {
	if !source.StartTime.IsZero() {
		cluster.CalendarOffset = time.Until(source.StartTime)
	}
	return cluster
}

// Initialize fills Directory.
func (c *Cluster) Initialize(source *scenario.Scenario) error {
	spec := config.ClusterSpec{Voters: c.Nodes[:source.Replicas], Gateways: c.Nodes[source.Replicas:]}
	for zone := range source.Zones {
		spec.Zones = append(spec.Zones, fmt.Sprint("zone-", zone))
	}
	return config.InitCluster(c.Directory, spec)
}

// CopyInitialData durably copies a node's empty logs to dataDirectory, which must be absent or empty.
func (c *Cluster) CopyInitialData(nodeIndex int, dataDirectory string) error {
	node, err := config.LoadNode(config.GetNodeFile(c.Directory, units.NodeID(nodeIndex+1)))
	if err != nil {
		return err
	}
	if err := config.CreateEmptyDirectory(dataDirectory); err != nil || node.IsGateway() {
		return err
	}
	if err := os.CopyFS(dataDirectory, os.DirFS(node.DataDirectory)); err != nil {
		return err
	}
	return filepath.WalkDir(dataDirectory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, atomicfile.SyncPath(path), atomicfile.SyncPath(filepath.Dir(path)))
	})
}
