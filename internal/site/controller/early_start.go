package controller

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// An inverter with a device.Nameplate.StartDelay lowers its power at once, and raises it only after that delay. So the
// controller commands each rise of its timetable that much earlier. Every limit binds that command like any other.

// riseSampleMargin is the time before and after the start of a rise at which the site reports, so that the center can
// date it.
const riseSampleMargin = 10 * time.Millisecond

// getCommandGoal is getGoal with the setpoint that applies when a rise that is commanded now would start. It anticipates
// no fall and no reversal, which would end the present power early. A fall that is due precedes the next rise, which would
// otherwise continue the previous power.
func (c *controller) getCommandGoal(now units.Instant) goal {
	target, delay := c.getGoal(now), c.regulator.getRiseDelay(now)
	if delay == 0 || units.LimitAmount(c.steppedSetpoint, target.setpoint) != c.steppedSetpoint {
		return target
	}
	for _, change := range c.getCertainSetpoints(now).Changes {
		if change.Offset > delay || units.LimitAmount(target.setpoint, change.Power) != target.setpoint {
			break
		}
		target.setpoint = change.Power
	}
	return target
}

// getCertainSetpoints returns the setpoints from now until the lease ends or a pending lapse begins. A confirmation
// usually cancels that lapse, whose rise would undo the fall of its envelope.
func (c *controller) getCertainSetpoints(now units.Instant) lease.Timetable {
	setpoints, end := c.timetable.getSetpoints(now), c.leaseEnd
	if now < c.timetable.lapseAt {
		end = min(end, c.timetable.lapseAt)
	}
	isUncertain := func(change lease.PowerChange) bool { return change.Offset >= end.Sub(now) }
	if index := slices.IndexFunc(setpoints.Changes, isUncertain); index >= 0 {
		setpoints.Changes = setpoints.Changes[:index]
	}
	return setpoints
}

// getEarlyStart returns the time from the newest step until the next rise is due for its command, or lease.Never.
func (c *controller) getEarlyStart() time.Duration {
	delay := c.regulator.nameplate.StartDelay
	if delay == 0 {
		return lease.Never
	}
	setpoints := c.getCertainSetpoints(c.regulator.sampledAt.Instant)
	previous := setpoints.Initial
	for _, change := range setpoints.Changes {
		if change.Offset > delay && units.LimitAmount(previous, change.Power) == previous {
			return change.Offset - delay
		}
		previous = change.Power
	}
	return lease.Never
}

// getRiseDelay returns the time from now until a rise would start. One that is under way takes the newest command.
func (r *regulator) getRiseDelay(now units.Instant) time.Duration {
	if r.riseAt != 0 && now < r.riseAt.Add(riseSampleMargin) {
		return max(r.riseAt.Sub(now), 0)
	}
	return r.nameplate.StartDelay
}

// recordRise updates riseAt for a new command, which replaces one for the power previous.
func (r *regulator) recordRise(previous units.Watts) {
	switch power, now := r.command.Power, r.command.IssuedAt; {
	case r.nameplate.StartDelay == 0 || units.LimitAmount(power, r.power) == power:
		r.riseAt = 0
	case now >= r.riseAt || getSign(power) != getSign(previous):
		r.riseAt = now.Add(r.nameplate.StartDelay)
	}
}

// getSettlingSampleTime returns the time of the next sample while the power has yet to follow its command.
func (r *regulator) getSettlingSampleTime() units.Instant {
	for _, at := range [...]units.Instant{r.riseAt.Add(-riseSampleMargin), r.riseAt.Add(riseSampleMargin)} {
		if r.riseAt != 0 && at > r.sampledAt.Instant {
			return at
		}
	}
	return r.sampledAt.Instant.Add(settlingInterval)
}
