package web_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestTraderAsksSellsAmendsAndWithdraws(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/trading", f.cluster.Profile.Token)
	f.FillField("power_mw", "100kW")
	f.ClickText("Show capability")
	f.WaitForText(`100 kW can be sold for \d h.*Whole window`)
	selectFile := func(powerKW string) {
		path := filepath.Join(t.TempDir(), "schedule.csv")
		require.NoError(t,
			os.WriteFile(path, []byte("start,kW\n2027-07-14 20:00,100\n2027-07-14 21:00,"+powerKW), 0o600))
		webtest.RunAction(f.Browser, chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{path}))
	}
	f.FillField("reference", "<b>DA</b>")
	f.FillField("time_zone", "UTC")
	selectFile("900")
	f.confirmChange("Submit schedule", `Refused capacity: interval 2, .* 0\.48\d MW would fit`)
	selectFile("200")
	f.confirmChange("Submit schedule", "Enforced")
	f.WaitForText("<b>DA</b> Accepted Whole fleet .* 300 kWh")
	selectFile("50")
	f.confirmChange("Submit schedule", "Refused conflict: schedule 1 already has the reference")
	f.ClickText("#1")
	f.WaitForText("Amend this schedule")
	selectFile("50")
	f.ClickText("Amend schedule")
	f.WaitForText(`Not sent: .* no UTC offset; set "Time zone of the file"`)
	f.FillField("time_zone", "UTC")
	f.saveChange("Amend schedule", "Trade <b>DA</b> in the whole fleet. Sold so far: .* 300 kWh of discharge .* "+
		"New file: .* 150 kWh of discharge")
	f.WaitForText("Intervals of schedule #1 .* 22:00:00 50 kW")
	f.confirmChange("Withdraw", "Enforced")
	f.WaitForText("<b>DA</b> Withdrawn")
	f.FillField("signal_mw", "500")
	f.requireProposal("Send value", "Add 500 MW to the target of the whole fleet for 10 s This exceeds the 500 kW")
	f.FillField("signal_mw", "30kW")
	f.confirmChange("Send value", `Version \d`)
	f.WaitForText("Regulation signals .* Whole fleet 30 kW")
}

func TestScheduleFileForARegionIsNotSoldInTheFleet(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/trading", f.cluster.Profile.Token)
	f.FillField("reference", "DA")
	path := filepath.Join(t.TempDir(), "north.csv")
	const content = "start,region,kW\n2027-07-14T20:00:00Z,north,1\n2027-07-14T21:00:00Z,north,1"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	webtest.RunAction(f.Browser, chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{path}))
	f.ClickText("Submit schedule")
	f.WaitForText("Not sent: The file names the region north, but the sale is for the whole fleet")
}

func TestScheduleFileWithAnUnknownTimeHeadingNeedsItsFields(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/trading", f.cluster.Profile.Token)
	f.FillField("reference", "DA")
	path := filepath.Join(t.TempDir(), "schedule.csv")
	const content = "Desk Warsaw\nKoniec,kW\n2027-07-14T21:00:00Z,1\n2027-07-14T22:00:00Z,1"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	webtest.RunAction(f.Browser, chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{path}))
	f.ClickText("Submit schedule")
	f.WaitForText(`Not sent: .* or "Time column" Koniec "Times are ends"`)
	f.FillField("time_column", "Koniec")
	f.FillField("interval_ending", "true")
	f.ClickText("Submit schedule")
	f.WaitForText(`"Desk Warsaw", was ignored.* Wednesday 14 July 2027, 20:00:00 to 21:00:00 UTC`)
}

func TestSignalDialogFollowsTheValueUntilItExpires(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.signIn(1, "/trading", f.cluster.Profile.Token)
	f.FillField("signal_mw", "30kW")
	f.ClickText("Send value")
	f.ClickText("Confirm")
	f.WaitForText("Sites have yet to apply it")
	f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Version = view.State.Version })
	f.WaitForText("Enforced The change is in effect")
	f.cluster.AdvanceTime(client.DefaultSignalTimeout)
	f.WaitForText("Completed The order, schedule, signal")
}
