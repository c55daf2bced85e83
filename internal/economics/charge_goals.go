package economics

import (
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/planner"
)

// addChargeGoals makes a plan charge for temporary raises when that is cheapest. duties is nil or covers calendar.
func addChargeGoals(duties []planner.Duty, goals []round.ChargeGoal, calendar planner.Calendar) []planner.Duty {
	if duties == nil && len(goals) > 0 {
		duties = make([]planner.Duty, len(calendar.Intervals))
	}
	for _, goal := range goals {
		for slot := range duties {
			// A duty holds at the end of its slot, so the first is that of the last slot to end by goal.Start.
			start := calendar.Intervals[slot].Start
			if start.Add(2*calendar.Step).After(goal.Start) && start.Before(goal.End) {
				duties[slot].MinChargeKWh = max(duties[slot].MinChargeKWh, goal.Charge.KWh())
			}
		}
	}
	return duties
}
