package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// The raise leaves site 0 no room for its share, and the other sites need an hour to charge for it.
func TestOrderYieldsToTheChargeThatReplacesTheShareOfARaisedSite(t *testing.T) {
	for _, power := range []units.Watts{0, 100 * units.Kilowatt} {
		m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.99, 0.99, 100 * units.KilowattHour})
		m.setFreeEnergy(0)
		m.sites[0].chargeWh = float64(testCapacity)
		m.limitImport("region-1", 60*units.Kilowatt)
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: power}})
		readyBy := m.getTime().Wall.Add(100 * time.Minute)
		m.submitChange(newRaiseChange(98, readyBy, time.Hour))
		m.runUntil(readyBy.Add(-80*time.Minute), func() {
			require.GreaterOrEqual(t, m.sites[1].getPower()+m.sites[2].getPower(), units.Watts(0), "power of the order")
		})
		m.runUntil(readyBy, func() { require.Zero(t, m.State.Ledger.GetDeficit()) })
		require.Equal(
			t,
			testCapacity*98/100,
			m.State.Ledger.Rows[0].ActiveBase,
			"active base beside an order of %d W",
			power,
		)
	}
}

func TestOrderYieldsToNoShareThatOnlyAContingencyNeeds(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.99, 0.99, 10 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{
		Contingency: &escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: 300 * units.KilowattHour},
	})
	m.runFor(10 * time.Second)
	for index := 1; index < len(m.sites); index++ {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel)
	}
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1"}})
	readyBy := m.getTime().Wall.Add(30 * time.Minute)
	m.submitChange(newRaiseChange(98, readyBy, time.Hour))
	m.runUntil(readyBy, func() {
		require.Zero(t, m.sites[1].getPower()+m.sites[2].getPower(), "power of the order")
	})
	require.Equal(t, testCapacity*98/100, m.State.Ledger.Rows[0].ActiveBase)
}

// The other sites can deliver the sale, but not beside the recharge that the raise would force in it. So site 0 must
// charge for its raise before the sale, which takes under an hour even if the order has emptied it.
func TestOrderRunsUntilItsSiteMustChargeForARaiseBeforeASale(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.99, 0.99, 0})
	m.setFreeEnergy(400 * units.KilowattHour)
	site, now := &m.sites[0], m.getTime().Wall
	site.chargeWh = float64(site.ClientReserve + 100*units.KilowattHour)
	start, duration := now.Add(2*time.Hour), 90*time.Minute
	raisedPercent := 100 * float64(site.ClientReserve+site.RatedPower.For(30*time.Minute)) / float64(testCapacity)
	m.submitChange(newRaiseChange(raisedPercent, start.Add(30*time.Minute), 2*time.Hour))
	power := (m.sites[1].RatedPower + m.sites[2].RatedPower) * 88 / 100
	m.submitChange(newBlockSale("a", start, duration, power))
	m.runFor(3 * time.Second)
	require.Len(t, m.State.Schedules.Open, 1)
	const orderPower = 100 * units.Kilowatt
	m.submitChange(
		fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: orderPower, Duration: 2 * time.Hour}},
	)
	m.runFor(2 * time.Second)
	m.runUntil(now.Add(25*time.Minute), func() {
		require.InEpsilon(t, orderPower.KW(), site.getPower().KW(), 0.01, "order after %v", m.getTime().Wall.Sub(now))
	})
	m.runUntil(start.Add(-time.Hour), func() {
		require.GreaterOrEqual(t, site.getPower(), units.Watts(0), "order after %v", m.getTime().Wall.Sub(now))
	})
	m.runUntil(start, func() {})
	require.InEpsilon(
		t,
		power.For(duration).KWh(),
		m.runUntil(start.Add(duration), func() {}).KWh(),
		0.01,
		"sold energy",
	)
}
