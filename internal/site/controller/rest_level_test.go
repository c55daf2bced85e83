package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
)

// newInexactFixture is newSunSpecFixture with the default soc_error_percent.
func newInexactFixture(t *testing.T, charge units.WattHours, percentFactor int16) *fixture {
	f, _ := newSunSpecFixture(t, charge, percentFactor)
	f.socErrorPercent = 1
	f.restartDriver(t)
	f.advanceTime(3 * time.Second)
	return f
}

// runUntilRest returns once the battery has had no power for a minute under floor and setpoint.
func (f *fixture) runUntilRest(t *testing.T, floor units.WattHours, setpoint units.Watts) {
	t.Helper()
	for step, restCount := 0, 0; restCount < 60; step++ {
		assertInRange(t, "seconds until the rest", step, 0, 3000)
		f.grantEnvelope(f.createEnvelope(floor, setpoint))
		f.advanceTime(time.Second)
		if restCount++; f.getTruePower() != 0 {
			restCount = 0
		}
	}
}

func TestInverterDeliversTheEnergyOfAReleasedFloor(t *testing.T) {
	const share = 12_000
	for percentFactor, step := range map[int16]units.WattHours{-2: 60, -1: 600, 0: 6000} {
		t.Run(fmt.Sprint("factor ", percentFactor), func(t *testing.T) {
			f := newInexactFixture(t, testFloor+share, percentFactor)
			f.runUntilRest(t, testFloor+share, 0)
			charged := f.getTrueCharge()
			f.runUntilRest(t, testFloor, testPower)
			assertInRange(t, "discharged energy", charged-f.getTrueCharge(), share-step, share+step+400)
			status := f.getStatus()
			assertInRange(t, "Charge", status.Charge, status.RestLevel-step-200, status.RestLevel)
			assertEqual(t, "Held", status.Held, testFloor)
		})
	}
}

func TestInverterChargesUntilItIsFull(t *testing.T) {
	f := newInexactFixture(t, testCapacity-7_500, -2)
	f.runUntilRest(t, testFloor, -testPower)
	assertInRange(t, "true charge", f.getTrueCharge(), testCapacity-60, testCapacity)
}

func TestInverterHoldsAFloorOfNinetyEightPercent(t *testing.T) {
	const floor = testCapacity * 98 / 100
	f := newInexactFixture(t, floor, -2)
	f.runUntilRest(t, floor, 0)
	assertEqual(t, "Held", f.getStatus().Held, floor)
}

// noisyDevice adds offset to the measured charge.
type noisyDevice struct {
	device.Device
	offset units.WattHours
}

func (d *noisyDevice) ReadSample() (device.Sample, error) {
	sample, err := d.Device.ReadSample()
	sample.Charge += d.offset
	return sample, err
}

func TestNoisyChargeStartsNoDischargeAtTheRestLevel(t *testing.T) {
	f := newInexactFixture(t, testFloor+15_000, -2)
	f.runUntilRest(t, testFloor, testPower)
	noisy := &noisyDevice{Device: f.driver}
	f.site.controller.regulator.device = noisy
	for step := range units.WattHours(120) {
		noisy.offset = 1_200 * (step/4%2*2 - 1)
		status := f.grantEnvelope(f.createEnvelope(testFloor, testPower))
		assertInRange(t, "Charge", status.Charge, 0, status.RestLevel)
		f.advanceTime(time.Second)
		assertInRange(t, "true power", f.getTruePower(), -testPower, 0)
	}
	noisy.offset = 0
	f.renewLease(testFloor, -testPower, 30*time.Second)
	f.renewLease(testFloor, testPower, 5*time.Second)
	assertEqual(t, "true power after a purchase", f.getTruePower(), testPower)
}

func TestCoarseChargeDoesNotInterruptTheLastStep(t *testing.T) {
	f := newInexactFixture(t, 2*testFloor, 0)
	f.renewLease(testFloor, 0, 5*time.Second)
	charge := f.getStatus().Charge
	floor := charge + 100 - 2*f.site.controller.regulator.guardBand
	f.renewLease(charge, 0, 5*time.Second) // This starts a fast recharge.
	for range 100 {
		f.grantEnvelope(f.createEnvelope(floor, 0))
		for range 2 {
			f.advanceTime(100 * time.Millisecond)
			assertEqual(t, "Charge", f.getStatus().Charge, charge)
			assertInRange(t, "true power", f.getTruePower(), -f.driver.GetNameplate().RatedPower, -testPower)
		}
	}
}

func TestRestartWithoutContactReplacesOnlyALostStep(t *testing.T) {
	f := newInexactFixture(t, 2*testFloor+50, 0)
	noisy := &noisyDevice{Device: f.driver, offset: -6_000}
	f.advanceTime(4 * time.Second)
	before := f.getTrueCharge()
	f.site.controller.regulator.device = noisy
	for f.getTruePower() == 0 {
		f.advanceTime(100 * time.Millisecond)
	}
	noisy.offset = 0
	f.advanceTime(15 * time.Second)
	assertInRange(t, "charged energy", f.getTrueCharge()-before, 1, 400)
}

func TestKnownIssueSaggingChargeEndsADischargeEarly(t *testing.T) {
	f := newInexactFixture(t, testFloor+20_000, -2)
	noisy := &noisyDevice{Device: f.driver}
	f.site.controller.regulator.device = noisy
	for range 200 {
		noisy.offset = -4_800 * units.WattHours(f.getTruePower()) / units.WattHours(testPower)
		f.grantEnvelope(f.createEnvelope(testFloor, testPower))
		f.advanceTime(time.Second)
	}
	expectedfailure.Run(t, "true charge", func(t require.TestingT) {
		require.Less(t, f.getTrueCharge(), f.site.controller.regulator.restLevel+1_000, "true charge")
	})
}
