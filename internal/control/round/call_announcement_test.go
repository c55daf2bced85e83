package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// The refill restores only the commitment, and the order's target prevents all other charging.
func TestOrderYieldsToTheChargeForACallBeyondTheRefilledCommitment(t *testing.T) {
	m := newTightModel(70 * units.KilowattHour)
	first, power := m.getTime().Wall.Add(45*time.Minute), 600*units.Kilowatt
	second := first.Add(40 * time.Minute)
	announceCall := func(start time.Time, duration time.Duration) {
		m.placeCall(fleet.CallRequest{
			Power: power, Duration: duration, Start: fleet.UnixMilli(start.UnixMilli()), RefillTime: 20 * time.Minute,
		})
	}
	announceCall(first, time.Minute)
	announceCall(second, 50*time.Minute)
	m.placeOrder(power)
	m.runUntil(second, func() {})
	called := m.runUntil(second.Add(50*time.Minute), func() {})
	require.Greater(t, called.KWh(), 0.995*power.For(50*time.Minute).KWh(), "energy of the second call")
}

// Each call fits into the commitment, so the second needs only the refill between them.
func TestOrderYieldsToTheRefillBetweenTwoAnnouncedCalls(t *testing.T) {
	m := newTightModel(0)
	first, power := m.getTime().Wall.Add(time.Minute), 500*units.Kilowatt
	second := first.Add(time.Hour)
	for _, start := range []time.Time{first, second} {
		request := fleet.CallRequest{
			Power:    power,
			Duration: 30 * time.Minute,
			Start:    fleet.UnixMilli(start.UnixMilli()),
		}
		m.placeCall(request)
	}
	m.placeOrder(0)
	m.runUntil(first.Add(31*time.Minute), func() {})
	imported := -m.runUntil(second, func() {})
	require.Less(t, imported, power.For(34*time.Minute), "the order yields only for the second call and its losses")
	called := m.runUntil(second.Add(30*time.Minute), func() {})
	require.Greater(t, called.KWh(), 0.995*power.For(30*time.Minute).KWh(), "energy of the second call")
}

// The commitment is 300 kWh, and the sites have no free charge.
func TestForecastOfAnAnnouncedCallCountsTheChargingBeforeIt(t *testing.T) {
	const power, duration = 550 * units.Kilowatt, time.Hour
	for name, scenario := range map[string]struct {
		notice            time.Duration
		hasOrder, isShort bool
	}{
		"enough notice":                {time.Hour, false, false},
		"enough notice under an order": {time.Hour, true, false},
		"short notice":                 {5 * time.Minute, false, true},
		"short notice under an order":  {5 * time.Minute, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTightModel(0)
			if scenario.hasOrder {
				m.placeOrder(0)
			}
			start := m.getTime().Wall.Add(scenario.notice)
			m.placeCall(fleet.CallRequest{Power: power, Duration: duration, Start: fleet.UnixMilli(start.UnixMilli())})
			m.runFor(5 * time.Second)
			forecast := m.GetView(m.getTime()).ForecastCalls()[1]
			require.True(t, forecast.IncludesCharging)
			require.Equal(t, scenario.isShort, forecast.Shortfall > 0, "shortfall of %d Wh", forecast.Shortfall)
			m.runUntil(start, func() {})
			delivered := m.runUntil(start.Add(duration), func() {})
			require.InEpsilon(t, (power.For(duration) - forecast.Shortfall).KWh(), delivered.KWh(), 0.005)
		})
	}
}
