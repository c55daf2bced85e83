package telemetry

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/logstore"
)

func TestEveryNodeIngestsAndEveryVoterAnswers(t *testing.T) {
	c, histories := startCluster(t, 0), generateHistories(5, 40)
	for id := units.NodeID(1); id <= gatewayID; id++ {
		c.submitRange(id, Live, histories, 0, 10*int(id))()
		c.requireSaved(histories, 10*int(id))
	}
	_, lifetime := computeExpectedTotals(histories[3])
	summary, err := c.services[1].GetSiteSummary(c.ctx, 3)
	require.NoError(t, err)
	requireEqual(t, "summary", SiteSummary{histories[3][39], lifetime, 40}, summary)
	_, err = c.services[gatewayID].GetSiteSummary(c.ctx, 3)
	requireEqual(t, "a gateway's error is ErrNotVoter", true, errors.Is(err, ErrNotVoter))

	c.services[1].Submit(0, Live, []Reading{{}}, func(_ uint64, result error) { err = result })
	requireEqual(t, "the error for sequence 0 is ErrInvalidArgument", true, errors.Is(err, ErrInvalidArgument))
}

func TestLeaderReturnsWithIntactStaleOrEmptyDisk(t *testing.T) {
	// Frequent checkpoints compact the log, so that the stale and the empty disk need a snapshot.
	c, histories := startCluster(t, 1024), generateHistories(20, 300)
	savedCount := 0
	submitMore := func() (waitUntilSaved func()) {
		savedCount += 20
		return c.submitRange(gatewayID, Backlog, histories, max(savedCount-30, 0), savedCount)
	}
	for _, disk := range []string{"intact", "stale", "empty"} {
		submitMore()()
		waitUntilSaved := submitMore()
		leader := c.waitForLeader()
		c.stopNode(leader)
		waitUntilSaved()

		directory, backup := c.directories[leader], filepath.Join(t.TempDir(), "backup")
		switch disk {
		case "stale":
			require.NoError(t, os.CopyFS(backup, os.DirFS(directory)))
			c.startNode(leader)
			submitMore()()
			c.requireSaved(histories, savedCount)
			c.stopNode(leader)
			require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(backup, directory)))
		case "empty":
			require.NoError(t, os.RemoveAll(directory))
		}
		submitMore()()
		c.startNode(leader)
		c.requireSaved(histories, savedCount)
	}
}

func TestNothingIsConfirmedWithoutAMajority(t *testing.T) {
	c, histories := startCluster(t, 0), generateHistories(1, 20)
	c.submitRange(1, Live, histories, 0, 10)()
	leader := c.waitForLeader()
	c.stopNode(leader%voterCount + 1)
	c.stopNode((leader+1)%voterCount + 1)

	result := make(chan error, 1)
	c.services[leader].Submit(0, Live, histories[0][10:], func(_ uint64, err error) { result <- err })
	ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	if _, err := c.services[leader].GetSiteSummary(ctx, 0); err == nil {
		t.Fatal("a voter without a majority answered a query")
	}
	c.stopNode(leader)
	if err := <-result; err == nil {
		t.Fatal("a voter without a majority confirmed a submission")
	}

	for _, member := range c.members {
		c.startNode(member.ID)
	}
	c.submitRange(gatewayID, Backlog, histories, 10, 20)()
	c.requireSaved(histories, 20)
}

func TestCorruptStoreIsRecoveredFromOtherVoters(t *testing.T) {
	// Opening a store reads the end of a table. Only a query reads the chunks at its start.
	for name, isFoundAtOpen := range map[string]bool{"table footer": true, "chunk block": false} {
		t.Run(name, func(t *testing.T) {
			c, histories := startCluster(t, 0), generateHistories(50, 300)
			c.submitRange(1, Backlog, histories, 0, 300)()
			c.requireSaved(histories, 300)
			require.NoError(t, c.services[1].store.PrepareCheckpoint()())
			paths := []string{findChunkTable(t, c.services[1].store)}
			c.stopNode(1)

			if isFoundAtOpen {
				var err error
				paths, err = filepath.Glob(filepath.Join(c.directories[1], storeDirectoryName, "*.sst"))
				require.NoError(t, err)
			}
			for _, path := range paths {
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				if isFoundAtOpen {
					data[len(data)-1]++
				} else {
					data[100]++
				}
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}

			c.startNode(1)
			if !isFoundAtOpen {
				if _, err := c.services[1].ListReadings(c.ctx, ReadingQuery{Range: allTime, Limit: 1}); err == nil {
					t.Fatal("a query of a corrupt block succeeded")
				}
				requireEqual(
					t,
					"the service's error is logstore.ErrCorrupt",
					true,
					errors.Is(c.services[1].Err(), logstore.ErrCorrupt),
				)
				c.stopNode(1)
				c.startNode(1)
			}
			c.requireSaved(histories, 300)
			renamed, err := filepath.Glob(filepath.Join(c.directories[1], storeDirectoryName+".corrupt-*"))
			require.NoError(t, err)
			requireEqual(t, "renamed store count", 1, len(renamed))
		})
	}
}
