package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// The sale needs the sites of the award. Under an order of their region they carry nothing, or they would offset its values.
func TestKnownIssueLaterOrderAroundAnAwardLeavesAnOuterSaleItsPower(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	updates := []fleet.GroupUpdate{{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}}
	m.submitChange(fleet.Change{SetGroups: updates})
	m.runFor(10 * time.Second)
	require.Nil(t, m.submitAward("region-0/a", 0, time.Hour, testAwardPower/10))
	power := m.sumPower((*modelSite).getRatedPower) * 85 / 100
	require.Nil(t, m.awaitRefusal(newBlockSale("sale", m.getTime().Wall, 5*time.Minute, power)))
	m.runFor(5 * time.Second)
	require.InEpsilon(t, power.KW(), m.getFleetPower().KW(), 0.01, "power before the order")
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0"}})
	m.runFor(5 * time.Second)
	expectedfailure.Run(t, "power beside the order", func(t require.TestingT) {
		require.InEpsilon(t, power.KW(), m.getFleetPower().KW(), 0.01, "power beside the order")
	})
}
