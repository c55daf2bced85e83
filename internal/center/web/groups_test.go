package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

func TestSiteIsMovedAndItsGroupIsListed(t *testing.T) {
	f := startFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	_, err := f.operator.AddSites(t.Context(),
		[]client.SiteSpec{{ID: "school", Region: "north", Group: "node-11", Capacity: 600_000, RatedPower: 200_000}})
	require.NoError(t, err)
	f.signIn(apitest.GatewayID, "/sites?region=north/node-11", f.cluster.Profile.Token)
	f.WaitForText(`Region or group .* school north/node-11`)
	f.ClickText("school")
	f.WaitForText("Group north/node-11")
	f.typeField("group", "node-12")
	f.saveChange("Edit site", "The group changes from north/node-11 to node-12")
	f.WaitForText("Group north/node-12")
}
