package backup

import (
	"os"
	"path/filepath"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// listSitesChangedOnVoters reads the control log of each voter of the cluster whose directory is in clusterDirectory.
// It returns the IDs of the sites whose keys a log that ends after saved shows as changed since state. unreadable has
// the node.yaml of each voter whose log exists but cannot be read, which must not prevent a recovery.
func listSitesChangedOnVoters(
	clusterDirectory, workDirectory string, clusterID lease.ClusterID, state *fleet.State, saved lease.Version,
) (siteIDs, unreadable []string, _ error) {
	directories, err := os.ReadDir(clusterDirectory)
	if err != nil {
		return nil, nil, err
	}
	for _, directory := range directories {
		path := filepath.Join(clusterDirectory, directory.Name(), "node.yaml")
		voter, err := config.LoadNode(path)
		if err != nil || voter.ClusterID != clusterID {
			continue
		}
		if _, err := os.Stat(filepath.Join(voter.DataDirectory, config.ControlDirectory)); err != nil {
			continue
		}
		control := &controlState{fleet.NewState()}
		index, err := control.replayVoter(voter, workDirectory)
		if err != nil {
			unreadable = append(unreadable, path)
		} else if saved.Before(lease.Version{Epoch: control.state.Version.Epoch, Index: index}) {
			siteIDs = append(siteIDs, listSitesWithOtherKeys(state, control.state)...)
		}
	}
	return siteIDs, unreadable, nil
}

// replayVoter applies a copy of the control log of a stopped voter, and returns its last index.
func (c *controlState) replayVoter(voter *config.Node, workDirectory string) (index uint64, _ error) {
	directory, err := copySurvivorLog(voter, workDirectory, config.ControlDirectory)
	defer os.RemoveAll(directory)
	if err != nil {
		return 0, err
	}
	return consensus.ReplayDirectory(directory, consensus.NewFileStateMachine(directory, c))
}

// listSitesWithOtherKeys returns the IDs of the sites that later has revoked, enrolled or retired since earlier.
// A recovery between the two can have given a site another index.
func listSitesWithOtherKeys(earlier, later *fleet.State) (siteIDs []string) {
	for index := range units.SiteIndex(len(later.Sites)) {
		id, key := later.Sites[index].ID, later.Credentials.Get(index).SiteKey
		isRetired := later.Ledger.Rows[index].State == escrow.Retired
		var earlierKey credential.SiteKey
		if earlierIndex, exists := earlier.FindSite(id); exists {
			if earlier.Ledger.Rows[earlierIndex].State == escrow.Retired {
				continue
			}
			earlierKey = earlier.Credentials.Get(earlierIndex).SiteKey
		}
		if isRetired || key != earlierKey && key != (credential.SiteKey{}) {
			siteIDs = append(siteIDs, id)
		}
	}
	return siteIDs
}
