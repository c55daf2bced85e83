package web_test

import (
	"testing"

	"zephra.example/zephra/internal/center/api/apitest"
)

func TestTraderSellsAmendsAndWithdrawsAnAward(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/awards", f.cluster.Profile.Token)
	f.FillField("name", "reg")
	f.FillField("duration", "15")
	f.FillField("start", "2027-07-14T20:00")
	f.FillField("minutes", "60")
	f.FillField("up", "9")
	f.ClickText("Submit award")
	f.WaitForText(`It does not fit: interval 1, .* MW down would fit`)
	f.FillField("up", "100kW")
	f.saveChange("Submit award", "It holds up to 100 kW up and 0 kW down")
	f.WaitForText("#1 reg Accepted Whole fleet .* 100 kW")
	f.ClickText("#1 reg")
	f.WaitForText("Report .* Future 100 kW .* Amend this award")
	f.FillField("start", "2027-07-14T20:00")
	f.FillField("minutes", "30")
	f.FillField("down", "50kW")
	f.saveChange("Amend award", "Replace the rest of award reg")
	f.WaitForText("20:30:00 Future 0 kW .* 50 kW")
	f.saveChange("Withdraw", "Withdraw award reg")
	f.WaitForText("#1 reg Withdrawn")
}
