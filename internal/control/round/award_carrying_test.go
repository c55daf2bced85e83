package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// The sale needs the sites of the award, whose values the order offsets at the third site of their region.
func TestLaterOrderAroundAnAwardLeavesAnOuterSaleItsPower(t *testing.T) {
	t.Parallel()
	const awardPower = testAwardPower / 10
	for name, test := range map[string]struct{ order, salePercent units.Watts }{
		"rest":      {0, 85},
		"discharge": {20 * units.Kilowatt, 85},
		"charge":    {-20 * units.Kilowatt, 85},
		"purchase":  {20 * units.Kilowatt, -85},
	} {
		t.Run(name, func(t *testing.T) {
			m, order := newTightModel(200*units.KilowattHour), test.order
			updates := []fleet.GroupUpdate{{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}}
			m.submitChange(fleet.Change{SetGroups: updates})
			m.runFor(10 * time.Second)
			require.Nil(t, m.submitAward("region-0/a", 0, time.Hour, awardPower))
			power := m.sumPower((*modelSite).getRatedPower) * test.salePercent / 100
			require.Nil(t, m.awaitRefusal(newBlockSale("sale", m.getTime().Wall, 5*time.Minute, power)))
			m.runFor(5 * time.Second)
			m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: order}})
			m.runFor(5 * time.Second)
			getAwardPower := func() units.Watts { return m.sites[0].getPower() + m.sites[1].getPower() }
			carried := getAwardPower()
			for _, value := range []units.Watts{0, awardPower, -awardPower, awardPower / 2} {
				m.sendAwardValue(value)
				m.runFor(8 * time.Second)
				require.InEpsilon(t, (power + order).KW(), m.getFleetPower().KW(), 0.01, "fleet at %v", value)
				require.InDelta(t, value.KW(), (getAwardPower() - carried).KW(), 1, "response to %v", value)
			}
			require.Empty(t, m.State.Schedules.Risks)
			require.Empty(t, m.getAward().Curtailments)
			require.InDelta(t, order.KW(), m.State.Orders.Open[0].Run.GetMeanPower().KW(), 2, "power of the order")
			records := m.sumAwardRecords()
			require.Greater(t, records.GetPrecision(), 0.85)
		})
	}
}

func TestAwardCarriesAnOuterSaleUnderAnOrderAndALimit(t *testing.T) {
	const held, carried = 50 * units.Kilowatt, 200 * units.Kilowatt
	f := newLimitedGroups(t)
	f.startGroupAward(held, held)
	f.startScopeSale("", (testRegionCount-1)*testRegionSize*testRatedPower+carried, time.Second)
	f.assertOutcome(newStop(scopetree.Scope{Path: groupPathB}, "inspection"), "")
	f.placeScopeOrder("region-0", 0)
	f.advanceTime(10 * time.Second)
	f.requireGroupPowers(t, 200, 0)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: testAwardName, Power: held, Timeout: 10 * time.Second,
	}}, "")
	f.advanceTime(time.Second)
	f.requireGroupPowers(t, 250, 0)
}
