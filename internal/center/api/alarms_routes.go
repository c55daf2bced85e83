package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/recordstore"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func (s *Server) registerAlarms(api huma.API) {
	registerOperation(api, http.MethodGet, "/v1/alarms", "list-alarms", "Active alarms", s.listAlarms)
	registerOperation(api, http.MethodGet, "/v1/alarm-history", "list-alarm-history",
		"Open and ended alarms, newest first", s.listAlarmHistory)
	registerOperation(api, http.MethodPost, "/v1/alarms/{alarm_id}/acknowledgement", "acknowledge-alarm",
		"Record who handles an alarm", s.acknowledgeAlarm)
	names := convertAll(alarmRules, func(rule alarmRule) any { return rule.name })
	api.OpenAPI().Components.Schemas.Map()["Alarm"].Properties["name"].Enum = names
}

func convertAlarm(alarm alarmlog.Alarm) client.Alarm {
	converted := client.Alarm{
		ID: uint64(alarm.ID), Name: alarm.Name, Severity: alarm.Severity, Message: alarm.Message,
		Regions: alarm.Scope.Regions, SiteIDs: alarm.Scope.Sites, SiteCount: alarm.Scope.SiteCount,
		NodeIDs: convertAll(alarm.Scope.Nodes, func(id units.NodeID) uint64 { return uint64(id) }),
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

// findAlarms returns the active alarms: critical ones first, and then in the order of alarmRules. A rule without a
// delay is active while this node sees its condition, even if nothing can be saved. Any other is active while it has
// an open alarm.
func findAlarms(view *round.View) []client.Alarm { return round.Memoize(view, computeAlarms) }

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
			alarms = append(alarms, convertAlarm(alarm))
		}
	}
	slices.SortStableFunc(alarms, func(a, b client.Alarm) int { return cmp.Compare(a.Severity, b.Severity) })
	return alarms
}

func (s *Server) listAlarms(ctx context.Context, _ *struct{}) (client.AlarmList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.AlarmList, error) {
		return client.AlarmList{
			Time: convertUnixMilli(view.Time.UnixMilli()), Alarms: findAlarms(view),
			Coverage: summarizeFleet(view).fleet.Coverage,
		}, nil
	})
}

// listAlarmHistory reads the control state first, because an alarm leaves it only after the record store has it.
func (s *Server) listAlarmHistory(ctx context.Context, query *RecordQuery) (page client.AlarmPage, err error) {
	reader := recordstore.Overlay{Base: s.records, Items: convertAll(listUnarchivedAlarms(s.backend), encodeAlarm)}
	page.Alarms, page.NextPageToken, err = readRecordPage[client.Alarm](ctx, reader, recordstore.Alarm, query, nil)
	return page, err
}

type acknowledgeAlarmInput struct {
	ChangeHeaders
	AlarmID alarmlog.ID `path:"alarm_id" minimum:"1"`
	Body    client.AcknowledgementRequest
}

func (s *Server) acknowledgeAlarm(ctx context.Context, input *acknowledgeAlarmInput) (client.Change, error) {
	request := &alarmlog.Acknowledgement{ID: input.AlarmID, Note: input.Body.Note}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, AcknowledgeAlarm: request})
}
