package web_test

import (
	"testing"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestSitePageShowsAnIslandAndTheCauseOfAFault(t *testing.T) {
	f := startFixture(t)
	f.cluster.UpdateView(func(view *round.View) {
		status := &view.Records[0].Status
		status.Charge, status.RestLevel, status.Capacity, status.Power = 250_000, 50_000, 300_000, 0
		status.Flags, status.Faults, status.BackupPower = wire.FlagIslanded, wire.FaultSolarLost, 38_000
	})
	f.signIn(1, "/sites/detail?id=site-0", f.cluster.ReadOnlyToken)
	f.WaitForText(`The site is islanded.* Solar lost: the solar inverter .* Power 38 kW .* Backup left 5\.0 h ` +
		`.* Installed battery 300 kWh`)
}

func TestSiteWithAnotherBatteryNeedsAttention(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/sites", f.cluster.ReadOnlyToken)
	f.FillField("search", "site-0")
	f.WaitForText(" 1 matching")
	f.FillField("condition", "any")
	f.WaitForText(" 0 matching")
	f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Capacity = 440_000 })
	f.WaitForText(" 1 matching .* site-0 north .*Battery mismatch")
}

func TestSitePagesShowTheController(t *testing.T) {
	f := startFixture(t)
	f.signIn(1, "/sites/detail?id=site-0", f.cluster.ReadOnlyToken)
	f.WaitForText("Software: unknown · Certificate expiry: unknown")
	f.cluster.UpdateView(func(view *round.View) {
		view.Records[0].Controller = wire.Controller{SoftwareVersion: "<b>v2.1", CertificateExpiry: 1_850_000_000}
	})
	f.WaitForText(`Software: <b>v2\.1 · Certificate expiry: .*2028`)
}
