package dst

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// slowOneWayDelay is half of the longest round trip of a site of startSaleRun, whose jitter doubles its latency.
const slowOneWayDelay = 120 * time.Millisecond

// At the start of a sale of 100 kW, the second site steps by 1.1 MW, because it also offsets a recharge. It steps back by
// 1 MW after 10 s, and by the rest at the sale's end. A site times a step only to within half a round trip.
func TestStepsMoveASaleByAtMostTheirSizeForHalfARoundTrip(t *testing.T) {
	const sold, step, boundary = 100 * units.Kilowatt, 1100 * units.Kilowatt, 5 * time.Second
	bound, worstErrorWh := float64(step.For(slowOneWayDelay)), 0.0
	for _, part := range []struct{ start, end time.Duration }{{0, boundary}, {boundary, saleDuration}} {
		for seed, fraction := range measureSalePartsBesideRecharge(t, part.start, part.end, 0) {
			errorWh := math.Abs(fraction-1) * float64(sold) * (part.end - part.start).Hours()
			require.LessOrEqual(t, errorWh, bound, "error in Wh from %v on, in seed %d", part.start, seed)
			worstErrorWh = max(worstErrorWh, errorWh)
		}
	}
	require.Greater(t, worstErrorWh, bound/2, "the bound must be no wider than the errors require")
}

// The release of a raise ends a recharge of 1 MW during a sale. It reaches that site later than the other site stops
// offsetting the recharge, by at most the one-way delay of the slower link. On fast links the error vanishes.
func TestLateReleaseCostsASaleAtMostTheRechargeForHalfARoundTrip(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Millisecond, slowOneWayDelay / 2} {
		configure := func(h *siteHost, _ *siteconfig.Battery) {
			h.latency = latency
			if h.definition.ID == "site-1" {
				h.definition.RatedPower, h.latency = 2*units.Megawatt, 5*time.Millisecond
			}
		}
		runSaleScript(t, 2, configure, func(r *marketRun) {
			start := r.getTime().Add(10 * time.Second)
			sale := fleet.ScheduleInterval{Start: start, End: start.Add(8 * time.Second), Power: 500 * units.Kilowatt}
			r.raiseFirstSite(start.Add(4 * time.Second))
			r.runFor(2 * time.Second)
			r.submitSale(t, "sale", "", sale)
			sale.Start, sale.End = sale.Start.Add(time.Second), sale.End.Add(-time.Second)
			fraction, _ := r.measureSale(sale)
			missingWh := (1 - fraction) * float64(sale.GetEnergy())
			require.LessOrEqual(
				t,
				missingWh,
				float64(units.Megawatt)*(2*latency).Hours(),
				"at a latency of %v",
				latency,
			)
			require.Less(t, fraction, 1.01, "at a latency of %v", latency)
		})
	}
}

// The site may not export, and its load falls after the sale was accepted. The margin covers a fall of 10%. Beyond
// that, the site delivers all that its load takes, and the alarm names the sale throughout.
func TestSaleLacksOnlyTheFallOfALoadBeyondItsMargin(t *testing.T) {
	for _, percent := range []units.Watts{91, 85, 50} {
		const forecast = 500 * units.Kilowatt
		load := forecast * percent / 100
		configure := func(h *siteHost, battery *siteconfig.Battery) {
			h.load, h.definition.Terms.Export = forecast, &lease.MeterLimit{IsSet: true}
			battery.LoadProfile = &siteconfig.LoadProfile{
				Start: calendarOrigin, StepSeconds: 60, Loads: []units.Watts{forecast, load, load},
			}
		}
		runSaleScript(t, 1, configure, func(r *marketRun) {
			sale := r.sellUpTo(units.Megawatt, time.Minute)
			require.LessOrEqual(t, sale.Power, forecast*90/100)
			fraction, alarmTime := r.measureSale(sale)
			require.InDelta(
				t,
				min(float64(load)/float64(sale.Power), 1),
				fraction,
				0.01,
				"at %d%% of the load",
				percent,
			)
			expectedAlarmTime := saleDuration
			if percent > 90 {
				expectedAlarmTime = 0
			}
			require.Equal(t, expectedAlarmTime, alarmTime, "at %d%% of the load", percent)
		})
	}
}
