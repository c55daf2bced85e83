package dst

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	// forecastDelay is the time from a call's request until the run reads its forecast.
	forecastDelay = 2 * time.Second
	// A call may lack callTolerance of its energy, and its power for responseTime, beyond what the center has stated.
	callTolerance = 0.02
)

// callObserver places calls, and records what the center has stated about each.
type callObserver struct {
	sim        *simulation
	statements []callStatement
}

// callStatement says that the call of request lacks at most maxShortfall.
type callStatement struct {
	request      *request
	maxShortfall units.WattHours
	// source names what has shown it.
	source string
}

// announceCall places a call, and records its forecast.
func (o *callObserver) announceCall(s *simulation) {
	s.announceCall()
	sent := s.requests[len(s.requests)-1]
	s.scheduleAfter(nil, forecastDelay, func() {
		if leader := s.findLeader(); leader != nil && sent.result != nil && sent.result.Refusal == nil {
			if forecast, exists := leader.control.GetPresentView().ForecastCalls()[sent.result.Call]; exists {
				o.statements = append(o.statements, callStatement{sent, forecast.MaxShortfall, "its forecast"})
			}
		}
	})
}

// callReserve calls most of what the status shows as callable, for the call duration.
func (o *callObserver) callReserve(s *simulation) {
	fraction, leader := s.drawFloat(0.7, 1), s.findLeader()
	if leader == nil {
		return
	}
	state, callable := leader.control.State, presenter.GetFleetStatus(leader.control.GetPresentView()).Callable
	duration := state.Standby.GetCallDuration()
	if callable == 0 || len(state.Calls.ListOpen()) > 0 || duration != mixedCallDuration ||
		state.Standby.HasPendingCallDuration() {
		return
	}
	s.recordEvent("callable reserve called", "%.0f%% of %d Wh", 100*fraction, callable)
	s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{
		Power: units.WattHours(fraction * float64(callable)).Over(duration), Duration: duration,
	}})
	o.statements = append(o.statements, callStatement{s.requests[len(s.requests)-1], 0, "the callable reserve"})
}

// checkCalls requires that each call gets what the center has stated, unless a later change took it (D5).
func (o *callObserver) checkCalls(r *trackingRecorder, tracked *tracking.Fleet, disruptions tracking.Disruptions) {
	claims := r.listClaims()
	for _, stated := range o.statements {
		result := stated.request.result
		if result.Refusal != nil {
			continue
		}
		call := claims[slices.IndexFunc(claims, func(claim tracking.Claim) bool {
			return claim.Kind == tracking.Call && claim.ID == uint64(result.Call)
		})]
		duration := stated.request.change.PlaceCall.Duration
		window := tracking.Interval{
			Start: call.Request.Start.Add(-responseTime), End: call.End.End.Add(tracking.GetMaxCallOverrun(duration)),
		}
		if disruptions.Affects(window) || slices.ContainsFunc(claims, func(other tracking.Claim) bool {
			return other.Kind == tracking.Call && other.ID != call.ID &&
				window.Start <= other.Request.End && other.Request.Start <= window.End
		}) {
			continue
		}
		run := tracking.Interval{Start: call.Start.Start, End: call.End.Start}
		deliveredWh := tracked.MeasureCallEnergy(call.Power, run, min(window.End, tracked.End))
		dueWh := float64(call.Power.For(duration) - stated.maxShortfall)
		o.sim.recordEvent("call checked", "%d got %.0f of %.0f Wh", call.ID, deliveredWh, dueWh)
		if deliveredWh < dueWh-callTolerance*float64(call.Power.For(duration))-float64(call.Power.For(responseTime)) {
			reportViolation("call", "call %d got %.0f Wh, expected the %.0f Wh of %s",
				call.ID, deliveredWh, dueWh, stated.source)
		}
	}
}
