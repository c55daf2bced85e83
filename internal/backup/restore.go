package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"zephra.example/zephra/internal/config"
	"zephra.example/zephra/internal/consensus"
	"zephra.example/zephra/internal/fleet"
	"zephra.example/zephra/internal/telemetry"
)

// Restored describes a cluster that Restore or ForceRecovery has formed.
type Restored struct {
	Epoch uint64
	Nodes []config.Node
}

// Restore forms a cluster in clusterDirectory from the backup at path, in a new recovery epoch. Its nodes
// have new IDs, so no node of an earlier cluster can connect to them as a peer.
func Restore(clusterDirectory, path string, spec config.ClusterSpec) (restored Restored, err error) {
	issuer, err := config.OpenNodeIssuer(clusterDirectory)
	if err != nil {
		return restored, err
	}
	defer issuer.Close()
	manifest, err := Verify(path)
	if err != nil {
		return restored, err
	}
	if manifest.ClusterID != issuer.Template.ClusterID {
		return restored, fmt.Errorf("the data has cluster ID %d, expected %d of %s", manifest.ClusterID, issuer.Template.ClusterID, clusterDirectory)
	}
	var control controlState
	if err := readEntry(path, controlName, control.readSnapshot); err != nil {
		return restored, err
	}
	now := time.Now()
	if restored.Epoch, err = issuer.IssueEpoch(control.state.Version.Epoch, now); err != nil {
		return restored, err
	}
	control.state.StartEpoch(restored.Epoch, fleet.UnixMilli(now.UnixMilli()))
	snapshot := control.EncodeState()
	restored.Nodes, err = issuer.IssueCluster(spec, func(node *config.Node) error {
		directory := filepath.Join(node.DataDirectory, config.ControlDirectory)
		machine := consensus.NewFileStateMachine(directory, &controlState{})
		if err := consensus.ImportDirectory(directory, machine, node.ListVoters(), manifest.ControlIndex, bytes.NewReader(snapshot)); err != nil {
			return err
		}
		return readEntry(path, telemetryName, func(source io.Reader) error {
			return telemetry.ImportDirectory(filepath.Join(node.DataDirectory, config.TelemetryDirectory),
				telemetry.Retention(node.Retention), node.ListVoters(), manifest.TelemetryIndex, source)
		})
	})
	return restored, err
}

// ForceRecovery is Restore from the disk of a stopped voter. It works on a copy and leaves that disk unchanged.
func ForceRecovery(clusterDirectory string, survivor *config.Node, spec config.ClusterSpec) (Restored, error) {
	workDirectory, err := os.MkdirTemp(clusterDirectory, "recovery-")
	if err != nil {
		return Restored{}, err
	}
	defer os.RemoveAll(workDirectory)
	for _, name := range []string{config.ControlDirectory, config.TelemetryDirectory} {
		if err := consensus.CopyStoppedVoter(filepath.Join(workDirectory, name), filepath.Join(survivor.DataDirectory, name)); err != nil {
			return Restored{}, err
		}
	}
	file, err := os.Create(filepath.Join(workDirectory, "backup.zip"))
	if err != nil {
		return Restored{}, err
	}
	var siteCount int
	err = Write(file, survivor.ClusterID, Exporters{
		Control: func(writer io.Writer) (uint64, error) {
			return exportControlState(filepath.Join(workDirectory, config.ControlDirectory), siteCount, writer)
		},
		Telemetry: func(writer io.Writer) (index uint64, err error) {
			index, siteCount, err = telemetry.ExportDirectory(filepath.Join(workDirectory, config.TelemetryDirectory), telemetry.Retention(survivor.Retention), writer)
			return index, err
		},
	})
	if err := errors.Join(err, file.Close()); err != nil {
		return Restored{}, err
	}
	return Restore(clusterDirectory, file.Name(), spec)
}

// exportControlState writes the state in directory, with at least siteCount sites.
func exportControlState(directory string, siteCount int, destination io.Writer) (uint64, error) {
	control := &controlState{fleet.NewState()}
	index, err := consensus.ExportDirectory(directory, consensus.NewFileStateMachine(directory, control), io.Discard)
	if err != nil {
		return 0, err
	}
	control.state.ReserveSiteIndexes(siteCount)
	return index, control.state.WriteSnapshot(destination)
}

// controlState is the control log's consensus.MemoryState outside a running node.
type controlState struct{ state *fleet.State }

func (c *controlState) Apply(entry consensus.Entry) error {
	command, err := fleet.DecodeCommand(entry.Data)
	if err == nil {
		c.state.Apply(entry.Index, entry.Term, command)
	}
	return err
}

func (c *controlState) EncodeState() []byte { return c.state.EncodeSnapshot() }

func (c *controlState) RestoreState(_ uint64, data []byte) error {
	return c.readSnapshot(bytes.NewReader(data))
}

func (c *controlState) readSnapshot(source io.Reader) error {
	state, err := fleet.ReadSnapshot(source)
	if err == nil {
		c.state = state
	}
	return err
}
