package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/web/webtest"
)

func TestPagesOfferOnlyWhatTheRolePermits(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	_, err := f.operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 10_000})
	require.NoError(t, err)
	_, err = f.operator.PlaceStandbyCall(t.Context(), client.StandbyCallRequest{Power: 10_000, DurationMS: 600_000})
	require.NoError(t, err)
	_, err = f.operator.StartReserveRaise(t.Context(), client.ReserveRaiseRequest{RaiseTerms: client.RaiseTerms{
		ReservePercent: 30, ReadyBy: apitest.StartTime.Add(time.Hour), Until: apitest.StartTime.Add(2 * time.Hour),
	}})
	require.NoError(t, err)
	requireButtons := func(page, loadedPattern, expected string) {
		f.ClickText(page)
		f.WaitForText("^(?!.*(Cannot read|does not permit|Loading)).*" + loadedPattern)
		require.Equal(t, expected, webtest.RunAction(f.Browser, chromedp.Evaluate[string](`
			[...document.querySelectorAll("#page .card button, #page form button, #page a[href^='#/sites']")]
				.filter((element) => element.checkVisibility()).map((element) => element.textContent).join(", ")`)), page)
	}

	f.signIn(1, "/alarms", f.cluster.CreateToken(t, config.RoleTrader))
	requireButtons("Alarms", "site-1", "")
	requireButtons("Fleet", "Tradable energy", "Cancel")
	requireButtons("Dispatch", "Standby commitment .* #1 Active", "Place order, Cancel")
	requireButtons("Standby calls", "Calls .* #1 Active", "")
	requireButtons("Settlement", "Trades, newest first", "CSV by trade")
	f.ClickText("Sign out")

	f.signIn(1, "/dispatch", f.cluster.ReadOnlyToken)
	requireButtons("Dispatch", "Standby commitment .* #1 Active", "")
	requireButtons("Trading", "No schedules", "Show position, Show capability")
	requireButtons("Raises", "#1 Charging", "")
	requireButtons("OpenADR", "The client is disabled", "")
	requireButtons("Standby calls", "Calls .* #1 Active", "")
}
