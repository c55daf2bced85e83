package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Until the probe goes unanswered, a stuck meter gives the same readings as a constant load.
func TestKnownIssueStuckMeterPassesALimitUntilItIsFound(t *testing.T) {
	const load, lowerLoad = 80 * units.Kilowatt, 20 * units.Kilowatt
	f := newMeterFixture(t, siteconfig.Battery{Load: load})
	var noise units.Watts
	f.replaceGridReading(func(grid units.Watts) units.Watts {
		noise = 100 - noise
		return grid + noise
	})
	f.setpoint, f.limits = testPower, lease.MeterLimits{Export: createLimit(0)}
	f.observePower(time.Minute)
	f.replaceGridReading(func(units.Watts) units.Watts { return 0 }) // The load falls to lowerLoad now.
	f.observePower(testMeterDelay + 2*lease.ReportInterval)
	expectedfailure.Run(t, "the site still exports", func(t require.TestingT) {
		require.LessOrEqual(t, f.getTruePower(), lowerLoad, "the site still exports")
	})
	f.observePower(2 * testMeterDelay)
	assertEqual(t, "true power", f.getTruePower(), 0)
}

// The second host has marked its registers as invalid, and reports them only once it knows that it is alone.
func TestKnownIssueTakeoverOfASharedInverterMissesEnergy(t *testing.T) {
	first, second := startSecondHost(t, 0, time.Minute)
	runHosts(0, 20*time.Second, first, second)
	start := first.now
	var metered units.WattHours
	first.battery.modifySample = func(s *device.Sample) {
		metered = units.WattHours(float64(islandLoad) * first.now.Sub(start).Hours())
		s.IsIslanded, s.Power, s.Meter.Discharged = true, islandLoad, s.Meter.Discharged+metered
	}
	runHosts(0, 10*time.Second, first, second)
	pauseFirstHost(first, second, time.Minute)
	counted := first.sumDischarged() + second.sumDischarged()
	require.Positive(t, counted)
	expectedfailure.Run(t, "energy of both hosts", func(t require.TestingT) {
		require.GreaterOrEqual(t, counted, metered-islandLoad.For(2*lease.ReportInterval), "energy of both hosts")
	})
}
