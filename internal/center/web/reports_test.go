package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// setCommitment saves commitment with a contingency of 10 kWh, and makes site-0 hold a share of 200 kWh.
// Discharge losses leave 95% of a share as reserve.
func (f fixture) setCommitment(t *testing.T, commitment client.WattHours) {
	t.Helper()
	_, err := f.operator.UpdateSettings(t.Context(), client.SettingsUpdate{
		Commitment: &commitment, Contingency: &client.Contingency{Mode: client.ContingencyFixed, Energy: 10_000},
	})
	require.NoError(t, err)
	f.cluster.ApplyCommand(fleet.Command{Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: 200_000}}})
	f.cluster.ReportSite(0, 400_000, 0)
}

func TestReserveCardsLoseTheirVerdictWithoutAQuorum(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.signIn(2, "/", f.cluster.ReadOnlyToken)
	const age = `16:00:00 · ≤ \d+ s old `
	f.WaitForText("Enforced reserve Met [^·]*" + age + "Leased reserve Met [^·]*" + age + "Contingency Met [^·]*" + age)
	f.cluster.SetLeader(0)
	f.WaitForText("center: no quorum.* Enforced reserve Unknown .* Leased reserve Unknown .* Contingency Unknown ")
	webtest.RunAction(f.Browser, chromedp.Evaluate[chromedp.Void](`{
		const readClock = Date.now;
		Date.now = () => readClock() + 45_000;
	}`))
	f.WaitForText("Leased reserve Unknown Unknown Every known lease has run out " + age)
}

func TestCutOffRegionIsNamedWithItsLastContact(t *testing.T) {
	f := startFixture(t)
	f.cluster.AdvanceTime(20 * time.Second)
	for index := range units.SiteIndex(20) {
		f.cluster.ReportSite(2*index, 400_000, 0)
	}
	f.signIn(1, "/", f.cluster.ReadOnlyToken)
	f.WaitForText(`No contact: region "south" is cut off .* south 0 / 60 .* Unknown Unknown Last contact 16:00:00 · `)
	f.cluster.AdvanceTime(20 * time.Second)
	f.WaitForText(`The fleet is split: .* region "north" is cut off; region "south" is cut off .* ` +
		`Fleet power Unknown .* Tradable energy Unknown 0 of 120 sites Last contact 16:00:20`)
}

func TestAlarmsPageAgreesWithTheFleetPage(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.cluster.ReportSite(0, 160_000, 0)
	_, err := f.operator.UpdateTerms(t.Context(), client.TermsUpdate{Region: "north", ImportLimit: new(units.Megawatt)})
	require.NoError(t, err)
	f.cluster.UpdateView(func(view *round.View) {
		status := &view.Records[0].Status
		status.Flags, status.Faults = wire.FlagIslanded, wire.FaultMeterLost
		status.IsUnmetered, status.RatedPower = true, 200_000
		view.Divergences, view.OutdatedVoters = []contact.Divergence{{Node: 2, Index: 7}}, []units.NodeID{3}
		view.State.AwaitsCommitment = true
		view.Records[1].Status.Flags = wire.FlagSpoolNearlyFull | wire.FlagDeviceFault
	})
	f.signIn(1, "/", f.cluster.ReadOnlyToken)
	f.WaitForText("was restored .* Enforced reserve Deficit .* Deficit 43 kWh .* Contingency Unmet .* Short by 56 kWh")
	f.ClickText("Alarms")
	for _, pattern := range []string{
		`Critical Reserve deficit the enforced reserve is 43\.000 kWh below`,
		`Critical Site below floor [^A-Z]* site-1 `,
		`Warning Contingency unmet the confirmed reserve is 56\.000 kWh below`,
		`Warning Spool nearly full [^A-Z]* site-1 `,
		`Warning Device fault [^A-Z]* site-1 `,
		`Warning Awaits commitment `,
		`Critical Reserve overrides orders `,
		`Warning Battery mismatch .* 200 kW are installed`,
		`Warning Meter lost [^A-Z]* site-0 `,
		`Warning Meter missing [^A-Z]* site-0 `,
		`Warning Site islanded [^A-Z]* site-0 `,
		`Critical Replica divergence the state of node 2 `,
		`Critical Upgrade incomplete .* Warning Contingency unmet `,
	} {
		f.WaitForText(pattern)
	}
	f.cluster.AdvanceTime(time.Minute)
	f.WaitForText(`Warning Split .* region "north" is cut off`)
}

func TestStandbyReportSeparatesADeficitFromOtherIntervals(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.cluster.ObserveReserve(20 * time.Minute)
	f.setCommitment(t, 150_000)
	f.cluster.ObserveReserve(15 * time.Minute)
	f.cluster.ReportSite(0, 160_000, 0)
	f.cluster.ObserveReserve(5 * time.Minute)
	f.cluster.AdvanceTime(21 * time.Minute)
	f.signIn(1, "/standby", f.cluster.ReadOnlyToken)
	f.WaitForText(
		"Unobserved Called Undeliverable 2027-07-14 17:00:00 to 17:01:00 In progress .* 17:00:00 Unobserved – .* " +
			"16:45:00 Deficit 150 kWh 57 kWh 0 kWh 93 kWh 5 min .* 16:30:00 Met 100 kWh to 150 kWh .* " +
			"16:15:00 Met 100 kWh 190 kWh .* 16:00:00 Before records",
	)
	require.Regexp(t, `,300000,150000,57000,0,93000,150000,0,deficit,0,0\n.*,900000,,,,,,,unobserved,,\n`+
		`.*T17:01:00Z,60000,,,,,,,in_progress,,\n$`, f.DownloadFile("Download CSV"))

	f.FillField("day", "2027-07-15")
	f.WaitForText("This period is in the future")
	f.FillField("day", "2027-07-14")
	f.WaitForText("Deficit 150 kWh")
	f.cluster.SetLeader(0)
	f.ClickText("Download CSV")
	f.WaitForText("Cannot read the report")
	resumeRequests := f.suspendRequests("/v1/standby-report?")
	f.FillField("day", "2027-07-13")
	f.WaitForText(`lower reserve\. Loading…`)
	f.cluster.SetLeader(1)
	resumeRequests()
	f.WaitForText("Download CSV Newest first .* This period is before the first record")
}

func TestEndedOrderShowsItsMeanEnergyAndEnd(t *testing.T) {
	f := startFixture(t)
	_, err := f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 400_000, DurationMS: 10_000})
	require.NoError(t, err)
	for _, power := range []units.Watts{400_000, 400_000, 400_000, 400_000, -160_000} {
		f.cluster.AdvanceTime(2 * time.Second)
		f.cluster.ApplyCommand(fleet.Command{Kind: fleet.KindDispatch, RegionPower: []units.Watts{power, 0}})
	}
	f.signIn(1, "/dispatch", f.cluster.ReadOnlyToken)
	f.WaitForText(`#1 Completed Whole fleet 400 kW 288 kW mean 0\.8 kWh Ended 2027-07-14 16:00:10 `)
}

func TestSiteChartKeepsEachFloorInItsOwnTime(t *testing.T) {
	f := startFixture(t)
	// The only stored reading is a minute older than the cluster, so the page must open just before it.
	f.cluster.AdvanceTime(-64 * time.Second)
	f.signIn(1, "/sites/detail?id=site-0", f.cluster.Profile.Token)
	f.WaitForText("Values at 15:59:00 Charge 321 kWh Total 100 kWh")
	f.cluster.AdvanceTime(64 * time.Second)
	f.WaitForText("Live 2027-07-14 16:00:00")
	_, err := f.operator.SetClientReserves(t.Context(), []client.ClientReserve{{SiteID: "site-0", Reserve: 350_000}})
	require.NoError(t, err)
	f.WaitForText("Floor 350 kWh .* Values at 15:59:00 Charge 321 kWh Total 100 kWh")
}
