package web_test

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/center/web/webtest"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/round"
)

func TestOpenADRIsConfiguredAndDisabled(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/openadr", f.cluster.Profile.Token)
	for name, value := range map[string]string{
		"url": openadrtest.StartServer(t).Settings.URL, "program_id": "standby", "client_name": "zephra",
		"client_id": "fleet", "client_secret": openadrtest.Secret,
		"standby_call": "SIMPLE", "standby_call_scale": "500", "ignore": "GHG, EXPORT_PRICE",
		"charge_limit": "IMPORT", "charge_limit_scale": "1", "charge_limit_scope": "fleet", "charge_limit_default": "0",
	} {
		f.typeField(name, value)
	}
	f.ClickText("Save settings")
	f.ClickText("Confirm")
	f.ClickText("Close")
	f.WaitForText("The client is connecting.*SIMPLE standby_call 500")
	webtest.RunAction(f.Browser, chromedp.Reload())
	f.WaitForText("GHG ignore")
	f.typeField("client_secret", openadrtest.Secret)
	f.requireProposal(
		"Save settings",
		"SIMPLE: standby_call, scale 500 IMPORT: charge_limit, scale 1, scope fleet, default 0 W GHG: ignore EXPORT_PRICE: ignore",
	)
	f.ClickText("Disable")
	f.ClickText("Confirm")
	f.WaitForText("The client is disabled")
}

func TestOpenADRFormKeepsTheSettingsThatItCannotEdit(t *testing.T) {
	f := startFixture(t)
	operator, expected := f.cluster.NewClient(t, 1), openadrtest.StartServer(t).Settings
	expected.Mappings = append(expected.Mappings,
		client.OpenADRMapping{PayloadType: "SIMPLE", Action: client.OpenADRStandbyCall, Scale: 500})
	_, err := operator.SetOpenADR(t.Context(), expected)
	require.NoError(t, err)
	f.signIn(apitest.GatewayID, "/openadr", f.cluster.Profile.Token)
	f.WaitForText("SIMPLE standby_call 500")
	expected.URL += "/3.1"
	f.typeField("url", expected.URL)
	f.typeField("client_secret", openadrtest.Secret)
	f.ClickText("Save settings")
	f.ClickText("Confirm")
	f.ClickText("Close")
	status, err := operator.GetOpenADRStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected.OpenADRSettings, *status.Settings)
}

func TestOpenADRFormDropsALimitInForceAfterASecondConfirmation(t *testing.T) {
	f := startFixture(t)
	settings := openadrtest.StartServer(t).Settings
	keptCount := len(settings.Mappings)
	settings.Mappings = append(settings.Mappings,
		client.OpenADRMapping{PayloadType: "IMPORT", Action: client.OpenADRChargeLimit, Scale: 1, Scope: "fleet"})
	_, err := f.operator.SetOpenADR(t.Context(), settings)
	require.NoError(t, err)
	powers := client.LimitPowers{Charge: new(client.Watts(2000))}
	_, err = f.operator.SetLimit(t.Context(), "utility", client.LimitRequest{Scope: "fleet", LimitPowers: powers})
	require.NoError(t, err)
	f.cluster.UpdateView(func(view *round.View) { view.State.Limits.Limits[0].Actor = openadrstate.Actor })
	countMappings := func() int {
		status, err := f.operator.GetOpenADRStatus(t.Context())
		require.NoError(t, err)
		return len(status.Settings.Mappings)
	}

	f.signIn(apitest.GatewayID, "/openadr", f.cluster.Profile.Token)
	f.WaitForText("IMPORT charge_limit 1")
	f.typeField("charge_limit", "")
	f.typeField("client_secret", openadrtest.Secret)
	f.ClickText("Save settings")
	f.ClickText("Confirm")
	f.WaitForText("Nothing was changed.* limit utility is in force on fleet")
	require.Equal(t, keptCount+1, countMappings())
	f.ClickText("Free the sites")
	f.ClickText("Close")
	require.Equal(t, keptCount, countMappings())
}
