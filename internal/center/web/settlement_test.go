package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/control/fleet"
)

// Each of the fixture's 120 meters counts 3.6 kW, which is 432 kW in all.
func TestConsoleSettlesAnOrderAndClosesItsMonth(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.FillField("power_mw", "0.6")
	f.FillField("minutes", "10")
	f.FillField("price", "1000")
	f.ClickText("Place order")
	f.WaitForText("at 1000 per MWh")
	f.ClickText("Confirm")
	f.ClickText("Close")
	f.WaitForText("#1 Active Not met")

	f.cluster.AdvanceTime(11 * time.Minute)
	f.ClickText("Settlement")
	f.WaitForText("order-1 .* 100(.0)? kWh 72(.0)? kWh .* 72.00 Complete")
	webtest.RunAction(f.Browser, chromedp.SendKeys(chromedp.CSS("[name=month]"), "\r"))
	require.False(t, webtest.RunAction(f.Browser, chromedp.Evaluate[bool](`document.querySelector("dialog").open`)))
	f.confirmChange("Close month", "has not ended")
	f.cluster.AdvanceTime(32 * 24 * time.Hour)
	f.confirmChange("Close month", "Enforced")
	f.ClickText("order-1")
	f.WaitForText("Revenue Closed 72.00 .* Target ?600(.0)? kW Delivered ?432(.0)? kW .* site-0 north")
	require.Contains(t, f.DownloadFile("CSV by site"), "site-119,south,0.600,0.600,complete,0.599,0.601\n")
	require.Regexp(t, `^.*\n.*T16:00:00Z,.*T16:05:00Z,.*\n.*T16:05:00Z,.*T16:10:00Z,.*\n$`,
		f.DownloadFile("CSV by interval"))
	f.ClickText("Earnings of this month")
	f.WaitForText(`Savings Closed .* Closed 2027-08-15 \S+ UTC by dispatcher`)
}
