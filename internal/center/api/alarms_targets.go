package api

import (
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// findMissedTargets describes each scope that is off its target, whatever its silent sites deliver within their
// stated range. A target may come from an order, a schedule, a signal or a standby call.
func findMissedTargets(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	targets := view.State.GetTargets(fleet.UnixMilli(view.Time.UnixMilli()))
	if len(targets) == 0 {
		return "", alarmlog.Scope{}
	}
	var messages, missedRegions []string
	summary := summarizeFleet(view)
	for _, target := range targets {
		scope, name, regions := summary.getOwnSummary(target.Region), "the fleet", view.State.Regions
		if target.Region != dispatch.FleetRegion {
			regions = regions[target.Region : target.Region+1]
			name = fmt.Sprintf("region %q", regions[0])
		}
		if difference, isMissed := scope.compareWithTarget(target.Power); isMissed {
			missedRegions = append(missedRegions, regions...)
			messages = append(messages,
				fmt.Sprintf("%s misses its target of %.3f MW by %.3f MW", name, target.Power.MW(), difference.MW()))
		}
	}
	slices.Sort(missedRegions)
	return strings.Join(messages, "; "), alarmlog.Scope{Regions: slices.Compact(missedRegions)}
}

// compareWithTarget returns the least difference from target that the range of the scope's silent sites allows.
func (s *scopeSummary) compareWithTarget(target units.Watts) (difference units.Watts, isMissed bool) {
	difference = (target - s.Power - s.unconfirmedRange.Clamp(target-s.Power)).Abs()
	return difference, difference > s.getTolerance(target)
}
