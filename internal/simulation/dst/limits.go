package dst

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// limitActions change limits often enough to meet every other action.
var limitActions = []action{
	{6, (*simulation).setLimit},
	{1, (*simulation).removeLimit},
	{2, (*simulation).cutRegionBeyondLeases},
}

func (s *simulation) drawLimitName() string { return fmt.Sprint("limit-", s.random.IntN(4)) }

// setLimit limits the fleet, a region, a group or a site. Its steps are short, so that a run passes their boundaries.
func (s *simulation) setLimit() {
	definition := &s.drawSite().definition
	limit := &allowance.Limit{Name: s.drawLimitName(), Scope: drawElement(s.random,
		scopetree.Scope{}, scopetree.Scope{Path: definition.Region}, scopetree.Scope{SiteID: definition.ID},
		scopetree.Scope{Path: s.drawPath(definition)})}
	var rated units.Watts
	for _, h := range s.sites {
		if limit.Scope.SiteID == h.definition.ID || limit.Scope.ContainsPath(h.getPath()) {
			rated += h.definition.RatedPower
		}
	}
	rated = max(rated, definition.RatedPower)
	drawPowers := func() (powers allowance.Powers) {
		for direction := range powers {
			powers[direction] = drawElement(s.random, 0, rated/10, rated/4, rated/2, 2*rated, allowance.Unlimited)
		}
		return powers
	}
	limit.Base = drawPowers()
	limit.Default = limit.Base.Min(drawPowers())
	for start := s.drawFutureTime(20 * time.Second); s.drawBool(0.6); start = limit.Steps[len(limit.Steps)-1].End {
		end := start.Add(10*time.Second + s.drawDuration(time.Minute))
		limit.Steps = append(limit.Steps, allowance.Step{Start: start, End: end, Power: drawPowers()})
	}
	s.submitChange(fleet.Change{SetLimit: limit, FreesSites: true})
}

func (s *simulation) removeLimit() { s.submitChange(fleet.Change{RemoveLimit: s.drawLimitName()}) }

// The stricter of two steps of a limit may apply from limitStepLead before their boundary until limitStepLag after it.
const (
	limitStepLead = 13 * time.Second
	limitStepLag  = 6 * time.Second
)

// listLimits returns each step of the saved limits, for all the time in which it may apply. It reads only the requests.
func (r *trackingRecorder) listLimits() (limits []tracking.PowerLimit) {
	saved := r.listSavedRequests()
	for index, next := range saved {
		limit := next.change.SetLimit
		if limit == nil {
			continue
		}
		end := r.sim.now
		for _, later := range saved[index+1:] {
			if c := &later.change; c.RemoveLimit == limit.Name || c.SetLimit != nil && c.SetLimit.Name == limit.Name {
				end = min(end, later.answeredAt)
			}
		}
		for step := range limit.ListSteps(next.result.Time.Add(-limitStepLag), next.result.Time.Add(time.Hour)) {
			limits = append(limits, tracking.PowerLimit{
				Interval: tracking.Interval{
					Start: max(next.answeredAt, r.calendar.convertDeadline(step.Start.Add(-limitStepLead), 0).Start),
					End:   min(end, r.calendar.convertDeadline(step.End.Add(limitStepLag), 0).End),
				},
				Path: limit.Scope.Path, SiteID: limit.Scope.SiteID,
				Range: tracking.PowerRange{Low: -step.Power[allowance.Charge], High: step.Power[allowance.Discharge]},
			})
		}
	}
	return limits
}

// endLimits waits until the limits are enforced and fully granted, and then removes them.
func (s *simulation) endLimits() {
	s.waitUntil(2*recoveryTimeout, func(state *fleet.State) error {
		if err := s.compareRequests(state); err != nil {
			return err
		}
		return s.compareAllowances(state)
	})
	for _, limit := range s.findLeader().control.State.Limits.Limits {
		s.submitChange(fleet.Change{RemoveLimit: limit.Name})
	}
}
