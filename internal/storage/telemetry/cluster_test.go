package telemetry

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
	"zephra.example/zephra/internal/replication/peer/peertest"
)

const (
	voterCount  = 3
	gatewayID   = units.NodeID(voterCount + 1)
	testTimeout = 2 * time.Minute
)

// testCluster is voterCount voters and a gateway, with real disks and mutual TLS on loopback.
type testCluster struct {
	t               testing.TB
	ctx             context.Context
	network         *peertest.Network
	checkpointBytes int
	members         []consensus.Member
	directories     map[units.NodeID]string
	services        map[units.NodeID]*Service
}

func startCluster(t testing.TB, checkpointBytes int) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, network: peertest.NewNetwork(t, voterCount), checkpointBytes: checkpointBytes,
		directories: map[units.NodeID]string{}, services: map[units.NodeID]*Service{}}
	for id := units.NodeID(1); id <= voterCount; id++ {
		c.directories[id] = t.TempDir()
		c.members = append(c.members, consensus.Member{ID: id, Address: c.network.GetAddress(id)})
	}
	t.Cleanup(func() {
		for id := range c.services {
			c.stopNode(id)
		}
	})
	for id, directory := range c.directories {
		require.NoError(t, consensus.Format(directory, c.members))
		c.startNode(id)
	}
	c.startNode(gatewayID)
	return c
}

func (c *testCluster) startNode(id units.NodeID) {
	service, err := New(
		Config{
			ID:                 id,
			Directory:          c.directories[id],
			Members:            c.members,
			Transport:          c.network.StartTransport(id),
			ReplicationChannel: 1,
			IngestChannel:      2,
			Logger:             slog.New(slog.DiscardHandler),
			checkpointBytes:    c.checkpointBytes,
		},
	)
	require.NoError(c.t, err)
	service.AllowCompactEntries()
	require.NoError(c.t, service.Start())
	c.services[id] = service
}

// stopNode discards the node's memory buffers, as a crash does.
func (c *testCluster) stopNode(id units.NodeID) {
	require.NoError(c.t, c.services[id].config.Transport.Close())
	require.NoError(c.t, c.services[id].Close())
	delete(c.services, id)
}

func (c *testCluster) waitForLeader() units.NodeID {
	for {
		for id, service := range c.services {
			if service.leaderTerm.Load() != 0 {
				return id
			}
		}
		require.NoError(c.t, c.ctx.Err())
		time.Sleep(time.Millisecond)
	}
}

// submitRange submits readings [start, end) of each history and returns a function that waits until all are saved.
func (c *testCluster) submitRange(
	id units.NodeID,
	priority Priority,
	histories [][]Reading,
	start, end int,
) (waitUntilSaved func()) {
	var pending sync.WaitGroup
	results := make([]error, len(histories))
	pending.Add(len(histories))
	for site, history := range histories {
		c.services[id].Submit(units.SiteIndex(site), priority, history[start:end], func(_ uint64, err error) {
			results[site] = err
			pending.Done()
		})
	}
	return func() {
		pending.Wait()
		for _, err := range results {
			require.NoError(c.t, err)
		}
	}
}

// requireSaved checks, through the queries of each running voter, that exactly the first count readings of each history
// are saved.
func (c *testCluster) requireSaved(histories [][]Reading, count int) {
	for id, service := range c.services {
		if id == gatewayID {
			continue
		}
		var saved [][]Reading
		for site, history := range histories {
			saved = append(saved, history[:count])
			page, err := service.ListReadings(
				c.ctx,
				ReadingQuery{Site: units.SiteIndex(site), Range: allTime, Limit: MaxPageSize},
			)
			require.NoError(c.t, err)
			requireEqualSlices(c.t, "readings", history[:count], page.Readings)
		}
		expected, _ := computeExpectedTotals(saved...)
		actual, err := service.ListFleetTotals(c.ctx, allTime)
		require.NoError(c.t, err)
		requireEqualSlices(c.t, "fleet totals", expected, actual)
	}
}

func generateHistories(siteCount, readingCount int) [][]Reading {
	histories := make([][]Reading, siteCount)
	for site := range histories {
		histories[site] = newReadingGenerator(uint64(site)).generateReadings(readingCount)
	}
	return histories
}
