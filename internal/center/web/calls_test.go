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

func TestCallShowsItsShortfallBeforeConfirmAndThenItsStart(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.signIn(1, "/calls", f.cluster.Profile.Token)
	f.FillField("power_mw", "80kW")
	f.FillField("minutes", "60")
	f.requireProposal("Place call", "The call takes precedence over orders. Back")
	f.FillField("minutes", "300")
	f.requireProposal("Place call",
		"The call will lack 200 kWh: the sites in contact can release 100 kWh, and have 100 kWh of free charge.")
	f.confirmChange("Place call", `Version \d`)
	f.WaitForText("Start 2027-07-14 16:00:00 Ends ")
}

func TestCallInASplitReleasesNoShare(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.cluster.AdvanceTime(40 * time.Second)
	f.cluster.ReportSite(0, 400_000, 0)
	f.signIn(1, "/calls", f.cluster.Profile.Token)
	f.FillField("power_mw", "150kW")
	f.FillField("minutes", "60")
	f.ClickText("Place call")
	f.WaitForText("No share is released, and the commitment stays.* The call will lack 50 kWh")
	status, err := f.operator.GetFleetStatus(t.Context())
	require.NoError(t, err)
	require.Zero(t, status.Callable)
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
