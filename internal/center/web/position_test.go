package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// sellNow sells power from now on for duration, in a cluster of the newest version.
func (f fixture) sellNow(t *testing.T, power client.Watts, duration time.Duration) {
	t.Helper()
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	// Below its client's reserve, site 1 would charge at its rated power and so cancel all that site 0 can deliver.
	f.cluster.ReportSite(1, 100_000, 0)
	_, err := f.operator.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "DA",
		Intervals: []client.ScheduleInterval{
			{Start: apitest.StartTime, End: apitest.StartTime.Add(duration), Power: power},
		},
	})
	require.NoError(t, err)
}

func TestFleetPageShowsAScheduleAndACall(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.sellNow(t, 10_000, time.Hour)
	f.signIn(1, "/", f.cluster.ReadOnlyToken)
	f.WaitForText("Target 10 kW for schedule #1 .* Claims on power now .* Schedule #1 Whole fleet .* 17:00:00 10 kW")
	_, err := f.operator.PlaceStandbyCall(t.Context(), client.StandbyCallRequest{Power: 30_000, DurationMS: 3_600_000})
	require.NoError(t, err)
	f.WaitForText(
		`Required \d.* Target 40 kW for .* Excludes what the standby call is owed .* Standby call #1 .* 30 kW`,
	)
}

func TestTraderReadsThePositionAndTakesSoldEnergy(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.sellNow(t, 10_000, 4*time.Hour)
	f.signIn(1, "/trading", f.cluster.CreateToken(t, config.RoleTrader))
	f.ClickText("Show position")
	f.WaitForText(`17:00:00 – 10 kW – – – \S+ kW (Sold: Schedule #1|Energy: Commitment) .* Schedule #1 Whole fleet`)

	f.ClickText("Dispatch")
	f.WaitForText("Place order")
	f.FillField("power_mw", "250kW")
	f.FillField("minutes", "1h")
	f.FillField("take_sold_energy", "true")
	f.ClickText("Place order")
	f.WaitForText("This may spend energy that is sold for later")
	f.ClickText("Confirm")
	f.WaitForText(`Warning: order 1 displaces schedule 1 .* Warning: schedule 1 .* short from`)
	f.ClickText("Close")
	f.cluster.UpdateView(func(view *round.View) { require.True(t, view.State.Orders.Find(1).TakesSoldEnergy) })
	f.ClickText("Trading")
	f.WaitForText("10 kWh displaced by Order #1")
}
