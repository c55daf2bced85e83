package controller

import (
	"flag"
	"os"
	"testing"
	"time"

	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// Operators have reported discharge commands that reach a battery at its reserve.
func TestFullDischargeAtTheFloorMovesNoEnergy(t *testing.T) {
	f := newFixture(t, testFloor+2*testGuardBand)
	f.renewLease(testFloor, testPower, 12*time.Hour)
	assertEqual(t, "discharged energy", f.battery.ComputeState().DischargedWh, 0)
	assertInRange(t, "lowest charge", f.computeMinCharge(), testFloor+testGuardBand, testCapacity)
	for _, report := range listMessages[*wire.Report](f.connection)[1:] {
		assertEqual(t, "Held", report.Status.Held, testFloor)
	}
}

func TestPowerFallsInOneStepAtEachLimit(t *testing.T) {
	for _, test := range []struct {
		start, end units.WattHours
		setpoint   units.Watts
		limit      wire.Limit
	}{
		{testFloor + 3000, testFloor + 2*testGuardBand, testPower, wire.LimitFloor},
		{testCapacity - 3000, testCapacity, -testPower, wire.LimitFull},
	} {
		f := newFixture(t, test.start)
		f.renewLease(testFloor, test.setpoint, time.Minute)
		statuses := listMessages[*wire.Status](f.connection)
		for _, status := range statuses {
			assertEqual(t, "Power modulo the setpoint", status.Power%test.setpoint, 0)
			assertEqual(t, "Held", status.Held, testFloor)
		}
		// It announces the limit.
		assertEqual(t, "count of unsolicited Status messages", len(statuses)-int(time.Minute/lease.RenewalInterval), 1)
		assertEqual(t, "Limit", f.getStatus().Limit, test.limit)
		assertInRange(t, "final charge", f.getTrueCharge(), test.end-2, test.end+2)
	}
}

// Operators have reported controllers that make no plan when they start below the minimum.
func TestSiteBelowItsFloorRechargesAndShowsTheShortfall(t *testing.T) {
	const charge = testFloor - 6*units.KilowattHour
	f := newFixture(t, charge)
	status := f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	assertEqual(t, "Charge", status.Charge, charge)
	assertEqual(t, "Held", status.Held, charge-testGuardBand)
	assertEqual(t, "Limit", status.Limit, wire.LimitRecharge)
	assertEqual(t, "Available.Max", status.Available.Max, -testPower)
	f.advanceTime(90 * time.Second)
	assertEqual(t, "Mode", f.getStatus().Mode, wire.ModeFallback)
	assertEqual(t, "final Held", f.getStatus().Held, testFloor)
	assertEqual(t, "final power", f.getTruePower(), 0)
}

func TestFloorAtCapacityEndsItsRecharge(t *testing.T) {
	f := newFixture(t, testCapacity-1000)
	f.renewLease(testCapacity, testPower, time.Minute)
	assertEqual(t, "Available", f.getStatus().Available, lease.PowerRange{})
	assertInRange(t, "charge", f.getTrueCharge(), testCapacity-2, testCapacity)
}

func TestSelfDischargeNeverEntersTheGuardBandWithoutALease(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newFixture(t, testFloor+2*testGuardBand)
		f.grantEnvelope(f.createEnvelope(testFloor, 0))
		for range 48 {
			f.advanceTime(30 * time.Minute)
			if isRestarted {
				f.restartSite()
			}
		}
		assertInRange(t, "lowest charge", f.computeMinCharge(), testFloor+testGuardBand, testCapacity)
	}
}

func TestRefusedCommandCountsTheOutstandingDischarge(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	f.battery.beforeWrite = func() error { return errInjected }
	status := f.grantEnvelope(f.createEnvelope(2*testFloor, 0))
	assertEqual(t, "Flags", status.Flags, wire.FlagDeviceFault)
	assertEqual(t, "Power", status.Power, testPower)
	f.advanceTime(CommandTimeout)
	assertInRange(t, "charge above Held", f.getTrueCharge()-status.Held, testGuardBand-1, testGuardBand+2)
}

func TestRefusedCommandAtBootCountsThePreviousBootsDischarge(t *testing.T) {
	f := newFixture(t, 2*testFloor)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	f.battery.beforeWrite = func() error { return errInjected }
	f.restartSite()
	f.now = f.now.Add(CommandTimeout)
	assertInRange(t, "charge above Held", f.getTrueCharge()-f.getStatus().Held, testGuardBand-1, testGuardBand+2)
}

func (f *fixture) pauseBeforeNextWrite(duration time.Duration) {
	f.battery.beforeWrite = func() error {
		f.now, f.battery.beforeWrite = f.now.Add(duration), nil
		return nil
	}
}

func TestPauseBeforeALowerSetpointDoesNotSpendHeadroomTwice(t *testing.T) {
	const restLevel = testFloor + 2*testGuardBand
	f := newFixture(t, restLevel+360)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	f.advanceTime(2 * time.Second)
	f.pauseBeforeNextWrite(2 * time.Second)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower/2))
	f.now = f.now.Add(CommandTimeout)
	assertInRange(t, "charge", f.getTrueCharge(), restLevel-2, restLevel+10)
}

func TestRaisedFloorIsRecordedOnlyAfterDischargeHasStopped(t *testing.T) {
	// The higher floor also starts a recharge, which must follow the record.
	for floor, recordCount := range map[units.WattHours]int{2*testFloor - 2*testGuardBand: 2, testCapacity: 3} {
		f := newFixture(t, 2*testFloor)
		f.grantEnvelope(f.createEnvelope(testFloor, testPower))
		f.records = nil
		f.grantEnvelope(f.createEnvelope(floor, testPower))
		if len(f.records) != recordCount || f.records[0].Battery == nil || f.records[0].Battery.Power != 0 ||
			f.records[1].Apply == nil {
			t.Fatalf(
				"records at floor %d Wh are %+v, expected a battery record with zero power and then an apply record",
				floor,
				f.records,
			)
		}
	}
}

func drawDuration(t *rapid.T, limit time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(0, 20).Draw(t, "twentieths of the duration")) * limit / 20
}

// TestHeldEnergyStaysInTheBattery checks P1 and E1: once the site has acknowledged energy, the true
// charge stays above it until an envelope lowers the floor. The controller is paused between samples and
// commands, restarted, and refused by its device.
func TestHeldEnergyStaysInTheBattery(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rated := testPower * rapid.SampledFrom([]units.Watts{8, 1}).Draw(t, "power factor")
		f := newFixtureWithBattery(
			t,
			siteconfig.Battery{Capacity: testCapacity, RatedPower: rated, InitialCharge: 2 * testFloor},
		)
		var promised units.WattHours
		checkCharge := func() {
			// Self-discharge may use part of the guard band while the controller cannot act.
			assertInRange(t, "true charge", f.getTrueCharge(), promised+testGuardBand/2, testCapacity)
		}
		f.battery.beforeWrite = func() error {
			defer checkCharge()
			switch rapid.SampledFrom([]string{"none", "pause", "none", "refusal"}).Draw(t, "write fault") {
			case "pause":
				f.now = f.now.Add(drawDuration(t, 5*time.Second))
			case "refusal":
				return errInjected
			}
			return nil
		}
		for range 200 {
			switch rapid.SampledFrom([]string{"grant", "run", "grant", "run", "pause", "restart"}).Draw(t, "action") {
			case "grant":
				floor := f.getTrueCharge() - 200*units.WattHours(rapid.IntRange(-2, 25).Draw(t, "headroom"))
				promised = min(promised, floor)
				f.grantEnvelope(
					f.createEnvelope(floor, rated-rated/4*units.Watts(rapid.IntRange(0, 8).Draw(t, "setpoint"))),
				)
			case "run":
				f.advanceTime(drawDuration(t, 6*time.Second))
			case "pause":
				f.now = f.now.Add(drawDuration(t, 30*time.Second))
				f.connectSite(testClusterID)
			case "restart":
				f.restartSite()
			}
			if status := f.getStatus(); status.Mode != wire.ModeHold {
				promised = max(promised, status.Held)
			}
			checkCharge()
		}
	})
}

func TestConstraintOfHigherPriorityWinsAConflict(t *testing.T) {
	allowed, limit := solveConstraints(
		[]constraint{requireAtMost(wire.LimitFloor, 10), requireAtLeast(wire.LimitPower, 50)},
		70,
	)
	assertEqual(t, "allowed", allowed, lease.PowerRange{Min: 10, Max: 10})
	assertEqual(t, "limit", limit, wire.LimitFloor)
}

func TestGuardBandCoversClockDriftOfFastBattery(t *testing.T) {
	const ratedPower = 100 * units.Watts(testCapacity)
	f := newFixtureWithBattery(
		t,
		siteconfig.Battery{Capacity: testCapacity, RatedPower: ratedPower, InitialCharge: testFloor + testCapacity/10},
	)
	envelope := f.createEnvelope(testFloor, ratedPower)
	envelope.Power.Max = ratedPower
	f.grantEnvelope(envelope)
	command := f.site.controller.regulator.command
	command.Timeout += command.Timeout / 100
	assertEqual(t, "error", f.battery.WriteCommand(command), nil)
	f.now = command.GetEnd()
	assertInRange(t, "charge", f.getTrueCharge(), testFloor, testFloor+testCapacity/100)
}

func TestFloorAboveCapacityKeepsBatteryFull(t *testing.T) {
	f := newFixture(t, testCapacity)
	f.renewLease(2*testCapacity, 0, 6*time.Hour)
	assertInRange(t, "lowest charge", f.computeMinCharge(), testCapacity-testGuardBand/3, testCapacity)
}

func TestRestartedControllerKeepsBatteryFull(t *testing.T) {
	f := newFixture(t, testCapacity)
	f.advanceTime(6 * time.Hour)
	assertInRange(t, "lowest charge", f.computeMinCharge(), testCapacity-testGuardBand/3, testCapacity)
}

func TestDowntimesWithoutContactDoNotAddUp(t *testing.T) {
	for _, uptime := range []time.Duration{2 * time.Minute, 10 * time.Minute, 4 * time.Hour} {
		f := newFixture(t, testFloor+2*testGuardBand)
		for range 10 {
			f.advanceTime(uptime)
			f.now = f.now.Add(5*time.Hour + 50*time.Minute)
			f.restartSite()
		}
		assertInRange(t, "lowest charge", f.computeMinCharge(), testFloor, testCapacity)
		for _, record := range f.records {
			if record.Battery != nil {
				assertInRange(t, "recorded power", record.Battery.Power, -testPower/minRechargeDivisor, 0)
			}
		}
	}
}

// The first command at a lower power ends with its predecessor, and no command restarts within the deadband.
func TestLoweredDischargeContinuesToTheRestLevel(t *testing.T) {
	const restLevel = testFloor + 2*testGuardBand
	f := newFixture(t, restLevel+testPower.For(7*time.Second))
	f.grantEnvelope(f.createEnvelope(testFloor, testPower))
	f.advanceTime(6100 * time.Millisecond)
	f.grantEnvelope(f.createEnvelope(testFloor, testPower*3/4))
	f.advanceTime(10 * time.Second)
	assertInRange(t, "final charge", f.getTrueCharge(), restLevel-2, restLevel+2)
}
