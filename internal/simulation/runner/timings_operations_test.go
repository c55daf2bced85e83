package runner_test

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/protocol/units"
)

// measureClientToken times the reads of a token with the largest number of sites.
func measureClientToken(r *timingRun) {
	var siteIDs []string
	for _, site := range r.target.Plan.Sites[:1000] {
		siteIDs = append(siteIDs, site.ID)
	}
	for index := range timingRepetitionCount {
		commandLine := fmt.Sprintf("tokens create client-%d --output client-%[1]d.yaml --role client --sites %s",
			index+1, strings.Join(siteIDs, ","))
		r.measureCommand("`tokens create --role client` for 1,000 sites", commandLine, enforcedPattern)
	}
	r.measureRepeatedly("sites list --profile client-$N.yaml", "100 of 1000 matching")
	r.measureRepeatedly("earnings --profile client-$N.yaml", " of 1000 sites")
}

// measureAlarms raises order_missed with an order that no region can deliver.
func measureAlarms(r *timingRun) {
	api, ctx := r.target.Client, r.t.Context()
	order, err := api.PlaceOrder(ctx, client.OrderRequest{Region: "central", Power: 100_000 * units.Megawatt})
	require.NoError(r.t, err)
	var alarmID uint64
	require.EventuallyWithT(r.t, func(t *assert.CollectT) {
		page, err := api.ListAlarmHistory(ctx, client.AlarmQuery{Search: `region "central" misses`})
		require.NoError(t, err)
		require.NotEmpty(t, page.Alarms)
		alarmID = page.Alarms[0].ID
	}, operationTimeout, time.Second)
	r.measureCommand("`alarms acknowledge ID`, once", fmt.Sprint("alarms acknowledge ", alarmID), enforcedPattern)
	r.measureRepeatedly("alarms history", "order_missed .* operator ")
	_, err = api.CancelOrder(ctx, order.OrderID)
	require.NoError(r.t, err)
}
