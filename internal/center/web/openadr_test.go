package web_test

import (
	"testing"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/openadr/openadrtest"
)

func TestOpenADRIsConfiguredAndDisabled(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/openadr", f.cluster.Profile.Token)
	for name, value := range map[string]string{
		"url": openadrtest.StartServer(t).Settings.URL, "program_id": "standby", "client_name": "zephra",
		"client_id": "fleet", "client_secret": openadrtest.Secret,
		"standby_call": "SIMPLE", "standby_call_scale": "500",
	} {
		f.typeField(name, value)
	}
	f.ClickText("Save settings")
	f.ClickText("Confirm")
	f.ClickText("Close")
	f.WaitForText("The client is connecting.*SIMPLE standby_call 500")
	f.ClickText("Disable")
	f.ClickText("Confirm")
	f.WaitForText("The client is disabled")
}
