package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// The center gets the same messages as in TestCallMakesUpForSilentSitesThatKeepCharging, but the silent sites have stopped.
func TestUncertaintyOfACallCoversTheStatedChargingOfStoppedSites(t *testing.T) {
	const stoppedCount = testRegionSize + testRegionSize/2
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -8 * units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	f.setCut(stoppedCount, true)
	request := &fleet.CallRequest{Power: 3 * units.Megawatt, Duration: time.Minute}
	id, end := f.assertOutcome(fleet.Change{PlaceCall: request}, "").Call, f.now.Add(request.Duration)
	var meteredWh float64
	for ; f.now < end; f.advanceTime(testStep) {
		for _, site := range f.sites[stoppedCount:] {
			meteredWh += float64(site.status.Power) * testStep.Hours()
		}
	}
	call, tolerance := f.State.Calls.Find(id), float64(request.Power.For(2*time.Second))
	uncertainty := f.GetView(f.getTime()).ForecastCalls()[id].Uncertainty
	require.GreaterOrEqual(t, meteredWh, float64(call.GetEnergy()))
	require.InDelta(t, meteredWh, float64(call.Run.GetEnergy()+uncertainty), tolerance, "upper end of the range")
}

func TestUncertaintyOfACallEndsWhenTheSilentSitesReturn(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -8 * units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	f.setCut(testRegionSize, true)
	id := f.assertOutcome(
		fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Megawatt, Duration: time.Minute}},
		"",
	).Call
	f.advanceTime(10 * time.Second)
	require.Positive(t, f.GetView(f.getTime()).ForecastCalls()[id].Uncertainty)
	f.setCut(testRegionSize, false)
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.GetView(f.getTime()).ForecastCalls()[id].Uncertainty)
}

// The backup lacks the first half of the call. The leader would know the same if the fleet had delivered nothing in it.
func TestRestoredCallShowsItsLostTimeAsUncertainty(t *testing.T) {
	const power = callTestPower / 2
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.restoreDuringCall()
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(callTestCommitment)})
	m.runFor(5 * time.Second)
	forecast := m.GetView(m.getTime()).ForecastCalls()[m.State.Calls.GetActive().ID]
	m.assertDischarge(t, callTestDuration/2-time.Minute, power)
	lost := power.For(callTestDuration/2 - 10*time.Second)
	require.Less(t, forecast.Shortfall, power.For(time.Second), "least shortfall")
	require.InEpsilon(t, lost.KWh(), forecast.MaxShortfall.KWh(), 0.05, "greatest shortfall")
	require.InEpsilon(t, lost.KWh(), forecast.Uncertainty.KWh(), 0.01, "uncertainty")
}

func TestOutageIsUncertainBeforeTheFirstSampleAfterIt(t *testing.T) {
	const power, outage = callTestPower / 2, time.Minute
	m := newCallModel(t, escrow.ContingencyNone)
	id := m.placeCall(fleet.CallRequest{Power: power, Duration: callTestDuration}).ID
	m.runFor(10 * time.Second)
	view := m.GetView(m.getTime())
	view.Time = view.Time.Add(outage)
	forecast := view.ForecastCalls()[id]
	require.Zero(t, forecast.Shortfall, "least shortfall")
	require.InEpsilon(t, power.For(outage).KWh(), forecast.Uncertainty.KWh(), 0.03, "uncertainty")
}

// The sites have stopped by the first sample, which stands for the whole outage. They report no registers.
func TestBriefOutageIsUncertainIfItsSampleLacksPower(t *testing.T) {
	const power, outage = callTestPower / 2, 15 * time.Second
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	id := m.placeCall(fleet.CallRequest{Power: power, Duration: time.Minute}).ID
	m.runFor(10 * time.Second)
	m.now = m.now.Add(outage)
	for index := range units.SiteIndex(len(m.sites)) {
		m.sites[index].status.Setpoint = 0
		m.sendStatus(index)
	}
	m.StartLeading(1, 2, m.now)
	m.runFor(10 * time.Second)
	forecast := m.GetView(m.getTime()).ForecastCalls()[id]
	require.Positive(t, forecast.MaxShortfall)
	require.Zero(t, forecast.Shortfall, "least shortfall")
	require.InDelta(t, power.For(outage).KWh(), forecast.Uncertainty.KWh(), power.For(2*time.Second).KWh())
}

func TestForecastOfAStoppedCallBlamesNoLaterRaise(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	readyBy := m.getTimeAfter(40 * time.Hour)
	m.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
		Reserve: fleet.Amount{Energy: 200 * units.KilowattHour}, ReadyBy: readyBy, Until: readyBy.Add(time.Hour),
	}})
	id := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: 2 * time.Minute}).ID
	m.runFor(6 * time.Second)
	m.submitChange(newStop(scopetree.Scope{}, "fire"))
	for range 30 {
		m.runFor(time.Second)
		require.False(t, m.GetView(m.getTime()).ForecastCalls()[id].IncludesRaises, "IncludesRaises")
	}
	forecast := m.GetView(m.getTime()).ForecastCalls()[id]
	require.Positive(t, forecast.Shortfall)
	require.True(t, forecast.HasStop, "HasStop")
}
