package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	minScheduleInterval        = time.Second
	maxListedDisplacementCount = 100
)

func (s *Server) registerTrading(api huma.API) {
	const path, itemPath = "/v1/schedules", "/v1/schedules/{schedule_id}"
	registerOperation(api, http.MethodGet, path, "list-schedules", "Open and recently ended schedules", s.listSchedules)
	registerOperation(api, http.MethodPost, path, "submit-schedule", "Sell firm power", s.submitSchedule)
	registerOperation(api, http.MethodGet, itemPath, "get-schedule", "A schedule and its intervals", s.getSchedule)
	registerOperation(api, http.MethodPut, itemPath, "amend-schedule", "Replace the rest of a schedule",
		s.amendSchedule)
	registerOperation(api, http.MethodDelete, itemPath, "withdraw-schedule", "End a schedule now", s.withdrawSchedule)
	registerOperation(api, http.MethodPost, scheduleFilePath, "parse-schedule-file",
		"Read the intervals of a CSV file and save nothing", s.parseScheduleFile)
	registerOperation(api, http.MethodGet, "/v1/signals", "list-signals", "Present regulation signals", s.listSignals)
	registerOperation(api, http.MethodPost, "/v1/signals", "send-signal", "Set a regulation signal", s.sendSignal)
	registerOperation(api, http.MethodGet, capabilityPath, "get-capability", "What can be sold", s.getCapability)
	registerOperation(api, http.MethodGet, positionPath, "get-position", "Every claim, by interval", s.getPosition)
	registerOperation(api, http.MethodGet, "/v1/offline-delivery", "get-offline-delivery",
		"What sites deliver without contact", s.getOfflineDelivery)
	registerOperation(api, http.MethodGet, sitePlanPath, "get-site-plan", "The 24-hour plan of a site", s.getSitePlan)
}

// SchedulePath is the path parameter that names a schedule.
type SchedulePath struct {
	ScheduleID fleet.ScheduleID `path:"schedule_id" minimum:"1"`
}

type amendScheduleInput struct {
	ChangeHeaders
	SchedulePath
	Body client.ScheduleRequest
}

type withdrawScheduleInput struct {
	ChangeHeaders
	SchedulePath
}

func (s *Server) submitSchedule(
	ctx context.Context, input *changeInput[client.ScheduleRequest],
) (client.Change, error) {
	if strings.TrimSpace(input.Body.Reference) == "" {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "reference is empty, expected the trade's name")
	}
	change, err := s.amendSchedule(ctx, &amendScheduleInput{ChangeHeaders: input.ChangeHeaders, Body: input.Body})
	s.backend.ReadApplied(func(view *round.View) {
		saved := view.State.Schedules.Find(fleet.ScheduleID(change.ScheduleID))
		if err == nil && saved != nil && len(saved.Intervals) > 0 {
			passed := describePassedTime(input.Body.Intervals, min(saved.Intervals[0].Start, saved.SavedAt).Time())
			change.Warnings = presenter.AppendText(change.Warnings, passed)
		}
	})
	return change, err
}

func (s *Server) amendSchedule(ctx context.Context, input *amendScheduleInput) (client.Change, error) {
	request, err := parseScheduleRequest(input.Body)
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	request.OfflineDuration, err = s.parseScheduleOfflineDuration(input.Body.OfflineDurationMS)
	if err != nil {
		return client.Change{}, err
	}
	request.ID, request.ReplacesVersion = input.ScheduleID, lease.Version(input.Body.ReplacesVersion)
	if request.ReplacesVersion != (lease.Version{}) {
		s.backend.ReadApplied(func(view *round.View) { err = resolveVersionDuringUpgrade(view.State, request) })
	}
	if err != nil {
		return client.Change{}, err
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, SetSchedule: request})
}

// resolveVersionDuringUpgrade checks and removes ReplacesVersion while a voter may be unable to. Its refusal is not
// final, because an earlier attempt of the same request may have changed the version.
func resolveVersionDuringUpgrade(state *fleet.State, request *fleet.ScheduleRequest) error {
	if state.ChecksScheduleVersions() {
		return nil
	}
	if schedule := state.Schedules.Find(request.ID); schedule != nil {
		if refusal := request.CheckVersion(schedule); refusal != nil {
			return newRefusal(client.Code(refusal.Code), "%s", refusal.Reason)
		}
	}
	request.ReplacesVersion = lease.Version{}
	return nil
}

func (s *Server) withdrawSchedule(ctx context.Context, input *withdrawScheduleInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, WithdrawSchedule: input.ScheduleID})
}

func parseScheduleRequest(body client.ScheduleRequest) (*fleet.ScheduleRequest, error) {
	request := &fleet.ScheduleRequest{Reference: strings.TrimSpace(body.Reference), Region: body.Region}
	if strings.ContainsFunc(request.Reference, unicode.IsControl) {
		return nil, fmt.Errorf("reference %q contains a control character", request.Reference)
	}
	request.Price = parseTradePrice(body.PricePerMWh)
	for index, interval := range body.Intervals {
		problem := ""
		switch {
		case interval.End.Sub(interval.Start) < minScheduleInterval:
			problem = "must last at least " + minScheduleInterval.String()
		case index > 0 && interval.Start.Before(body.Intervals[index-1].End):
			problem = "starts before the previous interval ends"
		case interval.End.Sub(body.Intervals[0].Start) > fleet.MaxScheduleLength:
			problem = "ends more than a week after the schedule starts"
		}
		if problem != "" {
			return nil, fmt.Errorf("interval %d, from %s to %s, %s",
				index+1, interval.Start.Format(time.RFC3339), interval.End.Format(time.RFC3339), problem)
		}
		request.Intervals = append(request.Intervals, fleet.ScheduleInterval{
			Start: fleet.UnixMilli(interval.Start.UnixMilli()), End: fleet.UnixMilli(interval.End.UnixMilli()),
			Power: interval.Power,
		})
	}
	return request, nil
}

func (s *Server) getSchedule(_ context.Context, input *SchedulePath) (client.Schedule, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.Schedule, error) {
		schedule := view.State.Schedules.Find(input.ScheduleID)
		if schedule == nil {
			return client.Schedule{},
				newRefusal(client.CodeNotFound, "schedule %d does not exist or is no longer kept", input.ScheduleID)
		}
		converted := convertSchedule(view, *schedule)
		converted.Intervals = presenter.ConvertAll(schedule.Intervals, convertScheduleInterval)
		return converted, nil
	})
}

type listSchedulesInput struct {
	EndedCount int `query:"ended_count" minimum:"0" maximum:"10000" doc:"Number of ended schedules to include."`
}

func (s *Server) listSchedules(_ context.Context, input *listSchedulesInput) (client.ScheduleList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.ScheduleList, error) {
		book := &view.State.Schedules
		schedules := slices.Concat(book.Open, book.Closed[max(len(book.Closed)-input.EndedCount, 0):])
		slices.Reverse(schedules[len(book.Open):])
		convert := func(schedule fleet.Schedule) client.Schedule { return convertSchedule(view, schedule) }
		return client.ScheduleList{Schedules: presenter.ConvertAll(schedules, convert)}, nil
	})
}

func convertSchedule(view *round.View, schedule fleet.Schedule) client.Schedule {
	converted := client.Schedule{
		ID: uint64(schedule.ID), State: client.ScheduleAccepted, Reference: schedule.Reference, Region: schedule.Region,
		Actor: schedule.Actor, Version: client.Version(schedule.Version),
		OfflineDurationMS: schedule.OfflineDuration.Milliseconds(),
	}
	converted.PricePerMWh = presenter.ConvertTradePrice(schedule.Price)
	if owed := fleet.SummarizeIntervals(schedule.Intervals); owed.End != 0 {
		converted.Start, converted.End = owed.Start.Time(), owed.End.Time()
		converted.Discharge, converted.Charge = owed.Discharge, owed.Charge
	}
	if sold := schedule.Withdrawn; sold.End != 0 {
		converted.Withdrawn = &client.WithdrawnSale{
			Start: sold.Start.Time(), End: sold.End.Time(), Discharge: sold.Discharge, Charge: sold.Charge,
		}
	}
	for index, displacement := range view.State.ListDisplacements(&schedule) {
		converted.Displaced += displacement.Energy
		if index < maxListedDisplacementCount {
			converted.Displacements = append(converted.Displacements, convertDisplacement(displacement))
		}
	}
	if risk := view.State.Schedules.FindRisk(schedule.ID); risk != nil {
		converted.Risk = &client.ScheduleRisk{
			At:                risk.At.Time(),
			Shortfall:         risk.Shortfall,
			WithheldForCallID: risk.YieldsToID,
		}
	}
	switch {
	case schedule.IsWithdrawn:
		converted.State = client.ScheduleWithdrawn
	case !view.Time.Before(converted.End):
		converted.State = client.ScheduleCompleted
	case !view.Time.Before(converted.Start):
		converted.State = client.ScheduleActive
	}
	return converted
}

func convertScheduleInterval(interval fleet.ScheduleInterval) client.ScheduleInterval {
	return client.ScheduleInterval{Start: interval.Start.Time(), End: interval.End.Time(), Power: interval.Power}
}

// convertScheduleFit returns nil for nil.
func convertScheduleFit(fit *fleet.ScheduleFit) *client.ScheduleFit {
	if fit == nil {
		return nil
	}
	return &client.ScheduleFit{Interval: convertScheduleInterval(fit.Interval), Power: fit.Power, Percent: fit.Percent}
}
