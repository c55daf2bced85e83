package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestAlarmOfARegionalTradeNamesItsRegion(t *testing.T) {
	f := startAlarmFixture(t)
	start := fleet.UnixMilli(apitest.StartTime.Add(time.Hour).UnixMilli())
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Awards.Open = []fleet.Award{{ID: 1, Region: "north"}}
		view.State.Awards.Open[0].Risk = fleet.AwardRisk{At: start, Up: 1}
		view.State.Schedules.Open = []fleet.Schedule{{ID: 1, Region: "north"}}
		view.State.Schedules.Risks = []fleet.ScheduleRisk{{Schedule: 1, At: start, Shortfall: 1}}
	})
	f.runSeconds(2)
	for _, name := range []string{"schedule_at_risk", "award_at_risk"} {
		alarms := f.searchHistory(name)
		require.Len(t, alarms, 1)
		require.Equal(t, "regions north", alarms[0].DescribeScope())
	}
}
