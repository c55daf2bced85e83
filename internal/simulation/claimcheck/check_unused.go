package claimcheck

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// usableRechargeFraction is the part of a later, idle charging power that a planner must count on.
	usableRechargeFraction = 0.5
	// marginFraction is the part of the later sales and calls that a planner may keep beyond their energy.
	marginFraction = 0.1
)

// checkUnusedEnergy finds a target that yields although nothing needs it to. The proof is a change of the recorded run:
// a site gives the missing power, every later power under a target stays as it was, and no floor or capacity is passed.
// Only the time after the last request counts, because the center could not know of a later one.
func (c *checker) checkUnusedEnergy() {
	first := c.findLastRequest(len(c.samples)) + countSteps(forecastDelay)
	for _, direction := range []units.Watts{1, -1} {
		slacks := make([][]float64, len(c.sites))
		for index := range slacks {
			slacks[index] = c.listSlacks(index, first, direction)
		}
		findings, usedWh := map[position.Kind]*unusedEnergy{}, make([]float64, len(c.sites))
		for step := first; step < len(c.samples); step++ {
			s := &c.samples[step]
			targets := position.ComputeTargets(s.claims)
			for _, target := range targets {
				kind := s.findLowestKind(target.Region)
				if limitToDirection(target.Power, direction) == 0 {
					continue
				}
				if findings[kind] == nil {
					findings[kind] = &unusedEnergy{}
				}
				finding, missingWh := findings[kind], convertToEnergy(s.getMissingPower(targets, target.Region).Abs())
				finding.dueWh += convertToEnergy(target.Power.Abs())
				for index, state := range s.sites {
					if !c.sites[index].servesOnly(targets, target.Region) {
						continue
					}
					limit := state.equipment.Clamp(direction * c.sites[index].RatedPower)
					addedWh := min(missingWh, convertToEnergy((limit - state.power).Abs()),
						max(slacks[index][step-first]*efficiency-usedWh[index], 0))
					usedWh[index], missingWh = usedWh[index]+addedWh, missingWh-addedWh
					finding.addEnergy(step, addedWh)
				}
			}
		}
		for kind := position.KindCall; kind <= position.KindSignal; kind++ {
			if finding := findings[kind]; finding != nil {
				c.assertRule(
					kind.String()+"_yields_needlessly",
					finding.unusedWh <= c.getYieldTolerance(first, finding.dueWh),
					"the sites could have given %.0f Wh more of %.0f Wh in the direction %+d, from %s to %s",
					finding.unusedWh,
					finding.dueWh,
					direction,
					formatStep(finding.first),
					formatStep(finding.last),
				)
			}
		}
	}
}

// getYieldTolerance returns the energy by which targets of dueWh may yield from the step first on: the margin of the
// later sales and calls, and one minute of the fleet's power, in which dispatch tapers.
func (r *run) getYieldTolerance(first int, dueWh float64) float64 {
	toleranceWh := forecastTolerance*dueWh + float64(r.sumRatedPower(dispatch.FleetRegion).For(time.Minute))
	for _, s := range r.samples[first:] {
		for _, claim := range s.claims {
			if claim.Kind == position.KindCall || claim.Kind == position.KindSchedule {
				toleranceWh += marginFraction * convertToEnergy(claim.Power.Abs())
			}
		}
	}
	return toleranceWh
}

// unusedEnergy is what the sites could have added to the targets of one rank, between the steps first and last.
type unusedEnergy struct {
	dueWh, unusedWh float64
	first, last     int
}

func (u *unusedEnergy) addEnergy(step int, energyWh float64) {
	if energyWh < 1 {
		return
	}
	if u.unusedWh == 0 {
		u.first = step
	}
	u.unusedWh, u.last = u.unusedWh+energyWh, step
}

// findLowestKind returns the lowest rank in the target of scope, which bears its shortfall first.
func (s *sample) findLowestKind(scope int) (kind position.Kind) {
	for _, claim := range s.claims {
		if claim.Kind.HasPower() && claim.Scope == scope && position.FindDisplacer(s.claims, &claim) == nil {
			kind = max(kind, claim.Kind)
		}
	}
	return kind
}

// servesOnly reports whether the narrowest of targets that controls the site is that of scope. A fleet's target that
// only adds to the regions' may lack their power, which no other site replaces, so it then has no site.
func (s *siteSpec) servesOnly(targets []dispatch.Target, scope int) bool {
	if scope != dispatch.FleetRegion {
		return s.region == scope
	}
	return dispatch.FindTarget(targets, s.region) == nil &&
		(len(targets) == 1 || !dispatch.FindTarget(targets, scope).AddsToRegions)
}

// listSlacks returns, for each step from first, the stored Wh by which the site could be lower (for direction 1) or
// higher (for -1) at the end of that step. It may make up for a discharge by charging in later steps without a target.
func (r *run) listSlacks(index, first int, direction units.Watts) []float64 {
	spec := &r.sites[index]
	slacks, laterWh := make([]float64, len(r.samples)-first), float64(spec.Capacity)
	for step := len(r.samples) - 1; step >= first; step-- {
		s := &r.samples[step]
		state, distanceWh := &s.sites[index], float64(spec.Capacity)-s.sites[index].chargeWh
		if direction > 0 {
			distanceWh = state.chargeWh - state.restLevelWh
		}
		laterWh = max(min(laterWh, distanceWh), 0)
		slacks[step-first] = laterWh
		if direction > 0 && !dispatch.HasTarget(position.ComputeTargets(s.claims), spec.region) {
			laterWh += usableRechargeFraction * efficiency * convertToEnergy(max(state.power-state.peakSafePower, 0))
		}
	}
	return slacks
}
