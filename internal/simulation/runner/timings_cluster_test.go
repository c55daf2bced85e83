package runner_test

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/process"
)

// measureCluster leaves the fleet with its initial voters, nodes 1 to 3, and its profile.
func measureCluster(r *timingRun) {
	o := &clusterOperator{
		t:          r.t,
		executable: r.executable,
		directory:  filepath.Join(r.directory, "cluster"),
		nodes:      map[uint64]*process.Process{},
	}
	r.measureRepeatedly("cluster backup fleet.zip", "Saved and verified")
	for index := range timingRepetitionCount {
		status, err := r.target.Client.GetClusterStatus(r.t.Context())
		require.NoError(r.t, err)
		target := status.LeaderID%3 + 1
		r.measureCommand(
			"`cluster transfer-leadership NODE`",
			fmt.Sprint("cluster transfer-leadership ", target),
			fmt.Sprintf(`\n%d +\S+ +leader`, target),
		)

		added := uint64(len(r.target.Nodes) + 1 + 2*index)
		measureAddition(r, o, "add", "", added)
		measureAddition(r, o, "replace", fmt.Sprint(added), added+1)
		r.measureCommand("`cluster remove NODE`", fmt.Sprint("cluster remove ", added+1), "Quorum +true")
		o.waitForVoters(1, 2, 3)
	}
	measureRecovery(r, o)
}

func measureAddition(r *timingRun, o *clusterOperator, command, argument string, newID uint64) {
	commandLine := fmt.Sprintf("cluster %s %s --cluster cluster --voter %s", command, argument, o.reserveAddress())
	r.measureCommand("`cluster "+command+"`", commandLine, fmt.Sprint("Start node ", newID))
	start := time.Now()
	o.startNodes(newID)
	o.waitForVoters(1, 2, 3, newID)
	r.addDuration("Not a command: from the start of a new replica until it votes in both logs", time.Since(start))
}

// measureRecovery recovers into a copy of the cluster directory, because a recovery replaces the profiles.
func measureRecovery(r *timingRun, o *clusterOperator) {
	copyDirectory := filepath.Join(r.directory, "recovered")
	survivor := &r.target.Nodes[2].Process
	survivor.Kill()
	for _, command := range []string{"restore fleet.zip", "force-recovery cluster/node-3/node.yaml"} {
		for range timingRepetitionCount {
			require.NoError(r.t, os.MkdirAll(filepath.Join(copyDirectory, "node-1"), 0o700))
			for _, name := range []string{"ca.pem", "ca-key.pem", "issued.yaml", "node-1/node.yaml"} {
				require.NoError(r.t, os.Link(filepath.Join(o.directory, name), filepath.Join(copyDirectory, name)))
			}
			r.measureCommand("`cluster "+command+"` for five voters", "cluster "+command+" --trust-site-keys"+
				" --cluster recovered --voter a.example:7410,b.example:7410,c.example:7410,d.example:7410,e.example:7410", "Recovery epoch")
			require.NoError(r.t, os.RemoveAll(copyDirectory))
		}
	}
	require.NoError(r.t, survivor.Restart())
	o.waitUntil(func(t *assert.CollectT) {
		status, err := r.target.Client.GetFleetStatus(r.t.Context())
		require.NoError(t, err)
		require.Equal(t, r.siteCount, status.ReachableCount)
		_, err = r.target.Client.TransferLeadership(r.t.Context(), 3) // This succeeds once node 3 has caught up.
		require.NoError(t, err)
	})
}
