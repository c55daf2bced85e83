package round

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	testAwardName  = "regulation"
	testAwardPower = 300 * units.Kilowatt
)

// submitAward asks for power in both directions, with the energy for 30 minutes, and returns the refusal or nil.
func (m *energyModel) submitAward(region string, delay, length time.Duration, power units.Watts) *fleet.Refusal {
	start := fleet.UnixMilli(m.getTime().Wall.Add(delay).UnixMilli())
	return m.awaitRefusal(fleet.Change{SetAward: &fleet.AwardRequest{
		Name: testAwardName, Region: region, Duration: 30 * time.Minute,
		Intervals: []fleet.AwardInterval{{Start: start, End: start.Add(length), Up: power, Down: power}},
	}})
}

// awaitRefusal submits change, and returns its refusal or nil.
func (m *energyModel) awaitRefusal(change fleet.Change) *fleet.Refusal {
	m.submitChange(change)
	m.runFor(2 * modelStep)
	return m.State.Results.Find(fmt.Sprint("key-", m.requestCount)).Refusal
}

func (m *energyModel) getAward() *fleet.Award { return m.State.Awards.FindByName(testAwardName) }

func (m *energyModel) sendAwardValue(power units.Watts) {
	m.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{
		Award: testAwardName, Power: power, Timeout: 10 * time.Second,
	}})
}

// followAwardSignal sends getValue every 2 s, and returns the precision of the batteries against the signal, the stated
// base, and the other trades' power less their stated curtailment.
func (m *energyModel) followAwardSignal(
	duration time.Duration, tradedPower units.Watts, getValue func(elapsed time.Duration) units.Watts,
) float64 {
	var errorSum, signalSum units.Watts
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 2 * modelStep {
		value := getValue(elapsed)
		m.sendAwardValue(value)
		for range 2 {
			at := fleet.UnixMilli(m.getTime().Wall.Add(modelStep / 2).UnixMilli())
			m.runStep()
			base := m.getAward().GetBase(at)
			expected := value + base.Plans + base.Restoration + tradedPower - m.getAward().GetCurtailedPower()
			errorSum, signalSum = errorSum+(m.sumPower((*modelSite).getPower)-expected).Abs(), signalSum+value.Abs()
		}
	}
	return 1 - float64(errorSum)/float64(signalSum)
}

func (m *energyModel) sumAwardRecords() (sum fleet.AwardRecord) {
	for _, record := range m.getAward().Records {
		sum.Add(record)
	}
	return sum
}

func getSineValue(elapsed time.Duration) units.Watts {
	return units.Watts(float64(testAwardPower) * math.Sin(elapsed.Minutes()))
}

func getFullValue(time.Duration) units.Watts { return testAwardPower }

func TestAwardIsRefusedWithWhatWouldFit(t *testing.T) {
	t.Parallel()
	m := newTightModel(20 * units.KilowattHour)
	refusal := m.submitAward("", 0, time.Hour, testAwardPower)
	require.NotNil(t, refusal, "120 kWh cannot hold 300 kW for 30 minutes")
	require.Equal(t, fleet.RefusedCapacity, refusal.Code)
	require.Contains(t, refusal.Reason, "asks for 0.300 MW up and 0.300 MW down")
	require.Empty(t, m.State.Awards.Open)
	require.Greater(t, refusal.Fit.Power, 200*units.Kilowatt)
	require.Nil(t, m.submitAward("", 0, time.Hour, refusal.Fit.Power))
}

func TestSaleLeavesThePowerAndEnergyOfAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	start := m.getTime().Wall.Add(20 * time.Second)
	before := m.getBlockOffer(dispatch.FleetRegion, start, time.Hour).Up.Power
	require.Nil(t, m.submitAward("", 0, 61*time.Minute, testAwardPower))
	offer := m.getBlockOffer(dispatch.FleetRegion, start, time.Hour).Up.Power
	require.InEpsilon(t, (before - testAwardPower/2).KW(), offer.KW(), 0.05, "offer beside the award's energy")
	require.NotNil(t, m.awaitRefusal(newBlockSale("too much", start, time.Hour, offer*105/100)))
	require.Nil(t, m.awaitRefusal(newBlockSale("all", start, time.Hour, offer)))
	m.runUntil(start.Add(29*time.Minute), func() {})
	require.Greater(t, m.followAwardSignal(30*time.Minute, offer, getFullValue), 0.99)
	require.Empty(t, m.getAward().Curtailments)
	require.Empty(t, m.State.Schedules.Risks)
}

func TestOrderLeavesTheEnergyOfAnAward(t *testing.T) {
	t.Parallel()
	for name, takesSoldEnergy := range map[string]bool{"order": false, "order that takes sold energy": true} {
		t.Run(name, func(t *testing.T) {
			m := newTightModel(70 * units.KilowattHour)
			require.Nil(t, m.submitAward("", 0, 2*time.Hour, testAwardPower))
			const power = 600 * units.Kilowatt
			m.submitChange(
				fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, TakesSoldEnergy: takesSoldEnergy}},
			)
			ordered := m.runUntil(m.getTime().Wall.Add(45*time.Minute), func() {})
			require.InEpsilon(t, 6*70*modelEfficiency-150, ordered.KWh(), 0.1, "ordered energy")
			require.Greater(t, m.followAwardSignal(28*time.Minute, power, getFullValue), 0.98)
		})
	}
}

func TestOrderLeavesThePowerOfAnAward(t *testing.T) {
	t.Parallel()
	for _, sign := range []units.Watts{1, -1} {
		m := newTightModel(200 * units.KilowattHour)
		require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
		rated := m.sumPower((*modelSite).getRatedPower)
		m.placeOrder(sign * rated)
		m.runFor(3 * time.Second)
		require.InEpsilon(t, (sign * (rated - testAwardPower)).KW(), m.sumPower((*modelSite).getPower).KW(), 0.02,
			"power of the curtailed order")
		require.Greater(t, m.followAwardSignal(5*time.Minute, sign*rated, getSineValue), 0.99)
	}
}

func TestSaleYieldsToAnAwardDuringACut(t *testing.T) {
	t.Parallel()
	m := newTightModel(200 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	start := m.getTime().Wall.Add(5 * time.Second)
	power := m.getBlockOffer(dispatch.FleetRegion, start, 10*time.Minute).Up.Power
	require.Nil(t, m.awaitRefusal(newBlockSale("all", start, 10*time.Minute, power)))
	m.runUntil(start.Add(time.Second), func() {})
	m.sites[0].isCut, m.sites[3].isCut = true, true
	require.Greater(t, m.followAwardSignal(8*time.Minute, power, getSineValue), 0.98, "precision")
	require.Positive(t, m.getAward().GetCurtailedPower())
	require.Len(t, m.State.Schedules.Risks, 1)
	require.Zero(t, m.getAward().Risk)
}

func TestBaseRestoresTheEnergyOfAnAward(t *testing.T) {
	t.Parallel()
	m := newTightModel(30 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, 3*time.Hour, testAwardPower))
	stated := map[fleet.UnixMilli]fleet.AwardBase{}
	// The signal asks for 1.5 times the held energy.
	precision := m.followAwardSignal(2*time.Hour, 0, func(time.Duration) units.Watts {
		now := fleet.UnixMilli(m.getTime().Wall.UnixMilli())
		stated[now+fleet.AwardPeriod-1] = m.getAward().GetBase(now + fleet.AwardPeriod - 1)
		return testAwardPower * 3 / 8
	})
	require.Greater(t, precision, 0.99, "precision")
	for at, base := range stated {
		require.Equal(t, base.Restoration, m.getAward().GetBase(at).Restoration, "base that was stated 5 minutes ahead")
	}
	require.Zero(t, m.getAward().Risk)
}

func TestValueBeyondAnAwardIsRefused(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	for _, power := range []units.Watts{testAwardPower + 1, -testAwardPower - 1} {
		m.sendAwardValue(power)
		m.runStep()
		require.Empty(t, m.State.Signals, "signals after a value of %d W", power)
	}
	m.sendAwardValue(-testAwardPower)
	m.runStep()
	require.InEpsilon(t, -testAwardPower.KW(), m.sumPower((*modelSite).getPower).KW(), 0.001)
}

func TestCallOutranksAnAwardAndNamesIt(t *testing.T) {
	t.Parallel()
	m := newTightModel(30 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, 2*time.Hour, testAwardPower))
	start, power := m.getTime().Wall.Add(10*time.Minute), 440*units.Kilowatt
	m.placeCall(fleet.CallRequest{Power: power, Duration: time.Hour, Start: fleet.UnixMilli(start.UnixMilli())})
	m.runFor(10 * time.Second)
	require.EqualValues(t, 1, m.getAward().Risk.Call, "call of the risk")
	m.runUntil(start, func() {})
	before := m.sumAwardRecords()
	require.InEpsilon(t, power.KW(), m.runUntil(start.Add(time.Hour), func() {}).KWh(), 0.01, "called energy")
	require.InDelta(t, before.AvailableDown.GetEnergy().KWh(), m.sumAwardRecords().AvailableDown.GetEnergy().KWh(), 1)
}

func TestRaiseOutranksAnAwardAndNamesIt(t *testing.T) {
	t.Parallel()
	m := newTightModel(30 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, 4*time.Hour, testAwardPower))
	m.submitChange(newRaiseChange(95, m.getTime().Wall.Add(3*time.Hour), time.Hour))
	m.runFor(10 * time.Second)
	require.Positive(t, m.getAward().Risk.Up, "missing power once the raise has taken the free charge")
	m.runFor(40 * time.Minute)
	require.Zero(t, m.getAward().Risk, "risk after the base has replaced that charge")
}

func TestAwardRecordsLeaveOutAStallAndAFailover(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	require.Nil(t, m.submitAward("", 0, time.Hour, testAwardPower))
	getSquareValue := func(elapsed time.Duration) units.Watts {
		return testAwardPower * units.Watts(1-elapsed/time.Minute%2*2)
	}
	m.followAwardSignal(4*time.Minute, 0, getSquareValue)
	m.now = m.now.Add(5 * time.Second)
	m.runFor(5 * time.Second)
	m.now = m.now.Add(5 * time.Second)
	m.StartLeading(1, 2, m.now)
	m.runFor(5 * time.Second)
	sum := m.sumAwardRecords()
	elapsed := m.getTime().Wall.Sub(m.getAward().Intervals[0].Start.Time())
	require.InDelta(t, 13, (elapsed - sum.Observed.GetOffset()).Seconds(), 2, "unobserved seconds")
	require.Equal(t, 8*testAwardPower, sum.Mileage, "the start, three reversals and the expiry")
	require.InEpsilon(t, float64(fleet.IntegratePower(testAwardPower, sum.Observed)), float64(sum.AvailableUp), 0.01)
}

func TestWithdrawnAwardFreesItsCapacity(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	start := m.getTime().Wall.Add(time.Minute)
	before := m.getBlockOffer(dispatch.FleetRegion, start, time.Hour).Up.Power
	require.Nil(t, m.submitAward("region-1", 0, 2*time.Hour, testAwardPower/2))
	m.sendAwardValue(testAwardPower / 2)
	require.Nil(t, m.awaitRefusal(fleet.Change{WithdrawAward: testAwardName}))
	require.Zero(t, m.sumPower((*modelSite).getPower))
	require.InEpsilon(t, before.KW(), m.getBlockOffer(dispatch.FleetRegion, start, time.Hour).Up.Power.KW(), 0.01)
}

func TestErrorWithoutASignalLowersOnlyTheAvailability(t *testing.T) {
	t.Parallel()
	m := newTightModel(100 * units.KilowattHour)
	require.Nil(t, m.submitAward("region-0", 0, time.Hour, testAwardPower))
	for index := range m.sites {
		m.sites[index].chargeWh -= 110_000 // Every site recharges to its floor.
	}
	m.runFor(time.Minute)
	require.Positive(t, m.getAward().Risk.Up)
	require.Zero(t, m.sumAwardRecords().Error)
}
