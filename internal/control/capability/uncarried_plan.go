package capability

import (
	"slices"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// uncarriedPlan is a plan in which no sale is cancelled by an opposite claim around its scope. Dispatch gives such a
// claim to the other sites if it can, so the scope's batteries must be prepared for all of their own sale (G1).
type uncarriedPlan struct {
	// plan is nil if no sale is opposed. scopes lists those of the opposed sales.
	plan   *energyplan.Plan
	scopes []int
	steps  []energyplan.Step
}

// solveUncarried returns the uncarriedPlan for the problem of s.
func (s *solution) solveUncarried() *uncarriedPlan {
	uncarried, problem := &uncarriedPlan{}, *s.plan.Problem
	problem.Slots = slices.Clone(problem.Slots)
	for slotIndex := range s.slots {
		current, described := &s.slots[slotIndex], &problem.Slots[slotIndex]
		for index, outer := range current.targets {
			if outer.OnTop == 0 {
				continue
			}
			isOpposed := false
			for _, claim := range current.claims {
				if claim.IsSale() && claim.Scope != outer.Region && scopetree.Contains(outer.Region, claim.Scope) &&
					units.LimitAmount(-outer.OnTop, claim.Power) != 0 {
					isOpposed, uncarried.scopes = true, append(uncarried.scopes, claim.Scope)
				}
			}
			if isOpposed {
				described.Targets = slices.Clone(described.Targets)
				described.Targets[index].CarriedPower = 0
			}
		}
	}
	if len(uncarried.scopes) > 0 {
		slices.Sort(uncarried.scopes)
		uncarried.plan, uncarried.scopes = energyplan.Solve(&problem, nil), slices.Compact(uncarried.scopes)
	}
	return uncarried
}

// traceCohort is energyplan.Plan.TraceBattery for the computation of a Reservation. It narrows each Step.Required to
// that of the uncarriedPlan, if the cohort lies in one of its scopes.
func (s *solution) traceCohort(index int, isPrepared bool, steps []energyplan.Step) []energyplan.Step {
	if s.uncarried == nil {
		s.uncarried = s.solveUncarried()
	}
	steps, uncarried := s.plan.TraceBattery(index, isPrepared, steps), s.uncarried
	containsCohort := func(scope int) bool { return scopetree.Contains(scope, s.supply.cohorts[index].Region) }
	if !slices.ContainsFunc(uncarried.scopes, containsCohort) {
		return steps
	}
	uncarried.steps = uncarried.plan.TraceBattery(index, isPrepared, uncarried.steps)
	for slotIndex := range steps {
		required, own := &steps[slotIndex].Required, uncarried.steps[slotIndex].Required
		required.Low = max(required.Low, min(own.Low, required.High))
		required.High = min(required.High, max(own.High, required.Low))
	}
	return steps
}
