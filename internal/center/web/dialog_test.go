package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func newHourlySale(power client.Watts) client.ScheduleRequest {
	start := apitest.StartTime.Add(4 * time.Hour)
	interval := client.ScheduleInterval{Start: start, End: start.Add(time.Hour), Power: power}
	return client.ScheduleRequest{Reference: "DA", Intervals: []client.ScheduleInterval{interval}}
}

func (f fixture) submitSchedule(t *testing.T, power client.Watts) {
	t.Helper()
	_, err := f.operator.SubmitSchedule(t.Context(), newHourlySale(power))
	require.NoError(t, err)
}

func TestAmendmentDoesNotOverwriteAnUnseenOne(t *testing.T) {
	for name, version := range map[string]fleet.ClusterVersion{"upgrading": 3, "upgraded": fleet.SupportedVersion} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.cluster.ApplyCommand(fleet.Command{ClusterVersion: version})
			f.submitSchedule(t, 100_000)
			f.signIn(1, "/trading?schedule=1", f.cluster.Profile.Token)
			f.WaitForText("Amend this schedule")
			path := filepath.Join(t.TempDir(), "schedule.csv")
			require.NoError(t, os.WriteFile(path, []byte("start,kW\n2027-07-14 20:00,10\n2027-07-14 21:00,20"), 0o600))
			webtest.RunAction(f.Browser, chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{path}))
			f.FillField("time_zone", "UTC")
			f.ClickText("Amend schedule")
			f.WaitForText("Sold so far")
			_, err := f.operator.AmendSchedule(t.Context(), 1, newHourlySale(70_000))
			require.NoError(t, err)
			f.ClickText("Confirm")
			f.WaitForText("Refused conflict: dispatcher has changed schedule 1 since version")
			f.ClickText("Close")
			f.WaitForText("Intervals of schedule #1 .* 70 kW")
			f.confirmChange("Amend schedule", "Enforced")
			f.WaitForText("Intervals of schedule #1 .* 20 kW")
		})
	}
}

func TestChangeIsMadeAgainAfterItsLostOutcomeWasSuperseded(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.loseQuorumAfterNextCommit()
	f.signIn(1, "/sites/detail?id=site-2", f.cluster.Profile.Token)
	f.FillField("reserve_kwh", "40%")
	f.confirmChange("Set reserve", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	f.WaitForText(`Client reserve \w+ 200 kWh`) // A change from an outdated value is a conflict.
	f.FillField("reserve_kwh", "30%")
	f.confirmChange("Set reserve", `Version \d`)
	f.WaitForText(`Client reserve \w+ 150 kWh`)
	f.FillField("reserve_kwh", "40%")
	f.saveChange("Set reserve", "An equal change was saved before, and is now superseded")
	f.WaitForText(`Client reserve \w+ 200 kWh`)
}

// failNextRequest makes the next request with method whose path starts with pathPrefix fail before it is sent.
func (f fixture) failNextRequest(method, pathPrefix string) {
	f.runScript(fmt.Sprintf(`{
		const sendRequest = fetch;
		window.fetch = async (path, options) => {
			if (options.method !== %q || !path.startsWith(%q)) return sendRequest(path, options);
			window.fetch = sendRequest;
			throw new TypeError("injected network error");
		};
	}`, method, pathPrefix))
}

func TestRepetitionOfALostOrderReplacesAnOrderThatWasSentSince(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.FillField("power_mw", "100kW")
	f.failNextRequest("POST", "/v1/orders")
	f.confirmChange("Place order", "Unknown unreachable")
	for _, power := range []string{"200kW", "100kW"} {
		f.FillField("power_mw", power)
		f.confirmChange("Place order", `Version \d`)
	}
	f.cluster.UpdateView(func(view *round.View) {
		require.Len(t, view.State.Orders.Open, 1)
		require.EqualValues(t, 100_000, view.State.Orders.Open[0].Power)
	})
}

func TestRenumberedRepetitionOfASavedOrderIsSavedOnce(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.loseQuorumAfterNextCommit()
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.FillField("power_mw", "100kW")
	f.confirmChange("Place order", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	f.FillField("region", "south")
	f.confirmChange("Place order", `Version \d`)
	f.FillField("region", "")
	// The lookup precedes the commit of the first attempt.
	f.runScript(`{
		const sendRequest = fetch;
		window.fetch = async (path, options) => {
			if (!path.startsWith("/v1/changes/")) return sendRequest(path, options);
			window.fetch = sendRequest;
			return Response.json({ code: "not_found", reason: "no result", outcome: "unknown" }, { status: 404 });
		};
	}`)
	f.confirmChange("Place order", `Version \d`)
	f.requireOrderCount(t, 2)
}

func TestOrderIsNotRepeatedAfterALaterOneWhileItsOutcomeIsUnreadable(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.loseQuorumAfterNextCommit()
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.FillField("power_mw", "100kW")
	f.confirmChange("Place order", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	f.FillField("power_mw", "200kW")
	f.confirmChange("Place order", `Version \d`)
	f.FillField("power_mw", "100kW")
	f.failNextRequest("GET", "/v1/changes/")
	f.requireProposal("Place order", "Nothing was sent")
	f.confirmChange("Place order", `Version \d`)
	f.cluster.UpdateView(func(view *round.View) {
		require.Len(t, view.State.Orders.Open, 1)
		require.EqualValues(t, 100_000, view.State.Orders.Open[0].Power)
	})
}

func TestCancelledOrderIsNotRepeatedWhileItsOutcomeIsUnreadable(t *testing.T) {
	f := startCurrentFixture(t, "/dispatch")
	f.loseQuorumAfterNextCommit()
	f.FillField("power_mw", "100kW")
	f.confirmChange("Place order", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	_, err := f.operator.CancelOrder(t.Context(), 1)
	require.NoError(t, err)
	f.failNextRequest("GET", "/v1/changes/")
	f.requireProposal("Place order", "Nothing was sent")
	f.requireOrderCount(t, 1)
	f.confirmChange("Place order", `Version \d`)
	f.cluster.UpdateView(func(view *round.View) {
		require.Len(t, view.State.Orders.Open, 1)
		require.EqualValues(t, 2, view.State.Orders.Open[0].ID)
	})
}

func TestOrderIsSavedOnceAfterItsOutcomeWasUnreadable(t *testing.T) {
	f := startCurrentFixture(t, "/dispatch")
	f.loseQuorumAfterNextCommit()
	f.FillField("power_mw", "100kW")
	f.confirmChange("Place order", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	f.failNextRequest("GET", "/v1/changes/")
	f.requireProposal("Place order", "Nothing was sent")
	f.confirmChange("Place order", `Version \d`)
	f.requireOrderCount(t, 1)
}

func TestUnnumberedChangeIsRepeatedOnceItsOutcomeIsReadable(t *testing.T) {
	f := startCurrentFixture(t, "/sites/detail?id=site-2")
	f.WaitForText("Take out of service")
	f.failNextRequest("PUT", "/v1/sites/")
	f.confirmChange("Take out of service", "Unknown")
	f.failNextRequest("GET", "/v1/changes/")
	f.requireProposal("Take out of service", "Nothing was sent")
	f.confirmChange("Take out of service", `Version \d`)
	f.WaitForText("Draining Region")
}

func TestSiteLeavesServiceAgainAfterALostOutcome(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.loseQuorumAfterNextCommit()
	f.signIn(1, "/sites/detail?id=site-2", f.cluster.Profile.Token)
	f.confirmChange("Take out of service", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	f.confirmChange("Return to service", `Version \d`)
	f.confirmChange("Take out of service", `Version \d`)
	f.WaitForText("Draining Region")
}

func TestDialogClosesWithItsPage(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/sites/detail?id=site-1", f.cluster.Profile.Token)
	f.runScript(`void (location.hash = "#/sites/detail?id=site-0")`)
	f.WaitForText("Charge 400 kWh")
	f.ClickText("Take out of service")
	f.WaitForText("Take site-0 out of service")
	f.runScript(`history.back()`)
	f.WaitForText("^(?!.*Take site-0).* Charge 60 kWh")
}

func TestRaiseWarnsOfAnExcessAndOfSitesThatItMisses(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/raises", f.cluster.Profile.Token)
	f.FillField("region", "south")
	f.FillField("ready_by", "2027-07-14T18:00")
	f.FillField("until", "2027-07-14T20:00")
	f.FillField("reserve", "80MWh")
	f.requireProposal("Raise reserves", "This exceeds the batteries' mean capacity of 500 kWh")
	f.FillField("reserve", "35%")
	f.saveChange("Raise reserves", "^(?!.*mean capacity).* to at least 35%")

	f.runScript(`void (location.hash = "#/sites/detail?id=site-2")`)
	f.FillField("region", "south")
	f.confirmChange("Edit site", "Warning: raise 1 covers only the sites that it had at its start")
	added, err := f.operator.AddSites(t.Context(),
		[]client.SiteSpec{{ID: "new", Region: "south", Capacity: 500_000, RatedPower: 250_000}})
	require.NoError(t, err)
	require.Regexp(t, "^raise 1 covers only", added.Warnings[0])
}

func TestAuditOfASiteListsTheRaisesOfItsScope(t *testing.T) {
	f := startFixture(t)
	for _, request := range []client.ReserveRaiseRequest{
		{RaiseTerms: client.RaiseTerms{Region: "south"}},
		{RaiseTerms: client.RaiseTerms{Region: "north"}},
		{SiteIDs: []string{"site-3"}},
		{},
	} {
		request.ReservePercent, request.ReadyBy, request.Until = 35, apitest.StartTime, apitest.StartTime.Add(time.Hour)
		_, err := f.operator.StartReserveRaise(t.Context(), request)
		require.NoError(t, err)
	}
	f.signIn(1, "/audit?site_id=SITE-1", f.cluster.ReadOnlyToken)
	f.WaitForText("^(?!.*raise_id=[23]).* raise_id=4 .* raise_id=1 region=south .* add_sites site-1 ")
}

func TestFocusStaysWithItsAlarmAndTheNoteIsUsedOnce(t *testing.T) {
	f := startFixture(t)
	f.cluster.UpdateView(func(view *round.View) {
		view.Records[1].Status.Charge, view.Records[1].Status.Flags = 400_000, wire.FlagDeviceFault
	})
	require.NoError(t, f.cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
	f.signIn(1, "/alarms", f.cluster.Profile.Token)
	f.FillField("note", "Called")
	f.WaitForScript(`() => {
		document.querySelector("td button:enabled")?.focus();
		return document.activeElement.textContent === "Acknowledge";
	}`)
	f.cluster.ReportSite(0, 400_000, 0)
	f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Charge = 60_000 })
	require.NoError(t, f.cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
	f.WaitForText(`Active alarms .* Critical Site below floor [^A-Z]* #2 .* Warning Device fault .* History`)
	f.runScript(`document.activeElement.click()`)
	f.WaitForText("Acknowledge alarm #1: Device fault .* Note: Called")
	f.ClickText("Confirm")
	f.ClickText("Close")
	f.ClickText("Acknowledge")
	f.WaitForText("^(?!.*Note: Called).* Acknowledge alarm #2")
}
