package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func (o *clusterOperator) startEmptyCluster() (status client.ClusterStatus) {
	runProgram(
		o.t,
		0,
		o.executable,
		"cluster",
		"init",
		o.directory,
		"--voter",
		o.reserveAddress(),
		"--voter",
		o.reserveAddress(),
		"--voter",
		o.reserveAddress(),
	)
	o.startNodes(1, 2, 3)
	api := o.newClient()
	o.waitUntil(func(t *assert.CollectT) {
		status, _ = api.GetClusterStatus(o.t.Context())
		require.True(t, status.CaughtUp && status.LeaderID != 0)
	})
	return status
}

// Each kill follows a saved change at once, before the leader's next write to the audit log.
func TestAuditLogAndStandbyReportSurviveCrashes(t *testing.T) {
	const downtime = 2 * time.Second
	o := newClusterOperator(t, t.ArtifactDir())
	startedAt := time.Now()
	status := o.startEmptyCluster()
	api := o.newClient()
	var expectedKeys []string
	saveChanges := func() {
		for range 20 {
			key := fmt.Sprint("change-", len(expectedKeys))
			o.waitUntil(func(c *assert.CollectT) {
				_, err := api.AddSites(
					client.WithIdempotencyKey(t.Context(), key),
					[]client.SiteSpec{{ID: key, Region: "north", Capacity: 600_000, RatedPower: 1000}},
				)
				require.NoError(c, err)
			})
			expectedKeys = append(expectedKeys, key)
		}
	}
	waitForObservedTime := func(minimum time.Duration) (observed time.Duration) {
		o.waitUntil(func(c *assert.CollectT) {
			report, err := api.GetStandbyReport(t.Context(), time.Time{}, time.Time{}, 0)
			require.NoError(c, err)
			observed = 0
			for _, interval := range report.Intervals {
				observed += interval.End.Sub(interval.Start) - time.Duration(interval.UnobservedMS)*time.Millisecond
			}
			require.GreaterOrEqual(c, observed, minimum)
		})
		return observed
	}

	saveChanges()
	o.nodes[status.LeaderID].Kill()
	observedBefore := waitForObservedTime(3 * time.Second)
	saveChanges()
	for _, node := range o.nodes {
		node.Kill()
	}
	time.Sleep(downtime)
	o.startNodes(1, 2, 3)

	require.GreaterOrEqual(t, waitForObservedTime(0), observedBefore)
	require.LessOrEqual(t, waitForObservedTime(observedBefore+2*time.Second), time.Since(startedAt)-downtime)
	o.waitUntil(func(c *assert.CollectT) {
		page, err := api.ListAuditRecords(t.Context(), client.AuditQuery{Outcome: client.OutcomeSaved})
		require.NoError(c, err)
		var keys []string
		for _, record := range page.Records {
			keys = append(keys, record.Key)
		}
		require.ElementsMatch(c, expectedKeys, keys)
	})
}
