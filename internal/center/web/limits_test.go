package web_test

import (
	"testing"

	"zephra.example/zephra/internal/center/api/apitest"
)

func TestLimitIsSetAndRemoved(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/limits", f.cluster.Profile.Token)
	f.typeField("name", "feeder-7")
	f.typeField("scope", "fleet")
	f.typeField("discharge", "1.5 MW")
	f.typeField("default_discharge", "0")
	f.saveChange("Set limit", "Limit the power of fleet .* 1.5 MW / –.* Default: 0 kW / –")
	f.WaitForText(`Limits in force .* feeder-7 fleet \w+ 1.5 MW / –`)
	f.ClickText("Details")
	f.WaitForText(`Limit feeder-7 as of .* Held site`)
	f.saveChange("Remove", "Remove the limit feeder-7")
	f.WaitForText("No limits")
}
