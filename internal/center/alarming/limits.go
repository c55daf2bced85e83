package alarming

import (
	"fmt"
	"strings"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

// maxNamedLimitCount bounds the limits that a message names.
const maxNamedLimitCount = 5

// describeLimits names the limits for which getExcess is not zero, or returns "". It adds them to scope.
func describeLimits(
	view *round.View, scope *alarmlog.Scope, condition string, getExcess func(index int) allowance.Powers,
) string {
	var parts []string
	count := 0
	for index := range view.State.Limits.Limits {
		excess := getExcess(index)
		if excess == (allowance.Powers{}) {
			continue
		}
		addSubjectToScope(scope, view, view.State.Limits.Limits[index].Name)
		if count++; count <= maxNamedLimitCount {
			parts = append(parts, fmt.Sprintf("%s by %.3f kW", view.State.Limits.Limits[index].Name,
				max(excess[allowance.Discharge], excess[allowance.Charge]).KW()))
		}
	}
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("%s %d limits: %s", condition, count, strings.Join(parts, ", "))
}

func findPendingLimits(view *round.View, _ []replica.MemberProgress) (_ string, scope alarmlog.Scope) {
	counter := view.State.Limits.NewCounter(fleet.UnixMilli(view.Time.UnixMilli()))
	isListed := map[int]bool{}
	message := describeLimits(view, &scope, "sites may exceed", func(index int) allowance.Powers {
		excess := counter.GetUsage(index).Excess
		if excess == (allowance.Powers{}) {
			return excess
		}
		for held := range view.ListHeldSites(counter, index) {
			if !isListed[int(held.Site)] {
				isListed[int(held.Site)] = true
				addSiteToScope(&scope, view, held.Site)
			}
		}
		return excess
	})
	return message, scope
}

func findExceededLimits(view *round.View, _ []replica.MemberProgress) (_ string, scope alarmlog.Scope) {
	message := describeLimits(view, &scope, "the measured power exceeds", view.MeasureLimitExcess)
	return message, scope
}
