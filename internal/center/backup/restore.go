package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

// workDirectoryName is fixed, so that a recovery removes the files of one that a full disk or a signal has ended.
// The lock of the node issuer excludes a concurrent recovery.
const workDirectoryName = "recovery.tmp"

// Options are the parameters of Restore and ForceRecovery.
type Options struct {
	config.ClusterSpec
	// ClusterDirectory is the directory from config.InitCluster.
	ClusterDirectory string
	// KeptTokens names the API tokens that stay valid. All others are revoked, because a lost entry may have revoked
	// them.
	KeptTokens []string
	// RevokedSites lists the sites whose certificates are revoked before the first node starts.
	RevokedSites []string
	// NodeLogs are files with the earlier nodes' logs. Each site whose key they show as changed after the data was
	// saved is revoked too. The cluster directory's own log of such changes, and the control logs of the voters in
	// that directory, are always read.
	NodeLogs []string
	// DiscardsTelemetry makes ForceRecovery start with empty telemetry, for a survivor whose copy is unreadable.
	DiscardsTelemetry bool
}

// ErrSurvivorTelemetry means that ForceRecovery failed on the telemetry only. See Options.DiscardsTelemetry.
var ErrSurvivorTelemetry = errors.New("the survivor's control log is whole, but its telemetry cannot be recovered")

// Restored describes a cluster that Restore or ForceRecovery has formed.
type Restored struct {
	Epoch uint64
	Nodes []config.Node
	// RevokedTokens names the API tokens that the recovery revoked.
	RevokedTokens []string
	// AdmittedSiteCount is the number of sites whose keys stay valid, although a lost entry may have revoked them.
	// ControlIndex is the last entry that is not lost.
	AdmittedSiteCount int
	ControlIndex      uint64
	// ChangedSites lists the sites that were revoked because of a log.
	ChangedSites []string
	// UnreadableVoters has the node.yaml of each voter in the cluster directory whose log is in use or corrupt.
	UnreadableVoters []string
	// UnknownSites lists the elements of Options.RevokedSites that the data lacks.
	UnknownSites []string
	// OpenCalls holds the standby calls that were open in the data. They stay open.
	OpenCalls fleet.CallLog
	// ReopenedMonths names the closed months whose records the telemetry lacks.
	ReopenedMonths []string
}

// source reads the two logs of a lost cluster. The functions run in order, and share an empty work directory.
type source struct {
	clusterID      lease.ClusterID
	readControl    func(workDirectory string, control *controlState) (index uint64, err error)
	stageTelemetry func(workDirectory string) (*telemetry.StagedStore, error)
}

// Restore forms a cluster from the backup at path, in a new recovery epoch. Its nodes have new IDs,
// and treat every earlier node as removed.
func Restore(path string, options Options) (Restored, error) {
	manifest, err := readManifest(path)
	if err != nil {
		return Restored{}, err
	}
	stage := telemetry.StageFiles
	if manifest.FormatVersion == keyStreamVersion {
		stage = telemetry.StageSnapshot
	}
	return recoverCluster(options, source{
		clusterID: manifest.ClusterID,
		readControl: func(_ string, control *controlState) (uint64, error) {
			return manifest.ControlIndex, readEntry(path, controlName, control.readSnapshot)
		},
		stageTelemetry: func(workDirectory string) (staged *telemetry.StagedStore, err error) {
			err = readEntry(path, telemetryName, func(entry io.Reader) (err error) {
				staged, err = stage(workDirectory, manifest.TelemetryIndex, entry)
				return err
			})
			return staged, err
		},
	})
}

// ForceRecovery is Restore from the stopped voter whose node.yaml is at path. It works on a copy and leaves that disk
// unchanged.
func ForceRecovery(path string, options Options) (Restored, error) {
	survivor, err := config.LoadNode(path)
	if err != nil {
		return Restored{}, err
	}
	var staged *telemetry.StagedStore
	var telemetryErr error
	return recoverCluster(options, source{
		clusterID: survivor.ClusterID,
		readControl: func(workDirectory string, control *controlState) (uint64, error) {
			var staging sync.WaitGroup
			defer staging.Wait()
			staging.Go(func() {
				staged, telemetryErr = stageSurvivorTelemetry(survivor, workDirectory, options.DiscardsTelemetry)
			})
			index, err := control.replayVoter(survivor, workDirectory)
			if options.DiscardsTelemetry {
				control.state.MarkTelemetryDiscarded()
			}
			return index, err
		},
		stageTelemetry: func(string) (*telemetry.StagedStore, error) {
			if telemetryErr != nil {
				return nil, fmt.Errorf("%w: %w", ErrSurvivorTelemetry, telemetryErr)
			}
			return staged, nil
		},
	})
}

// copySurvivorLog copies the subdirectory name of survivor's data directory to workDirectory, and returns the copy.
func copySurvivorLog(survivor *config.Node, workDirectory, name string) (directory string, err error) {
	directory = filepath.Join(workDirectory, name)
	return directory, consensus.CopyStoppedVoter(directory, filepath.Join(survivor.DataDirectory, name))
}

func stageSurvivorTelemetry(
	survivor *config.Node, workDirectory string, isDiscarded bool,
) (*telemetry.StagedStore, error) {
	if isDiscarded {
		return telemetry.StageEmptyStore(workDirectory)
	}
	directory, err := copySurvivorLog(survivor, workDirectory, config.TelemetryDirectory)
	if err != nil {
		return nil, err
	}
	return telemetry.StageVoter(directory, telemetry.Retention(survivor.Retention))
}

func recoverCluster(options Options, data source) (restored Restored, err error) {
	issuer, err := config.OpenNodeIssuer(options.ClusterDirectory)
	if err != nil {
		return restored, err
	}
	defer issuer.Close()
	if data.clusterID != issuer.Template.ClusterID {
		return restored, fmt.Errorf(
			"the data has cluster ID %d, expected %d of %s",
			data.clusterID,
			issuer.Template.ClusterID,
			options.ClusterDirectory,
		)
	}
	workDirectory := filepath.Join(options.ClusterDirectory, workDirectoryName)
	if err := errors.Join(os.RemoveAll(workDirectory), os.Mkdir(workDirectory, 0o700)); err != nil {
		return restored, err
	}
	defer os.RemoveAll(workDirectory)

	control := &controlState{fleet.NewState()}
	controlIndex, err := data.readControl(workDirectory, control)
	if err != nil {
		return restored, err
	}
	state := control.state
	issuedTokens, err := issuer.ListIssuedTokens()
	if err == nil {
		restored.RevokedTokens, err = state.Tokens.RevokeExcept(options.KeptTokens, issuedTokens)
	}
	if err != nil {
		return restored, err
	}
	saved := lease.Version{Epoch: state.Version.Epoch, Index: controlIndex}
	loggedSites, err := listChangedSites(options, saved)
	if err == nil {
		restored.ChangedSites, restored.UnreadableVoters, err = listSitesChangedOnVoters(
			options.ClusterDirectory, workDirectory, data.clusterID, state, saved)
	}
	if err != nil {
		return restored, err
	}
	restored.ChangedSites = slices.Compact(slices.Sorted(slices.Values(append(restored.ChangedSites, loggedSites...))))
	restored.UnknownSites = state.RevokeSiteKeys(options.RevokedSites)
	state.RevokeSiteKeys(restored.ChangedSites)
	restored.OpenCalls = state.Calls.ListOpen()
	restored.AdmittedSiteCount, restored.ControlIndex = state.CountAdmittedSites(), controlIndex
	readings, err := data.stageTelemetry(workDirectory)
	if err == nil {
		err = readings.ReadRecords(func(records recordstore.Reader) (err error) {
			restored.ReopenedMonths, err = reconcileWithTelemetry(state, readings.SiteCount, records)
			return err
		})
	}
	if err != nil {
		return restored, err
	}

	restored.Epoch, err = issuer.IssueEpoch(state.Version.Epoch, time.Now())
	if err != nil {
		return restored, err
	}
	state.StartEpoch(restored.Epoch)
	earlierNodes := issuer.ListIssuedNodes()
	var snapshot []byte
	var encoding sync.Once
	restored.Nodes, err = issuer.IssueCluster(options.ClusterSpec, options.KeptTokens, func(node *config.Node) error {
		encoding.Do(func() {
			// A voter that is added later may copy a node.yaml from before the recovery, which lacks the new tokens.
			state.Tokens = state.Tokens.MergeConfigured(node.ListTokens())
			snapshot = state.EncodeSnapshot()
		})
		membership := consensus.Membership{Index: controlIndex, Members: node.ListVoters(), Removed: earlierNodes}
		return errors.Join(
			consensus.ImportState(filepath.Join(node.DataDirectory, config.ControlDirectory), membership, snapshot),
			readings.WriteVoter(filepath.Join(node.DataDirectory, config.TelemetryDirectory), membership))
	})
	return restored, err
}

// reconcileWithTelemetry makes state agree with the telemetry, which may be newer or older. It reserves the identifiers
// that only the telemetry holds, and reopens the closed months that it lacks, so that they can be closed again.
func reconcileWithTelemetry(
	state *fleet.State, siteCount int, records recordstore.Reader,
) (reopenedMonths []string, err error) {
	used, err := settlement.FindUsedIdentifiers(context.Background(), records, state.Calendar.Time)
	if err == nil {
		reopenedMonths, err = settlement.ListUnreadableMonths(context.Background(), records, state.ClosedMonths)
	}
	if err != nil {
		return nil, fmt.Errorf("read the settlement records: %w", err)
	}
	used.SiteCount = siteCount
	state.ReserveIdentifiers(used)
	state.ClosedMonths = slices.DeleteFunc(state.ClosedMonths, func(closed commercial.ClosedMonth) bool {
		return slices.Contains(reopenedMonths, closed.Month)
	})
	return reopenedMonths, nil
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

func (c *controlState) PrepareSnapshot() func() []byte {
	data := c.state.EncodeSnapshot()
	return func() []byte { return data }
}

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
