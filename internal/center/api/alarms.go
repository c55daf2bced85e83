package api

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/storage/recordstore"
)

func (s *Server) registerAlarms(api huma.API) {
	registerOperation(api, http.MethodGet, alarmsPath, "list-alarms", "Active alarms", s.listAlarms)
	registerOperation(api, http.MethodGet, "/v1/alarm-history", "list-alarm-history",
		"Open and ended alarms, newest first", s.listAlarmHistory)
	registerOperation(api, http.MethodPost, "/v1/alarms/{alarm_id}/acknowledgement", "acknowledge-alarm",
		"Record who handles an alarm", s.acknowledgeAlarm)
	names := presenter.ConvertAll(alarming.ListKinds(), func(kind alarming.Kind) any { return kind.Name })
	api.OpenAPI().Components.Schemas.Map()["Alarm"].Properties["name"].Enum = append(names, alarmlog.LeaderOutageName)
}

func (s *Server) listAlarms(ctx context.Context, _ *struct{}) (client.AlarmList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.AlarmList, error) {
		return client.AlarmList{
			Time: presenter.ConvertUnixMilli(view.Time.UnixMilli()), Alarms: alarming.ListActive(view),
			Coverage: presenter.GetFleetCoverage(view), SupportedVersion: uint32(fleet.SupportedVersion),
		}, nil
	})
}

func (s *Server) listAlarmHistory(ctx context.Context, query *RecordQuery) (page client.AlarmPage, err error) {
	reader := alarming.OpenHistory(s.backend, s.records, query.Search)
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
