package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// getTimeAfter returns the calendar time after delay.
func (m *energyModel) getTimeAfter(delay time.Duration) fleet.UnixMilli {
	return fleet.UnixMilli(m.getTime().Wall.Add(delay).UnixMilli())
}

// newAwardInterval returns an interval that starts and ends after the given delays.
func (m *energyModel) newAwardInterval(start, end time.Duration, up, down units.Watts) fleet.AwardInterval {
	return fleet.AwardInterval{Start: m.getTimeAfter(start), End: m.getTimeAfter(end), Up: up, Down: down}
}

// submitAwardIntervals submits the award testAwardName, or amends it if it exists, and returns the refusal or nil.
func (m *energyModel) submitAwardIntervals(
	region string, duration time.Duration, intervals ...fleet.AwardInterval,
) *fleet.Refusal {
	return m.awaitRefusal(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, IsAmendment: m.getAward() != nil, Region: region, Duration: duration, Intervals: intervals,
	}})
}

// sumOverRegion returns the sum of getPower over the sites of region.
func (m *energyModel) sumOverRegion(region string, getPower func(*modelSite) units.Watts) units.Watts {
	return m.sumPower(func(site *modelSite) units.Watts {
		if site.Region != region {
			return 0
		}
		return getPower(site)
	})
}

// measureAwardResponse returns the change of getPower from a value of zero to value.
func (m *energyModel) measureAwardResponse(value units.Watts, getPower func() units.Watts) units.Watts {
	m.sendAwardValue(0)
	m.runFor(3 * time.Second)
	before := getPower()
	m.sendAwardValue(value)
	m.runFor(3 * time.Second)
	return getPower() - before
}

func (m *energyModel) getFleetPower() units.Watts { return m.sumPower((*modelSite).getPower) }

// measureCall announces a call of 10 minutes, calls step in each second before its start, and returns its mean power.
func (m *energyModel) measureCall(power units.Watts, delay time.Duration, step func()) units.Watts {
	const duration = 10 * time.Minute
	start := m.getTimeAfter(delay)
	m.placeCall(fleet.CallRequest{Power: power, Duration: duration, Start: start})
	m.runUntil(start.Time(), step)
	return m.runUntil(start.Add(duration).Time(), func() {}).Over(duration)
}

// newUncommittedModel returns a model whose calls get only free energy.
func newUncommittedModel(freeEnergy units.WattHours) *energyModel {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.9, 0.9, 100})
	m.setFreeEnergy(freeEnergy)
	return m
}

func TestSitesChargeForACallAgainstAnAward(t *testing.T) {
	t.Parallel()
	for name, down := range map[string]units.Watts{"base": 10 * units.Kilowatt, "held power": 1000 * units.Kilowatt} {
		m := newUncommittedModel(2 * units.KilowattHour)
		require.Nil(t, m.submitAwardIntervals("", 10*time.Second, m.newAwardInterval(0, 5*time.Minute, 0, down)))
		const power = testAwardPower
		var risk fleet.AwardRisk
		delivered := m.measureCall(power, 5*time.Minute, func() {
			if risk.At == 0 {
				risk = m.getAward().Risk
			}
		})
		require.InEpsilon(t, power.KW(), delivered.KW(), 0.005, "called power beside the award's %s", name)
		require.EqualValues(t, 1, risk.Call, "call of the risk")
		available := m.sumAwardRecords().AvailableDown / fleet.WattMilliseconds(down)
		require.InDelta(t, 165, fleet.UnixMilli(available).GetOffset().Seconds(), 45, "available seconds")
	}
}

func TestAwardSignalLeavesTheEnergyOfAnAnnouncedCall(t *testing.T) {
	t.Parallel()
	for name, duration := range map[string]time.Duration{"beyond its energy": time.Minute, "within": 5 * time.Minute} {
		m := newUncommittedModel(20 * units.KilowattHour)
		const power = 2 * testAwardPower
		require.Nil(t, m.submitAwardIntervals("", duration, m.newAwardInterval(0, 5*time.Minute, power, 0)))
		delivered := m.measureCall(power, 5*time.Minute, func() { m.sendAwardValue(power) })
		require.InEpsilon(t, power.KW(), delivered.KW(), 0.005, "called power after a signal %s", name)
	}
}

func TestAwardSignalBeyondItsEnergyLeavesThatOfASale(t *testing.T) {
	t.Parallel()
	m := newTightModel(20 * units.KilowattHour)
	const power = 2 * testAwardPower
	start := m.getTimeAfter(5 * time.Minute).Time()
	require.Nil(t, m.awaitRefusal(newBlockSale("sale", start, 8*time.Minute, power)))
	require.Nil(t, m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, 298*time.Second, power, 0)))
	followed := m.runUntil(start, func() {
		m.sendAwardValue(power)
		require.Zero(t, m.leader.awards.banded[dispatch.FleetRegion].power, "banded power without a lower trade")
	})
	require.Greater(t, followed, power.For(2*time.Minute), "the signal gets its own energy and the unsold energy")
	require.Empty(t, m.getAward().Curtailments)
	sold := m.runUntil(start.Add(8*time.Minute), func() {})
	require.InEpsilon(t, power.For(8*time.Minute).KWh(), sold.KWh(), 0.005, "sold energy")
}

func TestOuterSignalLeavesThePowerOfAnAward(t *testing.T) {
	t.Parallel()
	for _, sign := range []units.Watts{1, -1} {
		for name, hasOrder := range map[string]bool{"alone": false, "on top of an order": true} {
			m := newTightModel(200 * units.KilowattHour)
			require.Nil(t, m.submitAward("region-0", 0, time.Hour, testAwardPower))
			power := sign * m.sumPower((*modelSite).getRatedPower)
			if hasOrder {
				m.placeOrder(power / 4)
			}
			m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: time.Minute}})
			response := m.measureAwardResponse(sign*testAwardPower, func() units.Watts {
				return m.sumOverRegion("region-0", (*modelSite).getPower)
			})
			require.InEpsilon(t, (sign * testAwardPower).KW(), response.KW(), 0.01, "response, signal %s", name)
			require.Positive(t, m.sumAwardRecords().Curtailed, "stated curtailment")
			if !hasOrder {
				require.InEpsilon(t, power.KW(), m.getFleetPower().KW(), 0.01, "the signal gets all other power")
			}
		}
	}
}

func TestOuterSignalLandsFirstOnScopesWithoutAnAward(t *testing.T) {
	t.Parallel()
	for region, other := range map[string]string{"region-0": "region-1", "region-1": "region-0"} {
		m := newTightModel(200 * units.KilowattHour)
		require.Nil(t, m.submitAward(region, 0, time.Hour, testAwardPower))
		m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: other}})
		power := m.sumPower((*modelSite).getRatedPower) - testAwardPower
		m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: time.Minute}})
		response := m.measureAwardResponse(testAwardPower, func() units.Watts {
			return m.sumOverRegion(region, (*modelSite).getPower)
		})
		require.InEpsilon(t, testAwardPower.KW(), response.KW(), 0.01, "response of %s", region)
	}
}

func TestOrderBeyondItsRegionLeavesThePowerOfAFleetAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	power := m.sumOverRegion("region-1", (*modelSite).getRatedPower) + testAwardPower/2
	require.Nil(t, m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, time.Hour, power, 0)))
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: 10 * power}})
	response := m.measureAwardResponse(power, m.getFleetPower)
	require.InEpsilon(t, power.KW(), response.KW(), 0.01, "response")
	require.InEpsilon(t, m.sumPower((*modelSite).getRatedPower).KW(), m.getFleetPower().KW(), 0.01)
}

func TestCurtailmentOutlastsAnUnrelatedChange(t *testing.T) {
	t.Parallel()
	m := newTightModel(28 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: testAwardPower, TakesSoldEnergy: true}})
	m.runFor(10 * time.Second)
	before := m.getFleetPower()
	require.Less(t, before, testAwardPower/2, "curtailed power")
	m.State.Schedules.Revision++ // The next reservation has yet to finish.
	for _, command := range m.Plan(m.getTime()).Commands {
		m.commitCommand(command)
	}
	require.InDelta(t, before.KW(), m.getFleetPower().KW(), 1, "power after the change")
}

func TestAwardHoldsItsEnergyAgainAfterAGap(t *testing.T) {
	t.Parallel()
	m := newTightModel(20 * units.KilowattHour)
	const power, duration = 2 * testAwardPower, 4 * time.Minute
	second := m.newAwardInterval(20*time.Minute, 25*time.Minute, power, 0)
	require.Nil(t, m.submitAwardIntervals("", duration, m.newAwardInterval(0, 250*time.Second, power, 0), second))
	m.followAwardSignal(duration, 0, func(time.Duration) units.Watts { return power })
	m.runFor(15 * time.Second)
	m.submitChange(
		fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 15*time.Minute + 40*time.Second}},
	)
	m.runUntil(second.Start.Time(), func() {})
	precision := m.followAwardSignal(duration, 0, func(time.Duration) units.Watts { return power })
	require.Greater(t, precision, 0.99, "precision in the second interval")
	require.Zero(t, m.getAward().GetBase(second.Start).Restoration, "restoration of the first interval's energy")
}

func TestSignalThatTakesSoldEnergyLeavesThatOfAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(20 * units.KilowattHour)
	const power, duration = 2 * testAwardPower, 4 * time.Minute
	interval := m.newAwardInterval(15*time.Minute, 20*time.Minute, power, 0)
	require.Nil(t, m.submitAwardIntervals("", duration, interval))
	require.Nil(t, m.awaitRefusal(newBlockSale("sale", interval.End.Time(), duration, power)))
	taken := m.runUntil(interval.Start.Time(), func() {
		m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
			Power: power, Timeout: 2 * time.Second, TakesSoldEnergy: true,
		}})
	})
	m.runFor(2 * time.Second)
	precision := m.followAwardSignal(duration-4*time.Second, 0, func(time.Duration) units.Watts { return power })
	require.Greater(t, precision, 0.99, "precision")
	require.InEpsilon(t, 6*20*modelEfficiency-power.For(duration).KWh(), taken.KWh(), 0.05, "energy of the signal")
}

func TestAmendedAwardLetsSitesChargeForAnEarlierSale(t *testing.T) {
	t.Parallel()
	m := newTightModel(units.KilowattHour)
	const power, duration = testAwardPower, 5 * time.Minute
	start := m.getTimeAfter(5 * time.Minute).Time()
	require.Nil(t, m.awaitRefusal(newBlockSale("sale", start, duration, power)))
	for _, end := range []time.Duration{10 * time.Second, 296 * time.Second} {
		require.Nil(t, m.submitAwardIntervals("", 10*time.Second, m.newAwardInterval(0, end, power/10, power/10)))
	}
	m.runUntil(start, func() {})
	sold := m.runUntil(start.Add(duration), func() {})
	require.InEpsilon(t, power.For(duration).KWh(), sold.KWh(), 0.005, "sold energy")
}

func TestCallSuspendsAPurchaseButNotTheAwardBesideIt(t *testing.T) {
	t.Parallel()
	for _, power := range []units.Watts{testAwardPower / 2, 2 * testAwardPower} {
		m := newTightModel(100 * units.KilowattHour)
		require.Nil(t, m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, time.Hour, power, 0)))
		require.Nil(t, m.awaitRefusal(newBlockSale("purchase", m.getTime().Wall, 10*time.Minute, -testAwardPower)))
		m.placeCall(fleet.CallRequest{Power: testAwardPower, Duration: 10 * time.Minute})
		m.runFor(5 * time.Second)
		response := m.measureAwardResponse(power, m.getFleetPower)
		require.InEpsilon(t, power.KW(), response.KW(), 0.02, "response")
	}
}

func TestIdleAwardLeavesDemandLimitsInForce(t *testing.T) {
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
	f.advanceTime(10 * time.Second)
	require.Equal(t, len(f.sites), f.countDemandLimits(), "demand limits without a value")
	require.Zero(t, f.State.Awards.Open[0].Risk)
	f.assertOutcome(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: testAwardName, Power: -power, Timeout: 5 * time.Second,
	}}, "")
	f.advanceTime(time.Second)
	f.assertPower(len(f.sites), f.State.Awards.Open[0].GetBase(now).Plans-power)
	f.advanceTime(6 * time.Second)
	require.Equal(t, len(f.sites), f.countDemandLimits(), "demand limits after the value")
}

func TestSaleInAGapLeavesTheEnergyOfBothIntervals(t *testing.T) {
	t.Parallel()
	m := newTightModel(20 * units.KilowattHour)
	const power, duration = 2 * testAwardPower, 4 * time.Minute
	first := m.newAwardInterval(0, 250*time.Second, power, 0)
	second := m.newAwardInterval(850*time.Second, 1100*time.Second, power, 0)
	require.Nil(t, m.submitAwardIntervals("", duration, first, second))
	refusal := m.awaitRefusal(newBlockSale("too much", first.End.Time(), 10*time.Minute, 2*power))
	require.Nil(t, m.awaitRefusal(newBlockSale("all", first.End.Time(), 10*time.Minute, refusal.Fit.Power)))
	m.followAwardSignal(duration, 0, func(time.Duration) units.Watts { return power })
	m.runUntil(first.End.Time(), func() {})
	sold := m.runUntil(second.Start.Time(), func() {})
	precision := m.followAwardSignal(duration, 0, func(time.Duration) units.Watts { return power })
	require.Greater(t, precision, 0.98, "precision in the second interval")
	require.InEpsilon(t, refusal.Fit.Power.For(10*time.Minute).KWh(), sold.KWh(), 0.005, "sold energy")
	require.InEpsilon(t, 6*20*modelEfficiency-2*power.For(duration).KWh(), sold.KWh(), 0.15, "offered energy")
}

func TestOrderBeforeAnAwardIsNotCurtailedForARecharge(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 2*time.Minute, time.Hour, testAwardPower/10))
	m.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: testAwardPower, Duration: 2 * time.Minute}})
	m.setSiteFreeEnergy(-100*units.KilowattHour, 0)
	m.runFor(20 * time.Second)
	require.Negative(t, m.sites[0].getPower(), "recharge")
	require.InEpsilon(t, testAwardPower.KW(), m.getFleetPower().KW(), 0.01, "ordered power")
}

func TestSaleBesideASignalLeavesTheEnergyOfAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(40 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	start := m.getTimeAfter(5 * time.Second).Time()
	require.Nil(t, m.awaitRefusal(newBlockSale("sale", start, 10*time.Minute, testAwardPower)))
	m.setSiteFreeEnergy(29*units.KilowattHour, 0, 1, 2, 3, 4, 5)
	sold := m.runUntil(start.Add(10*time.Minute), func() {
		m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: testAwardPower, Timeout: 2 * time.Second}})
	})
	require.InDelta(t, 6*29*modelEfficiency-150, sold.KWh(), 5, "energy of the lower trades")
}

func TestCurtailmentEndsAsSoonAsTheLastSitesReturn(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	power := m.sumPower((*modelSite).getRatedPower) - 2*testAwardPower
	m.placeOrder(power)
	m.setRegionCut(0, true)
	m.setRegionCut(1, true)
	m.runFor(time.Minute)
	for region := range 2 {
		m.setRegionCut(region, false)
		m.runFor(2 * time.Second)
	}
	m.runStep()
	require.InEpsilon(t, power.KW(), m.getFleetPower().KW(), 0.01, "ordered power")
}

func TestOrderIsCurtailedOnlyOnceItNeedsTheEnergyOfAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(40 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	const power, duration = 2 * testAwardPower, 5 * time.Minute
	m.placeOrder(power)
	ordered := m.runUntil(m.getTime().Wall.Add(duration), func() {})
	require.InEpsilon(t, power.For(duration).KWh(), ordered.KWh(), 0.01, "ordered energy")
	require.Greater(t, m.followAwardSignal(duration, power, getSineValue), 0.98, "precision")
	require.Greater(t, m.getAward().GetCurtailedPower(), power*9/10, "curtailment once the unsold energy is spent")
}

func TestAwardKeepsItsRankInAPooledFleet(t *testing.T) {
	t.Parallel()
	m := newSeededModel(modelFleet{[]int{minPooledSiteCount / 2, minPooledSiteCount / 2}, 0, 0.9, 0.9, 100})
	for index := range m.sites {
		m.sites[index].status.IsRampless = true
	}
	m.setFreeEnergy(3 * units.KilowattHour)
	rated := m.sumPower((*modelSite).getRatedPower)
	require.Nil(t, m.submitAwardIntervals("region-0", 30*time.Second, m.newAwardInterval(0, 4*time.Minute, rated/4, 0)))
	m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: rated, Timeout: 7 * time.Second}})
	response := m.measureAwardResponse(rated/4, func() units.Watts {
		return m.sumOverRegion("region-0", (*modelSite).getPower)
	})
	require.InEpsilon(t, (rated / 4).KW(), response.KW(), 0.02, "response beside an outer signal")
	delivered := m.measureCall(rated/5, 3*time.Minute, func() { m.sendAwardValue(rated / 4) })
	require.InEpsilon(t, (rated / 5).KW(), delivered.KW(), 0.005, "called power")
}

// The first award makes the fleet's target fall short in the baseline too.
func TestAwardIsRefusedWhileItsSitesMustRecharge(t *testing.T) {
	t.Parallel()
	m := newTightModel(20 * units.KilowattHour)
	require.Nil(t, m.submitInnerAward("", testAwardPower/10))
	raise := newRaiseChange(90, m.getTime().Wall, time.Hour)
	raise.StartRaise.Region = ""
	m.submitChange(raise)
	m.runFor(15 * time.Second)
	require.Less(t, m.getFleetPower(), -testAwardPower, "forced recharge")
	refusal := m.submitAwardIntervals("", time.Minute, m.newAwardInterval(0, time.Minute, 0, testAwardPower/10))
	require.NotNil(t, refusal, "refusal during the recharge")
	require.Equal(t, fleet.RefusedCapacity, refusal.Code)
	later := m.newAwardInterval(2*time.Hour, 3*time.Hour, 0, testAwardPower/10)
	require.Nil(t, m.submitAwardIntervals("", time.Minute, later), "refusal after the recharge")
}
