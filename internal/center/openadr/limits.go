package openadr

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// endedStepRetention keeps an ended step for longer than its guard lasts.
const endedStepRetention = time.Minute

// limitActions holds the action for each direction.
var limitActions = [2]string{
	allowance.Discharge: client.OpenADRDischargeLimit,
	allowance.Charge:    client.OpenADRChargeLimit,
}

func formatLimitName(direction int) string { return "openadr-" + allowance.DirectionNames[direction] }

// deriveLimit returns the limit that events set in a direction, or nil if nothing bounds it from now on.
func (s *snapshot) deriveLimit(events []*savedEvent, direction int) *allowance.Limit {
	action := limitActions[direction]
	index := slices.IndexFunc(s.Settings.Mappings, func(m openadrstate.Mapping) bool { return m.Action == action })
	if index < 0 {
		return nil
	}
	mapping := s.Settings.Mappings[index]
	limit := &allowance.Limit{Name: formatLimitName(direction), Base: allowance.UnlimitedPowers}
	limit.Scope, _ = scopetree.Parse(mapping.Scope) // The API has checked it.
	if mapping.HasDefault {
		limit.Base[direction] = mapping.Default
	}
	limit.Default = limit.Base
	var claims []claim
	for position, event := range events {
		if !event.IsDeleted && findLatestVersion(s.Progress.Events, event.ID) == position {
			for _, part := range event.segments[action] {
				claims = append(claims, claim{segment: part, source: event})
			}
		}
	}
	for _, span := range resolveOverlaps(claims, func(a, b claim) int { return cmp.Compare(b.value, a.value) }) {
		if s.now < span.end.Add(endedStepRetention) && len(limit.Steps) < allowance.MaxStepCount {
			step := allowance.Step{Start: span.start, End: span.end, Power: allowance.UnlimitedPowers}
			step.Power[direction] = units.Watts(span.selected.value)
			limit.Steps = append(limit.Steps, step)
		}
	}
	if len(limit.Steps) == 0 && !mapping.HasDefault {
		return nil
	}
	return limit
}

// saveLimits makes the limits of the client match the events. A repetition changes nothing.
func (c *Client) saveLimits(ctx context.Context, state *snapshot, events []*savedEvent) error {
	for direction, saved := range state.limits {
		change := fleet.Change{
			Key:      fmt.Sprintf("openadr-limit-%d-%d-%d", direction, state.Progress.Revision, int64(state.now)),
			SetLimit: state.deriveLimit(events, direction),
		}
		if change.SetLimit == nil && saved != nil && saved.Actor == actor {
			change.RemoveLimit = saved.Name
		} else if change.SetLimit == nil || saved != nil && saved.IsEqualFrom(change.SetLimit, state.now) {
			continue
		}
		if err := c.submitChange(ctx, change); err != nil {
			return fmt.Errorf("save the limit %s: %w", formatLimitName(direction), err)
		}
	}
	return nil
}
