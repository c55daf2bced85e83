package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/control/round"
)

func (f fixture) runScript(script string) {
	webtest.RunAction(f.Browser, chromedp.Evaluate[chromedp.Void](script))
}

// suspendSlowPolling drops every timer of 10 s or more that the page starts from now on, and restarts all polls, so
// that only a change can refresh a report.
func (f fixture) suspendSlowPolling() {
	f.runScript(`{
		const startTimer = setTimeout;
		window.setTimeout = (handler, delayMs) => (delayMs < 10_000 ? startTimer(handler, delayMs) : 0);
		document.dispatchEvent(new Event("visibilitychange"));
	}`)
}

// suspendRequests delays each new request whose path starts with pathPrefix until resumeRequests is called. A page
// otherwise shows a pending request for too short a time for WaitForText to observe it.
func (f fixture) suspendRequests(pathPrefix string) (resumeRequests func()) {
	f.runScript(fmt.Sprintf(`{
		const sendRequest = fetch;
		const resumption = new Promise((resolve) => { window.resumeRequests = resolve; });
		window.fetch = async (path, options) => {
			if (path.startsWith(%q)) await resumption;
			return sendRequest(path, options);
		};
	}`, pathPrefix))
	return func() { f.runScript("window.resumeRequests()") }
}

func TestPageThatCannotBeRenderedShowsNoOldReading(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/sites/detail?id=site-0", f.cluster.ReadOnlyToken)
	f.WaitForText("Charge 400 kWh")
	f.runScript(`{
		addEventListener("error", (event) => event.preventDefault());
		window.toFixed = Number.prototype.toFixed;
		Number.prototype.toFixed = () => { throw new Error("injected"); };
	}`)
	f.WaitForText("^(?!.*400 kWh).* This page cannot be shown Error: injected")
	f.runScript(`void (Number.prototype.toFixed = window.toFixed)`)
	f.WaitForText("^(?!.*cannot be shown).* Charge 400 kWh")
}

func TestPositionAndCapabilityFollowChangesAndTheirForms(t *testing.T) {
	f := startFixture(t)
	f.submitSchedule(t, 100_000)
	f.signIn(1, "/trading", f.cluster.Profile.Token)
	f.suspendSlowPolling()
	f.ClickText("Show position")
	f.WaitForText("Schedule #1 Whole fleet")
	f.confirmChange("Withdraw", "Enforced")
	f.WaitForText("^(?!.*Schedule #1 Whole fleet).* Computed at")
	f.ClickText("Show capability")
	f.WaitForText("Whole window")
	for _, form := range []string{"#position-form", "#capability-form"} {
		webtest.RunAction(f.Browser, chromedp.SetValue(chromedp.CSS(form+" [name=region]"), "south"))
	}
	f.WaitForText("^(?!.*Computed at)")
	f.FillField("from", "2027-07-15T12:00")
	f.FillField("to", "2027-07-15T10:00")
	f.ClickText("Show position")
	f.WaitForText("the window from .* must end after its start")
}

func TestVerdictsAreUnknownWithoutAQuorum(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct{ route, before, after string }{
		{"/sites/detail?id=site-0", "Client reserve Enforced", "Client reserve Unknown .* Fleet share Unknown"},
		{"/openadr", "The client is disabled", "The client's state is unknown"},
		{"/", "north 1 / 60", "north Unknown .* south Unknown"},
	} {
		f.cluster.SetLeader(1)
		f.signIn(2, test.route, f.cluster.ReadOnlyToken)
		f.WaitForText(test.before)
		f.cluster.SetLeader(0)
		f.WaitForText(test.after)
		f.ClickText("Sign out")
	}
}

func TestSitesThatReconnectAfterAnOutageAreNotCalledCutOff(t *testing.T) {
	f := startFixture(t)
	f.signIn(2, "/", f.cluster.ReadOnlyToken)
	f.WaitForText("north 1 / 60")
	f.runScript(`{
		const frozenMs = performance.now();
		performance.now = () => frozenMs;
	}`)
	f.cluster.SetLeader(0)
	f.WaitForText("No current data")
	f.cluster.AdvanceTime(20 * time.Second)
	f.cluster.SetLeader(1)
	f.WaitForText("^(?!.*cut off).* sites are reconnecting")
	f.runScript(`void delete performance.now`)
	f.WaitForText(`The fleet is split: .* region "north" is cut off`)
}

func TestLastContactDoesNotMoveBack(t *testing.T) {
	f := startFixture(t)
	f.cluster.AdvanceTime(20 * time.Second)
	f.signIn(1, "/", f.cluster.ReadOnlyToken)
	f.WaitForText("south 0 / 60 .* Last contact 16:00:00")
	f.cluster.UpdateView(func(view *round.View) {
		view.Records[1].ContactAt = view.Records[1].ContactAt.Add(-7 * time.Second)
	})
	f.cluster.AdvanceTime(time.Second)
	f.WaitForText("Live 2027-07-14 16:00:21 .* south 0 / 60 [^L]* Last contact 16:00:00")
}

func TestCommitmentIsTheConfiguredOneDuringACall(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.cluster.UpdateView(func(view *round.View) { view.State.Ledger.ActiveCommitment = 60_000 })
	f.signIn(1, "/", f.cluster.ReadOnlyToken)
	f.WaitForText("Enforced reserve [^·]* Commitment 100 kWh Active commitment 60 kWh")
}

func TestFailedReadShowsItsCauseAndDoesNotKeepLoading(t *testing.T) {
	f := startFixture(t)
	const reversedDays = "?from=2027-07-14&to=2027-07-10"
	for route, pattern := range map[string]string{
		"/audit" + reversedDays:     "Cannot read the audit log from .* is after to",
		"/alarms" + reversedDays:    "Cannot read the alarm history from .* is after to",
		"/settlement?trade=order-9": `^(?!.*Cannot read the intervals).* trade "order-9" did not run`,
	} {
		f.signIn(1, route, f.cluster.ReadOnlyToken)
		f.WaitForText(pattern)
		f.WaitForText("^(?!.*Loading)")
		f.ClickText("Sign out")
	}
}

func TestOutageIsNamedWithoutTheTextOfAFailedConnection(t *testing.T) {
	f := startFixture(t)
	f.signIn(2, "/standby", f.cluster.Profile.Token)
	f.WaitForText("Newest first")
	f.cluster.SetLeader(0)
	f.FillField("day", "2027-07-13")
	f.WaitForText(`Cannot read the report no quorum\. Most replicas .* lower reserve\. Unknown`)
	f.ClickText("Dispatch")
	f.FillField("power_mw", "1")
	f.ClickText("Place order")
	f.WaitForText(`Not sent: no quorum\. Most replicas`)
}

func TestOrderThatNeverRanHasNoSettlementLink(t *testing.T) {
	f := startFixture(t)
	for _, start := range []time.Time{{}, apitest.StartTime.Add(time.Hour)} {
		_, err := f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 10_000, Start: start})
		require.NoError(t, err)
	}
	_, err := f.operator.CancelOrder(t.Context(), 2)
	require.NoError(t, err)
	f.signIn(1, "/dispatch", f.cluster.ReadOnlyToken)
	f.WaitForText("#2 Cancelled Whole fleet 10 kW")
	require.Equal(t, []string{"#1"}, webtest.RunAction(f.Browser,
		chromedp.Evaluate[[]string](`[...document.querySelectorAll("td a")].map((link) => link.textContent)`)))
}
