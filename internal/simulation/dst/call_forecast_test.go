package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// A call of two minutes starts after startDelay. A limit falls to zero, or rises from it, one minute after that start.
func TestCallForecastCountsTheStepsOfALimit(t *testing.T) {
	const power, duration = 1500 * units.Kilowatt, 2 * time.Minute
	for name, test := range map[string]struct {
		startDelay    time.Duration
		before, after units.Watts
		// isRegional limits only the regions of two sites, and the call also needs their power.
		isRegional bool
	}{
		"fall in an announced call": {30 * time.Second, 2 * power, 0, false},
		"fall in a running call":    {0, 2 * power, 0, false},
		"rise in a running call":    {0, 0, 2 * power, false},
		"rise in two regions":       {0, 0, units.Megawatt, true},
	} {
		var forecast round.CallForecast
		var shortfall units.WattHours
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
			startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
			now := fleet.UnixMilli(s.findLeader().control.GetPresentView().Time.UnixMilli())
			start, limit := now.Add(5*time.Second+test.startDelay), newFleetLimit(test.before, 0)
			stepAt := start.Add(time.Minute)
			limit.Steps = []allowance.Step{
				{Start: stepAt, End: stepAt.Add(time.Hour), Power: allowance.Powers{test.after, test.after}},
			}
			if test.isRegional {
				for _, h := range s.sites[:2] {
					regional := *limit
					regional.Name, regional.Scope.Path = h.definition.Region, h.definition.Region
					s.submitChange(fleet.Change{SetLimit: &regional})
				}
			} else {
				s.submitChange(fleet.Change{SetLimit: limit})
			}
			s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: duration, Start: start}})
			metered := s.meterFor(15 * time.Second)
			forecast = s.findLeader().control.GetPresentView().ForecastCalls()[1]
			shortfall = power.For(duration) - metered - s.meterFor(3*time.Minute)
		})
		require.NoError(t, err)
		require.Greater(t, shortfall, power.For(10*time.Second), name)
		tolerance := power.For(3 * time.Second)
		require.LessOrEqual(t, forecast.Shortfall, shortfall+tolerance, "lower end of the forecast, %s", name)
		require.GreaterOrEqual(t, forecast.MaxShortfall, shortfall-tolerance, "upper end of the forecast, %s", name)
	}
}

// The fleet has 3 MW, and both calls together ask for 4 MW.
func TestCallForecastCountsALaterCallBesideIt(t *testing.T) {
	const power, duration = 2 * units.Megawatt, 2 * time.Minute
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		now := fleet.UnixMilli(s.findLeader().control.GetPresentView().Time.UnixMilli())
		for _, delay := range []time.Duration{30 * time.Second, 40 * time.Second} {
			s.submitChange(
				fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: duration, Start: now.Add(delay)}},
			)
			s.runFor(5 * time.Second)
		}
		forecast := s.findLeader().control.GetPresentView().ForecastCalls()[1]
		s.runFor(3 * time.Minute)
		shortfall := s.findLeader().control.State.Calls.Find(1).GetFinalShortfall()
		require.Greater(t, shortfall, power.For(duration/10))
		require.GreaterOrEqual(t, forecast.MaxShortfall, shortfall, "upper end of the forecast")
		require.False(t, forecast.IncludesRaises)
	})
	require.NoError(t, err)
}
