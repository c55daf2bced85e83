package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func (f *fixture) saveChange(buttonText, expectedPattern string) {
	f.ClickText(buttonText)
	f.WaitForText(expectedPattern)
	f.ClickText("Confirm")
	f.ClickText("Close")
}

func TestSiteIsTakenOutOfServiceAndEdited(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	sites, err := f.operator.SelectSites(t.Context(), "", false)
	require.NoError(t, err)
	f.signIn(apitest.GatewayID, "/sites/detail?id="+sites.SiteIDs[0], f.cluster.Profile.Token)
	f.saveChange("Take out of service", "Its share moves to other sites first")
	f.WaitForText("Do not start work. Its controller has not confirmed a measured rest")
	f.cluster.ReportSite(0, 400_000, 0)
	f.cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Limit = wire.LimitStopped })
	f.WaitForText("Out of service Region")
	f.typeField("capacity_kwh", "1.5MWh")
	f.typeField("power_kw", "150")
	f.typeField("region", "North")
	f.requireProposal("Edit site", `150 kW is 60% of the power that is registered, 250 kW. No region is named "North".`)
	f.confirmChange("Edit site", `Refused invalid: region "North" differs from the existing region "north"`)
	f.typeField("region", "harbor")
	f.saveChange("Edit site", `The capacity changes from .* to 1\.5 MWh`)
	f.saveChange("Return to service", "Return .* to service")
	f.WaitForText(`Live Region harbor · 1\.5 MWh`)
}

func TestReserveRaiseIsStartedAndEnded(t *testing.T) {
	const layout = "2006-01-02T15:04"
	f := startFixture(t)
	status, err := f.operator.GetFleetStatus(t.Context())
	require.NoError(t, err)
	f.signIn(apitest.GatewayID, "/raises", f.cluster.Profile.Token)
	f.typeField("reserve", "32.5%")
	f.FillField("ready_by", status.Time.UTC().Format(layout))
	f.FillField("until", status.Time.UTC().Add(time.Hour).Format(layout))
	f.saveChange("Raise reserves", `of the fleet to at least 32\.5% .* "Ready by" has passed`)
	f.WaitForText(`#1 \w+ – 32\.5%`)
	f.saveChange("End", "This lowers each raised site")
	f.WaitForText("No temporary raises")
}
