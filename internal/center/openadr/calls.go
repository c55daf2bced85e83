package openadr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxCallLength is the longest duration of a standby call. A longer interval becomes consecutive calls.
	maxCallLength = fleet.UnixMilli(7 * 24 * time.Hour / time.Millisecond)
	// callHorizon is how far ahead calls are placed. It exceeds the time within which a schedule must end.
	callHorizon = 15 * 24 * time.Hour
	// version2CallHorizon applies while the cluster allows only one open call.
	version2CallHorizon = 30 * time.Second
	// maxPlacedCallCount leaves room for operators' calls among the open ones.
	maxPlacedCallCount = 150
)

var errMayRepeat = errors.New(
	"its call may repeat one from before the recovery, because it starts on receipt and the backup lacks it; " +
		"if it does, end the call")

var errMayLackLostCall = errors.New(
	"the recovery may have lost a part of its calls, so its report is ESTIMATED and omits that energy")

// callRefusal is the reason why a call was not placed while the calls had the given version.
type callRefusal struct {
	reason  error
	version callLogVersion
}

// callLogVersion changes whenever a call is placed or closed.
type callLogVersion struct {
	lastID    fleet.CallID
	openCount int
}

func (s *snapshot) getCallLogVersion() callLogVersion {
	version := callLogVersion{openCount: len(s.calls.ListOpen())}
	for _, call := range s.calls {
		version.lastID = max(version.lastID, call.ID)
	}
	return version
}

func formatEndKey(call *fleet.Call) string { return fmt.Sprint("openadr-end-", call.ID) }

// formatReference omits the span's start, which moves when an event of a higher priority has ended.
// No clock step changes a reference.
func (s span) formatReference() string {
	end := s.end.Add(-s.shift - s.selected.source.ReceiptShift)
	return fmt.Sprintf("%s%d/%.0fW", s.formatIntervalPrefix(), end, s.selected.value)
}

// formatIntervalPrefix returns the part of the reference that no modification of the power or the duration changes.
func (s span) formatIntervalPrefix() string {
	part := s.selected
	return fmt.Sprintf("%s/%d/%d-", part.source.ID, part.intervalID, part.start.Add(-part.source.ReceiptShift))
}

// getCallShift returns the time by which clock steps have moved a call of the event relative to its intervals.
func (e *savedEvent) getCallShift(call *fleet.Call) time.Duration {
	var intervalID int
	var start, end fleet.UnixMilli
	if _, err := fmt.Sscanf(call.Reference, e.ID+"/%d/%d-%d/", &intervalID, &start, &end); err != nil {
		return 0
	}
	return (call.GetDueEnd() - end).GetOffset() - e.ReceiptShift
}

// alignWithCall returns the span in the calendar time of a call of its event.
func (s span) alignWithCall(call *fleet.Call) span {
	shift := s.selected.source.getCallShift(call)
	s.start, s.end, s.shift = s.start.Add(shift-s.shift), s.end.Add(shift-s.shift), shift
	return s
}

// matchesCall reports whether the open call delivers the rest of the span.
func (s span) matchesCall(call *fleet.Call, now fleet.UnixMilli) bool {
	isOnTime := call.Start == s.start || s.start <= now && hasStarted(call, now)
	return isOnTime && call.Actor == actor && call.Reference == s.formatReference() &&
		call.OfflineDuration == s.selected.offlineDuration
}

// hasStarted reports whether an open call is active, or will be with the next entry.
func hasStarted(call *fleet.Call, now fleet.UnixMilli) bool {
	return call.State == fleet.CallActive || call.Start <= now
}

// findEndedCall returns the call of the span's event that an operator ended, and that overlaps the span, or nil.
func (s *snapshot) findEndedCall(current span) *fleet.Call {
	for index := range s.endedCalls {
		call, event := &s.endedCalls[index], current.selected.source
		// The client may itself have ended a call of cluster version 3, so that blocks only its exact repetition.
		if call.Reference == current.formatReference() ||
			call.EndedBy != "" && call.BelongsToEvent(event.ID) &&
				(current.alignWithCall(call).overlapsCall(call) || !event.startsOnReceipt && current.overlapsCall(call)) {
			return call
		}
	}
	return nil
}

func (s span) overlapsCall(call *fleet.Call) bool {
	return call.Start < s.end && s.start < call.GetDueEnd()
}

// isFinished reports whether the span's interval has run until the span's end, or an operator ended its call.
func (s *snapshot) isFinished(current span) bool {
	reference, prefix := current.formatReference(), current.formatIntervalPrefix()
	return s.findEndedCall(current) != nil || slices.ContainsFunc(s.calls, func(call fleet.Call) bool {
		if call.Actor != actor || !strings.HasPrefix(call.Reference, prefix) ||
			call.State == fleet.CallScheduled || call.State == fleet.CallCancelled {
			return false
		}
		runEnd := call.End
		if call.State == fleet.CallActive {
			runEnd = s.now
		}
		return call.Reference == reference && call.State == fleet.CallCompleted ||
			current.alignWithCall(&call).end <= runEnd
	})
}

// listCallSpans returns the calls that the events require from now on, by start. A zero power takes part in the
// priorities like any other. Among equal priorities the highest power prevails.
func (s *snapshot) listCallSpans(events []*savedEvent) []span {
	horizon := s.now.Add(callHorizon)
	if !s.allowsOverlappingCalls {
		horizon = s.now.Add(version2CallHorizon)
	}
	var claims []claim
	for _, current := range events {
		for _, part := range current.segments[client.OpenADRStandbyCall] {
			if current.IsDeleted || part.end <= s.now {
				continue
			}
			start := part.start + max(s.now-part.start, 0)/maxCallLength*maxCallLength
			for ; start < min(part.end, horizon+maxCallLength); start += maxCallLength {
				chunk := part
				chunk.start, chunk.end = start, min(start+maxCallLength, part.end)
				claims = append(claims, claim{segment: chunk, source: current})
			}
		}
	}
	spans := resolveOverlaps(claims, compareCallClaims)
	spans = slices.DeleteFunc(spans, func(current span) bool {
		return !current.selected.requestsPower() || current.end <= s.now || current.start > horizon
	})
	for index, current := range spans {
		spans[index] = s.skipDeliveredTime(current)
	}
	return spans
}

func compareCallClaims(a, b claim) int {
	return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(b.source.ID, a.source.ID))
}

// skipDeliveredTime returns the span without the future time that a closed call of its interval has delivered before
// calendar time was stepped back. isFinished covers a span of which nothing is left.
func (s *snapshot) skipDeliveredTime(current span) span {
	prefix := current.formatIntervalPrefix()
	for index := range s.calls {
		call := &s.calls[index]
		hasRun := call.State == fleet.CallCompleted || call.State == fleet.CallEndedEarly
		if !hasRun || call.Actor != actor || !strings.HasPrefix(call.Reference, prefix) {
			continue
		}
		deliveredUntil := min(call.End, call.GetDueEnd()).Add(-current.selected.source.getCallShift(call))
		if s.now < deliveredUntil && deliveredUntil < current.end {
			current.start = max(current.start, deliveredUntil)
		}
	}
	return current
}

// shiftRunningSpan moves the span of a running call that a clock step has moved off its interval, so that the call or
// its successor keeps the remaining duration, up to the start of the next span. It returns spans unchanged if the
// interval would ask for no call without that step, or another span is due.
func (s *snapshot) shiftRunningSpan(call *fleet.Call, events []*savedEvent, spans []span) []span {
	index := slices.IndexFunc(events, func(event *savedEvent) bool {
		return !event.IsDeleted && call.BelongsToEvent(event.ID)
	})
	if index < 0 || !hasStarted(call, s.now) {
		return spans
	}
	unstepped := *s
	if unstepped.now = s.now.Add(-events[index].getCallShift(call)); unstepped.now == s.now {
		return spans
	}
	due := unstepped.listCallSpans(events)
	if len(due) == 0 || due[0].start > unstepped.now ||
		!strings.HasPrefix(call.Reference, due[0].formatIntervalPrefix()) {
		return spans
	}
	others := slices.DeleteFunc(slices.Clone(spans), func(other span) bool {
		return other.formatReference() == due[0].formatReference()
	})
	shifted := due[0].alignWithCall(call)
	if next := slices.IndexFunc(others, func(other span) bool { return !s.isFinished(other) }); next >= 0 {
		if others[next].start <= s.now {
			return spans
		}
		shifted.end = min(shifted.end, others[next].start)
	}
	return slices.Insert(others, 0, shifted)
}

// ReconcileCalls makes the open standby calls match the saved events, so that no sale is accepted over an announced
// one. It needs no contact with the server, and never ends an operator's call.
func (c *Client) ReconcileCalls(ctx context.Context) error {
	state := c.readSnapshot()
	if state == nil {
		return nil
	}
	events := state.parseEvents()
	spans := state.listCallSpans(events)
	for _, call := range state.calls.ListOpen() {
		spans = state.shiftRunningSpan(&call, events, spans)
	}
	missing := slices.Clone(spans[:min(len(spans), maxPlacedCallCount)])
	followingEnergy := sumFollowingEnergy(slices.DeleteFunc(slices.Clone(missing), state.isFinished))
	var outdated fleet.CallLog
	for _, call := range state.calls.ListOpen() {
		// A call runs past its duration to complete its energy.
		isCompleting := call.GetDueEnd() <= state.now
		index := slices.IndexFunc(missing, func(current span) bool { return current.matchesCall(&call, state.now) })
		if index >= 0 {
			missing = slices.Delete(missing, index, index+1)
		} else if call.Actor == actor && !isCompleting {
			outdated = append(outdated, call)
		}
	}
	missing = slices.DeleteFunc(missing, state.isFinished)
	// Active calls are last in outdated. They go first, because a cancellation returns the energy that they carry.
	for len(outdated) > 0 {
		call := outdated[len(outdated)-1]
		if !hasStarted(&call, state.now) {
			call = outdated[0]
		}
		outdated = slices.DeleteFunc(outdated, func(other fleet.Call) bool { return other.ID == call.ID })
		index := slices.IndexFunc(missing, func(current span) bool {
			return (current.start <= state.now) == hasStarted(&call, state.now)
		})
		if state.allowsCallReplacement && index >= 0 {
			// One entry ends the call and places its successor, which keeps the released energy (D5).
			request := missing[index].buildRequest()
			request.Replaces, request.FollowingEnergy = call.ID, followingEnergy
			key := fmt.Sprintf("openadr-replace-%d-%d", call.ID, int64(state.now))
			err := c.submitChange(ctx, fleet.Change{Key: key, PlaceCall: request})
			if err == nil {
				missing = slices.Delete(missing, index, index+1)
				outdated = slices.DeleteFunc(outdated, func(other fleet.Call) bool {
					return other.Reference == request.Reference
				})
				continue
			}
			if _, isRefused := errors.AsType[refusalError](err); !isRefused {
				return err
			}
		}
		if err := c.submitChange(ctx, fleet.Change{Key: formatEndKey(&call), EndCall: call.ID}); err != nil {
			return err
		}
	}
	return c.placeCalls(ctx, state, missing)
}

// sumFollowingEnergy returns the energy of the spans that follow the first one without a pause.
func sumFollowingEnergy(spans []span) (energy units.WattHours) {
	for index := 1; index < len(spans) && spans[index].start == spans[index-1].end; index++ {
		request := spans[index].buildRequest()
		energy += request.Power.For(request.Duration)
	}
	return energy
}

func (s span) buildRequest() *fleet.CallRequest {
	return &fleet.CallRequest{
		Power: s.selected.getPower(), Reference: s.formatReference(),
		Start: s.start, Duration: (s.end - s.start).GetOffset(), OfflineDuration: s.selected.offlineDuration,
	}
}

// placeCalls repeats a refused call only after the calls have changed, because each refusal is an audit record.
func (c *Client) placeCalls(ctx context.Context, state *snapshot, spans []span) error {
	earlier, refusals, version := *c.refusals.Load(), map[string]callRefusal{}, state.getCallLogVersion()
	for index, current := range spans {
		reference := current.formatReference()
		if refusal := earlier[reference]; refusal.reason != nil && refusal.version == version {
			refusals[reference] = refusal
			continue
		}
		// A repetition after an unknown outcome is harmless, because two open calls cannot share a reference.
		err := c.submitChange(ctx, fleet.Change{
			Key:       fmt.Sprintf("openadr-call-%d-%d-%d", int64(state.now), version.lastID, index),
			PlaceCall: current.buildRequest(),
		})
		if _, isRefused := errors.AsType[refusalError](err); isRefused {
			refusals[reference] = callRefusal{reason: err, version: version}
		} else if err != nil {
			return err
		}
	}
	c.refusals.Store(&refusals)
	return nil
}

// findCallProblems returns, by event ID, the first reason why the event's calls do not run as it asks.
func (s *snapshot) findCallProblems(events []*savedEvent, refusals map[string]callRefusal) map[string]error {
	problems := map[string]error{}
	for index, current := range s.listCallSpans(events) {
		problem := s.findSpanProblem(current, refusals)
		if index >= maxPlacedCallCount {
			problem = fmt.Errorf("only the next %d calls are placed, so sales do not allow for later ones",
				maxPlacedCallCount)
		}
		problems[current.selected.source.ID] = cmp.Or(problems[current.selected.source.ID], problem)
	}
	isOutranked := findOutrankedEvents(events)
	for _, current := range events {
		hasCall := slices.ContainsFunc(s.calls, func(call fleet.Call) bool { return call.BelongsToEvent(current.ID) })
		if hasCall && !current.IsDeleted && s.mayLackLostCall(current) {
			problems[current.ID] = cmp.Or(problems[current.ID], errMayLackLostCall)
		} else if problem := s.findMissedCall(current); problem != nil && !isOutranked[current] {
			problems[current.ID] = problem
		}
		if current.MayRepeat && !current.IsDeleted && s.now < current.end {
			problems[current.ID] = cmp.Or(problems[current.ID], errMayRepeat)
		}
	}
	return problems
}

// findMissedCall returns an error if the event has asked for a call that is over and was never placed.
func (s *snapshot) findMissedCall(event *savedEvent) error {
	hasCall, hasCallAtMissedEnd := event.IsReported, false
	for _, call := range s.calls {
		if call.BelongsToEvent(event.ID) {
			hasCall = true
			hasCallAtMissedEnd = hasCallAtMissedEnd ||
				call.Start < event.MissedUntil && event.MissedUntil <= call.GetDueEnd()
		}
	}
	requestsPower := slices.ContainsFunc(event.segments[client.OpenADRStandbyCall], segment.requestsPower)
	switch {
	case event.IsDeleted:
	case requestsPower && event.end <= s.now && !hasCall:
		return fmt.Errorf("it ended at %s without a call", event.end.FormatRFC3339())
	case s.now < event.MissedUntil.Add(retentionTime) && !hasCallAtMissedEnd:
		return fmt.Errorf("its interval until %s was over when it was received, and had no call",
			event.MissedUntil.FormatRFC3339())
	}
	return nil
}

func (s *snapshot) findSpanProblem(current span, refusals map[string]callRefusal) error {
	if reason := refusals[current.formatReference()].reason; reason != nil {
		return fmt.Errorf("its call until %s was refused: %w", current.end.FormatRFC3339(), reason)
	}
	if call := s.findEndedCall(current); call != nil {
		return fmt.Errorf("an operator ended its call %d", call.ID)
	}
	for _, call := range s.calls.ListOpen() {
		if call.Actor != actor && current.overlapsCall(&call) {
			return fmt.Errorf("it adds to the operator's call %d; end that call if it is for this event", call.ID)
		}
	}
	return nil
}
