package web_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/protocol/units"
)

type fixture struct {
	*webtest.Browser
	cluster  *apitest.Cluster
	operator *client.Client
}

// startFixture adds 120 sites with a floor of 100 kWh. Only site-0 (north) and site-1 (south) report.
func startFixture(t *testing.T) fixture {
	t.Helper()
	f := fixture{Browser: webtest.StartBrowser(t), cluster: apitest.StartCluster(t)}
	f.operator = f.cluster.NewClient(t, 1)
	sites := make([]client.SiteSpec, 120)
	for index := range sites {
		sites[index] = client.SiteSpec{
			ID: fmt.Sprint(
				"site-",
				index,
			),
			Region:        []string{"north", "south"}[index%2],
			Capacity:      500_000,
			RatedPower:    250_000,
			ClientReserve: 100_000,
		}
	}
	_, err := f.operator.AddSites(t.Context(), sites)
	require.NoError(t, err)
	f.cluster.ReportSite(0, 400_000, 70_000)
	f.cluster.ReportSite(1, 60_000, -20_000)
	return f
}

func (f fixture) signIn(node units.NodeID, route, token string) {
	f.OpenURL("https://" + f.cluster.Profile.Endpoints[node-1] + "/#" + route)
	f.FillField("token", token)
	f.ClickText("Sign in")
}

func (f fixture) confirmChange(buttonText, expectedPattern string) {
	f.ClickText(buttonText)
	f.ClickText("Confirm")
	f.WaitForText(expectedPattern)
	f.ClickText("Close")
}

// loseQuorumAfterNextCommit saves the next change, but leaves its outcome unknown.
func (f fixture) loseQuorumAfterNextCommit() {
	var hasFailed atomic.Bool
	f.cluster.InterceptSubmit = func(context.Context, units.NodeID) error {
		if hasFailed.Swap(true) {
			return nil
		}
		f.cluster.SetLeader(0)
		return errors.New("leadership lost after the commit")
	}
}

func TestGatewayServesConsoleWithTokenRights(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/dispatch", "invalid")
	f.WaitForText("no valid bearer token")
	f.signIn(apitest.GatewayID, "/dispatch", f.cluster.ReadOnlyToken)
	f.WaitForText("^(?!.*Rebalance).* Standby commitment .* No orders")
	require.Contains(t, webtest.RunAction(f.Browser, chromedp.Evaluate[string](`{
		const request = new XMLHttpRequest();
		request.open("POST", "/v1/rebalance", false);
		request.setRequestHeader("Authorization", "Bearer " + sessionStorage.getItem("zephra.token"));
		request.send("{}");
		const { code, reason } = JSON.parse(request.responseText);
		code + ": " + reason;
	}`)), `forbidden: token "analyst"`)
	f.ClickText("Sign out")
	webtest.RunAction(f.Browser, chromedp.Reload())
	f.WaitForText("API token")
}

func TestFleetPageOpensWithHistoryAndAgesWithoutCenter(t *testing.T) {
	f := startFixture(t)
	for range 2 {
		f.cluster.RecordSamples(t)
		f.cluster.AdvanceTime(2 * time.Second)
	}
	f.signIn(2, "/", f.cluster.ReadOnlyToken)
	f.WaitForText(
		`Tradable energy 300 kWh Of 460 kWh stored 2 of 120 sites 16:00:00 · ≤ [67] s old.* Values at 16:00:02 Target – Delivered 50 kW`,
	)
	pathData := webtest.RunAction(
		f.Browser,
		chromedp.Evaluate[string](`document.querySelector("path.series-1").getAttribute("d")`),
	)
	require.Regexp(t, `^M[^LM]+L[^LM]+$`, pathData, "expected one segment between the two samples")

	f.cluster.SetLeader(0)
	f.WaitForText("Disconnected.* No current data from the center")
	// The cluster's clock is stopped and the page's wall clock steps back, so only the page's monotonic clock can add
	// to the age.
	webtest.RunAction(f.Browser, chromedp.Evaluate[chromedp.Void](`Date.now = () => 0`))
	f.WaitForText(`Fleet power 50 kW No target 2 of 120 sites 16:00:00 · ≤ (9|\d\d) s old`)
	f.cluster.SetLeader(1)
	f.WaitForText(`Live 2027-07-14 16:00:04 UTC.* ≤ [67] s old`)
}

func TestSiteTablePagesFiltersAndLinks(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/sites", f.cluster.ReadOnlyToken)
	f.WaitForText(
		`120 matching Page 1 .* site-0 north Live 400 kWh .* 16:00:00 · ≤ \d+ s old .* site-49 south None [^a]* No reading Unknown ?$`,
	)
	f.ClickText("Next")
	f.WaitForText("Page 2 .* Reading Software site-50 ")
	f.FillField("search", "SITE-1")
	f.FillField("region", "south")
	f.WaitForText("16 matching Page 1 ")
	webtest.RunAction(f.Browser, chromedp.Reload())
	f.WaitForText("16 matching Page 1 ")
	f.ClickText("site-1")
	f.WaitForText("Charge 60 kWh Floor 100 kWh .* Binding limit None .* Lease Live .* Charge 321 kWh Total – ")
}

func TestOrderFormConvertsUnitsAndRetriesWithOneKey(t *testing.T) {
	f := startFixture(t)
	f.loseQuorumAfterNextCommit()
	f.signIn(1, "/dispatch", f.cluster.Profile.Token)
	fields := map[string]string{
		"direction": "charge",
		"power_mw":  "0.15",
		"region":    "south",
		"minutes":   "5",
	}
	for name, value := range fields {
		f.FillField(name, value)
	}
	f.ClickText("Place order")
	f.ClickText("Confirm")
	f.WaitForText(`Charge 150 kW in south for 5 min Unknown `)
	f.ClickText("Retry")
	f.WaitForText("Unknown no_quorum: node 1 has no contact with a leader")
	f.cluster.SetLeader(1)
	f.ClickText("Retry")
	f.WaitForText(`Version \d`)
	f.ClickText("Close")
	f.confirmChange("Cancel", "#1 Cancelled south -150 kW")

	list, err := f.operator.ListOrders(t.Context(), 10)
	require.NoError(t, err)
	require.Len(t, list.Orders, 1)
	require.EqualValues(t, -150_000, list.Orders[0].Requested)
	require.EqualValues(t, 300_000, list.Orders[0].DurationMS)
}

func TestSplitRefusesLoweringAndAcceptsRaise(t *testing.T) {
	f := startFixture(t)
	f.cluster.AdvanceTime(20 * time.Second)
	f.cluster.ReportSite(0, 400_000, 0)
	f.signIn(1, "/sites/detail?id=site-0", f.cluster.Profile.Token)
	f.WaitForText(`The fleet is split: 1 of 2 sites are out of contact; region "south" is cut off Refused until`)
	f.FillField("reserve_kwh", "50")
	f.confirmChange("Set reserve", "Refused split: no reserve is lowered")
	f.FillField("reserve_kwh", "150.5")
	f.confirmChange("Set reserve", "Saved A majority")
	f.cluster.ReportSite(0, 400_000, 0)
	f.WaitForText(`Client reserve Enforced 150\.5 kWh`)
}

func TestMarkupInInputStaysText(t *testing.T) {
	const markup = `<img src=x onerror=alert(1)>`
	f := startFixture(t)
	f.signIn(1, "/sites/detail?id="+url.QueryEscape(markup), f.cluster.ReadOnlyToken)
	f.WaitForText(regexp.QuoteMeta(fmt.Sprintf("%s Cannot read the site site %q does not exist", markup, markup)))
}
