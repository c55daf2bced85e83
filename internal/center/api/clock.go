package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func (s *Server) registerClock(api huma.API) {
	registerOperation(
		api,
		http.MethodGet,
		"/v1/clock",
		"get-clock",
		"Calendar time and any held clock step",
		s.getClock,
	)
	registerOperation(api, http.MethodPost, "/v1/clock/acceptance", "accept-clock-step",
		"Move calendar time to the voters' clocks", s.acceptClockStep)
}

func (s *Server) getClock(context.Context, *struct{}) (client.Clock, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.Clock, error) {
		return client.Clock{
			Time:       presenter.ConvertUnixMilli(view.Time.UnixMilli()),
			HeldStepMS: view.HeldStep.Milliseconds(),
		}, nil
	})
}

type acceptClockStepInput struct {
	ChangeHeaders
	Body client.ClockStepAcceptance
}

func (s *Server) acceptClockStep(ctx context.Context, input *acceptClockStepInput) (client.Change, error) {
	step := time.Duration(input.Body.StepMS) * time.Millisecond
	change := fleet.Change{Key: input.Key, AcceptClockStep: &step}
	change.Actor, _ = ctx.Value(actorKey{}).(string)
	var isSupported bool
	var refusal *fleet.Refusal
	s.backend.ReadApplied(func(view *round.View) {
		isSupported = view.State.SavesCalendarTime()
		refusal = view.State.CheckStepBack(&change, fleet.UnixMilli(view.Time.UnixMilli()))
	})
	if !isSupported {
		return client.Change{}, newRefusal(
			client.CodeConflict,
			"accepting a clock step needs every voter to be upgraded",
		)
	}
	if refusal != nil { // A later attempt may succeed.
		return client.Change{}, newRefusal(client.Code(refusal.Code), "%s", refusal.Reason)
	}
	return s.submitChange(ctx, change)
}
