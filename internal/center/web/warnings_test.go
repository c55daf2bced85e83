package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

func startCurrentFixture(t *testing.T, route string) fixture {
	t.Helper()
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.signIn(1, route, f.cluster.Profile.Token)
	return f
}

func TestReserveDoesNotOverwriteAnUnseenOne(t *testing.T) {
	f := startCurrentFixture(t, "/sites/detail?id=site-0")
	f.FillField("reserve_kwh", "230")
	f.ClickText("Set reserve")
	f.WaitForText("From 100 kWh to 230 kWh")
	_, err := f.operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-0", Reserve: 400_000}})
	require.NoError(t, err)
	f.ClickText("Confirm")
	f.WaitForText(`Refused conflict: the client reserve of site "site-0" has changed to 400000 Wh, expected 100000 Wh`)
	f.ClickText("Close")
	f.WaitForText("Client reserve .* 400 kWh")
}

func TestCommitmentDoesNotOverwriteAnUnseenOne(t *testing.T) {
	f := startCurrentFixture(t, "/dispatch")
	f.FillField("commitment_mwh", "1")
	f.ClickText("Set")
	f.WaitForText("From 0 kWh to 1 MWh")
	_, err := f.operator.UpdateSettings(
		t.Context(),
		client.SettingsUpdate{Commitment: new(client.WattHours(2_000_000))},
	)
	require.NoError(t, err)
	f.ClickText("Confirm")
	f.WaitForText("Refused conflict: the commitment has changed to 2000000 Wh, expected 0 Wh")
}

func TestOrderNamesTheSaleThatItDisplacesBeforeItIsSent(t *testing.T) {
	f := startCurrentFixture(t, "/dispatch")
	f.submitSchedule(t, 100_000)
	f.FillField("power_mw", "10kW")
	f.requireProposal("Place order", "Discharge 10 kW in the whole fleet for 15 min Back")
	f.FillField("minutes", "270")
	f.requireProposal("Place order", "This displaces 50 kWh of schedule #1 (DA)")
}

func TestWithdrawnScheduleShowsWhatHadBeenSold(t *testing.T) {
	f := startCurrentFixture(t, "/trading")
	f.submitSchedule(t, 100_000)
	f.confirmChange("Withdraw", "Enforced")
	f.WaitForText("Withdrawn Had sold 100 kWh of discharge and 0 kWh of charge, 2027-07-14 20:00:00 to")
}

func TestDownloadErrorEndsWithTheOutage(t *testing.T) {
	f := startCurrentFixture(t, "/standby")
	f.WaitForText("Newest first")
	f.cluster.SetLeader(0)
	f.ClickText("Download CSV")
	f.WaitForText("the report")
	f.cluster.SetLeader(1)
	f.WaitForText("^(?!.*the report).*Newest first")
}

func TestReserveBelowARaiseAppliesLater(t *testing.T) {
	f := startCurrentFixture(t, "/sites/detail?id=site-0")
	_, err := f.operator.StartReserveRaise(t.Context(), client.ReserveRaiseRequest{RaiseTerms: client.RaiseTerms{
		Reserve: 300_000, ReadyBy: apitest.StartTime, Until: apitest.StartTime.Add(time.Hour),
	}})
	require.NoError(t, err)
	var raise fleet.Command
	raise.RaisedReserves.Add(0, 300_000)
	f.cluster.ApplyCommand(raise)
	f.WaitForText("After the temporary raise")
	f.FillField("reserve_kwh", "200")
	f.ClickText("Set reserve")
	f.WaitForText("It applies later: a temporary raise keeps 300 kWh until it ends")
	f.ClickText("Confirm")
	f.WaitForText(`Warning: at 1 of the 1 sites, such as "site-0", the reserve applies only after a temporary raise`)
}

func TestRaiseWarnsIfItIsLateOrRaisesNothing(t *testing.T) {
	f := startFixture(t)
	for expected, reserve := range map[string]client.WattHours{
		"no site is raised, because each already has at least this reserve; check the amount and its unit": 800,
		"1 of the 120 raised sites cannot charge by ready_by; the last needs 1h0m38s at full power":        300_000,
		"": 150_000,
	} {
		change, err := f.operator.StartReserveRaise(
			t.Context(),
			client.ReserveRaiseRequest{RaiseTerms: client.RaiseTerms{
				Reserve: reserve,
				ReadyBy: apitest.StartTime.Add(30 * time.Minute),
				Until:   apitest.StartTime.Add(time.Hour),
			}},
		)
		require.NoError(t, err)
		require.Equal(t, expected, strings.Join(change.Warnings, "; "))
	}
}

func TestFloorIsWithinTheCapacityWhileAShareMustMove(t *testing.T) {
	f := startFixture(t)
	var grant fleet.Command
	grant.Shares.Add(0, 250_000)
	f.cluster.ApplyCommand(grant)
	_, err := f.operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-0", Reserve: 350_000}})
	require.NoError(t, err)
	f.signIn(1, "/sites/detail?id=site-0", f.cluster.Profile.Token)
	f.WaitForText(`Fleet share .* 250 kWh 50.0% Total floor .*500 kWh 100.0%`)
}

func TestExpectedValueIsRefusedDuringAnUpgrade(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: 5})
	_, err := f.operator.UpdateSettings(t.Context(), client.SettingsUpdate{
		Commitment: new(client.WattHours(1)), ExpectedCommitment: new(client.WattHours(0)),
	})
	require.ErrorContains(t, err, "refused until every voter is upgraded")
}
