package runner_test

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

// measureTrading sells days of 96 intervals, and times orders while the leader answers capability queries.
func measureTrading(r *timingRun) {
	require.Eventually(r.t, func() bool {
		_, err := r.target.Client.GetSitePlan(r.t.Context(), r.target.Plan.Sites[r.siteCount-1].ID)
		return err == nil
	}, 5*time.Minute, time.Second)
	start, file := time.Now().Truncate(time.Hour).Add(12*time.Hour), "start,kW\n"
	for index := range 96 {
		at := start.Add(time.Duration(index) * 15 * time.Minute)
		file += fmt.Sprintf("%s,%d\n", at.Format(time.RFC3339), (index%9-4)*r.siteCount)
	}
	r.writeFile("day.csv", file)
	r.measureRepeatedly("signals send --power $NMW", enforcedPattern)
	r.measureRepeatedly("capability --from +12h", `Z +[\d.]+ MW`)
	r.measureRepeatedly("orders place --power $N1MW"+untilEnforced, enforcedPattern)
	r.measureRepeatedly("schedules submit day.csv --reference $N", enforcedPattern)
	r.measureRepeatedly("schedules amend $N day.csv", enforcedPattern)
	r.measureRepeatedly("capability --from +12h --power 100MW", `Z +[\d.]+ MW`)

	ctx, cancel := context.WithCancel(r.t.Context())
	var queries sync.WaitGroup
	queries.Go(func() {
		for ctx.Err() == nil {
			_, _ = r.target.Client.GetCapability(ctx, client.CapabilityQuery{}) // Only its load matters.
		}
	})
	for index := range timingRepetitionCount {
		r.measureCommand("`orders place --wait 1m` beside five schedules and a `capability`",
			fmt.Sprintf("orders place --power %d2MW%s", index+1, untilEnforced), enforcedPattern)
	}
	cancel()
	queries.Wait()
	r.measureRepeatedly("schedules list", "accepted")
	r.measureRepeatedly("schedules show $N", `Z +-?[\d.]+ MW`)
	r.measureRepeatedly("sites plan north-7", "kWh")
	r.measureRepeatedly("signals list", "SCOPE")
	r.measureRepeatedly("schedules withdraw $N", enforcedPattern)
}
