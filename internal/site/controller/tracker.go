package controller

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// Each of these divisors is the ratio of rated power to the power that it names.
const (
	toleranceDivisor = 500
	maxTrimDivisor   = 10
	// Below this power a shortfall shows no limit, because an inverter may ignore small setpoints.
	limitEvidenceDivisor = 10
	// A command at an observed limit exceeds it by this power, which shows when the limit ends.
	limitProbeDivisor = 32
	// A deviation above this power that no trim removes is a fault.
	faultDivisor = 20
)

const (
	// relativeToleranceDivisor is the ratio of the expected power to its tolerance, where that is the larger one.
	relativeToleranceDivisor = 200
	// maxCappedTrimDivisor is the ratio of the expected power to the highest trim that is accepted without a trial.
	maxCappedTrimDivisor = 8
	// limitDuration is the time for which an observed limit outlasts its evidence.
	limitDuration = 5 * time.Minute
	// uncontrolledDuration is the same for wire.FaultUncontrolled.
	uncontrolledDuration = 30 * time.Second
	// maxStartDuration is the time for which a device that states that it is starting may deliver nothing.
	maxStartDuration = 2 * time.Minute
	// signEvidenceDelay is the time from the end of a command until power in its direction can prove an opposite sign.
	signEvidenceDelay = 25 * time.Second
)

// response is what a device was observed to do in one direction. Its powers are magnitudes.
type response struct {
	// trim is added to a command of at least trimmedPower, and in proportion to a smaller one. It therefore
	// overcorrects neither an offset nor a gain error.
	trim, trimmedPower units.Watts
	// limit is the highest power that the device delivers. It applies before limitEnd.
	limit    units.Watts
	limitEnd units.Instant
	// probeEnd extends a successful recovery probe until a setpoint can follow. At zero power the device may return to
	// standby, and need its whole time to start again.
	probeEnd units.Instant
	// commandEnd is the end of the newest command in this direction, or zero.
	commandEnd units.Instant
}

// deviation is a run of samples on one side of the expected power, without progress toward it.
type deviation struct {
	start observation[units.Watts]
	// least is the difference, expected less measured, that was nearest to zero.
	least units.Watts
}

// powerTracker makes a device deliver the power that the center counts on. It acts only on a deviation that has
// stopped shrinking, so a ramp or a delay cannot make it oscillate. It corrects a small deviation with a trim, and
// reports any other shortfall as a limit.
type powerTracker struct {
	rated units.Watts
	// stallTime is the duration from which a deviation is lasting.
	stallTime time.Duration
	// updateInterval extends stallTime while the samples repeat previousPower, and may be one old measurement.
	updateInterval    time.Duration
	previousPower     units.Watts
	discharge, charge response
	deviation         deviation
	wasStarting       bool
	// hasStatedStart is true once the device has shown that it has a standby state.
	hasStatedStart bool
	// startDuration is the time under any nonzero command since the device began to state that it is starting.
	startDuration time.Duration
	sampledAt     units.Instant
	// trialTrim is the last change of a trim, until the power responds to it.
	trialTrim units.Watts
	// changedAt is the time of the last change of the command.
	changedAt units.Instant
	// isSettling is true from a change of the command until the power has followed it or has stalled.
	isSettling      bool
	uncontrolledEnd units.Instant
	hasOppositeSign bool
	// isCapped is true while an allowance keeps a higher trim from raising the command.
	isCapped bool
	// hasAllowance is true while the site is under a limit.
	hasAllowance bool
}

func newPowerTracker(nameplate device.Nameplate) powerTracker {
	return powerTracker{
		rated: nameplate.RatedPower, stallTime: confirmationTime + nameplate.ResponseDelay,
		updateInterval: nameplate.PowerUpdateInterval,
	}
}

func getSign(power units.Watts) units.Watts { return units.Watts(cmp.Compare(power, 0)) }

func (t *powerTracker) getResponse(power units.Watts) *response {
	if power < 0 {
		return &t.charge
	}
	return &t.discharge
}

func (t *powerTracker) getTolerance(power units.Watts) units.Watts {
	return max(t.rated/toleranceDivisor, power.Abs()/relativeToleranceDivisor)
}

func (t *powerTracker) isAtLimit(now units.Instant, power units.Watts) bool {
	observed := t.getResponse(power)
	return power != 0 && now < observed.limitEnd && power.Abs() >= observed.limit-t.getTolerance(power)
}

// getDeliverable returns the power that the device delivers under commands within limits.
func (t *powerTracker) getDeliverable(now units.Instant, limits lease.PowerRange) lease.PowerRange {
	reduceLimit := func(limit units.Watts, observed response) units.Watts {
		limit = max(limit-max(observed.trim, 0), 0)
		if now < observed.limitEnd {
			return min(limit, observed.limit)
		}
		return limit
	}
	return lease.PowerRange{Min: -reduceLimit(-limits.Min, t.charge), Max: reduceLimit(limits.Max, t.discharge)}
}

// subtractTrims returns the range of the powers whose commands, with a positive trim, are within commands.
func (t *powerTracker) subtractTrims(commands lease.PowerRange) lease.PowerRange {
	subtractTrim := func(command units.Watts, observed response) units.Watts {
		if observed.trim <= 0 {
			return command
		}
		trimmedCommand := observed.trimmedPower + observed.trim
		return command - observed.trim*min(command, trimmedCommand)/trimmedCommand
	}
	return lease.PowerRange{Min: -subtractTrim(-commands.Min, t.charge), Max: subtractTrim(commands.Max, t.discharge)}
}

// correctOvershoot lowers the trim to the excess of measured over commanded, which has the same sign or is zero. An
// excess that no trim can remove is left to correctDeviation.
func (t *powerTracker) correctOvershoot(now units.Instant, commanded, measured units.Watts) {
	observed, magnitude := t.getResponse(measured), commanded.Abs()
	trim := magnitude - measured.Abs()
	switch {
	case trim >= min(observed.getTrim(magnitude), 0):
	case -trim <= min(t.rated/maxTrimDivisor, magnitude/2):
		observed.trim, observed.trimmedPower = trim, magnitude
		t.resetDeviation()
	case t.isGainTrim(trim, measured): // It is a trial, because something else may be setting the power.
		t.trialTrim = trim - observed.trim
		observed.trim, observed.trimmedPower = trim, measured.Abs()
		t.deviation = deviation{observation[units.Watts]{measured, now}, commanded - measured}
	}
}

// isGainTrim reports whether trim keeps a device with a gain of up to 2 at power. It may exceed the ordinary bound,
// because the device would otherwise exceed its allowance again at each end of wire.FaultUncontrolled (G2).
func (t *powerTracker) isGainTrim(trim, power units.Watts) bool {
	return t.hasAllowance && trim < 0 && -trim <= power.Abs()/2
}

// computeCommand returns the command under which the device delivers power.
func (t *powerTracker) computeCommand(now units.Instant, power units.Watts) units.Watts {
	observed := t.getResponse(power)
	trim := observed.getTrim(power.Abs())
	if t.isAtLimit(now, power) {
		trim += t.rated / limitProbeDivisor
	}
	return power + getSign(power)*trim
}

// getRecoveryProbes returns a small power for each direction whose observed limit is zero, or just was.
func (t *powerTracker) getRecoveryProbes(now units.Instant) (probes lease.PowerRange) {
	if t.charge.isBlocked(now) || now < t.charge.probeEnd {
		probes.Min = -t.rated / limitProbeDivisor
	}
	if t.discharge.isBlocked(now) || now < t.discharge.probeEnd {
		probes.Max = t.rated / limitProbeDivisor
	}
	return probes
}

func (r *response) isBlocked(now units.Instant) bool { return now < r.limitEnd && r.limit == 0 }

// recordCommand notes a command that may be in effect.
func (t *powerTracker) recordCommand(command device.Command) {
	if command.Power != 0 {
		t.getResponse(command.Power).commandEnd = command.IssuedAt.Add(min(command.Timeout, CommandTimeout))
	}
}

// recordUncommandedPower notes that the device may have run in the direction of power without a known command.
func (t *powerTracker) recordUncommandedPower(now units.Instant, power units.Watts) {
	if observed := t.getResponse(power); !lease.IsAtRest(power, t.rated) {
		observed.commandEnd = max(observed.commandEnd, now)
	}
}

func (r *response) getTrim(magnitude units.Watts) units.Watts {
	if magnitude >= r.trimmedPower {
		return r.trim
	}
	return r.trim * magnitude / r.trimmedPower
}

// resetDeviation discards the present deviation, because the command in effect is unknown.
func (t *powerTracker) resetDeviation() {
	t.deviation, t.trialTrim, t.isSettling = deviation{}, 0, false
}

// addSample compares the measured power with the one that the command in effect should deliver.
func (t *powerTracker) addSample(now units.Instant, measured, expected units.Watts, isStarting bool) {
	switch {
	case !isStarting || measured.Abs() > t.rated/faultDivisor:
		t.startDuration = 0
	case expected != 0:
		t.startDuration += min(now.Sub(t.sampledAt), lease.ReportInterval)
	}
	t.sampledAt = now
	timeout := t.getStallTimeout(now, measured, expected, isStarting)
	if t.wasStarting && !isStarting {
		t.deviation = deviation{} // The power follows only from now on.
	}
	t.previousPower, t.wasStarting, t.hasStatedStart = measured, isStarting, t.hasStatedStart || isStarting
	if observed := t.getResponse(measured); observed.isBlocked(now) && measured.Abs() > t.rated/limitProbeDivisor/2 {
		observed.limitEnd = 0
		if t.hasStatedStart {
			observed.probeEnd = now.Add(maxDispatchDelay)
		}
	}
	if observed := t.getResponse(expected); t.isAtLimit(now, expected) {
		observed.limitEnd = now.Add(limitDuration)
		delivered := measured * getSign(expected)
		if delivered > observed.limit+t.rated/limitProbeDivisor/2 {
			observed.limitEnd = 0
		}
		observed.limit = max(observed.limit, delivered)
	}
	difference, tolerance := expected-measured, t.getTolerance(expected)
	side, restarted := getSign(difference), deviation{observation[units.Watts]{measured, now}, difference}
	switch run := &t.deviation; {
	case difference.Abs() <= tolerance:
		t.resetDeviation()
	case side != getSign(run.least) || side*(measured-run.start.value) > tolerance:
		t.deviation, t.trialTrim = restarted, 0
	default:
		run.least = side * min(difference.Abs(), run.least.Abs())
		if now.Sub(run.start.time) >= timeout {
			t.correctDeviation(now, side*max(side*measured, side*run.start.value), expected)
			t.deviation, t.isSettling = restarted, false
		}
	}
}

// getStallTimeout returns the duration from which the sample shows a lasting deviation.
func (t *powerTracker) getStallTimeout(
	now units.Instant, measured, expected units.Watts, isStarting bool,
) time.Duration {
	switch {
	case t.provesOppositeSign(now, measured, expected):
		return t.stallTime
	case isStarting && measured.Abs() <= t.rated/faultDivisor && t.startDuration < maxStartDuration:
		return maxStartDuration
	case measured == t.previousPower:
		return t.stallTime + t.updateInterval
	}
	return t.stallTime
}

func (t *powerTracker) isOpposite(measured, expected units.Watts) bool {
	return (expected-measured).Abs() > t.rated/faultDivisor && (measured+expected).Abs() <= expected.Abs()/2
}

// provesOppositeSign is false if measured may be an old measurement from before a reversal of the command.
func (t *powerTracker) provesOppositeSign(now units.Instant, measured, expected units.Watts) bool {
	commandEnd := t.getResponse(measured).commandEnd
	return t.isOpposite(measured, expected) && (commandEnd == 0 || now.Sub(commandEnd) >= signEvidenceDelay)
}

// correctDeviation acts on a lasting deviation.
func (t *powerTracker) correctDeviation(now units.Instant, measured, expected units.Watts) {
	observed, direction, difference := t.getResponse(expected), getSign(expected), t.deviation.least
	shortfall, failedTrim := direction*difference, t.trialTrim
	// No trial can raise a capped command. Its trim lowers the expected power instead, through subtractTrims.
	isCapped, maxTrim := t.isCapped && shortfall > 0, expected.Abs()
	if isCapped {
		failedTrim, maxTrim = 0, maxTrim/maxCappedTrimDivisor
	}
	observed.trim -= failedTrim
	t.trialTrim = 0
	trim, step := observed.getTrim(expected.Abs()), shortfall
	if commanded, delivered := expected.Abs()+trim, direction*measured; t.hasAllowance && shortfall > 0 &&
		delivered > max(commanded, 0) {
		step = shortfall * commanded / delivered // The device's gain would take a whole step beyond the allowance.
	}
	trim += step
	isLarge := difference.Abs() > t.rated/faultDivisor
	switch {
	case expected != 0 && failedTrim == 0 &&
		(trim.Abs() <= min(t.rated/maxTrimDivisor, maxTrim) || t.isGainTrim(trim, expected)):
		observed.trim, observed.trimmedPower, t.trialTrim = trim, expected.Abs(), step
	case isLarge && t.provesOppositeSign(now, measured, expected):
		t.hasOppositeSign = true // A recharge would empty the battery, so this lasts until a restart.
	case isLarge && t.isOpposite(measured, expected):
		t.uncontrolledEnd = now.Add(uncontrolledDuration)
	case shortfall > 0 && (measured+difference).Abs() >= t.rated/limitEvidenceDivisor:
		observed.limit, observed.limitEnd = direction*measured, now.Add(limitDuration)
		if observed.limit <= t.getTolerance(0) {
			observed.limit = 0
		}
	case shortfall <= 0 && isLarge:
		t.uncontrolledEnd = now.Add(uncontrolledDuration)
	}
}

// getFaults reports no limit of the charge power, because a healthy battery tapers its charge.
func (t *powerTracker) getFaults(now units.Instant) (faults wire.Faults) {
	if t.hasOppositeSign {
		faults |= wire.FaultOppositeSign
	}
	if now < t.uncontrolledEnd {
		faults |= wire.FaultUncontrolled
	}
	if now < t.discharge.limitEnd {
		faults |= wire.FaultShortfall
	}
	return faults
}
