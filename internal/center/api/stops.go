package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
)

const (
	// stopAnswerTimeout bounds the wait for the sites in contact, so that the answer to a stop lists only the others.
	stopAnswerTimeout = 2 * time.Second
	stopPollInterval  = 100 * time.Millisecond
)

func (s *Server) registerStops(api huma.API) {
	const path = "/v1/stops"
	registerOperation(api, http.MethodGet, path, "list-stops", "The stops that are in force", s.listStops)
	registerOperation(api, http.MethodPost, path, "stop", "Set every battery of a scope to 0 W", s.startStop)
	registerOperation(api, http.MethodGet, path+"/{stop_id}", "get-stop", "What a stop has not reached", s.getStop)
	registerOperation(api, http.MethodDelete, path+"/{stop_id}", "resume", "End a stop", s.endStop)
}

// StopPath is exported, because huma binds an embedded struct only then.
type StopPath struct {
	StopID fleet.StopID `path:"stop_id" minimum:"1"`
}

type endStopInput struct {
	ChangeHeaders
	StopPath
}

func checkStopSupport(view *round.View, _ *fleet.Change) ([]string, error) {
	if !view.State.AcceptsStops() {
		return nil, newFinalRefusal(client.CodeConflict,
			"a stop needs every voter upgraded; until then, an order of 0 W for each region ends the trading")
	}
	return nil, nil
}

func (s *Server) startStop(ctx context.Context, input *changeInput[client.StopRequest]) (client.Change, error) {
	scope, err := scopetree.Parse(input.Body.Scope)
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	if strings.TrimSpace(input.Body.Reason) == "" {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "reason is blank, expected the cause of the stop")
	}
	request := &fleet.StopRequest{Scope: scope, Reason: input.Body.Reason}
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, Stop: request})
	if err == nil {
		s.addReport(ctx, &change, &fleet.Result{Operation: fleet.OperationStop, Stop: fleet.StopID(change.StopID)})
	}
	return change, err
}

// setReport adds the report of the stop or the limit that result has saved, if there is one, to change.
func setReport(view *round.View, result *fleet.Result, change *client.Change) {
	switch result.Operation {
	case fleet.OperationStop:
		if change.Stop = presenter.ReportStop(view, result.Stop); change.Stop != nil && change.Stop.SiteCount == 0 {
			change.Warnings = slices.Insert(change.Warnings, 0,
				fmt.Sprintf("the stop stops nothing, because its scope %s has no site", change.Stop.Scope))
		}
	case fleet.OperationSetLimit:
		if change.Limit = presenter.ReportLimit(view, result.Limit); change.Limit != nil {
			change.Limit.Steps = nil // The sender has them.
			if change.Limit.SiteCount+change.Limit.HeldCount == 0 {
				change.Warnings = slices.Insert(change.Warnings, 0,
					fmt.Sprintf("the limit bounds nothing, because its scope %s has no site", change.Limit.Scope))
			}
		}
	default:
	}
}

// addReport waits until the sites in contact keep a stop or a limit. A failed read leaves the change saved.
func (s *Server) addReport(ctx context.Context, change *client.Change, result *fleet.Result) {
	for deadline, isDone := time.Now().Add(stopAnswerTimeout), false; !isDone; {
		time.Sleep(stopPollInterval)
		_, err := readCommittedFleetView(ctx, s.backend, func(view *round.View) (none struct{}, _ error) {
			progress := view.GetProgress(result)
			if isDone = progress != round.ProgressSaved || time.Now().After(deadline); isDone {
				change.State = client.ChangeState(progress)
				setReport(view, result, change)
			}
			return none, nil
		})
		if err != nil {
			change.Warnings = append(
				change.Warnings,
				"the sites that the change has not reached are unknown: "+err.Error(),
			)
			return
		}
	}
}

func (s *Server) endStop(ctx context.Context, input *endStopInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, Resume: input.StopID})
}

func (s *Server) listStops(ctx context.Context, _ *struct{}) (client.StopList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.StopList, error) {
		return presenter.ListStops(view), nil
	})
}

func (s *Server) getStop(ctx context.Context, input *StopPath) (client.StopReport, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.StopReport, error) {
		if report := presenter.ReportStop(view, input.StopID); report != nil {
			return *report, nil
		}
		return client.StopReport{}, newRefusal(client.CodeNotFound, "stop %d is not in force", input.StopID)
	})
}
