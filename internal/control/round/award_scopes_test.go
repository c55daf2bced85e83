package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// submitInnerAward adds a second award for an hour, with the energy for a minute.
func (m *energyModel) submitInnerAward(region string, power units.Watts) *fleet.Refusal {
	start := fleet.UnixMilli(m.getTime().Wall.UnixMilli())
	return m.awaitRefusal(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: "inner", Region: region, Duration: time.Minute,
		Intervals: []fleet.AwardInterval{{Start: start, End: start.Add(time.Hour), Up: power, Down: power}},
	}})
}

func (m *energyModel) setSiteFreeEnergy(energy units.WattHours, indexes ...int) {
	for _, index := range indexes {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel + energy)
	}
}

func getSmallSineValue(elapsed time.Duration) units.Watts { return getSineValue(20*elapsed) / 6 }

func TestFleetAwardIsFollowedBesideAnOrderThatCannotOffsetARegionalSignal(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower/6))
	require.Nil(t, m.submitInnerAward("region-0", testAwardPower))
	m.sites[3].isCut, m.sites[4].isCut, m.sites[5].isCut = true, true, true
	m.runFor(time.Minute)
	const power = 20 * units.Kilowatt
	m.placeOrder(power)
	getValue := func(elapsed time.Duration) units.Watts {
		m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
			Award: "inner", Power: -testAwardPower, Timeout: 10 * time.Second,
		}})
		return getSmallSineValue(elapsed)
	}
	m.followAwardSignal(4*time.Second, power, getValue)
	require.Greater(t, m.followAwardSignal(30*time.Second, power, getValue), 0.98, "precision")
}

func TestAwardOffsetsARechargeUnderAChargingSignal(t *testing.T) {
	t.Parallel()
	m := newTightModel(30 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	m.placeOrder(-units.Kilowatt)
	m.setSiteFreeEnergy(-50*units.KilowattHour, 0)
	getValue := func(time.Duration) units.Watts { return -testAwardPower / 10 }
	m.followAwardSignal(4*time.Second, -units.Kilowatt, getValue)
	require.Greater(t, m.followAwardSignal(time.Minute, -units.Kilowatt, getValue), 0.98, "precision")
}

func TestFleetAwardLeavesTheEnergyThatOnlyAnOrderCanUse(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	m.setSiteFreeEnergy(10*units.KilowattHour, 0, 1, 2)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	require.Nil(t, m.submitInnerAward("region-1", 10*units.Kilowatt))
	const power = 100 * units.Kilowatt
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 5 * time.Minute}})
	ordered := m.runUntil(m.getTime().Wall.Add(5*time.Minute), func() {})
	require.InEpsilon(t, power.For(5*time.Minute).KWh(), ordered.KWh(), 0.01, "ordered energy")
	require.Empty(t, m.getAward().Curtailments)
	require.Zero(t, m.getAward().Risk)
}

func TestCurtailmentInsideAnOrderIsStated(t *testing.T) {
	t.Parallel()
	m := newTightModel(27 * units.KilowattHour)
	m.submitChange(fleet.Change{SetGroups: []fleet.GroupUpdate{
		{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}, {Site: "site-2", Group: "a"},
	}})
	m.runFor(10 * time.Second)
	power := m.submitAward("", 0, time.Hour, 2*testAwardPower).Fit.Power
	require.Nil(t, m.submitAward("", 0, time.Hour, power))
	const innerPower = 100 * units.Kilowatt
	for region, power := range map[string]units.Watts{"region-0": 3 * innerPower, "region-0/a": innerPower} {
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: region, Power: power}})
	}
	m.runFor(5 * time.Second)
	require.Less(t, m.sumPower((*modelSite).getPower), innerPower/2, "power beside the award's energy")
	require.InEpsilon(
		t,
		(innerPower - m.sumPower((*modelSite).getPower)).KW(),
		m.getAward().GetCurtailedPower().KW(),
		0.02,
	)
}

func TestSaleIsCurtailedOnlyBeyondTheToleranceOfAnAward(t *testing.T) {
	t.Parallel()
	for extraLossWh, isCurtailed := range map[float64]bool{0: false, 5000: true} {
		m := newTightModel(30 * units.KilowattHour)
		require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
		start := m.getTime().Wall.Add(5 * time.Second)
		power := m.getBlockOffer(dispatch.FleetRegion, start, 10*time.Minute).Up.Power
		require.Nil(t, m.awaitRefusal(newBlockSale("all", start, 10*time.Minute, power)))
		loseEnergy := func(energyWh float64) {
			for index := range m.sites {
				m.sites[index].chargeWh -= energyWh / float64(len(m.sites))
			}
			m.runFor(minReservationInterval + modelStep)
		}
		for len(m.leader.sales.reservation.Risks) == 0 {
			require.True(t, m.State.Schedules.IsOpen(1), "the sale must lack energy before its end")
			loseEnergy(500) // This is 0.3% of the award's energy.
		}
		loseEnergy(extraLossWh)
		m.runUntil(start.Add(10*time.Minute), func() {})
		require.Equal(t, isCurtailed, len(m.getAward().Curtailments) > 0, "curtailment for %v Wh", extraLossWh)
	}
}

func TestCurtailedOrderIsDeliveredAsStatedUntilItsEnergyEnds(t *testing.T) {
	t.Parallel()
	for freeEnergy := 27200 * units.WattHours(1); freeEnergy < 28*units.KilowattHour; freeEnergy += 200 {
		m := newTightModel(freeEnergy)
		require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
		const power = 800 * units.Kilowatt
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 21 * time.Second}})
		m.runStep()
		require.Greater(
			t,
			m.followAwardSignal(18*time.Second, power, getFullValue),
			0.98,
			"precision at %d Wh",
			freeEnergy,
		)
		require.NotEmpty(t, m.getAward().Curtailments)
	}
}

func TestSaleIsNotCurtailedForARechargeThatNoRegionMayOffset(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	require.Nil(t, m.submitAward("region-1", 0, time.Hour, testAwardPower/10))
	start := m.getTime().Wall.Add(5 * time.Second)
	require.Nil(t, m.awaitRefusal(newBlockSale("fleet", start, 10*time.Minute, testAwardPower)))
	inner := newBlockSale("inner", start, 10*time.Minute, units.Kilowatt)
	inner.SetSchedule.Region = "region-1"
	require.Nil(t, m.awaitRefusal(inner))
	m.submitChange(newRaiseChange(95, m.getTime().Wall, time.Hour))
	m.runFor(time.Minute)
	require.NotEmpty(t, m.State.Schedules.Risks)
	require.Empty(t, m.getAward().Curtailments)
	require.InEpsilon(
		t,
		testAwardPower.KW(),
		(m.sites[3].getPower() + m.sites[4].getPower() + m.sites[5].getPower()).KW(),
		0.01,
	)
}

func TestOrderBesideAnAwardIsNotCurtailedForARechargeElsewhere(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	m.setSiteFreeEnergy(0, 3, 4, 5)
	require.Nil(t, m.submitAward("region-0", 0, time.Hour, testAwardPower/10))
	sale := newBlockSale("recharged", m.getTime().Wall.Add(20*time.Minute), 10*time.Minute, testAwardPower)
	sale.SetSchedule.Region = "region-1"
	require.Nil(t, m.awaitRefusal(sale))
	for _, region := range []string{"region-0", "region-1"} {
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
			Region: region, Power: 10 * units.Kilowatt, Duration: 19 * time.Minute,
		}})
	}
	m.runFor(16 * time.Minute)
	require.True(t, m.leader.sales.reservation.OverridesOrders)
	require.Empty(t, m.getAward().Curtailments)
}

func TestOrderAroundAnAwardIsNotCurtailed(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	m.setSiteFreeEnergy(5*units.KilowattHour, 3, 4, 5)
	require.Nil(t, m.submitAward("region-0", 0, time.Hour, testAwardPower/10))
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: testAwardPower, Duration: 10 * time.Minute}})
	m.runFor(10 * time.Second)
	require.InEpsilon(t, testAwardPower.KW(), m.sumPower((*modelSite).getPower).KW(), 0.01)
}

func TestSignalWithoutUnsoldEnergyIsStatedAsCurtailed(t *testing.T) {
	t.Parallel()
	m := newTightModel(27200)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	getValue := func(elapsed time.Duration) units.Watts {
		m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: testAwardPower, Timeout: 10 * time.Second}})
		return getSineValue(20 * elapsed)
	}
	require.Greater(t, m.followAwardSignal(2*time.Minute, testAwardPower, getValue), 0.95, "precision")
	require.Zero(t, m.getAward().Risk)
}

func TestRegionAtItsLimitLowersNoPrecisionOfAnotherScope(t *testing.T) {
	t.Parallel()
	for name, region := range map[string]string{"fleet award": "", "regional award that carries a sale": "region-1"} {
		m := newTightModel(100 * units.KilowattHour)
		const power = testAwardPower / 10
		require.Nil(t, m.submitAward(region, 0, time.Hour, power))
		require.Nil(
			t,
			m.awaitRefusal(newBlockSale("fleet", m.getTime().Wall.Add(5*time.Second), 10*time.Minute, power)),
		)
		rated := m.sumPower((*modelSite).getRatedPower)
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: -rated}})
		m.runFor(10 * time.Second)
		m.followAwardSignal(30*time.Second, 0, func(time.Duration) units.Watts { return power })
		sum := m.sumAwardRecords()
		require.Greater(t, sum.GetPrecision(), 0.9, name)
		require.Zero(t, m.getAward().Risk, name)
	}
}

func TestLaterAwardRepeatsNoStatedBase(t *testing.T) {
	t.Parallel()
	m := newTightModel(30 * units.KilowattHour)
	m.updateSettings(fleet.SettingsUpdate{ // The sites charge for it, and the first base has that power.
		Contingency: &escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: 300 * units.KilowattHour},
	})
	m.runFor(10 * time.Second)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower/10))
	require.Nil(t, m.submitInnerAward("region-0", units.Kilowatt))
	now := fleet.UnixMilli(m.getTime().Wall.UnixMilli())
	require.Less(t, m.getAward().GetBase(now).Plans, -testAwardPower/10)
	require.Zero(t, m.State.Awards.FindByName("inner").GetBase(now).Plans)
}

func TestRegionalOrderOffsetsNoRechargeForAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	const power = testAwardPower / 10
	require.Nil(t, m.submitAward("", 0, time.Hour, power))
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: power}})
	m.sites[0].chargeWh, m.sites[1].chargeWh, m.sites[2].chargeWh = 0, 0, 0
	m.followAwardSignal(10*time.Second, 0, func(time.Duration) units.Watts { return power })
	require.Less(t, m.sites[0].getPower(), -power, "recharge")
	require.InEpsilon(t, (2 * power).KW(), (m.sites[3].getPower() + m.sites[4].getPower() + m.sites[5].getPower()).KW(),
		0.01, "the order and the value")
	require.Positive(t, m.getAward().Risk.Up)
}
