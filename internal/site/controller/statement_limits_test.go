package controller

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

func TestStatementHoldsTheEndOfCharging(t *testing.T) {
	for name, c := range map[string]struct {
		charge units.WattHours
		demand lease.MeterLimit
	}{
		"at the floor, with a demand limit": {testFloor - 500, lease.MeterLimit{IsSet: true, Power: testPower}},
		"when the battery is full":          {testCapacity - 1200, lease.MeterLimit{}},
	} {
		t.Run(name, func(t *testing.T) {
			// The capacity is small beside the power, so that a short time is more than the deadband.
			f := newFixtureWithBattery(t, siteconfig.Battery{
				Capacity: testCapacity, RatedPower: 4 * testPower, InitialCharge: c.charge, Load: testPower,
			})
			envelope := f.createEnvelope(testFloor, -4*testPower)
			envelope.Meter.Demand = c.demand
			status := f.grantEnvelope(envelope)
			f.site.HandleDisconnect()
			for range 400 {
				const timeTolerance = 20 * time.Millisecond
				f.advanceTime(50 * time.Millisecond)
				offset, stated := f.now.Sub(status.SampledAt), &status.Statement.Power
				if stated.GetNextChange(offset-timeTolerance) > offset+timeTolerance {
					assertEqual(t, "true power", f.getTruePower(), stated.GetPower(offset))
				}
			}
		})
	}
}
