package planning

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

const testBlockCount = 8

// testVoter is the Storage of one Worker.
type testVoter struct {
	*Worker
	cluster *testCluster
	// historyReadCount counts the reads of a site's whole history. Each takes readDelay, and fails with isFailing.
	historyReadCount atomic.Int64
	readDelay        time.Duration
	isFailing        bool
}

func (v *testVoter) WaitForInputs(context.Context, lease.Version) (commercial.Inputs, error) {
	return v.cluster.inputs.Saved, nil
}

func (v *testVoter) OpenUsageReader(context.Context) (telemetry.UsageReader, error) {
	return func(site units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) ([]telemetry.IntervalUsage, error) {
		if v.isFailing {
			return nil, errors.New("the disk has failed")
		}
		if period.ToUnixMilli-period.FromUnixMilli > 24*time.Hour.Milliseconds() {
			v.historyReadCount.Add(1)
			time.Sleep(v.readDelay)
		}
		return v.cluster.readUsage(site, period, nil)
	}, nil
}

// testCluster has three voters, and two sites with a tariff in each block.
type testCluster struct {
	t           *testing.T
	inputs      *economics.Inputs
	voters      map[units.NodeID]*testVoter
	coordinator *Coordinator
	updates     []round.SitePlanUpdate

	mutex     sync.Mutex
	followers []units.NodeID
	// frozenVoter accepts a stream, and never answers.
	frozenVoter units.NodeID
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, inputs: economicstest.NewInputs(testBlockCount * blockSize)}
	c.inputs.Sites = slices.DeleteFunc(
		c.inputs.Sites,
		func(site economics.Site) bool { return site.Index%blockSize > 1 },
	)
	c.inputs.Sites[1].HasStatus = false
	c.voters = map[units.NodeID]*testVoter{1: {}, 2: {}, 3: {}}
	for _, voter := range c.voters {
		voter.cluster, voter.Worker = c, NewWorker(voter)
	}
	c.electLeader(1, 2, 3)
	return c
}

// readUsage gives each site its own load in the last two days.
func (c *testCluster) readUsage(site units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
) ([]telemetry.IntervalUsage, error) {
	period.FromUnixMilli = max(
		period.FromUnixMilli,
		economicstest.Time.Truncate(time.Hour).AddDate(0, 0, -2).UnixMilli(),
	)
	return economicstest.NewReader(c.inputs, func(start time.Time) (int64, int64) {
		return 100 + int64(site%97) + 10*int64(start.Hour()), 0
	})(site, period, nil)
}

func (c *testCluster) electLeader(leader units.NodeID, followers ...units.NodeID) {
	c.coordinator, c.updates = NewCoordinator(c, c.voters[leader].Worker, 1), nil
	c.setFollowers(followers...)
}

func (c *testCluster) setFollowers(followers ...units.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followers = followers
}

func (c *testCluster) ListFollowers() []units.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.followers
}

func (c *testCluster) OpenStream(_ context.Context, voter units.NodeID) (net.Conn, error) {
	leaderEnd, followerEnd := net.Pipe()
	if voter != c.frozenVoter {
		go func() {
			defer followerEnd.Close()
			c.voters[voter].ServeStream(c.t.Context(), followerEnd)
		}()
	}
	return leaderEnd, nil
}

func (c *testCluster) UpdateSitePlans(_ uint64, update round.SitePlanUpdate) {
	c.updates = append(c.updates, update)
}

func (c *testCluster) getNewestUpdate() round.SitePlanUpdate { return c.updates[len(c.updates)-1] }

// runPass also returns the number of whole histories that all voters have read in the pass.
func (c *testCluster) runPass() (_ Result, historyReadCount int) {
	result, err := c.coordinator.RunPass(c.t.Context(), c.inputs)
	require.NoError(c.t, err)
	for voter := range maps.Values(c.voters) {
		historyReadCount += int(voter.historyReadCount.Swap(0))
	}
	return result, historyReadCount
}

func (c *testCluster) requirePlansOfOneReplanner() {
	expected, err := new(economics.Replanner).ComputePlans(c.t.Context(), c.inputs, c.readUsage)
	require.NoError(c.t, err)
	require.NotNil(c.t, expected[0].Outlook)
	require.Equal(c.t, expected, c.getNewestUpdate().Plans)
	require.False(c.t, c.getNewestUpdate().HasPending)
}

func TestFollowersComputeThePlansOfOneReplanner(t *testing.T) {
	c := newTestCluster(t)
	economicstest.SetPrices(c.inputs, 10, 900)
	goalStart := c.inputs.Time.Add(time.Hour)
	c.inputs.Sites[2].ChargeGoals = []round.ChargeGoal{
		{Charge: 590_000, Start: goalStart, End: goalStart.Add(time.Hour)},
	}
	result, _ := c.runPass()
	require.Equal(t, Result{SiteCount: 2 * testBlockCount}, result)
	c.requirePlansOfOneReplanner()
	require.Empty(t, c.voters[1].blocks)
	require.NotEmpty(t, c.voters[2].blocks)
	require.NotEmpty(t, c.voters[3].blocks)

	removed := c.inputs.Sites[2].Index
	c.inputs.Sites = slices.Delete(c.inputs.Sites, 2, 3)
	_, historyReadCount := c.runPass()
	require.Zero(t, historyReadCount)
	c.requirePlansOfOneReplanner()
	require.Contains(t, c.getNewestUpdate().Changed, removed)
}

func TestNewLeaderReadsNoHistoryAndThenHandsOverItsBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.runPass()
		heldCount := len(c.voters[2].blocks)
		c.electLeader(2, 3)
		result, historyReadCount := c.runPass()
		require.Equal(t, Result{SiteCount: 2 * testBlockCount, LeaderSiteCount: 2 * heldCount}, result)
		require.Zero(t, historyReadCount)
		c.requirePlansOfOneReplanner()

		for heldCount--; heldCount >= 0; heldCount-- {
			result, historyReadCount = c.runPass()
			require.Equal(t, []int{2 * heldCount, 2}, []int{result.LeaderSiteCount, historyReadCount})
		}
		time.Sleep(blockRetention)
		c.runPass()
		time.Sleep(time.Second)
		c.voters[2].DropUnusedBlocks()
		c.voters[3].DropUnusedBlocks()
		require.Empty(t, c.voters[2].blocks)
		require.Len(t, c.voters[3].blocks, testBlockCount)
	})
}

func TestLeaderPlansAloneWithoutAFollowerThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.frozenVoter = 2
		c.setFollowers(2)
		time.AfterFunc(2500*time.Millisecond, func() { c.setFollowers() })
		startedAt := time.Now()
		result, _ := c.runPass()
		require.Equal(t, 3*time.Second, time.Since(startedAt), "the pass stops waiting once the follower is lost")
		require.Equal(t, 2*testBlockCount, result.LeaderSiteCount)
		c.requirePlansOfOneReplanner()
	})
}

func TestOtherVotersPlanTheBlocksOfAFollowerThatFails(t *testing.T) {
	c := newTestCluster(t)
	c.voters[3].isFailing = true
	result, err := c.coordinator.RunPass(t.Context(), c.inputs)
	require.ErrorContains(t, err, `node 3: read the usage of site`)
	require.ErrorContains(t, err, "the disk has failed")
	require.True(t, result.NeedsRepeat)
	require.True(t, c.getNewestUpdate().HasPending)
	result, _ = c.runPass()
	require.Equal(t, Result{SiteCount: 2 * testBlockCount}, result)
	c.requirePlansOfOneReplanner()
}

// Each block's history takes 20 s to read.
func TestSlowHistoriesDelayNoRenewalOfOtherPlans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.setFollowers(2)
		c.voters[2].readDelay = 10 * time.Second
		for siteCount := 4; siteCount <= 2*testBlockCount; siteCount += 4 {
			startedAt, hasMore := time.Now(), siteCount < 2*testBlockCount
			c.updates = nil
			result, _ := c.runPass()
			require.Equal(t, Result{SiteCount: siteCount, NeedsRepeat: hasMore}, result)
			require.Equal(t, 40*time.Second, time.Since(startedAt))
			require.Equal(t, hasMore, c.getNewestUpdate().HasPending)
			require.Equal(t, hasMore, c.getNewestUpdate().Plans[(testBlockCount-1)*blockSize].IsPending)
			require.Greater(t, len(c.updates), 1, "results are published during the pass")
			require.False(t, c.updates[0].IsLast)
		}
		c.requirePlansOfOneReplanner()
	})
}
