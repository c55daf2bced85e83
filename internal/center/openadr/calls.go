package openadr

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// callLeadTime is the time before its start at which a call is placed, so that the sites' timetables have it.
const callLeadTime = 30 * time.Second

type dueCall struct {
	fleet.CallRequest
	priority uint32
}

func formatEndKey(call *fleet.Call) string { return fmt.Sprint("openadr-end-", call.ID) }

func formatReference(eventID string, part segment) string {
	return fmt.Sprintf("%s/%d/%d-%d/%.0fW", eventID, part.intervalID, part.start, part.end, part.value)
}

// selectCall returns the call that the saved events require now or next, or nil.
func (s *snapshot) selectCall() *fleet.CallRequest {
	var calls []dueCall
	for _, saved := range s.Progress.Events {
		parsed, _ := parseEvent(saved, s.Settings.Mappings) // PollServer records the error.
		for _, part := range parsed.segments[client.OpenADRStandbyCall] {
			reference := formatReference(saved.ID, part)
			isDue := part.start <= s.now.Add(callLeadTime) && s.now < part.end
			if isDue && part.value >= 1 && !saved.IsDeleted && !s.isFinished[reference] {
				calls = append(calls, dueCall{priority: parsed.Priority, CallRequest: fleet.CallRequest{
					Power: units.Watts(math.Round(part.value)), Reference: reference,
					Start: part.start, Duration: (part.end - part.start).GetOffset(),
				}})
			}
		}
	}
	if len(calls) == 0 {
		return nil
	}
	return new(slices.MinFunc(calls, func(a, b dueCall) int {
		return cmp.Or(cmp.Compare(max(a.Start, s.now), max(b.Start, s.now)),
			cmp.Compare(a.priority, b.priority), cmp.Compare(b.Power, a.Power))
	}).CallRequest)
}

// ReconcileCalls makes the open standby call match the saved events. It needs no contact with the server, and
// never ends an operator's call.
func (c *Client) ReconcileCalls(ctx context.Context) error {
	state := c.readSnapshot()
	if state == nil {
		return nil
	}
	expected := state.selectCall()
	for _, call := range state.calls.ListOpen() {
		open := &call
		isExpected := expected != nil && expected.Reference == open.Reference
		// A call runs past its duration to complete its energy, unless the next one is due.
		isCompleting := open.Start.Add(open.Duration) <= state.now && (expected == nil || expected.Start > state.now)
		if open.Actor != actor || isExpected || isCompleting {
			return nil
		}
		if err := c.submitChange(ctx, fleet.Change{Key: formatEndKey(open), EndCall: open.ID}); err != nil {
			return err
		}
	}
	if expected == nil {
		return nil
	}
	// A repetition after an unknown outcome is harmless, because no two open calls have one reference.
	return c.submitChange(ctx, fleet.Change{Key: fmt.Sprint("openadr-call-", int64(state.now)), PlaceCall: expected})
}
