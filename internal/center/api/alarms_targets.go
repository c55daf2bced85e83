package api

import (
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

// findMissedTargets describes each scope that is off its target, whatever its silent sites deliver within their
// stated range. A target may come from an order, a schedule, a signal or a standby call.
func findMissedTargets(view *round.View, _ []replica.MemberProgress) (string, fleet.AlarmScope) {
	targets := view.State.GetTargets(fleet.UnixMilli(view.Time.UnixMilli()))
	if len(targets) == 0 {
		return "", fleet.AlarmScope{}
	}
	var messages, missedRegions []string
	summary := summarizeFleet(view)
	for _, target := range targets {
		scope, name, regions := &summary.fleet, "the fleet", view.State.Regions
		if target.Region != dispatch.FleetRegion {
			regions = regions[target.Region : target.Region+1]
			scope, name = &summary.regions[target.Region], fmt.Sprintf("region %q", regions[0])
		}
		closestPower := scope.Power + scope.unconfirmedRange.Clamp(target.Power-scope.Power)
		if difference := (target.Power - closestPower).Abs(); difference > scope.getTolerance(target.Power) {
			missedRegions = append(missedRegions, regions...)
			messages = append(messages,
				fmt.Sprintf("%s misses its target of %.3f MW by %.3f MW", name, target.Power.MW(), difference.MW()))
		}
	}
	slices.Sort(missedRegions)
	return strings.Join(messages, "; "), fleet.AlarmScope{Regions: slices.Compact(missedRegions)}
}
