package dst

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/device/simulated"
)

// limitTruth compares the limits that the center shows as enforced with the batteries' power (G2).
type limitTruth struct {
	enforced map[string]*enforcedLimit
	// calendarOffset is the Unix time of true time zero on the newest leader. steps is that of the newest entry.
	calendarOffset time.Duration
	steps          fleet.ClockSteps
}

// enforcedLimit is a promise that lasts until the limit changes, a site joins its scope, or the calendar steps.
type enforcedLimit struct {
	allowance.SavedLimit
	sites []*siteHost
}

func (s *simulation) listLimitedSites(state *fleet.State, limit *allowance.Limit) (sites []*siteHost) {
	for _, h := range s.registered {
		if limit.Scope.SiteID == h.definition.ID || limit.Scope.ContainsPath(state.GetPath(h.index)) {
			sites = append(sites, h)
		}
	}
	return sites
}

// listArrivingSites returns the sites with a pending move into the scope of limit, which must count them too.
func (s *simulation) listArrivingSites(state *fleet.State, limit *allowance.Limit) (sites []*siteHost) {
	for _, h := range s.registered {
		if !limit.Scope.ContainsPath(state.GetPath(h.index)) &&
			limit.Scope.ContainsPath(state.GetGroupPath(state.Sites[h.index].NextGroup)) {
			sites = append(sites, h)
		}
	}
	return sites
}

// checkLimitTransition takes the limits that are enforced after the entry that has led to state. An excess must not
// return.
func (s *simulation) checkLimitTransition(state *fleet.State) {
	truth, previous := &s.limits, s.limits.enforced
	if len(previous)+len(state.Limits.Limits) == 0 {
		return
	}
	if truth.enforced = map[string]*enforcedLimit{}; truth.steps != state.Calendar.Steps {
		previous, truth.steps = nil, state.Calendar.Steps
	}
	counter := state.Limits.NewCounter(state.Calendar.Time)
	for index, limit := range state.Limits.Limits {
		sites, old := s.listLimitedSites(state, &limit.Limit), previous[limit.Name]
		sites = append(sites, s.listArrivingSites(state, &limit.Limit)...)
		if excess := counter.GetUsage(index).Excess; excess == (allowance.Powers{}) {
			truth.enforced[limit.Name] = &enforcedLimit{limit, sites}
			s.counts["limit enforced"]++
		} else if old != nil && old.Version == limit.Version &&
			!slices.ContainsFunc(sites, func(h *siteHost) bool { return !slices.Contains(old.sites, h) }) {
			reportViolation("G2", "%s was enforced, and now has the excess %v", limit.Name, excess)
		} else {
			s.counts["limit pending"]++
		}
	}
	s.checkLimits(nil, simulated.State{})
	s.checkLimitedLowering(state)
}

// checkLimitedLowering checks that a site outside the limits releases no share that they make necessary (G3).
func (s *simulation) checkLimitedLowering(state *fleet.State) {
	before, after := &s.reserve.published, &state.Ledger
	hasLowering := false
	for index := range before.Rows {
		hasLowering = hasLowering || state.Limits.FindRow(units.SiteIndex(index)) == nil &&
			after.Rows[index].Granted < before.Rows[index].Granted && after.Rows[index].GetReserve() < before.Rows[index].GetReserve()
	}
	for index := 0; hasLowering && !after.Policy.IsCalled && index < len(state.Limits.Limits); index++ {
		limit := &state.Limits.Limits[index]
		highest, outside := limit.Base[allowance.Discharge], after.Confirmed
		for _, step := range limit.Steps {
			highest = max(highest, step.Power[allowance.Discharge])
		}
		for _, h := range s.listLimitedSites(state, &limit.Limit) {
			if after.Rows[h.index].Counted {
				outside -= after.Rows[h.index].GetReserve()
			}
		}
		if highest != allowance.Unlimited &&
			outside+highest.For(state.Standby.GetCallDuration()) < before.ActiveCommitment {
			reportViolation(
				"G3",
				"a lowering leaves %d Wh outside %s, expected %d Wh",
				outside,
				limit.Name,
				before.ActiveCommitment,
			)
		}
	}
}

// getLimitedPower returns the power that reaches the grid, without the replacement of self-discharge (G3).
func (h *siteHost) getLimitedPower(battery simulated.State) units.Watts {
	if battery.IsIslanded ||
		battery.Power < 0 && -battery.Power <= max(h.definition.RatedPower/selfDischargeDivisor, 1) {
		return 0
	}
	return battery.Power
}

// checkLimits checks the sums of the discharging and of the charging batteries. Unless changed is nil, next is about to
// replace the state of its battery.
func (s *simulation) checkLimits(changed *siteHost, next simulated.State) {
	if len(s.limits.enforced) == 0 {
		return
	}
	if leader := s.findLeader(); leader != nil && leader.control.State.Calendar.Steps == s.limits.steps {
		s.limits.calendarOffset = leader.readCalendarOffset()
	}
	now := units.UnixMilli((s.limits.calendarOffset + time.Duration(s.now)).Milliseconds())
	for _, limit := range s.limits.enforced {
		var sum, sumWithoutLease allowance.Powers
		for _, h := range limit.sites {
			battery := next
			if h != changed {
				battery = h.battery.ComputeState()
			}
			power := allowance.Powers{max(h.getLimitedPower(battery), 0), max(-h.getLimitedPower(battery), 0)}
			if sum = sum.Add(power); s.now > h.leaseDeadline {
				sumWithoutLease = sumWithoutLease.Add(power)
			}
		}
		bound := limit.Base
		for _, step := range limit.Steps {
			if step.Start <= now && now < step.End {
				bound = step.Power
			}
		}
		if !sum.IsWithin(bound) || !sumWithoutLease.IsWithin(limit.Default) {
			reportViolation("G2", "the sites of %s run at %v, and at %v without a lease, expected at most %v and %v",
				limit.Name, sum, sumWithoutLease, bound, limit.Default)
		}
		if sum[allowance.Discharge] > bound[allowance.Discharge]/10*9 {
			s.counts["limit reached"]++
		}
	}
}

// readCalendarOffset returns the Unix time of true time zero on the node's calendar.
func (n *node) readCalendarOffset() time.Duration {
	return time.Duration(n.control.Contacts.GetFleetTime(n.ReadClocks()).UnixNano()) - time.Duration(n.sim.now)
}

// getAllowedRange returns the range of the site's newest allowance.
func (h *siteHost) getAllowedRange() (allowed tracking.PowerRange, isLimited bool) {
	held := h.applied.Allowance
	switch {
	case held == nil:
		return allowed, false
	case h.controller.envelope == nil:
		return allowed, true
	case h.isLeased && (held.End == 0 || h.sim.now < h.leaseDeadline.Add(held.End-leaseDuration)):
		return tracking.PowerRange{Low: -held.Charge, High: held.Discharge}, true
	default:
		return tracking.PowerRange{Low: -held.FallbackCharge, High: held.FallbackDischarge}, true
	}
}

// compareAllowances requires that each site has its rated power, unless 95% of one of its limits are granted. A retired
// site may keep a limit pending.
func (s *simulation) compareAllowances(state *fleet.State) error {
	isSaturated := map[*siteHost]*[2]bool{}
	for _, h := range s.registered {
		isSaturated[h] = new([2]bool)
	}
	for index, limit := range state.Limits.Limits {
		sites, bound := s.listLimitedSites(state, &limit.Limit), limit.GetPower(state.Calendar.Time)
		hasRetiredSite := slices.ContainsFunc(state.Limits.ListCountedPositions(index), func(position int) bool {
			return s.registered[state.Limits.Rows[position].Site].isRetired
		}) || slices.ContainsFunc(s.listArrivingSites(state, &limit.Limit), func(h *siteHost) bool { return h.isRetired })
		if s.limits.enforced[limit.Name] == nil && !hasRetiredSite {
			return fmt.Errorf("%s is not enforced", limit.Name)
		}
		var sum allowance.Powers
		for _, h := range sites {
			allowed, _ := h.getAllowedRange()
			sum = sum.Add(allowance.Powers{allowed.High, -allowed.Low})
		}
		for _, h := range sites {
			for direction := range sum {
				isSaturated[h][direction] = isSaturated[h][direction] || hasRetiredSite ||
					sum[direction] >= bound[direction]/100*95
			}
		}
	}
	for _, h := range s.registered {
		allowed, isLimited := h.getAllowedRange()
		for direction, power := range [2]units.Watts{allowed.High, -allowed.Low} {
			if isLimited && !h.isRetired && !isSaturated[h][direction] && power < h.definition.RatedPower/100*95 {
				return fmt.Errorf("%s has the allowance %+v, and its limits permit more", h.definition.ID, allowed)
			}
		}
	}
	return nil
}
