package web_test

import "testing"

func TestCallWithAnOfflineDurationShowsItsUnreachableSites(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/calls", f.cluster.Profile.Token)
	f.FillField("power_mw", "80kW")
	f.FillField("minutes", "2h")
	f.FillField("offline_minutes", "1h")
	f.requireProposal("Place call", "A site without contact continues for up to 1 h, and cannot be stopped")
	f.confirmChange("Place call", `Version \d`)
	f.WaitForText("Continues for 1 h without contact.*Without contact, the sites would deliver 0 .*Wh of 80 kWh")
	f.cluster.CutSiteWithOfflinePart(0, 60_000)
	f.WaitForText("All 1 0 .*W 60 kW 2027-07-14 17:00:05 1 kWh")
}
