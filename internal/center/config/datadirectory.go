package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"zephra.example/zephra/internal/platform/atomicfile"
)

// clusterMarkerPrefix and a cluster ID name an empty file in the data directory. The logs themselves hold no such ID.
const clusterMarkerPrefix = "cluster-id-"

// ClaimDataDirectory marks a voter's data directory as that of its cluster, and fails if it is another cluster's.
func (n *Node) ClaimDataDirectory() error {
	if err := os.MkdirAll(n.DataDirectory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(n.DataDirectory)
	if err != nil {
		return err
	}
	ownID, isMarked := fmt.Sprintf("%d", n.ClusterID), false
	for _, entry := range entries {
		id, isMarker := strings.CutPrefix(entry.Name(), clusterMarkerPrefix)
		if isMarker && id != ownID {
			return fmt.Errorf("data directory %s belongs to cluster %s, but cluster_id is %s; "+
				"use this node's own directory, or an empty one", n.DataDirectory, id, ownID)
		}
		isMarked = isMarked || isMarker
	}
	if isMarked {
		return nil
	}
	if err := os.WriteFile(filepath.Join(n.DataDirectory, clusterMarkerPrefix+ownID), nil, 0o600); err != nil {
		return err
	}
	return atomicfile.SyncPath(n.DataDirectory)
}
