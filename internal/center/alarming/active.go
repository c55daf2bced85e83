package alarming

import (
	"cmp"
	"slices"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func convertAlarm(alarm alarmlog.Alarm) client.Alarm {
	converted := client.Alarm{
		ID: uint64(alarm.ID), Name: alarm.Name, Severity: alarm.Severity, Message: alarm.Message,
		Regions: alarm.Scope.Regions, SiteIDs: alarm.Scope.Sites, SiteCount: alarm.Scope.SiteCount,
		NodeIDs: presenter.ConvertAll(alarm.Scope.Nodes, func(id units.NodeID) uint64 { return uint64(id) }),
	}
	if alarm.ID != 0 {
		converted.Start = alarm.Start.Time()
	}
	if alarm.End != 0 {
		converted.End = alarm.End.Time()
	}
	if alarm.AcknowledgedAt != 0 {
		converted.Acknowledgement = &client.Acknowledgement{
			Time: alarm.AcknowledgedAt.Time(), Actor: alarm.AcknowledgedBy, Note: alarm.Note,
		}
	}
	return converted
}

// ListActive returns the active alarms: critical ones first, and then in the order of alarmRules. A rule without a
// delay is active while this node sees its condition, even if nothing can be saved. Any other is active while it has
// an open alarm.
func ListActive(view *round.View) []client.Alarm { return round.Memoize(view, computeAlarms) }

func computeAlarms(view *round.View) []client.Alarm {
	alarms, saved := []client.Alarm{}, view.State.Alarms
	for index, condition := range findConditions(view, nil) {
		alarm, open := alarmlog.Alarm{}, saved.FindOpen(condition.Name)
		switch {
		case condition.Message != "" && saved.ClassifyCondition(condition) != alarmlog.Raised:
			alarm = *open
			alarm.AlarmCondition = condition
		case alarmRules[index].delay == 0:
			alarm.AlarmCondition = condition
		case open != nil:
			alarm = *open
			alarm.Scope, alarm.Message = open.PresentScope, open.GetNewestRevision().Message
		}
		if alarm.Message != "" {
			converted := convertAlarm(alarm)
			converted.SubjectIDs = alarm.Scope.Subjects
			alarms = append(alarms, converted)
		}
	}
	slices.SortStableFunc(alarms, func(a, b client.Alarm) int { return cmp.Compare(a.Severity, b.Severity) })
	return alarms
}
