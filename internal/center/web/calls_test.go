package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
)

func TestStandbyCallIsPlacedAndEnded(t *testing.T) {
	f := startFixture(t)
	f.setCommitment(t, 100_000)
	f.signIn(apitest.GatewayID, "/calls", f.cluster.Profile.Token)
	f.typeField("power_mw", "80kW")
	f.typeField("minutes", "1h")
	f.typeField("reference", "<b>event 7</b>")
	f.ClickText("Place call")
	f.WaitForText("80 kW for 1 h The commitment falls from 100 kWh to 20 kWh")
	f.ClickText("Confirm")
	f.ClickText("Close")
	f.WaitForText("#1 Active 80 kW for 1 h 80 kWh .*<b>event 7</b>")
	f.ClickText("End")
	f.ClickText("Confirm")
	f.WaitForText("#1 Ended early")
	call, err := f.operator.GetStandbyCall(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, client.CallEndedEarly, call.State)
}
