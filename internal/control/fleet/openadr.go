package fleet

import (
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/control/openadrstate"
)

// Values of Operation for the OpenADR client. The last two occur only as refusals in the audit log.
const (
	OperationSetOpenADR         Operation = "set_openadr"
	OperationPollOpenADR        Operation = "poll_openadr"
	OperationFollowOpenADREvent Operation = "follow_openadr_event"
)

func (t *transaction) setOpenADR(settings *openadrstate.Settings) {
	if t.SavesOpenADRDetails() {
		t.OpenADR.SetSettings(settings)
	} else {
		t.OpenADR.SetVersion3Settings(settings)
	}
}

// BelongsToEvent reports whether the OpenADR client placed the call for the event with the given ID.
func (c *Call) BelongsToEvent(id string) bool {
	return c.Actor == openadrstate.Actor && strings.HasPrefix(c.Reference, id+"/")
}

// isNeededByOpenADR reports whether a closed call has yet to be reported, or records that an operator ended it.
func (s *State) isNeededByOpenADR(call *Call, now UnixMilli) bool {
	if call.Actor != openadrstate.Actor {
		return false
	}
	isEndedByOperator := call.EndedBy != "" && call.EndedBy != call.Actor
	awaitsReport := func(event openadrstate.Event) bool { return event.AwaitsReport && call.BelongsToEvent(event.ID) }
	return isEndedByOperator && now < call.GetDueEnd() ||
		call.State != CallCancelled && slices.ContainsFunc(s.OpenADR.Progress.Events, awaitsReport)
}

// shiftEvents moves the events that start on receipt, and their scheduled calls, with a step of calendar time. Their
// intervals are elapsed times (R6).
func (s *State) shiftEvents(step time.Duration) {
	s.OpenADR.ShiftReceipts(step)
	for index := range s.Calls {
		call := &s.Calls[index]
		isShifted := func(event openadrstate.Event) bool { return event.StartsOnReceipt && call.BelongsToEvent(event.ID) }
		if call.State == CallScheduled && slices.ContainsFunc(s.OpenADR.Progress.Events, isShifted) {
			call.Start, call.End = call.Start.Add(step), call.End.Add(step)
		}
	}
	s.Calls.ListOpen().sortCalls()
}

// SavesOpenADRHistory reports whether a poll may save that an event was outranked, or may repeat one.
func (s *State) SavesOpenADRHistory() bool { return s.hasVersion6() }

// SavesFormerLimits reports whether a poll may save that an earlier version of an event had a limit.
func (s *State) SavesFormerLimits() bool { return s.hasVersion7() }

// applyOpenADRProgress saves the outcome of a poll, together with an audit record of each new failure and problem.
func (t *transaction) applyOpenADRProgress(change *Change) {
	failure, problems := t.OpenADR.SaveProgress(change.UpdateOpenADR)
	if !t.AuditsOpenADRProblems() {
		return
	}
	addRecord := func(operation Operation, reason string, events ...openadrstate.Event) {
		recorded := &Change{Actor: change.Actor, UpdateOpenADR: &openadrstate.Progress{Events: events}}
		t.Audit.AddChange(recorded, &Result{
			Operation: operation, Version: t.Version, Time: t.command.Time,
			Refusal: newRefusal(RefusedInvalid, "%s", reason),
		}, nil)
	}
	if failure != "" {
		addRecord(OperationPollOpenADR, failure)
	}
	for _, event := range problems {
		addRecord(OperationFollowOpenADREvent, event.Problem, openadrstate.Event{ID: event.ID})
	}
}
