package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestStandbyCallIsPlacedAndEnded(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.signIn(apitest.GatewayID, "/calls", f.cluster.Profile.Token)
	f.typeField("power_mw", "80kW")
	f.typeField("minutes", "1h")
	f.typeField("reference", "<b>event 7</b>")
	f.ClickText("Place call")
	f.WaitForText("80 kW for 1 h The commitment falls from 100 kWh to 20 kWh")
	f.ClickText("Confirm")
	f.ClickText("Close")
	f.WaitForText("#1 Active 80 kW for 1 h 80 kWh .*<b>event 7</b>")
	f.ClickText("End")
	f.ClickText("Confirm")
	f.WaitForText("#1 Ended early")
	call, err := f.operator.GetStandbyCall(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, client.CallEndedEarly, call.State)
}

func TestRefillBannerNamesThePartThatIsDueOrOverdue(t *testing.T) {
	f, now := startFixture(t), fleet.UnixMilli(apitest.StartTime.UnixMilli())
	setFirstDeadline := func(deadline fleet.UnixMilli) {
		f.cluster.UpdateView(func(view *round.View) {
			view.State.Ledger.Policy.Commitment, view.State.Ledger.ActiveCommitment = 261_000, 0
			view.State.Refill = fleet.Refill{
				Commitment: 261_000, OverridesAt: now, Deadline: now.Add(12 * time.Hour),
				Earlier: []fleet.RefillPart{{Commitment: 111_000, OverridesAt: deadline, Deadline: deadline}},
			}
		})
	}
	setFirstDeadline(now.Add(10 * time.Minute))
	f.signIn(apitest.GatewayID, "/calls", f.cluster.Profile.Token)
	f.WaitForText("261 kWh of the commitment must be refilled 111 kWh is due by 2027-07-14 16:10:00")
	setFirstDeadline(now.Add(-time.Minute))
	f.WaitForText("111 kWh is overdue since 2027-07-14 15:59:00")
}

func TestResultOfACallIsProvisionalUntilItIsMetered(t *testing.T) {
	f, now := startFixture(t), fleet.UnixMilli(apitest.StartTime.UnixMilli())
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Calls = fleet.CallLog{{
			CallRequest: fleet.CallRequest{Power: 6_000_000, Duration: time.Hour, Start: now.Add(-2 * time.Minute)},
			ID:          1, State: fleet.CallEndedEarly, End: now,
			Run: fleet.OrderRun{SampledUntil: now, Observed: time.Minute, WattSeconds: 60 * 6_000_000},
		}}
	})
	f.signIn(apitest.GatewayID, "/calls", f.cluster.Profile.Token)
	f.WaitForText("100 kWh Provisional 0 kWh Provisional .* uncertain by 100 kWh")
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Calls[0].Metering = fleet.CallMetering{Energy: 135_000, Count: 1}
	})
	f.WaitForText("^(?!.*uncertain by).*135 kWh Metered 63.33 kWh Metered")
}
