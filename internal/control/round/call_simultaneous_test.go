package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func (m *energyModel) announceCall(power units.Watts, start time.Time, duration time.Duration) {
	m.placeCall(fleet.CallRequest{Power: power, Duration: duration, Start: fleet.UnixMilli(start.UnixMilli())})
}

func (m *energyModel) sumForecastShortfall() (shortfall units.WattHours) {
	for _, forecast := range m.GetView(m.getTime()).ForecastCalls() {
		shortfall += forecast.Shortfall
	}
	return shortfall
}

// The commitment is 300 kWh, and the sites have no free charge.
func TestOverlappingAnnouncedCallsHaveAForecast(t *testing.T) {
	const power, duration = 550 * units.Kilowatt, time.Hour
	for name, scenario := range map[string]struct {
		firstPower units.Watts
		firstLead  time.Duration
	}{
		"same start":         {power / 2, 0},
		"earlier small call": {units.Kilowatt, time.Minute},
		"active small call":  {units.Kilowatt, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTightModel(0)
			start := m.getTime().Wall.Add(5 * time.Minute)
			m.announceCall(scenario.firstPower, start.Add(-scenario.firstLead), duration+scenario.firstLead)
			m.announceCall(power-scenario.firstPower, start, duration)
			m.runFor(5 * time.Second)
			shortfall := m.sumForecastShortfall()
			m.runUntil(start, func() {})
			delivered := m.runUntil(start.Add(duration), func() {})
			require.InEpsilon(t, delivered.KWh(), (power.For(duration) - shortfall).KWh(), 0.01, "forecast energy")
		})
	}
}

func TestSimultaneousCallsReleaseTogether(t *testing.T) {
	const callCount, power, duration = 100, 5 * units.Kilowatt, time.Minute
	m := newTightModel(0)
	m.placeOrder(0)
	start := m.getTime().Wall.Add(3 * time.Minute)
	for range callCount {
		m.announceCall(power, start, duration)
	}
	m.runUntil(start.Add(3*time.Second), func() {})
	require.Len(t, m.State.Calls.ListActive(), callCount)
	for _, call := range m.State.Calls {
		require.InDelta(t, call.GetEnergy().KWh(), call.Released.KWh(), 0.01, "released energy of call %d", call.ID)
	}
}

func TestSimultaneousCallsReleaseTogetherInADeficit(t *testing.T) {
	measureDeficit := func(callCount int) units.WattHours {
		m := newDeficitModel(t)
		start := m.getTime().Wall.Add(time.Minute)
		for range callCount {
			m.announceCall(240*units.Kilowatt/units.Watts(callCount), start, time.Minute)
		}
		m.runUntil(start.Add(3*time.Second), func() {})
		require.Len(t, m.State.Calls.ListActive(), callCount)
		for _, call := range m.State.Calls {
			require.InDelta(t, call.GetEnergy().KWh(), call.Released.KWh(), 0.01, "released energy of call %d", call.ID)
		}
		return m.State.Ledger.GetDeficit()
	}
	require.InDelta(t, measureDeficit(1).KWh(), measureDeficit(40).KWh(), 0.01, "deficit beside that of a single call")
}

func TestSimultaneousCallsWithinTheCommitmentHaveNoShortfall(t *testing.T) {
	m := newTightModel(0)
	m.placeOrder(0)
	start := m.getTime().Wall.Add(time.Minute)
	for range 10 {
		m.announceCall(50*units.Kilowatt, start, 30*time.Minute)
		require.Zero(t, m.sumForecastShortfall(), "shortfall after an announcement")
	}
	m.runUntil(start.Add(20*time.Second), func() { require.Zero(t, m.sumForecastShortfall()) })
}

func TestCallsAreNotJoinedInClusterVersion6(t *testing.T) {
	m := newTightModel(0)
	start := m.getTime().Wall.Add(time.Minute)
	for range 2 {
		m.announceCall(units.Kilowatt, start, time.Minute)
	}
	for version, expectedCount := range map[fleet.ClusterVersion]int{6: 0, 7: 1} {
		m.State.ClusterVersion = version
		supply := m.GetView(m.getTime()).computeCallSupply(m.State.Calls, false)
		require.Len(t, supply.joined, expectedCount, "joined calls in cluster version %d", version)
	}
}
