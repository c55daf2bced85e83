package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// Values of Operation for standby calls.
const (
	OperationPlaceCall Operation = "place_standby_call"
	OperationEndCall   Operation = "end_standby_call"
)

const (
	// DefaultRefillTime is the time after a call within which the commitment returns, unless the call names another.
	DefaultRefillTime = 12 * time.Hour
	// callResponseTime is the time that the fleet may take to reach a call's power. Every call runs that much longer.
	callResponseTime = time.Second
	// callEnergyMargin, at the call's power, covers the error of the sampled power against the meters.
	callEnergyMargin = 350 * time.Millisecond
	// A call that is behind its energy runs on for at most maxCallOverrun plus 1% of its duration.
	maxCallOverrun     = 5 * time.Second
	callOverrunDivisor = 100
	maxCallCount       = 1_000
)

// CallID numbers standby calls from 1.
type CallID uint64

// CallState is the stage of a standby call.
type CallState string

// Values of CallState.
const (
	CallScheduled  CallState = "scheduled"
	CallActive     CallState = "active"
	CallCompleted  CallState = "completed"
	CallEndedEarly CallState = "ended_early"
	CallCancelled  CallState = "cancelled"
)

// CallRequest asks for the utility's standby energy, as a positive power for a positive duration (D5).
type CallRequest struct {
	Power    units.Watts
	Duration time.Duration
	// Start is zero for a call that starts at once. A start in the past shortens the call.
	Start UnixMilli `json:",omitempty"`
	// RefillTime is zero for DefaultRefillTime.
	RefillTime time.Duration `json:",omitempty"`
	// Reference is the utility's name for the call.
	Reference string `json:",omitempty"`

	Price TradePrice `json:",omitzero"`
}

// Call is a saved CallRequest. Start and RefillTime are always set.
type Call struct {
	CallRequest
	ID    CallID
	Actor string
	State CallState
	// End is the planned end of an open call, and the actual end of any other.
	End UnixMilli
	// HasSpent is set once the call has lowered the commitment. Released is the share that was lowered for it.
	HasSpent bool
	Released units.WattHours
	// SuspendsOrders is set while the fleet has no energy or power beyond what the call needs.
	SuspendsOrders bool
	// Run is the part of the fleet's power that served the call.
	Run OrderRun
}

// GetEnergy returns the called energy.
func (c *Call) GetEnergy() units.WattHours {
	return units.WattHours(math.Round(float64(c.Power) * c.Duration.Hours()))
}

// GetLatestEnd returns the time until which the call may run in order to make up for missing energy.
func (c *Call) GetLatestEnd() UnixMilli {
	return c.Start + UnixMilli((c.Duration + c.Duration/callOverrunDivisor + maxCallOverrun).Milliseconds())
}

// GetRemainingTime returns the time for which an open call has yet to run.
func (c *Call) GetRemainingTime(now UnixMilli) time.Duration {
	return max(c.End-max(now, c.Start), 0).GetOffset()
}

// GetMissingEnergy returns the energy that the call has yet to deliver after its newest sample, with a margin.
func (c *Call) GetMissingEnergy() units.WattHours {
	return max(c.Power.For(c.Duration+callEnergyMargin)-c.Run.GetEnergy(), 0)
}

// GetRemainingEnergy is GetMissingEnergy as far as the time of an open call allows.
func (c *Call) GetRemainingEnergy(now UnixMilli) units.WattHours {
	return min(c.GetMissingEnergy(), c.Power.For(c.GetRemainingTime(now)))
}

// GetFinalShortfall returns the energy that an ended call did not deliver, of that which was due by its end.
func (c *Call) GetFinalShortfall() units.WattHours {
	due := c.Power.For((c.End - c.Start).GetOffset() - callResponseTime)
	return max(min(due, c.GetEnergy())-c.Run.GetEnergy(), 0)
}

// Suspends reports whether the active call suspends an order for power. The call outranks it (D1): charging would
// take the call's energy, so only discharge is added to it, and only while the fleet has some to spare.
func (c *Call) Suspends(power units.Watts) bool { return c.SuspendsOrders || power < 0 }

// CallLog holds the newest calls, oldest first. Only the last one can be open.
type CallLog []Call

// Find returns the call with the given ID, or nil.
func (l CallLog) Find(id CallID) *Call {
	if index := slices.IndexFunc(l, func(call Call) bool { return call.ID == id }); index >= 0 {
		return &l[index]
	}
	return nil
}

func (l CallLog) findLast(states ...CallState) *Call {
	if len(l) > 0 && slices.Contains(states, l[len(l)-1].State) {
		return &l[len(l)-1]
	}
	return nil
}

// GetOpen returns the scheduled or active call, or nil.
func (l CallLog) GetOpen() *Call { return l.findLast(CallScheduled, CallActive) }

// GetActive returns the active call, or nil.
func (l CallLog) GetActive() *Call { return l.findLast(CallActive) }

// cloneLast returns a copy of all that a request or the passing of time can change.
func (l CallLog) cloneLast() CallLog { return slices.Clone(l[max(len(l)-1, 0):]) }

// advance starts and completes the open call up to now.
func (l CallLog) advance(now UnixMilli) {
	switch call := l.GetOpen(); {
	case call == nil:
	case call.End <= now:
		call.State = CallCompleted
	case call.Start <= now:
		call.State = CallActive
	}
}

// mergeNextChange returns the earlier of other and the open call's next start or end. Zero stands for none.
func (l CallLog) mergeNextChange(other UnixMilli) UnixMilli {
	switch call := l.GetOpen(); {
	case call == nil:
		return other
	case call.State == CallScheduled:
		return min(call.Start, cmp.Or(other, call.Start))
	default:
		return min(call.End, cmp.Or(other, call.End))
	}
}

// mergeTargets adds the active call to the targets of trading, which it overwrites.
func (l CallLog) mergeTargets(targets []dispatch.Target) []dispatch.Target {
	call := l.GetActive()
	if call == nil {
		return targets
	}
	targets = slices.DeleteFunc(targets, func(t dispatch.Target) bool { return call.Suspends(t.Power) })
	var regionalPower units.Watts
	for index := range targets {
		if targets[index].Region == dispatch.FleetRegion {
			targets[index].Power += call.Power
			return targets
		}
		regionalPower += targets[index].Power
	}
	return append(targets, dispatch.Target{Region: dispatch.FleetRegion, Power: regionalPower + call.Power})
}

// endOpenCall ends the open call, if any, at now.
func (l CallLog) endOpenCall(now UnixMilli) {
	switch call := l.GetOpen(); {
	case call == nil:
	case call.State == CallScheduled:
		call.State, call.End = CallCancelled, now
	default:
		call.State, call.End = CallEndedEarly, now
	}
}

func (t *transaction) placeCall(change *Change, result *Result) *Refusal {
	if open := t.Calls.GetOpen(); open != nil {
		return newRefusal(RefusedConflict, "standby call %d is %s; end it first", open.ID, open.State)
	}
	call := Call{CallRequest: *change.PlaceCall, ID: 1, Actor: change.Actor, State: CallScheduled}
	now := t.command.Time
	end := cmp.Or(call.Start, now) + UnixMilli(call.Duration.Milliseconds())
	if end <= now {
		return newRefusal(RefusedInvalid, "the call ends at %s, which has passed", end.Time().Format(time.RFC3339))
	}
	if call.Power <= 0 {
		return newRefusal(RefusedInvalid, "the call's power is %d W, expected a positive value", call.Power)
	}
	call.Start, call.End = max(call.Start, now), end+UnixMilli(callResponseTime.Milliseconds())
	call.Duration, call.RefillTime = (end - call.Start).GetOffset(), cmp.Or(call.RefillTime, DefaultRefillTime)
	if len(t.Calls) > 0 {
		call.ID = t.Calls[len(t.Calls)-1].ID + 1
	}
	t.Calls, result.Call = append(t.Calls[max(len(t.Calls)+1-maxCallCount, 0):], call), call.ID
	t.Calls.advance(now)
	return nil
}

func (t *transaction) endCall(id CallID, result *Result) *Refusal {
	switch call := t.Calls.Find(id); {
	case call == nil:
		return newRefusal(RefusedNotFound, "standby call %d does not exist", id)
	case call != t.Calls.GetOpen():
		return newRefusal(RefusedConflict, "standby call %d is already %s", id, call.State)
	}
	t.Calls.endOpenCall(t.command.Time)
	result.Call = id
	return nil
}
