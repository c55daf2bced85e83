package web_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/web"
	"zephra.example/zephra/internal/center/web/webtest"
)

func (f fixture) waitForTextAcrossReload(pattern string) {
	f.WaitForText(pattern)
	webtest.RunAction(f.Browser, chromedp.Reload())
	f.WaitForText(pattern)
}

func TestRestrictedTokensSeeOnlyTheirPages(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/", f.cluster.CreateToken(t, config.RoleClient, "site-1"))
	f.WaitForText("^Zephra Sites Earnings Live 2027-07-14 .* 1 matching")
	f.ClickText("site-1")
	f.WaitForText("^(?!.*(Cannot read|Set reserve|Plan for)).* Charge 60 kWh .* Charge 321 kWh")
	f.ClickText("Sign out")
	f.signIn(1, "/audit", f.cluster.CreateToken(t, config.RoleTrader))
	f.WaitForText("^(?!.*(Cannot read|forbidden|Audit log))Zephra Fleet Dispatch .* Tradable energy 300 kWh")
}

func TestSignInNamesTheTokenThatWorks(t *testing.T) {
	f := startFixture(t)
	server, err := web.StartLocalServer(0, f.operator, nil)
	require.NoError(t, err)
	defer server.Close()
	origin, token, _ := strings.Cut(server.URL, "#token=")
	f.OpenURL(origin)
	f.WaitForText("Session token It follows #token=")
	f.FillField("token", token)
	f.ClickText("Sign in")
	f.WaitForText("Tradable energy 300 kWh")
}

func TestFiltersAndPagesSurviveAReload(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/sites", f.cluster.ReadOnlyToken)
	f.FillField("sort", "charge")
	f.waitForTextAcrossReload(`Reading Software site-1 south Live 60 kWh 12\.0% -40 kWh .* site-0 `)
	f.ClickText("Next")
	f.waitForTextAcrossReload("Page 2 .* Reading Software site-50 ")
	f.FillField("max_margin_wh", "0")
	f.waitForTextAcrossReload(" 1 matching Page 1 .* site-1 ")
	f.FillField("max_margin_wh", "")
	f.WaitForText(" 120 matching ")
	f.FillField("condition", "any")
	f.waitForTextAcrossReload(" 1 matching Page 1 .* site-1 .* Below floor")

	f.ClickText("Audit log")
	f.WaitForText("Newest first")
	f.FillField("search", "SITE-119")
	f.FillField("to", "2027-07-14")
	f.waitForTextAcrossReload(`Reason \S+ \S+ dispatcher add_sites site-119 [^A-Z]* Saved – ?$`)
	f.FillField("to", "2027-07-13")
	f.waitForTextAcrossReload("No record on this page matches")
}

func TestAlarmIsAcknowledgedAndNoPageOverflowsAt390Pixels(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
	f.cluster.ObserveReserve(time.Second)
	webtest.RunAction(f.Browser, chromedp.EmulateViewport(390, 844))
	f.signIn(1, "/alarms", f.cluster.Profile.Token)
	f.WaitForText("Note for an acknowledgement")
	f.FillField("note", "<b>Called</b>")
	f.confirmChange("Acknowledge", "Enforced")
	for _, page := range [][2]string{
		{"Alarms", "History .* site-1 in south #1 2027-07-14 16:00:00 Open dispatcher: <b>Called</b>"},
		{"Fleet", "Leader"}, {"Sites", `12\.0% -40 kWh`}, {"site-1", "Total floor"}, {"Dispatch", "Place order"},
		{"Audit log", "add_sites"}, {"Standby report", "In progress"},
	} {
		f.ClickText(page[0])
		f.WaitForText(page[1])
		webtest.RunAction(f.Browser, chromedp.EmulateViewport(1440, 700))
		webtest.RunAction(f.Browser, chromedp.EmulateViewport(390, 845))
		overflowing := webtest.RunAction(f.Browser, chromedp.Evaluate[[]string](`
			[...document.querySelectorAll("nav a, td, input, select, button")]
				.filter((element) => element.getBoundingClientRect().right > 390).map((element) => element.outerHTML)`))
		require.Empty(t, overflowing, page[0])
	}
}
