package api

import (
	"cmp"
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
)

func (s *Server) registerCalls(api huma.API) {
	const path = "/v1/standby-calls"
	registerOperation(api, http.MethodGet, path, "list-standby-calls", "Standby calls and the refill", s.listCalls)
	registerOperation(api, http.MethodPost, path, "place-standby-call", "Deliver standby energy", s.placeCall)
	registerOperation(api, http.MethodGet, path+"/{call_id}", "get-standby-call", "Progress of a call", s.getCall)
	registerOperation(api, http.MethodDelete, path+"/{call_id}", "end-standby-call", "End a call early", s.endCall)
}

// CallPath is the path parameter that names a standby call.
type CallPath struct {
	CallID fleet.CallID `path:"call_id" minimum:"1"`
}

func (s *Server) placeCall(ctx context.Context, input *changeInput[client.StandbyCallRequest]) (client.Change, error) {
	body := input.Body
	start, err := parseStart(body.Start)
	if strings.ContainsFunc(body.Reference, unicode.IsControl) {
		err = newFinalRefusal(client.CodeInvalid, "reference %q contains a control character", body.Reference)
	}
	offlineDuration, offlineErr := s.parseOfflineDuration(body.OfflineDurationMS)
	if err := cmp.Or(err, offlineErr); err != nil {
		return client.Change{}, err
	}
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, PlaceCall: &fleet.CallRequest{
		Power: body.Power, Duration: time.Duration(body.DurationMS) * time.Millisecond, Start: start,
		RefillTime: time.Duration(body.RefillMS) * time.Millisecond, Reference: body.Reference,
		Price: parseTradePrice(body.PricePerMWh), OfflineDuration: offlineDuration,
	}})
	if err != nil {
		return change, err
	}
	err = s.backend.ReadFleet(ctx, func(view *round.View) {
		if call := view.State.Calls.ListOpen().Find(fleet.CallID(change.CallID)); call != nil {
			change.Warnings = append(change.Warnings, listCallWarnings(view, call)...)
		}
	})
	if err != nil {
		change.Warnings = append(change.Warnings, "the leader was too busy to forecast the call")
	}
	return change, nil
}

type endCallInput struct {
	ChangeHeaders
	CallPath
}

func (s *Server) endCall(ctx context.Context, input *endCallInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, EndCall: input.CallID})
}

func (s *Server) getCall(ctx context.Context, input *CallPath) (client.StandbyCall, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.StandbyCall, error) {
		call := view.State.Calls.Find(input.CallID)
		if call == nil {
			return client.StandbyCall{}, newRefusal(client.CodeNotFound,
				"standby call %d does not exist or is no longer kept", input.CallID)
		}
		return convertCalls(view, fleet.CallLog{*call})[0], nil
	})
}

func (s *Server) listCalls(ctx context.Context, _ *struct{}) (client.StandbyCallList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.StandbyCallList, error) {
		calls := convertCalls(view, view.State.Calls)
		slices.SortFunc(calls, func(a, b client.StandbyCall) int { return cmp.Compare(b.ID, a.ID) })
		now := presenter.ConvertUnixMilli(view.Time.UnixMilli())
		return client.StandbyCallList{Time: now, Calls: calls, Refill: presenter.ConvertRefill(view.State)}, nil
	})
}

// convertCalls forecasts once for all calls, and only if one is open.
func convertCalls(view *round.View, calls fleet.CallLog) []client.StandbyCall {
	var forecasts map[fleet.CallID]round.CallForecast
	var coverage client.Coverage
	if len(calls.ListOpen()) > 0 {
		forecasts, coverage = round.Memoize(view, (*round.View).ForecastCalls), presenter.GetFleetCoverage(view)
	}
	return presenter.ConvertAll(calls, func(call fleet.Call) client.StandbyCall {
		converted := convertCall(&call)
		if forecast, exists := forecasts[call.ID]; exists {
			converted.Shortfall, converted.Obstacle = forecast.Shortfall, forecast.Obstacle
			converted.Coverage, converted.Uncertainty = coverage, forecast.Uncertainty
		}
		return converted
	})
}

func convertCall(call *fleet.Call) client.StandbyCall {
	converted := client.StandbyCall{
		ID:             uint64(call.ID),
		State:          client.StandbyCallState(call.State),
		Actor:          call.Actor,
		Reference:      call.Reference,
		PricePerMWh:    presenter.ConvertTradePrice(call.Price),
		Power:          call.Power,
		Start:          call.Start.Time(),
		DurationMS:     call.Duration.Milliseconds(),
		End:            call.End.Time(),
		Called:         call.GetEnergy(),
		Released:       call.Released,
		Delivered:      call.GetDeliveredEnergy(),
		IsMetered:      call.IsMetered(),
		Uncertainty:    call.GetUncertainty(),
		UnobservedMS:   call.GetUnobservedTime().Milliseconds(),
		SuspendsOrders: call.IsOpen() && call.SuspendsOrders,

		OfflineDurationMS: call.OfflineDuration.Milliseconds(),
	}
	if call.IsMetered() || call.Metering.Uncertainty > 0 {
		converted.DeliveredAt = call.End.Time()
	} else if call.Run.SampledUntil != 0 {
		converted.DeliveredAt = call.Run.SampledUntil.Time()
	}
	if !call.IsOpen() {
		converted.Shortfall = call.GetFinalShortfall()
	}
	return converted
}

// listCallWarnings describes what keeps an open call from its energy, and the calls to which it adds.
func listCallWarnings(view *round.View, call *fleet.Call) []string {
	forecast, hasForecast := view.ForecastCalls()[call.ID]
	warnings := presenter.AppendText(nil, presenter.DescribeForecast(call, forecast))
	if hasForecast && call.GetEnergy()-forecast.Spendable >= call.Power.For(time.Second) {
		warnings = append(warnings, fmt.Sprintf("the call asks for %.3f kWh and can spend %.3f kWh of the commitment; "+
			"the rest must come from free charge", call.GetEnergy().KWh(), forecast.Spendable.KWh()))
	}
	warnings = presenter.AppendText(warnings, describeOfflineShortfall(view, call, forecast))
	if power := view.SumUnprovenPower(call.ID); power > 0 {
		warnings = append(
			warnings,
			fmt.Sprintf("sites without contact state %.3f MW, on which so short a call does not "+
				"rely; if they still run, the fleet exceeds its target by up to that power until their leases end", power.MW()),
		)
	}
	for _, other := range view.State.Calls.ListOpen() {
		if other.ID != call.ID && other.Start < call.GetDueEnd() && call.Start < other.GetDueEnd() {
			warnings = append(warnings, fmt.Sprintf("the call overlaps standby call %d, and they add up", other.ID))
		}
	}
	return warnings
}
