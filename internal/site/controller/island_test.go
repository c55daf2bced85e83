package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	islandLoad, gridLoad = testPower / 2, testPower / 3
	// islandTotalFloor is the total of islandFloors. The island's load uses 2.6 kWh a minute.
	islandTotalFloor = 30 * units.KilowattHour
)

var (
	islandFloors = lease.Floors{MakerMinimum: 10_000, ClientReserve: 20_000, Share: 10_000}
	gridEvents   = []siteconfig.BatteryEvent{
		{Action: siteconfig.ActionBlackout, Load: islandLoad}, {Action: siteconfig.ActionRestoreGrid},
	}
)

// newIslandFixture returns a site at its rest level, after the first eventCount of gridEvents.
func newIslandFixture(t *testing.T, eventCount int) *fixture {
	f := newFixtureWithBattery(t, siteconfig.Battery{
		Capacity:      testCapacity,
		RatedPower:    testPower,
		InitialCharge: islandTotalFloor + 2*testGuardBand,
		Load:          gridLoad,
	})
	f.renewFloors(islandFloors, lease.MeterLimit{}, lease.RenewalInterval)
	assertEqual(t, "error", f.battery.ApplyEvents(gridEvents[:eventCount]), nil)
	return f
}

// renewFloors grants floors and demand, with a setpoint of rated power, for duration.
func (f *fixture) renewFloors(floors lease.Floors, demand lease.MeterLimit, duration time.Duration) {
	for range duration / lease.RenewalInterval {
		envelope := f.createEnvelope(0, testPower)
		envelope.Floors, envelope.Meter.Demand = floors, demand
		f.grantEnvelope(envelope)
		f.advanceTime(lease.RenewalInterval)
	}
}

func (f *fixture) assertRestsAt(floor units.WattHours) {
	f.t.Helper()
	assertInRange(f.t, "lowest charge", f.computeMinCharge(), floor+testGuardBand, floor+3*testGuardBand)
}

func TestIslandKeepsTheShareUntilTheCenterLowersIt(t *testing.T) {
	f, floors := newIslandFixture(t, 1), islandFloors
	f.renewFloors(floors, lease.MeterLimit{}, 10*time.Second)
	status := f.getStatus()
	assertEqual(t, "BackupPower", status.BackupPower, islandLoad)
	assertEqual(t, "Power", status.Power, 0)
	assertEqual(t, "stated power is zero", status.Statement.Power.IsSimilar(&lease.Timetable{}, 0), true)
	assertEqual(t, "Flags", status.Flags, wire.FlagIslanded)
	assertEqual(t, "Held", status.Held, 0)
	assertEqual(t, "Available", status.Available, lease.PowerRange{})
	f.renewFloors(floors, lease.MeterLimit{}, 10*time.Minute)
	f.assertRestsAt(floors.MakerMinimum + floors.Share)
	floors.Share = 0
	f.renewFloors(floors, lease.MeterLimit{}, 10*time.Minute)
	f.assertRestsAt(floors.MakerMinimum)
	assertEqual(t, "Faults", f.getStatus().Faults, 0)
}

func TestIslandWithoutContactKeepsTheShareUntilTheLeaseHasSurelyExpired(t *testing.T) {
	f := newIslandFixture(t, 0)
	floors := lease.Floors{MakerMinimum: 20_000, Share: 10_000}
	f.renewFloors(floors, lease.MeterLimit{}, lease.RenewalInterval)
	assertEqual(t, "error", f.battery.ApplyEvents(gridEvents[:1]), nil)
	f.site.HandleDisconnect()
	f.advanceTime(lease.ExpiryWait + lease.RenewalInterval)
	f.assertRestsAt(islandTotalFloor)
	f.advanceTime(10 * time.Minute)
	f.assertRestsAt(floors.MakerMinimum)
}

func TestBriefEvidenceOfAnIslandReleasesNothing(t *testing.T) {
	f := newIslandFixture(t, 0)
	f.battery.modifySample = func(s *device.Sample) {
		s.IsIslanded = time.Duration(f.now)%(5*time.Second) < 2*time.Second
	}
	f.battery.modifyCommand = func(c *device.Command) {
		assertEqual(t, "MinimumReserve", c.MinimumReserve, islandTotalFloor+testGuardBand)
	}
	f.renewFloors(islandFloors, lease.MeterLimit{}, time.Minute)
}

func TestRefillAfterAnIslandSetsNoDemandPeak(t *testing.T) {
	for demand, expected := range map[lease.MeterLimit]units.Watts{
		{IsSet: true, Power: gridLoad + 40_000}: -40_000,
		{}:                                      -testPower / 4,
	} {
		f := newIslandFixture(t, 1)
		f.renewFloors(islandFloors, demand, 2*time.Minute)
		assertEqual(t, "error", f.battery.ApplyEvents(gridEvents), nil)
		f.renewFloors(islandFloors, demand, time.Minute)
		assertEqual(t, "Flags", f.getStatus().Flags, wire.FlagRefilling)
		assertEqual(t, "true power", f.getTruePower(), expected)
		f.renewFloors(islandFloors, demand, 10*time.Minute)
		assertEqual(t, "final Flags", f.getStatus().Flags, 0)
		assertEqual(t, "final Held", f.getStatus().Held, islandTotalFloor)
		for _, record := range f.records {
			if record.Battery != nil {
				assertInRange(t, "recorded power", record.Battery.Power, expected, testPower)
			}
		}
	}
}

func TestIslandUsesTheShareOnlyOnceItsOwnLossIsSaved(t *testing.T) {
	f := newIslandFixture(t, 0)
	grantSavedLoss := func(anchor lease.Anchor) {
		envelope := f.createEnvelope(0, 0)
		envelope.Floors, envelope.Anchor, envelope.IsIslandLossSaved = islandFloors, anchor, true
		f.grantEnvelope(envelope)
		f.renewFloors(islandFloors, lease.MeterLimit{}, 10*time.Minute)
	}
	earlierAnchor := f.getStatus().Anchor
	assertEqual(t, "error", f.battery.ApplyEvents(gridEvents[:1]), nil)
	f.advanceTime(2 * lease.ReportInterval)
	grantSavedLoss(earlierAnchor)
	f.assertRestsAt(islandFloors.MakerMinimum + islandFloors.Share)
	grantSavedLoss(f.getStatus().Anchor)
	f.assertRestsAt(islandFloors.MakerMinimum)
	assertEqual(t, "Held", f.getStatus().Held, 0)
}

func TestRefillWaitsForContactWhileTheLeaseLasts(t *testing.T) {
	for _, regainsContact := range []bool{true, false} {
		f := newIslandFixture(t, 1)
		f.renewFloors(islandFloors, lease.MeterLimit{}, time.Minute)
		f.site.HandleDisconnect()
		assertEqual(t, "error", f.battery.ApplyEvents(gridEvents), nil)
		f.advanceTime(lease.ReportInterval)
		chargeWh := f.battery.ComputeState().ChargeWh
		f.advanceTime(12*time.Second - lease.ReportInterval)
		assertEqual(t, "power without contact", f.getTruePower(), -27) // Self-discharge is 25 W.
		assertEqual(t, "the charge has fallen", f.battery.ComputeState().ChargeWh < chargeWh, false)
		if regainsContact {
			f.connectSite(testClusterID)
			f.deliverMessage(&wire.Receipt{Stamp: f.now})
		} else {
			f.advanceTime(lease.ContactDuration - 12*time.Second)
		}
		assertEqual(t, "power of the refill", f.getTruePower(), -testPower/lease.RefillDivisor)
	}
}

func TestMinimumReserveCoversTheMeasurementErrorOfEveryFloor(t *testing.T) {
	for _, floors := range []lease.Floors{islandFloors, {}} {
		f := newIslandFixture(t, 1)
		var reserve units.WattHours
		f.battery.modifyCommand = func(c *device.Command) { reserve = c.MinimumReserve }
		f.renewFloors(floors, lease.MeterLimit{}, 10*time.Second)
		assertEqual(t, "MinimumReserve", reserve, floors.MakerMinimum+floors.Share+testGuardBand)
	}
}

// The island's load is above the demand limit. The building's load after the blackout is below it, or less far above.
func TestSiteShavesNoPeakOfTheIslandsLoadAfterTheGridReturns(t *testing.T) {
	for name, battery := range map[string]siteconfig.Battery{
		"slow inverter": {ResponseDelayMillis: 1000},
		"slow meter":    {MeterDelayMillis: 4000},
		"both":          {ResponseDelayMillis: 2000, MeterDelayMillis: 4000},
	} {
		for _, load := range []units.Watts{10 * units.Kilowatt, gridLoad} {
			for _, isLeased := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, load %d W, isLeased %t", name, load, isLeased), func(t *testing.T) {
					battery.Capacity, battery.RatedPower = testCapacity, testPower
					battery.InitialCharge, battery.Load = 2*testFloor, load
					f, demand := newFixtureWithBattery(t, battery), createLimit(50)
					limits := lease.MeterLimits{Demand: demand, FallbackDemand: demand}
					measurePeakPower := func(duration time.Duration) (peak units.Watts) {
						f.records = nil
						for elapsed := time.Duration(0); elapsed < duration; elapsed += observationStep {
							if isLeased && elapsed%lease.RenewalInterval == 0 {
								f.grantMeterLimits(0, limits)
							}
							f.advanceTime(observationStep)
						}
						for _, record := range f.records {
							if record.Battery != nil {
								peak = max(peak, record.Battery.Power)
							}
						}
						return peak
					}
					f.grantMeterLimits(0, limits)
					require.NoError(t, f.battery.ApplyEvents(gridEvents[:1]))
					measurePeakPower(2 * lease.Duration)
					require.Equal(t, islandLoad, f.getTruePower())

					require.NoError(t, f.battery.ApplyEvents(gridEvents))
					expected, tolerance := max(load-demand.Power, 0), testProbePower
					if expected > 0 && battery.MeterDelayMillis > 0 {
						tolerance = 2 * testPower / responseStepDivisor // A responseTrial raises the power.
					}
					assertInRange(t, "peak power", measurePeakPower(20*time.Second), expected, expected+tolerance)
				})
			}
		}
	}
}
