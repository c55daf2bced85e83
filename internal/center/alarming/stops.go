package alarming

import (
	"fmt"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/replica"
)

func findStops(view *round.View) (subjects []subjectMessage) {
	for index, stop := range view.State.Stops.Open {
		subjects = append(subjects, subjectMessage{id: stop.ID})
		if index < maxAlarmSiteCount {
			subjects[index].message = fmt.Sprintf(
				"stop %d of %s by %s: %q",
				stop.ID,
				stop.Scope,
				stop.Actor,
				stop.Reason,
			)
		}
	}
	return subjects
}

func describeUndeliverableReserve(view *round.View) string {
	return describeShortfall("stops and limits keep %.3f kWh of the enforced reserve from the grid",
		view.State.Ledger.Blocked.Enforced)
}

func describeUndeliverableCommitment(view *round.View) string {
	return describeShortfall(
		"%.3f kWh of the commitment rest on stopped or limited sites, and no standby call can get them",
		view.State.Ledger.GetBlockedCommitment(),
	)
}

// collectStoppedSites returns the scope of the sites under an operator's stop that satisfy isAffected.
func collectStoppedSites(view *round.View, isAffected func(units.SiteIndex) bool) (scope alarmlog.Scope) {
	if len(view.State.Stops.Open) == 0 {
		return scope
	}
	for site := range units.SiteIndex(len(view.Records)) {
		if view.State.IsUnderStop(site) && isAffected(site) {
			addSiteToScope(&scope, view, site)
		}
	}
	return scope
}

func findRunningSites(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	scope := collectStoppedSites(view, func(site units.SiteIndex) bool { return view.GetRunningCause(site) != "" })
	if scope.SiteCount == 0 {
		return "", scope
	}
	return fmt.Sprintf("%d stopped sites have confirmed no rest, and may still run", scope.SiteCount), scope
}

// findDelayedCharging covers pending floors, refills after a blackout, and a commitment that is pending or refilling.
func findDelayedCharging(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	ledger := &view.State.Ledger
	isCommitmentPending := ledger.ActiveCommitment < ledger.Policy.GetCommitment()
	scope := collectStoppedSites(view, func(site units.SiteIndex) bool {
		row := &ledger.Rows[site]
		return row.IsBlocked && row.State != escrow.Retired &&
			(isCommitmentPending || row.HasPendingBase() || view.Records[site].Status.Flags&wire.FlagRefilling != 0)
	})
	if scope.SiteCount == 0 {
		return "", scope
	}
	return fmt.Sprintf(
		"%d stopped sites cannot charge for a pending floor, commitment or refill",
		scope.SiteCount,
	), scope
}
