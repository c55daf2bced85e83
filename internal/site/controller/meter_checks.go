package controller

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// meterProbeDivisor is the ratio of rated power to the change of power that tests a repeated reading.
	meterProbeDivisor = 100
	// responseStepDivisor is the ratio of rated power to the smallest step that a varying reading must show.
	responseStepDivisor = 20
	// maxMissedStepRatio is the multiple of that step which is a fault. A change of the load can cancel a smaller one.
	maxMissedStepRatio = 3
	// responseFaultDuration is the time after which a meter that has shown no step is used again. It is long, because
	// a wrong meter then drives the battery until it is found again. A good one ends its fault by showing the stop.
	responseFaultDuration = 24 * time.Hour
)

// repetitionCheck finds a meter that repeats one value although the battery's power has changed.
type repetitionCheck struct {
	meterDelay time.Duration
	probePower units.Watts
	// reading is the grid import, and the time of its first sample. powers holds the battery powers that explain it.
	reading observation[units.Watts]
	powers  lease.PowerRange
	// unansweredSince is the start of the present run of samples with a power outside powers, or zero.
	unansweredSince units.Instant
	// isProbing and isStuck last until the reading changes. A constant load looks like a stuck meter until the
	// battery's power changes, so isProbing asks for such a change.
	isProbing, isStuck bool
}

func (c *repetitionCheck) restartCheck(now units.Instant, grid units.Watts, powers lease.PowerRange) {
	c.reading, c.powers = observation[units.Watts]{grid, now}, powers
	c.unansweredSince, c.isProbing, c.isStuck = 0, false, false
}

// addReading takes the grid import, the battery's present power and the range of its recent powers.
func (c *repetitionCheck) addReading(now units.Instant, grid, power units.Watts, powers lease.PowerRange) {
	if grid != c.reading.value {
		c.restartCheck(now, grid, powers)
	}
	isUnanswered := (power - c.powers.Clamp(power)).Abs() >= c.probePower/2
	c.unansweredSince = updateRunStart(c.unansweredSince, now, isUnanswered)
	switch {
	case isUnanswered:
		c.isStuck = c.isStuck || now.Sub(c.unansweredSince) >= c.meterDelay
	case !c.isProbing && now.Sub(c.reading.time) >= c.meterDelay:
		c.powers, c.isProbing = createPointRange(power), true
	}
}

// responseCheck finds a meter whose readings vary but do not follow the battery, such as a production meter or one
// with the wrong sign. Under a meter limit such a meter makes the battery's power grow step by step.
type responseCheck struct {
	meterDelay time.Duration
	minStep    units.Watts
	// baseline is the range of the battery's power before a step.
	baseline observation[lease.PowerRange]
	// grid is the range of the readings since baseline, and gridFall and gridRise are their largest changes.
	grid               lease.PowerRange
	gridFall, gridRise units.Watts
	faultEnd           units.Instant
	trial              responseTrial
}

func (c *responseCheck) restartCheck(now units.Instant, grid units.Watts, powers lease.PowerRange) {
	c.baseline = observation[lease.PowerRange]{powers, now}
	c.grid, c.gridFall, c.gridRise = createPointRange(grid), 0, 0
}

// addReading takes the grid import and the range of the battery's recent powers.
func (c *responseCheck) addReading(now units.Instant, grid units.Watts, powers lease.PowerRange) {
	c.grid = extendRange(c.grid, grid)
	c.gridFall, c.gridRise = max(c.gridFall, c.grid.Max-grid), max(c.gridRise, grid-c.grid.Min)
	if c.trial.isRunning() {
		if c.trial.addReading(now, grid, powers) {
			c.faultEnd = now.Add(responseFaultDuration)
			c.restartCheck(now, grid, powers) // A good meter then shows the whole stop.
		}
		return
	}
	c.judgeStep(now, grid, powers)
	if now >= c.faultEnd && c.trial.startIfDue(now, grid, powers) {
		c.restartCheck(now, grid, powers)
	}
}

// judgeStep judges a step once every recent power is beyond it. The reading must have shown half of it.
func (c *responseCheck) judgeStep(now units.Instant, grid units.Watts, powers lease.PowerRange) {
	before := c.baseline.value
	// magnitude is the power in the step's direction. A fault needs enough of it for the stop to be judged as a step.
	step, response, magnitude := powers.Min-before.Max, c.gridFall, powers.Min
	shownPower := before.Max + 2*response
	if fall := before.Min - powers.Max; fall > step {
		step, response, magnitude = fall, c.gridRise, -powers.Max
		shownPower = before.Min - 2*response
	}
	switch width := powers.Max - powers.Min; {
	case step < c.minStep:
		// A new baseline excludes slow changes of the load. It must not span a step, which would then go unjudged.
		isOld := now.Sub(c.baseline.time) > 2*c.meterDelay
		if width >= before.Max-before.Min && (!isOld || width >= c.minStep) {
			return
		}
	case response >= step/2:
		c.faultEnd, c.trial.provenPower = 0, powers.Clamp(shownPower)
	case magnitude > 0 && min(step, magnitude) < maxMissedStepRatio*c.minStep:
		return
	case magnitude > 0 && !c.trial.isDriven:
		c.faultEnd = now.Add(responseFaultDuration)
	}
	c.restartCheck(now, grid, powers)
}
