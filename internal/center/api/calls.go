package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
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
	if err != nil {
		return client.Change{}, err
	}
	return s.submitChange(ctx, fleet.Change{Key: input.Key, PlaceCall: &fleet.CallRequest{
		Power: body.Power, Duration: time.Duration(body.DurationMS) * time.Millisecond, Start: start,
		RefillTime: time.Duration(body.RefillMS) * time.Millisecond, Reference: body.Reference,
		Price: parseTradePrice(body.PricePerMWh),
	}})
}

type endCallInput struct {
	ChangeHeaders
	CallPath
}

func (s *Server) endCall(ctx context.Context, input *endCallInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, EndCall: input.CallID})
}

func (s *Server) getCall(_ context.Context, input *CallPath) (client.StandbyCall, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.StandbyCall, error) {
		call := view.State.Calls.Find(input.CallID)
		if call == nil {
			return client.StandbyCall{}, newRefusal(client.CodeNotFound,
				"standby call %d does not exist or is no longer kept", input.CallID)
		}
		return convertCall(view, *call), nil
	})
}

func (s *Server) listCalls(context.Context, *struct{}) (client.StandbyCallList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.StandbyCallList, error) {
		calls := convertAll(view.State.Calls, func(call fleet.Call) client.StandbyCall {
			return convertCall(view, call)
		})
		slices.Reverse(calls)
		now := convertUnixMilli(view.Time.UnixMilli())
		return client.StandbyCallList{Time: now, Calls: calls, Refill: convertRefill(view.State)}, nil
	})
}

func convertCall(view *round.View, call fleet.Call) client.StandbyCall {
	converted := client.StandbyCall{
		ID: uint64(call.ID), State: client.StandbyCallState(call.State), Actor: call.Actor, Reference: call.Reference,
		PricePerMWh: convertTradePrice(call.Price),
		Power:       call.Power, Start: call.Start.Time(), DurationMS: call.Duration.Milliseconds(), End: call.End.Time(),
		Called: call.GetEnergy(), Released: call.Released, Delivered: call.Run.GetEnergy(),
	}
	runEnd := call.Run.SampledUntil
	if runEnd != 0 {
		converted.DeliveredAt = runEnd.Time()
	}
	if call.State == fleet.CallScheduled || call.State == fleet.CallActive {
		forecast := view.ForecastCall(&call)
		converted.Shortfall, converted.Obstacle = forecast.Shortfall, forecast.Obstacle
		converted.SuspendsOrders, converted.Coverage = call.SuspendsOrders, summarizeFleet(view).fleet.Coverage
	} else {
		runEnd, converted.Shortfall = call.End, call.GetFinalShortfall()
	}
	converted.UnobservedMS = max(int64(runEnd-call.Start)-call.Run.Observed.Milliseconds(), 0)
	return converted
}

// convertRefill returns nil while the commitment is whole.
func convertRefill(state *fleet.State) *client.Refill {
	refill := &client.Refill{Missing: state.GetCalledEnergy()}
	if refill.Missing == 0 {
		return nil
	}
	if state.Refill.Deadline != 0 {
		refill.OverridesAt, refill.Deadline = state.Refill.OverridesAt.Time(), state.Refill.Deadline.Time()
	}
	return refill
}

// describeCallShortfall returns "" unless the open standby call is expected to miss its energy.
func describeCallShortfall(view *round.View) string {
	call := view.State.Calls.GetOpen()
	if call == nil {
		return ""
	}
	forecast := view.ForecastCall(call)
	if forecast.Shortfall == 0 {
		return ""
	}
	message := fmt.Sprintf("standby call %d will be %.3f kWh short of its %.3f kWh",
		call.ID, forecast.Shortfall.KWh(), call.GetEnergy().KWh())
	if forecast.Obstacle != "" {
		message += "; it can release no share, because " + forecast.Obstacle
	}
	return message
}

// describeOverdueRefill returns "" unless the commitment has missed its deadline after a standby call.
func describeOverdueRefill(view *round.View) string {
	refill := convertRefill(view.State)
	if refill == nil || refill.Deadline.IsZero() || view.Time.Before(refill.Deadline) {
		return ""
	}
	return fmt.Sprintf("%.3f kWh of the commitment were due to be refilled by %s",
		refill.Missing.KWh(), refill.Deadline.Format(time.RFC3339))
}

// describeSuspension returns "" unless a standby call keeps the fleet from following an active order.
func describeSuspension(calls fleet.CallLog, order *fleet.Order) string {
	call := calls.GetActive()
	if call == nil || order.State != fleet.OrderActive || !call.Suspends(order.Power) {
		return ""
	}
	return fmt.Sprintf("the order is suspended, because standby call %d takes precedence", call.ID)
}
