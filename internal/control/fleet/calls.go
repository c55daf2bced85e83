package fleet

import (
	"cmp"
	"math"
	"time"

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
	// CallEnergyMargin, at the call's power, covers the error of the sampled power against the meters.
	CallEnergyMargin = 350 * time.Millisecond
	// MaxCallSampleError, at the power by which a call's power falls, bounds the energy that the samples then miss.
	MaxCallSampleError = 2 * PowerSampleInterval
	// A call that is behind its energy runs on for at most maxCallOverrun plus 1% of its duration.
	maxCallOverrun     = 5 * time.Second
	callOverrunDivisor = 100
	maxCallCount       = 1_000
	maxOpenCallCount   = 200
	// immediateCallSlotCount is the number of further open calls that only an immediate one can be.
	immediateCallSlotCount = 16
	maxTotalCallCount      = maxOpenCallCount + immediateCallSlotCount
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
	// Reference is the utility's name for the call. No two open calls have the same.
	Reference string `json:",omitempty"`
	// Replaces is an open call that ends in the same entry, as does the actor's scheduled call with the same Reference.
	// It needs cluster version 4.
	Replaces CallID `json:",omitempty"`
	// FollowingEnergy, beside Replaces, is the energy of the calls that will follow the active one without a pause.
	FollowingEnergy units.WattHours `json:",omitempty"`
	// OfflineDuration is the time for which a site continues its part without contact (F1). It needs
	// State.DeliversOffline.
	OfflineDuration time.Duration `json:",omitempty"`

	Price TradePrice `json:",omitzero"`
}

// Call is a saved CallRequest. Start and RefillTime are always set.
type Call struct {
	CallRequest
	ID    CallID
	Actor string
	State CallState
	// EndedBy is the actor that ended or replaced the call. It is empty before cluster version 4.
	EndedBy string `json:",omitempty"`
	// End is the planned end of an open call, and the actual end of any other.
	End UnixMilli
	// HasSpent is set once the call has lowered the commitment. Released is the share that was lowered for it.
	HasSpent bool
	Released units.WattHours
	// Excess is the called energy beyond the commitment that was left when the call spent it. No share covers it.
	Excess units.WattHours
	// Unspent is the commitment that a call in a deficit spends only with its later releases.
	Unspent units.WattHours `json:",omitempty"`
	// HasInherited is set if the call took over released energy from another. Carried is the part for those that follow.
	HasInherited bool            `json:",omitempty"`
	Carried      units.WattHours `json:",omitempty"`
	// Returned is the commitment that the call gave back when it ended early.
	Returned units.WattHours
	// RefillDeadline is zero unless other calls have outlasted this one. HasRefillPart is set once Refill.Earlier has it.
	RefillDeadline UnixMilli `json:",omitempty"`
	HasRefillPart  bool      `json:",omitempty"`
	// Diverted is the energy that silent sites have taken from the call by charging, and that it has yet to make up.
	// It does so with CatchUpPower, which comes on top of Power.
	Diverted     units.WattHours
	CatchUpPower units.Watts
	// SuspendsOrders is set while the fleet has no energy or power beyond what the calls need.
	// All active calls have the same value.
	SuspendsOrders bool
	// SuspensionChanges holds the times at which SuspendsOrders has changed. It is empty before cluster version 4.
	SuspensionChanges []UnixMilli `json:",omitempty"`
	// Run is the part of the fleet's power that served the call.
	Run OrderRun
	// EarlierRuns has a period for each accepted clock step.
	EarlierRuns EarlierRuns
	// StepCount counts those steps from cluster version 4 on.
	StepCount int
	// Metering is the newest result of settlement for a closed call.
	Metering CallMetering
}

// IsOpen reports whether the call is scheduled or active.
func (c *Call) IsOpen() bool { return c.State == CallScheduled || c.State == CallActive }

// GetPower returns the power that the call asks of the fleet now.
func (c *Call) GetPower() units.Watts { return c.Power + c.CatchUpPower }

// GetEnergy returns the called energy.
func (c *Call) GetEnergy() units.WattHours {
	return units.WattHours(math.Round(float64(c.Power) * c.Duration.Hours()))
}

// GetDueEnd returns the time at which the called duration has elapsed.
func (c *Call) GetDueEnd() UnixMilli { return c.Start.Add(c.Duration) }

// GetLatestEnd returns the time until which the call may run in order to make up for missing energy.
func (c *Call) GetLatestEnd() UnixMilli {
	return c.Start.Add(c.Duration + c.Duration/callOverrunDivisor + maxCallOverrun)
}

// GetRemainingTime returns the time for which an open call has yet to run.
func (c *Call) GetRemainingTime(now UnixMilli) time.Duration {
	return max(c.End-max(now, c.Start), 0).GetOffset()
}

// GetMissingEnergy returns the energy that the call has yet to deliver after its newest sample, with a margin.
// A correction can make the delivered energy negative, but a call never gets more than was called (P6).
func (c *Call) GetMissingEnergy() units.WattHours {
	return max(c.Power.For(c.Duration+CallEnergyMargin)-max(c.Run.GetEnergy(), 0), 0)
}

// GetRemainingEnergy is GetMissingEnergy as far as the time of an open call allows.
func (c *Call) GetRemainingEnergy(now UnixMilli) units.WattHours {
	return min(c.GetMissingEnergy(), c.GetPower().For(c.GetRemainingTime(now)))
}

func (t *transaction) placeCall(change *Change, result *Result) *Refusal {
	id := max(t.Calls.getLastID(), t.LastLostCallID) + 1
	call := Call{CallRequest: *change.PlaceCall, ID: id, Actor: change.Actor, State: CallScheduled}
	if refusal := cmp.Or(t.checkOpenCalls(&call), checkOfflineDuration(call.OfflineDuration)); refusal != nil {
		return refusal
	}
	now := t.command.Time
	end := cmp.Or(call.Start, now).Add(call.Duration)
	if end <= now {
		return newRefusal(RefusedInvalid, "the call ends at %s, which has passed", end.Time().Format(time.RFC3339))
	}
	if call.Power <= 0 {
		return newRefusal(RefusedInvalid, "the call's power is %d W, expected a positive value", call.Power)
	}
	if call.Replaces != 0 {
		if refusal := t.closeCall(call.Replaces, change.Actor); refusal != nil {
			return refusal
		}
		t.closeCalls(change.Actor, call.supersedesCall)
	}
	call.Start, call.End = max(call.Start, now), end.Add(callResponseTime)
	call.Duration, call.RefillTime = (end - call.Start).GetOffset(), cmp.Or(call.RefillTime, DefaultRefillTime)
	if !t.DefersEviction() { // From then on, only a SettlementUpdate removes calls.
		t.Calls = t.Calls[max(len(t.Calls)+1-maxCallCount, 0):]
	}
	t.Calls, result.Call = append(t.Calls, call), call.ID
	t.Calls.advance(now)
	if call.Replaces != 0 {
		t.transferReleasedEnergy(t.Calls.Find(call.Replaces), t.Calls.Find(id))
	}
	return nil
}

// supersedesCall reports whether the open call other ends when c is placed.
func (c *Call) supersedesCall(other *Call) bool {
	isRepeated := other.State == CallScheduled && other.Actor == c.Actor && other.Reference == c.Reference
	return c.Replaces != 0 && (other.ID == c.Replaces || isRepeated && c.Reference != "")
}

// ReservesImmediateCallSlots reports whether announced calls leave room for immediate ones.
func (s *State) ReservesImmediateCallSlots() bool { return s.hasVersion7() }

// checkOpenCalls returns the reason why the call placed cannot join the open ones, or nil.
// Calls add up, so a repeated call would otherwise be delivered twice.
func (t *transaction) checkOpenCalls(placed *Call) *Refusal {
	open, reference := t.Calls.ListOpen(), placed.Reference
	for _, call := range open {
		if !t.AllowsOverlappingCalls() {
			return newRefusal(RefusedConflict, "standby call %d is %s; end it first", call.ID, call.State)
		}
		if reference != "" && reference == call.Reference && !placed.supersedesCall(&call) {
			return newRefusal(RefusedConflict, "standby call %d is %s under the same reference %q",
				call.ID, call.State, reference)
		}
	}
	maxCount := maxOpenCallCount
	if placed.Start <= t.command.Time && t.ReservesImmediateCallSlots() {
		maxCount = maxTotalCallCount
	}
	if len(open) >= maxCount {
		return newRefusal(RefusedConflict, "%d standby calls are open, which is the maximum; end one first", len(open))
	}
	return nil
}

func (t *transaction) endCall(change *Change, result *Result) *Refusal {
	if refusal := t.closeCall(change.EndCall, change.Actor); refusal != nil {
		return refusal
	}
	t.returnUnusedEnergy(t.Calls.Find(change.EndCall), 0)
	t.returnCarriedEnergy()
	result.Call = change.EndCall
	return nil
}

// closeCall ends an open call for actor, and leaves the commitment as it is.
func (t *transaction) closeCall(id CallID, actor string) *Refusal {
	switch call := t.Calls.Find(id); {
	case call == nil:
		return newRefusal(RefusedNotFound, "standby call %d does not exist", id)
	case !call.IsOpen():
		return newRefusal(RefusedConflict, "standby call %d is already %s", id, call.State)
	}
	t.closeCalls(actor, func(call *Call) bool { return call.ID == id })
	return nil
}

func (t *transaction) closeCalls(actor string, matches func(*Call) bool) {
	open := t.Calls.ListOpen()
	for index := range open {
		if t.SavesCallEnders() && matches(&open[index]) {
			open[index].EndedBy = actor
		}
	}
	t.Calls.endCalls(t.command.Time, matches)
}
