package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSignalWithoutUnsoldEnergyAbsorbsNoValueOfAnAward(t *testing.T) {
	t.Parallel()
	for name, scopes := range map[string]struct{ award, signal string }{
		"same scope": {"", ""}, "inner scope": {"", "region-0"}, "outer scope": {"region-0", ""},
	} {
		m := newTightModel(6 * units.KilowattHour)
		const power = testAwardPower / 2
		require.Nil(
			t,
			m.submitAwardIntervals(scopes.award, time.Minute, m.newAwardInterval(0, time.Hour, power, power)),
		)
		m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
			Region: scopes.signal, Power: 5 * power, Timeout: time.Hour,
		}})
		m.runFor(4 * time.Minute)
		var errorSum, signalSum units.Watts
		for step := range units.Watts(60) {
			value := power * (step/10%2*2 - 1)
			m.sendAwardValue(value)
			m.runStep()
			errorSum, signalSum = errorSum+(m.getFleetPower()-value).Abs(), signalSum+power
		}
		require.Less(t, errorSum, signalSum/20, "error beside a signal of the %s", name)
		require.Positive(t, m.sumAwardRecords().Curtailed, "curtailment of a signal of the %s", name)
	}
}

func TestUnreachableTargetAbsorbsNoValueThatItsSitesMustCarry(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	rated := m.sumOverRegion("region-0", (*modelSite).getRatedPower)
	for region, power := range map[string]units.Watts{"region-0": 2 * rated, "region-1": -2 * rated} {
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: region, Power: power}})
	}
	responses := [2]units.Watts{
		m.measureAwardResponse(
			testAwardPower,
			m.getFleetPower,
		),
		-m.measureAwardResponse(-testAwardPower, m.getFleetPower),
	}
	for _, response := range responses {
		require.InEpsilon(t, testAwardPower.KW(), response.KW(), 0.02, "response")
	}
}

func TestOuterSignalOnNearlyEmptySitesAbsorbsNoValueOfAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(6 * units.KilowattHour)
	const power = testAwardPower / 2
	require.Nil(t, m.submitAwardIntervals("region-1", time.Minute, m.newAwardInterval(0, time.Hour, power, power)))
	m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: 2 * power, Timeout: time.Hour}})
	m.runFor(162 * time.Second)
	response := m.measureAwardResponse(-power, func() units.Watts {
		return m.sumOverRegion("region-1", (*modelSite).getPower)
	})
	require.InEpsilon(t, -power.KW(), response.KW(), 0.02, "response")
}

func TestOuterAwardLeavesThePowerOfAnInnerAward(t *testing.T) {
	t.Parallel()
	for _, isOtherRegionAtItsBands := range []bool{false, true} {
		m := newTightModel(200 * units.KilowattHour)
		const power = 3 * testAwardPower
		var orderPower units.Watts
		if isOtherRegionAtItsBands {
			orderPower = testAwardPower
			m.setSiteFreeEnergy(5*units.KilowattHour, 3, 4, 5)
		}
		require.Nil(t, m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, time.Hour, power, 0)))
		require.Nil(t, m.submitInnerAward("region-0", testAwardPower))
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: orderPower}})
		m.runFor(2 * time.Minute)
		require.InEpsilon(t, power.KW(), m.measureAwardResponse(power, m.getFleetPower).KW(), 0.01, "outer response")
		spare := m.sumOverRegion(
			"region-0",
			func(site *modelSite) units.Watts { return site.RatedPower - site.getPower() },
		)
		require.GreaterOrEqual(t, spare, testAwardPower*99/100, "spare power of the inner award's sites")
	}
}

func TestGroupWithAnAwardCarriesItsRegionsSaleUnderAFleetOrder(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	m.submitChange(
		fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}}},
	)
	m.runFor(10 * time.Second)
	require.Nil(t, m.submitAward("region-0/a", 0, time.Hour, testAwardPower/10))
	const power = 2 * testAwardPower
	sale := newBlockSale("regional", m.getTime().Wall, 10*time.Minute, power)
	sale.SetSchedule.Region = "region-0"
	require.Nil(t, m.awaitRefusal(sale))
	m.placeOrder(power)
	m.runFor(5 * time.Second)
	require.InEpsilon(t, power.KW(), m.sumOverRegion("region-0", (*modelSite).getPower).KW(), 0.01, "sold power")
}

func TestPurchaseBesideAnAwardPassesTheDemandLimits(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.setSitePlans(time.Hour)
	now, power := fleet.UnixMilli(f.getTime().Wall.UnixMilli()), 20*units.Kilowatt
	f.assertOutcome(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, Duration: time.Minute,
		Intervals: []fleet.AwardInterval{{Start: now, End: now.Add(time.Hour), Up: power, Down: power}},
	}}, "")
	for index := range f.sites {
		f.sites[index].status.Load = 100 * units.Kilowatt
	}
	f.sites[0].freeEnergy = testCapacity - f.sites[0].status.RestLevel - 100 // This site is at its band.
	f.advanceTime(10 * time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -3 * power}}, "")
	f.advanceTime(20 * time.Second)
	f.assertPower(len(f.sites), -3*power)
}
