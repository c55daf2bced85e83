package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Two sites never change their power at quite the same time. So the start or end of a recharge that would take its
// scope out of tolerance becomes a ramp of setpoints, for which the other sites make up step by step.
const (
	// rampLeadTime lets the envelopes of a ramp arrive before its first step, also after a lost packet.
	rampLeadTime = 350 * time.Millisecond
	// rampStepInterval exceeds the usual error between two sites' timetables.
	rampStepInterval = 30 * time.Millisecond
	// A client waits for the ramp of a raise, and nobody for that at the end of a recharge.
	maxRampStepCount = 20
	maxEndStepCount  = 50
	// maxStepRatio is the factor by which the steps of a ramp with that many may exceed Tolerance.GetStep.
	maxStepRatio = 2
	// maxShrinkRatio is the factor by which the tolerance may fall before a ramp needs smaller steps.
	maxShrinkRatio = 1.25
	// increaseHoldTime is the time after the last step of a ramp in which its raise is saved.
	increaseHoldTime = 500 * time.Millisecond
)

// ramp fixes the power of a responsive site from start on. It is removed at end. Both are offsets of timetable.
type ramp struct {
	start, end time.Duration
	timetable  lease.Timetable
	// tolerance is the one for which the steps were sized.
	tolerance dispatch.Tolerance
}

// getLastStep returns the offset of the ramp's last step, or 0 if it has none.
func (r ramp) getLastStep() time.Duration {
	if changes := r.timetable.Changes; len(changes) > 0 {
		return changes[len(changes)-1].Offset
	}
	return 0
}

// delayedRequest is a raise of reserves that waits for the ramps of its sites.
type delayedRequest struct {
	request fleet.Request
	dueAt   units.Instant
}

// newRampTimetable returns stepCount equal steps from one power to another. The first is at the offset firstStep.
func newRampTimetable(from, to units.Watts, firstStep time.Duration, stepCount int) lease.Timetable {
	timetable := lease.Timetable{Initial: from}
	for step := range stepCount {
		power := from + (to-from)*units.Watts(step+1)/units.Watts(stepCount)
		timetable.SetPowerFrom(firstStep+time.Duration(step)*rampStepInterval, power)
	}
	return timetable
}

// findRampTarget returns the present target that makes up for a change in the zone of scope, or nil.
func (s *dispatchState) findRampTarget(scope int) *dispatch.Target {
	return dispatch.FindSteeringTarget(s.intervals[0].Targets, scope)
}

// getTolerance returns the tolerance of the result of findRampTarget, or 0 without one.
func (s *dispatchState) getTolerance(scope int) dispatch.Tolerance {
	target := s.findRampTarget(scope)
	if target == nil {
		return 0
	}
	return dispatch.ComputeTolerance(target.Power, s.sumRatedPower(target.Region))
}

// countRampSteps returns the number of steps for a change of power in scope, or 0 if that needs no ramp.
// It is also 0 for a change that no ramp keeps within tolerance, because a single step then has the shortest error.
func (s *dispatchState) countRampSteps(scope int, change, maxStepCount units.Watts) int {
	target := s.findRampTarget(scope)
	if target == nil {
		return 0
	}
	if change > 0 && s.sumCountedPower(target.Region, s.getNow())+change <= target.Power {
		return 0 // The scope lacks that power, so a ramp would only go on charging against its target (D1).
	}
	step := s.getTolerance(scope).GetStep()
	if change.Abs() <= step || change.Abs() > maxStepRatio*step*maxStepCount {
		return 0
	}
	return int(min((change.Abs()+step-1)/step, maxStepCount))
}

// startRamp fixes the power of a site to timetable from the offset start until holdTime after the last step.
func (s *dispatchState) startRamp(index units.SiteIndex, start, holdTime time.Duration, timetable lease.Timetable) {
	started := ramp{start: start, timetable: timetable, tolerance: s.getTolerance(s.inputs[index].Region)}
	started.end = max(started.getLastStep(), start) + holdTime
	s.ramps[index] = started
	s.changed.add(index)
}

// resizeRamps replaces the steps that are too large for the tolerance of a new target. A client waits for a raise, so
// that ramp ends at once, while the scope is changing its power anyway. Any other gets more steps.
func (s *dispatchState) resizeRamps() {
	now := s.getNow()
	for index, active := range s.ramps {
		tolerance, next := s.getTolerance(s.inputs[index].Region), active.timetable.GetNextChange(now)
		if tolerance == 0 || maxShrinkRatio*float64(tolerance) >= float64(active.tolerance) || next == lease.Never {
			continue
		}
		rest, to := active.timetable.MoveOrigin(now), active.timetable.GetPower(lease.Never)
		if to < rest.Initial {
			s.startRamp(index, now, active.end-now, lease.Timetable{Initial: to})
			continue
		}
		stepCount := min(len(rest.Changes)*int(active.tolerance)/int(tolerance)+1, maxEndStepCount)
		s.startRamp(index, now, rampStepInterval, newRampTimetable(rest.Initial, to, next, stepCount))
	}
}

// getRechargePower returns the power at which a site recharges to its floor. No demand limit applies to it.
func (v *View) getRechargePower(index units.SiteIndex) units.Watts {
	power := -v.getChargePower(index)
	if limit, _ := v.getConnectionLimits(index); limit.IsSet {
		power = min(max(power, v.Records[index].Status.Load-limit.Power), 0)
	}
	return v.RestrictToAllowance(index, lease.PowerRange{Min: power}).Min
}

// mustRecharge reports whether a site would recharge at full power under the total floor.
func (v *View) mustRecharge(index units.SiteIndex, floor units.WattHours) bool {
	status := &v.Records[index].Status
	canCharge := status.CanDeliver() && status.Flags&wire.FlagChargeInvalid == 0
	return canCharge && v.State.Sites[index].GetStopKind() == lease.StopNone && status.Available.Max >= 0 &&
		max(status.Charge, status.RestLevel) < floor+status.MeasurementError
}

// delayLargeIncreases moves the queued requests that would start large recharges to delayed, and starts their ramps.
// It then returns the delayed requests that are due to the queue.
func (l *leader) delayLargeIncreases(view *View) {
	l.requests = slices.DeleteFunc(l.requests, func(request fleet.Request) bool {
		delay := l.startIncreaseRamps(view, &request)
		if delay > 0 {
			l.delayed = append(l.delayed, delayedRequest{request: request, dueAt: view.Now.Add(delay)})
		}
		return delay > 0
	})
	l.delayed = slices.DeleteFunc(l.delayed, func(delayed delayedRequest) bool {
		if view.Now >= delayed.dueAt {
			l.requests = append(l.requests, delayed.request)
		}
		return view.Now >= delayed.dueAt
	})
}

// projectRaisedFloors returns the total floors that request would set, or nil unless it is new and only raises.
func (l *leader) projectRaisedFloors(request *fleet.Request) fleet.SiteValues[units.WattHours] {
	if len(request.Change.SetReserves) == 0 || request.Evidence != nil || l.State.FindResult(&request.Change) != nil {
		return nil
	}
	totals, hasLowering := l.State.ProjectFloors(request.Change.SetReserves)
	if hasLowering {
		return nil
	}
	return totals
}

// startIncreaseRamps returns the time until the last step of the ramps that request needs, or 0 if it needs none.
func (l *leader) startIncreaseRamps(view *View, request *fleet.Request) time.Duration {
	state := &l.dispatch
	now := time.Duration(view.Time.UnixNano())
	start, lastStep := (now + rampLeadTime).Round(statedTimeStep), now
	var sites []units.SiteIndex
	var change units.Watts
	for _, raised := range l.projectRaisedFloors(request) {
		index := raised.Site
		if !state.isResponsive(index) || !view.mustRecharge(index, raised.Value) {
			continue
		}
		if active, exists := state.ramps[index]; exists { // A repeated request waits for the same ramp.
			lastStep = max(lastStep, active.getLastStep())
			continue
		}
		sites = append(sites, index)
		change += state.inputs[index].timetable.GetPower(start) - view.getRechargePower(index)
	}
	for _, index := range sites {
		input := &state.inputs[index]
		if stepCount := state.countRampSteps(input.Region, change, maxRampStepCount); stepCount > 0 {
			from, to := input.timetable.GetPower(start), view.getRechargePower(index)
			state.startRamp(index, start, increaseHoldTime, newRampTimetable(from, to, start, stepCount))
			lastStep = max(lastStep, state.ramps[index].getLastStep())
		}
	}
	return min(lastStep-now, rampLeadTime+maxRampStepCount*rampStepInterval)
}

// fixRechargeEnd fixes the power of a site whose recharge at power ends at the offset end, and is followed by
// nextPower. It returns the timetable from input.fixedFrom on.
func (s *dispatchState) fixRechargeEnd(
	index units.SiteIndex, end time.Duration, power, nextPower units.Watts,
) lease.Timetable {
	input, now := &s.inputs[index], s.getNow()
	stepCount := s.countRampSteps(input.Region, nextPower-power, maxEndStepCount)
	// During a call, the region may have a suspended discharge against which a ramp would go on charging.
	if stepCount == 0 || end-now < rampLeadTime || s.policy.hasCall {
		input.fixedFrom = end
		return lease.Timetable{Initial: nextPower}
	}
	// The setpoint continues the recharge for one interval, so that an error of the stated time has no effect.
	s.startRamp(index, now, rampStepInterval, newRampTimetable(power, nextPower, end+rampStepInterval, stepCount))
	input.fixedFrom, input.isRamping = now, true
	return s.ramps[index].timetable
}

// continueRecharges starts the ramps for the recharges that the queued requests, or commands, would end by lowering a
// floor, and lists the other such recharges in endingRecharges. It reports whether there are any of either kind. Their
// setpoints must be proposed together with those floors, and before them.
func (l *leader) continueRecharges(view *View, commands []*fleet.Command) (needsRound bool) {
	state := &l.dispatch
	if l.State.Calls.GetActive() != nil {
		return false
	}
	var sites []units.SiteIndex
	var change units.Watts
	var ending siteSet
	addSite := func(index units.SiteIndex, getFloor func() units.WattHours) {
		if !state.isResponsive(index) || state.inputs[index].isRamping {
			return
		}
		if state.inputs[index].forcedPower == 0 {
			if view.mustRecharge(index, getFloor()) { // A recharge that starts at the same time offsets one that ends.
				change += view.getRechargePower(index) - view.GetSetpoint(index)
			}
			return
		}
		status, power := &view.Records[index].Status, -state.inputs[index].forcedPower
		decrease := l.State.GetFloors(index).Total() - getFloor()
		if decrease > 0 && status.RestLevel-decrease <= status.Charge+power.For(rampLeadTime) {
			sites, change = append(sites, index), change+power
		}
		if decrease > 0 && status.RestLevel-decrease <= status.Charge {
			ending.add(index)
		}
	}
	for _, command := range commands {
		for _, share := range command.Shares {
			addSite(share.Site, func() units.WattHours {
				floors := l.State.GetFloors(share.Site)
				floors.Share = share.Value
				return floors.Total()
			})
		}
		for _, release := range command.ReleasedReserves {
			addSite(release.Site, func() units.WattHours {
				floors := l.State.GetFloors(release.Site)
				floors.ClientReserve -= release.Value
				return floors.Total()
			})
		}
	}
	for index := range l.requests {
		if request := &l.requests[index]; request.Evidence != nil && request.Evidence.Split == "" {
			totals, _ := l.State.ProjectFloors(request.Change.SetReserves)
			for _, total := range totals {
				if _, isContacted := slices.BinarySearch(request.Evidence.Contacted, total.Site); isContacted {
					addSite(total.Site, func() units.WattHours { return total.Value })
				}
			}
		}
	}
	now := time.Duration(view.Time.UnixMilli()) * time.Millisecond
	for _, index := range sites {
		input := &state.inputs[index]
		if stepCount := state.countRampSteps(input.Region, max(change, 0), maxEndStepCount); stepCount > 0 {
			firstStep := (now + rampLeadTime).Round(statedTimeStep)
			state.startRamp(index, now, rampStepInterval, newRampTimetable(input.forcedPower, 0, firstStep, stepCount))
			needsRound = true
		} else if ending.contains(index) {
			state.endingRecharges.add(index)
			state.changed.add(index)
			needsRound = true
		}
	}
	return needsRound
}
