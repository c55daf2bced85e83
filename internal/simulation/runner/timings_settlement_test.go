package runner_test

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

var firstOrderBySite = client.SettlementQuery{Trade: "order-1", By: client.BySite}

// measureSettlement times the reports of order 1, and then orders alternately with and without such reports.
func measureSettlement(r *timingRun) {
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		report, err := r.target.Client.GetSettlement(r.t.Context(), firstOrderBySite)
		require.NoError(t, err)
		require.Len(t, report.Sites, r.siteCount)
		require.Greater(t, report.MeteredUntil.Sub(report.Rows[0].Start), time.Minute)
		r.t.Logf("order 1: %+v", report.Rows[0])
	}, 3*time.Minute, 5*time.Second)
	lastSite := r.target.Plan.Sites[r.siteCount-1].ID
	r.measureRepeatedly("settlement show", "order-1 ")
	r.measureRepeatedly("settlement show order-1 --by interval", "order-1 ")
	r.measureRepeatedly("settlement show order-1 --by site --csv", lastSite)
	r.measureRepeatedly("settlement close 2020-0$N --allow-incomplete"+untilEnforced, enforcedPattern)
	r.measureRepeatedly("earnings --month 2020-0$N --csv", lastSite)
	r.measureRepeatedly("settlement months", "2020-05")

	for index := range 2 * timingRepetitionCount {
		ctx, stopReports := context.WithCancel(r.t.Context())
		var reports sync.WaitGroup
		rowName := "`orders place --wait 1m`, without reports"
		if index%2 == 1 {
			rowName = "`orders place --wait 1m`, during reports by site"
			reports.Go(func() {
				for ctx.Err() == nil {
					_, _ = r.target.Client.GetSettlement(ctx, firstOrderBySite)
				}
			})
		}
		for power := range timingRepetitionCount {
			commandLine := fmt.Sprintf("orders place --region south --power %dMW%s", power, untilEnforced)
			r.measureCommand(rowName, commandLine, enforcedPattern)
		}
		stopReports()
		reports.Wait()
	}
}
