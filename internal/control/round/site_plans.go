package round

import (
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// replanTimeout is the time for which a new leader without plans follows the saved setpoints.
	replanTimeout = 2 * time.Minute
	// loadMarginDivisor is the ratio of rated power to the change of load that limitLaterSteps tolerates.
	loadMarginDivisor = 50
)

// Step is one interval of a site's plan.
type Step struct {
	End   fleet.UnixMilli
	Plan  commercial.SavedPlan
	Offer dispatch.Offer
}

// SitePlan is the start of a site's plan. It is zero for a site without a tariff or prices.
type SitePlan struct {
	Steps                []Step
	ReserveCostPerKWhDay float64
	// PeakEnergy is the energy above the floor that the plan needs in order to hold its demand limits.
	PeakEnergy units.WattHours
	// Outlook is nil for a site without a reading.
	Outlook *capability.Outlook
	// IsPending is set for a site that has yet to be planned in this term. It keeps its saved plan.
	IsPending bool
}

// SitePlanUpdate holds the plans of all sites, by site index, after some have been computed again.
type SitePlanUpdate struct {
	Plans   []SitePlan
	Changed []units.SiteIndex
	// HasPending is set if any of Plans is pending, and IsLast if no further update follows soon.
	HasPending, IsLast bool
}

// sitePlanState is the leader's use of plans.
type sitePlanState struct {
	// bySite is nil until the first update of the term. isComplete is set while none of its plans is pending.
	bySite     []SitePlan
	isComplete bool
	// savedUntil is the end of replanTimeout.
	savedUntil units.Instant
	// steps holds, by site, the step behind the site's dispatch input.
	steps []Step
	// replaced holds the plans behind the statements of the sites that may not have acknowledged a newer one.
	replaced map[units.SiteIndex]replacedPlan
	// needsSplit is set when costs have changed since the active orders were last split.
	needsSplit bool
}

// replacedPlan is a site's saved plan at a version after which a round changed it.
type replacedPlan struct {
	plan    commercial.SavedPlan
	version lease.Version
}

// UpdateSitePlans replaces the plans if this replica still leads term. It takes ownership of update.Plans.
func (r *Engine) UpdateSitePlans(term uint64, update SitePlanUpdate) {
	if r.leader != nil && r.leader.term == term {
		state := &r.leader.sitePlans
		state.bySite, state.isComplete = update.Plans, !update.HasPending
		state.needsSplit = state.needsSplit || update.IsLast
		r.leader.dispatch.changed.addAll(update.Changed)
	}
}

// SetSitePlans is UpdateSitePlans with a new plan for every site.
func (r *Engine) SetSitePlans(term uint64, plans []SitePlan) {
	changed := make([]units.SiteIndex, len(r.State.Sites))
	for index := range changed {
		changed[index] = units.SiteIndex(index)
	}
	r.UpdateSitePlans(term, SitePlanUpdate{Plans: plans, Changed: changed, IsLast: true})
}

// startSitePlans begins a dispatch round, and reports whether any site can have a plan.
func (l *leader) startSitePlans() bool {
	state := &l.sitePlans
	if state.bySite == nil && len(l.State.Plans) == 0 {
		return false
	}
	if state.replaced == nil {
		state.replaced = map[units.SiteIndex]replacedPlan{}
	}
	state.steps = append(state.steps, make([]Step, len(l.State.Sites)-len(state.steps))...)
	return true
}

// getStep returns the present step of a site. Without a current plan the site keeps its demand limit and rests.
// hasEndedStep is set if it has removed an earlier step.
func (l *leader) getStep(view *View, index units.SiteIndex, now fleet.UnixMilli) (_ Step, hasEndedStep bool) {
	state := &l.sitePlans
	if l.State.Ledger.Rows[index].Service == escrow.OutOfService {
		return Step{}, false
	}
	isPending := state.bySite == nil || int(index) < len(state.bySite) && state.bySite[index].IsPending
	if !isPending && int(index) < len(state.bySite) {
		sitePlan := &state.bySite[index]
		if sitePlan.Steps == nil {
			return Step{}, false
		}
		for len(sitePlan.Steps) > 0 && sitePlan.Steps[0].End <= now {
			sitePlan.Steps, hasEndedStep = sitePlan.Steps[1:], true
		}
		if len(sitePlan.Steps) > 0 {
			return sitePlan.Steps[0], hasEndedStep
		}
	}
	plan := l.State.GetPlan(index)
	if !isPending || view.Now >= state.savedUntil {
		plan.Setpoint = 0
	}
	return Step{Plan: plan}, hasEndedStep
}

// commandHorizon is the time for which a battery must be able to hold a power to offer it: one command, with losses.
const commandHorizon = 5 * time.Second

// applySitePlan adds the plan of a responsive site to its description. endsAt is the end of its step if that is near.
func (l *leader) applySitePlan(
	view *View, index units.SiteIndex, now fleet.UnixMilli, site *dispatch.Site,
) (endsAt units.Instant, hasEndedStep bool) {
	step, status := &l.sitePlans.steps[index], &view.Records[index].Status
	*step, hasEndedStep = l.getStep(view, index, now)
	if remaining := (step.End - now).GetOffset(); remaining > 0 && remaining <= 2*sweepPeriod {
		endsAt = view.Now.Add(remaining)
	}
	if *step == (Step{}) {
		return endsAt, hasEndedStep
	}
	site.Preferred, site.Offer = step.Plan.Setpoint, &step.Offer
	if !step.Plan.Demand.IsSet || isHeldAtZero(status) {
		return endsAt, hasEndedStep
	}
	// The site reports its range under the limit that it holds now, which may be another or none.
	site.Available.Min = site.Available.Clamp(status.Load - step.Plan.Demand.Power)
	if status.Load-step.Plan.Demand.Power >= site.Available.Min {
		step.Offer.PeakHeadroom = max(site.Available.Min-view.estimateLowestPower(index), 0)
	}
	return endsAt, hasEndedStep
}

func isHeldAtZero(status *wire.Status) bool {
	return !status.CanDeliver() || status.Flags&wire.FlagChargeInvalid != 0 || status.Limit == wire.LimitOperatorStop
}

// estimateLowestPower returns the lowest power of a responsive site without its demand limit.
func (v *View) estimateLowestPower(index units.SiteIndex) units.Watts {
	status, rated := &v.Records[index].Status, v.getChargePower(index)
	chargeHeadroom := max(v.GetCapacity(index)-status.Charge, 0)
	lowest := max(-rated, -chargeHeadroom.Over(commandHorizon))
	// The running power may continue. Otherwise each acknowledgement would shrink the range and cause another entry.
	lowest = min(lowest, max(status.Power, -rated))
	if limit := v.State.Economics.GetImportLimit(index); limit.IsSet {
		lowest = max(lowest, status.Load-limit.Power)
	}
	return v.RestrictToAllowance(index, lease.PowerRange{Min: lowest, Max: max(lowest, 0)}).Min
}

// GetLowestPower returns the lowest power that a responsive site offers to an order.
// An order outranks the site's demand limit (D1).
func (v *View) GetLowestPower(index units.SiteIndex) units.Watts {
	status, limit := &v.Records[index].Status, v.State.GetPlan(index).Demand
	if !limit.IsSet || isHeldAtZero(status) || status.Load-limit.Power < status.Available.Min {
		return status.Available.Min
	}
	return min(v.estimateLowestPower(index), status.Available.Min)
}

// savePlan adds a responsive site's plan to command if it has changed. It suspends a demand limit that an order's
// setpoint exceeds, and reports whether the limit is suspended only until the end of the site's targets.
func (l *leader) savePlan(index units.SiteIndex, command *fleet.Command) (isSuspendedForTarget bool) {
	state := &l.dispatch
	if !state.policy.hasPlans {
		return false
	}
	input, step := &state.inputs[index], &l.sitePlans.steps[index]
	plan := step.Plan
	isExceededForTarget := l.exceedsLimitForTarget(index, 0, state.getNow())
	isAlwaysOverridden := step.Offer.ExceedsDemandLimit || input.isRamping && plan.Demand.IsSet
	plan.IsOverridden, plan.OverrideToggles = isAlwaysOverridden || isExceededForTarget, lease.Toggles{}
	if plan.Demand.IsSet && !isAlwaysOverridden && input.togglesDemandLimit {
		plan.OverrideToggles = l.listOverrideToggles(index)
	}
	if plan != l.State.GetPlan(index) {
		command.Plans.Add(index, plan)
	}
	return isExceededForTarget && plan.Demand.IsSet && !step.Offer.ExceedsDemandLimit
}

// isLimitSuspended reports whether the saved plan of a site suspends its demand limit at the offset at.
func (l *leader) isLimitSuspended(index units.SiteIndex, at time.Duration) bool {
	return l.dispatch.policy.hasPlans && l.State.GetPlan(index).MoveOrigin(at).IsOverridden
}

// exceedsLimitForTarget reports whether a target takes a responsive site beyond its demand limit at the offset at,
// which lies in the interval at position.
func (l *leader) exceedsLimitForTarget(index units.SiteIndex, position int, at time.Duration) bool {
	input := &l.dispatch.inputs[index]
	if !dispatch.HasTarget(l.dispatch.intervals[position].Targets, input.Region) {
		return false
	}
	site := input.Site
	if position > 0 && input.projection != nil {
		input.projection.extendRanges(&input.timetable, l.dispatch.getNow(), at, &site)
	}
	// A refill is faster without the limit, so its range no longer shows it.
	return input.timetable.GetPower(at) < site.Available.Min || input.forcedPower < 0 && l.isLimitSuspended(index, at)
}

// listOverrideToggles returns the first offsets at which the result of exceedsLimitForTarget changes.
func (l *leader) listOverrideToggles(index units.SiteIndex) (toggles lease.Toggles) {
	timetable := &l.dispatch.inputs[index].timetable
	overrides := l.dispatch.mapTimetable(timetable, func(position int, at time.Duration, _ units.Watts) units.Watts {
		if l.exceedsLimitForTarget(index, position, at) {
			return lease.NoLimit
		}
		return 0
	})
	for position := range min(len(overrides.Changes), len(toggles)) {
		toggles[position] = overrides.Changes[position].Offset
	}
	return toggles
}

// limitLaterSteps returns setpoints, with the steps that have no target kept within the site's demand limit. A
// plan's setpoint relies on that limit, which a controller that ignores lease.MeterLimits.DemandToggles does not restore.
// Such a step does not charge, and discharges as the newest load needs. It keeps a saved power near that, or each
// status would cause an entry.
func (l *leader) limitLaterSteps(index units.SiteIndex, setpoints *lease.Timetable) lease.Timetable {
	state, input, saved := &l.dispatch, &l.dispatch.inputs[index], l.State.Sites[index].GetTimetable()
	lowest, margin := input.Available.Min, input.ratedPower/loadMarginDivisor
	return state.mapTimetable(setpoints, func(position int, at time.Duration, power units.Watts) units.Watts {
		if at >= input.fixedFrom || dispatch.HasTarget(state.intervals[position].Targets, input.Region) {
			return power
		}
		switch savedPower := saved.GetPower(at); {
		case input.Available.Max <= 0:
			return input.Available.Max
		case max(power, lowest, 0) <= savedPower && savedPower <= lowest+2*margin:
			return savedPower
		case max(power, 0) < lowest:
			return min(lowest+margin, input.ratedPower)
		}
		return max(power, 0)
	})
}

// findStatedPlan returns the plan under which a site made its newest statement, if it has acknowledged no later one.
func (l *leader) findStatedPlan(index units.SiteIndex) (_ commercial.SavedPlan, exists bool) {
	replaced, exists := l.sitePlans.replaced[index]
	return replaced.plan, exists && !replaced.version.Before(l.Contacts.Records[index].Status.Version)
}

// restatePlan returns a silent site to the demand limit of its statement, because it may have got a newer one (D3).
func (l *leader) restatePlan(index units.SiteIndex, command *fleet.Command) {
	if plan, exists := l.findStatedPlan(index); exists && plan != l.State.GetPlan(index) {
		command.Plans.Add(index, plan)
	}
}

// getReserveCost returns the allocator's cost for a site. A higher weight makes the site cheaper.
func (l *leader) getReserveCost(index int, weight float64) float64 {
	if index >= len(l.sitePlans.bySite) || weight == 0 {
		return 0
	}
	return allocator.ClassifyCost(l.sitePlans.bySite[index].ReserveCostPerKWhDay / weight)
}

// recordReplacedPlans keeps the saved plans that command replaces at responsive sites.
func (l *leader) recordReplacedPlans(command *fleet.Command) {
	for _, plan := range command.Plans {
		if _, isPending := l.findStatedPlan(plan.Site); !isPending && l.dispatch.isResponsive(plan.Site) {
			l.sitePlans.replaced[plan.Site] = replacedPlan{l.State.GetPlan(plan.Site), l.State.Version}
		}
	}
}
