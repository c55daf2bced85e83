package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// startHandover cuts off a SunSpec site that runs at setpoint, and returns the end of its lease.
func startHandover(t *testing.T, setpoint units.Watts, shortening time.Duration) (*fixture, units.Instant) {
	f, _ := newSunSpecFixture(t, 2*testFloor, -2)
	f.grantOfflinePart(func(envelope *lease.Envelope) {
		envelope.Setpoint, envelope.Duration = setpoint, 20*time.Second-shortening
	})
	return f, f.site.controller.leaseEnd
}

func TestInverterContinuesIntoItsOfflineTimetable(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, setpoint := range []units.Watts{offlinePower / 2, offlinePower, 2 * offlinePower} {
		lowest := setpoint
		for shortening := time.Duration(0); shortening < lease.ReportInterval; shortening += step {
			f, leaseEnd := startHandover(t, setpoint, shortening)
			for ; f.now < leaseEnd.Add(CommandTimeout); f.advanceTime(step) {
				lowest = min(lowest, f.getTruePower())
			}
			require.Equal(t, offlinePower, f.getTruePower())
		}
		require.Equal(t, min(setpoint, offlinePower), lowest, "the lowest power")
	}
}

func TestOnlyThePowerOfTheOfflineTimetableOutlastsTheLeaseOfAPausedController(t *testing.T) {
	for _, setpoint := range []units.Watts{-offlinePower, offlinePower, 2 * offlinePower} {
		for pause := time.Duration(0); pause < 2*CommandTimeout; pause += 100 * time.Millisecond {
			f, leaseEnd := startHandover(t, setpoint, 0)
			f.advanceTime(leaseEnd.Sub(f.now) - pause)
			f.now = leaseEnd
			assertInRange(t, "true power at the end of the lease", f.getTruePower(), 0, offlinePower)
		}
	}
}

func TestInverterKeepsItsImportLimitAtTheEndOfItsLease(t *testing.T) {
	const step, load, requiredPower = 100 * time.Millisecond, testPower * 4 / 5, testPower * 2 / 5
	for _, offlineSetpoint := range []units.Watts{0, requiredPower / 4, -requiredPower} {
		for _, setpoint := range []units.Watts{0, load} {
			lowest := testPower
			for shortening := time.Duration(0); shortening < lease.ReportInterval; shortening += 4 * step {
				f := newFixtureWithBattery(t, siteconfig.Battery{
					Capacity: testCapacity, RatedPower: testPower, InitialCharge: 2 * testFloor, Load: load,
				})
				f.site.controller.regulator.nameplate.MinTimeout = 2 * time.Second
				f.grantOfflinePart(func(envelope *lease.Envelope) {
					envelope.Setpoint, envelope.Duration = setpoint, 20*time.Second-shortening
					envelope.Offline.Setpoints.Initial = offlineSetpoint
					envelope.Meter.Import = lease.NewMeterLimit(load - requiredPower)
				})
				leaseEnd := f.site.controller.leaseEnd
				for f.advanceTime(10 * time.Second); f.now < leaseEnd.Add(CommandTimeout); f.advanceTime(step) {
					lowest = min(lowest, f.getTruePower())
				}
			}
			require.GreaterOrEqual(t, lowest, requiredPower-testProbePower, "the lowest power")
		}
	}
}
