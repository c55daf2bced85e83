package controller

import (
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/units"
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
