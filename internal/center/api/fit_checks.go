package api

import (
	"context"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

type checkAwardInput struct {
	IsAmendment bool `query:"amend" doc:"The body replaces the rest of the open award with its name."`
	Body        client.AwardRequest
}

type checkScheduleInput struct {
	ScheduleID fleet.ScheduleID `query:"schedule_id" doc:"The open schedule whose rest the body replaces."`
	Body       client.ScheduleRequest
}

func (s *Server) checkAward(ctx context.Context, input *checkAwardInput) (client.FitCheck, error) {
	request, err := parseAwardRequest(input.Body, input.IsAmendment)
	if err != nil {
		return client.FitCheck{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	return s.checkFit(ctx, &fleet.Change{SetAward: request}, func() fleet.Admission {
		return round.AdmitAward(s.backend.ReadApplied, request)
	})
}

func (s *Server) checkSchedule(ctx context.Context, input *checkScheduleInput) (client.FitCheck, error) {
	request, err := parseScheduleRequest(input.Body)
	if err != nil {
		return client.FitCheck{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	request.ID, request.ReplacesVersion = input.ScheduleID, lease.Version(input.Body.ReplacesVersion)
	if request.OfflineDuration, err = s.parseScheduleOfflineDuration(input.Body.OfflineDurationMS); err != nil {
		return client.FitCheck{}, err
	}
	return s.checkFit(ctx, &fleet.Change{SetSchedule: request}, func() fleet.Admission {
		return round.AdmitSchedule(s.backend.ReadApplied, request)
	})
}

// checkFit returns the verdict of admit on change. It runs like a query, so it delays no admission.
func (s *Server) checkFit(
	ctx context.Context, change *fleet.Change, admit func() fleet.Admission,
) (check client.FitCheck, err error) {
	if check.Warnings, err = s.checkPlausibility(change); err != nil {
		return check, err
	}
	var admission fleet.Admission
	change.Actor, _ = ctx.Value(actorKey{}).(string)
	s.backend.ReadApplied(func(view *round.View) {
		admission.Refusal = view.State.CheckTokenLimits(change, fleet.UnixMilli(view.Time.UnixMilli()))
	})
	if admission.Refusal == nil {
		admission, err = computeQuery(ctx, s, func() (fleet.Admission, error) { return admit(), nil })
		if err != nil {
			return check, err
		}
	}
	check.Fits, check.Warnings = admission.Refusal == nil, append(check.Warnings, admission.Warnings...)
	if refusal := admission.Refusal; refusal != nil {
		check.Code, check.Reason, check.Fit = client.Code(refusal.Code), refusal.Reason, convertScheduleFit(refusal.Fit)
	}
	return check, nil
}
