package alarming

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/replication/replica"
)

// maxNamedTargetCount bounds the length of a message.
const maxNamedTargetCount = 20

// findMissedTargets describes each scope that is off its target, whatever its silent sites deliver within their
// stated range. A target may come from an order, a schedule, a signal or a standby call.
func findMissedTargets(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	targets := view.State.GetTargets(fleet.UnixMilli(view.Time.UnixMilli()))
	if len(targets) == 0 {
		return "", alarmlog.Scope{}
	}
	var messages, missedRegions []string
	var scope alarmlog.Scope
	for _, target := range targets {
		if target.IsIdle { // Its sites may hold their demand limits, and award_at_risk covers any other error.
			continue
		}
		name, regions := "the fleet", view.State.Regions
		if target.Region != dispatch.FleetRegion {
			regions = regions[scopetree.GetRegion(target.Region):][:1]
			name = fmt.Sprintf("region %q", regions[0])
		}
		if scopetree.IsGroup(target.Region) {
			name = fmt.Sprintf("group %q", view.State.GetScopePath(target.Region))
		}
		if difference, isMissed := presenter.CompareWithTarget(view, target); isMissed {
			missedRegions = append(missedRegions, regions...)
			// An order's ID would raise the alarm again for each order that replaces a missed one.
			addSubjectToScope(&scope, view, cmp.Or(view.State.GetScopePath(target.Region), "fleet"))
			messages = append(messages,
				fmt.Sprintf("%s misses its target of %.3f MW by %.3f MW", name, target.Power.MW(), difference.MW()))
		}
	}
	if count := len(messages) - maxNamedTargetCount; count > 0 { // The widest scopes come last.
		messages = append(messages[count:], fmt.Sprintf("%d further scopes miss their targets", count))
	}
	slices.Sort(missedRegions)
	scope.Regions = slices.Compact(missedRegions)
	return strings.Join(messages, "; "), scope
}

// joinTrades is joinSubjects with the regions of the trades, whose scope indexes are tradeScopes. If each trade is the
// fleet's, the alarm's scope has no regions.
func joinTrades(view *round.View, subjects []subjectMessage, tradeScopes []int) (string, alarmlog.Scope) {
	message, scope := joinSubjects(view, subjects)
	for _, tradeScope := range tradeScopes {
		if tradeScope != dispatch.FleetRegion {
			scope.Regions = append(scope.Regions, view.State.Regions[scopetree.GetRegion(tradeScope)])
		}
	}
	if len(scope.Regions) > 0 && slices.Contains(tradeScopes, dispatch.FleetRegion) {
		scope.Regions = slices.Clone(view.State.Regions)
	}
	slices.Sort(scope.Regions)
	scope.Regions = slices.Compact(scope.Regions)
	return message, scope
}

func findSchedulesAtRisk(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	var subjects []subjectMessage
	var tradeScopes []int
	book := &view.State.Schedules
	for index, message := range presenter.DescribeRisks(view.State, book.Risks) {
		subjects = append(subjects, subjectMessage{book.Risks[index].Schedule, message})
		if schedule := book.Find(book.Risks[index].Schedule); schedule != nil {
			tradeScopes = append(tradeScopes, schedule.Scope)
		}
	}
	return joinTrades(view, subjects, tradeScopes)
}

func findAwardsAtRisk(view *round.View, _ []replica.MemberProgress) (string, alarmlog.Scope) {
	var subjects []subjectMessage
	var tradeScopes []int
	for _, award := range view.State.Awards.Open {
		if award.Risk.At != 0 {
			subjects = append(subjects, subjectMessage{award.ID, presenter.DescribeAwardRisk(&award, award.Risk)})
			tradeScopes = append(tradeScopes, award.Scope)
		}
	}
	return joinTrades(view, subjects, tradeScopes)
}

func findDisplacedSchedules(view *round.View) (subjects []subjectMessage) {
	messages := presenter.DescribeDisplacements(view, func(found position.Displacement) bool {
		subjects = append(subjects, subjectMessage{id: found.Schedule})
		return true
	})
	for index, message := range messages {
		subjects[index].message = message
	}
	return subjects
}

func findLateRaises(view *round.View) (subjects []subjectMessage) {
	for _, raise := range view.State.Raises.Open {
		if converted := presenter.ConvertRaise(view, &raise); converted.State == "late" {
			message := fmt.Sprintf("raise %d was due at %s, and %d of its %d sites lack their reserve",
				raise.ID, raise.ReadyBy.FormatRFC3339(), converted.PendingCount, converted.SiteCount)
			subjects = append(subjects, subjectMessage{raise.ID, message})
		}
	}
	return subjects
}
