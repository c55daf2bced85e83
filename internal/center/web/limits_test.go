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

func TestReplacementThatFreesSitesNeedsASecondConfirmation(t *testing.T) {
	f := startFixture(t)
	powers := client.LimitPowers{Discharge: new(client.Watts(1000)), Charge: new(client.Watts(2000))}
	_, err := f.operator.SetLimit(t.Context(), "feeder-7", client.LimitRequest{Scope: "fleet", LimitPowers: powers})
	require.NoError(t, err)
	f.signIn(apitest.GatewayID, "/limits", f.cluster.Profile.Token)
	f.WaitForText(`feeder-7 fleet \w+ 1 kW / 2 kW`)
	f.typeField("name", "feeder-7")
	f.typeField("scope", "fleet")
	f.typeField("discharge", "5")
	f.ClickText("Set limit")
	f.WaitForText("It is now 1 kW / 2 kW")
	f.ClickText("Confirm")
	f.WaitForText("Nothing was changed.* bounds the charge of fleet, and the request omits that direction")
	f.ClickText("Free the sites")
	f.ClickText("Close")
	f.WaitForText(`feeder-7 fleet \w+ 5 kW / –`)
}

func TestLimitFileOfAnotherRegionIsRefusedForASite(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/limits", f.cluster.Profile.Token)
	path := filepath.Join(t.TempDir(), "south.csv")
	const content = "start,region,export kW\n2027-07-14T20:00:00Z,south,1\n2027-07-14T21:00:00Z,south,1"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	f.FillField("name", "feeder-7")
	f.FillField("scope", "site:site-0")
	webtest.RunAction(f.Browser, chromedp.SetUploadFiles(chromedp.CSS("[name=file]"), []string{path}))
	f.ClickText("Set limit")
	f.WaitForText("The file names the scope south")
	f.FillField("scope", "site:site-1")
	f.ClickText("Set limit")
	f.WaitForText("Limit the power of site:site-1")
}
