package sunspec

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

const (
	// testPowerFraction, of rated power, is above an inverter's idle consumption, and harmless if it never ends.
	testPowerFraction = 0.02
	testTimeout       = 2 * time.Second
	// testDuration adds to testTimeout the request, the timer's resolution and the age of the measurement.
	testDuration = 5 * time.Second
	// maxTestDuration applies once WSet has reverted, because W may repeat a value from before that.
	maxTestDuration = testTimeout + responseDelay + maxUpdateInterval
	// maxIdleConsumptionRatio is the multiple of the test's power that an idle inverter may take from the grid.
	maxIdleConsumptionRatio = 3
	// retestDelay is the time from a failed test to the next.
	retestDelay = 5 * time.Minute
)

// timerTest proves with a small charge that the reversion timer stops the inverter. Until then the inverter gets no
// other power, because only that timer keeps the floor when the controller dies (S2).
type timerTest struct {
	// power is negative.
	power units.Watts
	// fault is zero once the test has passed.
	fault wire.Faults
	// startedAt is zero while no test runs. A failed test is repeated from retestAt.
	startedAt, retestAt units.Instant
	// wasIdle and wasAtRest describe the last sample before the test, and hasFollowed any sample during it.
	wasIdle, wasAtRest, hasFollowed bool
}

func newTimerTest(r ratings) timerTest {
	power := max(r.ratedPower*testPowerFraction, 4*r.powerResolution)
	return timerTest{power: -units.Watts(power), fault: wire.FaultTimerUntested}
}

func (t *timerTest) isRunning() bool { return t.startedAt != 0 }

func (t *timerTest) isNear(measured, expected units.Watts) bool {
	return (measured - expected).Abs() <= t.power.Abs()/2
}

// isAtRest admits an inverter's own consumption, and no discharge.
func (t *timerTest) isAtRest(measured units.Watts) bool {
	return maxIdleConsumptionRatio*t.power <= measured && measured <= t.power.Abs()/2
}

// continueTimerTest replaces a command to an inverter that has not passed the test.
func (d *Driver) continueTimerTest() error {
	test := &d.timerTest
	switch {
	case test.isRunning():
		return nil // A write would restart the timer.
	case d.condition.preventsSetpoints(), d.now() < test.retestAt, test.fault == wire.FaultOppositeSign,
		!test.wasAtRest:
		return d.writeControls(0, d.selectIdleTimeout())
	}
	if err := d.writePower(test.power, func() time.Duration { return testTimeout }); err != nil {
		return err
	}
	test.startedAt, test.hasFollowed = d.now(), false
	return nil
}

// observeTimerTest judges a running test. A full battery takes no charge, and not every device shows reversion in
// WSet, so either kind of evidence passes. Power that continues fails the test, whatever WSet shows.
func (d *Driver) observeTimerTest(sample device.Sample) {
	test := &d.timerTest
	hasPower := sample.Faults&wire.FaultPowerUnknown == 0
	isIdle, isFollowing := test.isNear(sample.Power, 0), test.isNear(sample.Power, test.power)
	if !test.isRunning() {
		test.wasIdle, test.wasAtRest = isIdle, hasPower && test.isAtRest(sample.Power)
		return
	}
	setpoint, hasSetpoint := d.blocks[modelControls].getValue(pointSetpoint)
	enable, _ := d.blocks[modelControls].getValue(pointEnable)
	hasReverted := hasSetpoint && setpoint == 0
	elapsed := sample.MeasuredAt.Sub(test.startedAt)
	test.hasFollowed = test.hasFollowed || isFollowing
	hasStopped := isIdle || test.isAtRest(sample.Power) && !isFollowing && elapsed >= testDuration
	minDuration := testTimeout
	if enable != valueEnabled {
		minDuration = maxTestDuration // The inverter has returned to its own mode, whose power W may show late.
	}
	switch {
	case d.condition.preventsSetpoints() || !hasPower || elapsed > 2*testDuration:
		// The power may have ended for another reason, or late, so the test starts again.
		test.wasAtRest = false
	case test.wasIdle && test.isNear(sample.Power, -test.power):
		test.fault = wire.FaultOppositeSign
		d.logger.Error("inverter has the opposite sign convention", "setpoint_w", test.power, "power_w", sample.Power)
	case elapsed >= minDuration && hasStopped && (hasReverted || test.hasFollowed && isIdle):
		test.fault = 0
		d.logger.Info("reversion timer passed its test")
	case elapsed >= maxTestDuration, elapsed >= testDuration && !hasReverted && enable == valueEnabled:
		test.fault, test.retestAt = wire.FaultTimerFailed, sample.MeasuredAt.Add(retestDelay)
		d.logger.Error("reversion timer does not stop the inverter",
			"timeout", testTimeout, "elapsed", elapsed, "setpoint_w", setpoint, "power_w", sample.Power)
	default:
		return
	}
	test.startedAt = 0
}
