package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// replanTimeout is the time for which a new leader without schedules follows the saved setpoints.
	replanTimeout = 2 * time.Minute
)

// Step is one interval of a site's schedule.
type Step struct {
	End   fleet.UnixMilli
	Plan  fleet.SavedPlan
	Offer dispatch.Offer
}

// Schedule is the start of a site's plan. It is zero for a site without a tariff or prices.
type Schedule struct {
	Steps                []Step
	ReserveCostPerKWhDay float64
	// PeakEnergy is the energy above the floor that the plan needs in order to hold its demand limits.
	PeakEnergy units.WattHours
}

// scheduleState is the leader's use of schedules.
type scheduleState struct {
	// bySite is nil until the first SetSchedules of the term.
	bySite []Schedule
	// savedUntil is the end of replanTimeout.
	savedUntil units.Instant
	// steps holds, by site, the step of the newest dispatch round. appliedSites lists the sites that it applied to.
	steps        []Step
	appliedSites []units.SiteIndex
	// needsSplit is set when costs have changed since the active orders were last split.
	needsSplit bool
}

// SetSchedules replaces the schedules, by site index, if this replica still leads term. It takes ownership of them.
func (r *Replica) SetSchedules(term uint64, schedules []Schedule) {
	if r.leader != nil && r.leader.term == term {
		r.leader.schedules.bySite, r.leader.schedules.needsSplit = schedules, true
	}
}

// startSchedules begins a dispatch round, and reports whether any site can have a plan.
func (l *leader) startSchedules() bool {
	state := &l.schedules
	state.appliedSites = state.appliedSites[:0]
	if state.bySite == nil && len(l.State.Plans) == 0 {
		return false
	}
	state.steps = append(state.steps, make([]Step, len(l.State.Sites)-len(state.steps))...)
	return true
}

// getStep returns the present step of a site. Without a current schedule the site keeps its demand limit and rests.
func (l *leader) getStep(view *View, index units.SiteIndex, now fleet.UnixMilli) Step {
	state := &l.schedules
	if int(index) < len(state.bySite) {
		schedule := &state.bySite[index]
		if schedule.Steps == nil {
			return Step{}
		}
		for len(schedule.Steps) > 0 && schedule.Steps[0].End <= now {
			schedule.Steps, state.needsSplit = schedule.Steps[1:], true
		}
		if len(schedule.Steps) > 0 {
			return schedule.Steps[0]
		}
	}
	plan := l.State.GetPlan(index)
	if state.bySite != nil || view.Now >= state.savedUntil {
		plan.Setpoint = 0
	}
	return Step{Plan: plan}
}

// commandHorizon is the time for which a battery must be able to hold a power to offer it: one command, with losses.
const commandHorizon = 5 * time.Second

// applySchedule adds the plan of a responsive site to its description.
func (l *leader) applySchedule(view *View, index units.SiteIndex, now fleet.UnixMilli, site *dispatch.Site) {
	step, status := &l.schedules.steps[index], &view.Records[index].Status
	*step, l.schedules.appliedSites = l.getStep(view, index, now), append(l.schedules.appliedSites, index)
	if *step == (Step{}) {
		return
	}
	site.Preferred, site.Offer = step.Plan.Setpoint, &step.Offer
	if !step.Plan.Demand.IsSet || status.Flags&(wire.FlagChargeInvalid|wire.FlagDeviceFault) != 0 {
		return
	}
	// The site reports its range under the limit that it holds now, which may be another or none.
	chargeRoom := max(l.State.Ledger.Rows[index].Capacity-status.Charge, 0)
	lowest := max(-l.State.Sites[index].RatedPower, -chargeRoom.Over(commandHorizon))
	// The running power may continue. Otherwise each acknowledgement would shrink the range and cause another entry.
	lowest = min(lowest, max(status.Power, -l.State.Sites[index].RatedPower))
	if limit := l.State.Economics.GetTerms(index).Import; limit.IsSet {
		lowest = max(lowest, status.Load-limit.Power)
	}
	site.Available.Min = site.Available.Clamp(status.Load - step.Plan.Demand.Power)
	if status.Load-step.Plan.Demand.Power >= site.Available.Min {
		step.Offer.PeakRoom = max(site.Available.Min-lowest, 0)
	}
}

// savePlans adds the changed plans to command. It suspends a demand limit that an order's setpoint exceeds.
func (l *leader) savePlans(targets []dispatch.Target, command *fleet.Command) {
	l.schedules.needsSplit = false
	for _, index := range l.schedules.appliedSites {
		site, plan := &l.dispatch.sites[index], l.schedules.steps[index].Plan
		plan.IsOverridden = l.dispatch.setpoints[0][index] < site.Available.Min && slices.ContainsFunc(targets, func(target dispatch.Target) bool {
			return target.Region == dispatch.FleetRegion || target.Region == site.Region
		})
		plan.IsOverridden = plan.IsOverridden || l.schedules.steps[index].Offer.ExceedsDemandLimit
		if plan != l.State.GetPlan(index) {
			command.Plans.Add(index, plan)
		}
	}
}

// getReserveCost returns the allocator's cost for a site. A higher weight makes the site cheaper.
func (l *leader) getReserveCost(index int, weight float64) float64 {
	if index >= len(l.schedules.bySite) || weight == 0 {
		return 0
	}
	return allocator.ClassifyCost(l.schedules.bySite[index].ReserveCostPerKWhDay / weight)
}
