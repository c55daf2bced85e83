package web_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/web/webtest"
)

// typeField sends key events, because a browser can drop a typed character that it would not drop from a set value.
func (f fixture) typeField(name, text string) {
	f.FillField(name, "")
	webtest.RunAction(f.Browser, chromedp.SendKeys(chromedp.CSS("[name="+name+"]"), text))
}

// requireProposal submits a form, waits for expectedText, and closes the confirmation, if any, without sending.
func (f fixture) requireProposal(buttonText, expectedText string) {
	f.ClickText(buttonText)
	f.WaitForText(regexp.QuoteMeta(expectedText))
	webtest.RunAction(f.Browser, chromedp.Evaluate[chromedp.Void](`document.querySelector("dialog").close()`))
}

func (f fixture) requireOrderCount(t *testing.T, expectedCount int) {
	t.Helper()
	list, err := f.operator.ListOrders(t.Context(), 10)
	require.NoError(t, err)
	require.Len(t, list.Orders, expectedCount)
}

func TestFieldsAcceptUnitsAndRefuseAmbiguousText(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/dispatch", f.cluster.Profile.Token)
	for _, test := range []struct{ field, text, expected string }{
		{"power_mw", "1,5", `Not sent: "1,5" has a comma`},
		{"power_mw", "5mW", `Not sent: "5mW" is not a number with the unit W`},
		{"power_mw", "5MWh", `Not sent: "5MWh" is not`},
		{"power_mw", "-1", `Not sent: "-1" must not be negative`},
		{"power_mw", "1.234567", "Discharge 1.234567 MW in the whole fleet for 15 min This exceeds the 500 kW that"},
		{"power_mw", "500kW", "Discharge 500 kW in the whole fleet for 15 min Back"},
		{"minutes", "2h", "for 2 h This needs 1 MWh, and the sites in contact offer 300 kWh now."},
		{"minutes", "0", `Not sent: "0min" must be at least 1ms`},
	} {
		f.typeField(test.field, test.text)
		f.requireProposal("Place order", test.expected)
	}
	for text, expected := range map[string]string{
		"0.02GWh": "Set the commitment to 20 MWh From 0 kWh to 20 MWh. Back",
		"50":      "to 50 MWh. This exceeds the 45.03 MWh that the sites can hold.",
		"80%":     `Not sent: "80%" is not a number with the unit Wh`,
	} {
		f.typeField("commitment_mwh", text)
		f.requireProposal("Set", expected)
	}
	f.OpenURL("https://" + f.cluster.Profile.Endpoints[apitest.GatewayID-1] + "/#/sites/detail?id=site-0")
	for text, expected := range map[string]string{
		"80%":  "From 100 kWh to 400 kWh. Back",
		"80":   "From 100 kWh to 80 kWh. This lowers the client reserve by 20 kWh.",
		"1MWh": "This exceeds the battery's capacity of 500 kWh.",
	} {
		f.typeField("reserve_kwh", text)
		f.requireProposal("Set reserve", expected)
	}
}

func TestConfirmationNamesTheOrdersThatItEnds(t *testing.T) {
	f := startFixture(t)
	laterStart := apitest.StartTime.Add(10 * time.Minute)
	for _, order := range []client.OrderRequest{{Power: 10_000}, {Power: -20_000, Start: laterStart}} {
		_, err := f.operator.PlaceOrder(t.Context(), order)
		require.NoError(t, err)
	}
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.requireProposal("Cancel", "Cancel order #1 Discharge 10 kW in the whole fleet from 2027-07-14 16:00:00 UTC")
	f.FillField("power_mw", "0.1")
	f.ClickText("Place order")
	f.WaitForText("This replaces order #1: Discharge 10 kW .* Order #2 will cut this short: Charge 20 kW .* 16:10:00")
	f.ClickText("Confirm")
	f.WaitForText("Saved .* Warning: scheduled order 2 will replace this order early")
	_, err := f.operator.CancelOrder(t.Context(), 3)
	require.NoError(t, err)
	f.WaitForText("Cancelled The order, schedule or call was cancelled")
}

func TestDoubleClickNeitherConfirmsNorClosesTheOutcome(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.FillField("power_mw", "0.1")
	f.ClickTwice("Place order", "Confirm")
	// With a long double-click interval, the second click comes after the button is enabled.
	f.WaitForScript(`() => document.querySelector("#send-change:enabled")
		?.dispatchEvent(new MouseEvent("click", {detail: 2}))`)
	f.ClickText("Back")
	f.requireOrderCount(t, 0)

	f.FillField("commitment_mwh", "1GWh")
	f.ClickText("Set")
	f.ClickTwice("Confirm", "Close")
	f.WaitForText("Refused capacity")
}

func TestOrderThatIsSentAgainAfterAnUnknownOutcomeIsSavedOnce(t *testing.T) {
	f := startFixture(t)
	f.loseQuorumAfterNextCommit()
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	f.FillField("power_mw", "0.1")
	f.confirmChange("Place order", "Unknown no_quorum")
	f.cluster.SetLeader(1)
	webtest.RunAction(f.Browser, chromedp.Reload())
	f.FillField("power_mw", "100kW")
	f.requireProposal("Place order", "This change was sent before, with an unknown outcome.")
	for _, expectedCount := range []int{1, 2} { // Once the outcome is known, an equal order is a new one.
		f.confirmChange("Place order", `Version \d`)
		f.requireOrderCount(t, expectedCount)
	}
}
