package web_test

import (
	"testing"

	"zephra.example/zephra/internal/center/api/apitest"
)

func TestFleetIsStoppedAndResumedOnTheFirstPage(t *testing.T) {
	f := startFixture(t)
	f.signIn(apitest.GatewayID, "/", f.cluster.Profile.Token)
	f.typeField("stop_reason", "<b>fire</b>")
	f.ClickText("Stop batteries")
	f.WaitForText("Stop the whole fleet .* No reserve is lowered")
	f.ClickText("Confirm")
	f.WaitForText(`Stop #1 as of .* What it may still do .* until the stop arrives`)
	f.ClickText("Close")
	f.WaitForText(`Stops in force .* #1 fleet Pending .* <b>fire</b>`)
	f.ClickText("Details")
	f.WaitForText(`Stops in force .* Stop #1 as of`)
	f.saveChange("Resume", "This ends stop #1")
	f.WaitForText("^(?!.*Stops in force)")
}
