package openadr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// endedStepRetention keeps an ended step for longer than its guard lasts.
	endedStepRetention = time.Minute
	// limitRetryDelay spaces the repetitions of a refused limit, each of which adds an audit record.
	limitRetryDelay = time.Minute
)

// limitActions holds the action for each direction.
var limitActions = [2]string{
	allowance.Discharge: client.OpenADRDischargeLimit,
	allowance.Charge:    client.OpenADRChargeLimit,
}

// findOwnLimit returns the name of the client's limit in a direction, and that limit or nil. It leaves a name that an
// operator has set to that operator, so that both limits hold (G2).
func findOwnLimit(state *fleet.State, direction int) (name string, _ *allowance.SavedLimit) {
	baseName := "openadr-" + allowance.DirectionNames[direction]
	for _, limit := range state.Limits.Limits {
		if limit.Actor == actor && strings.HasPrefix(limit.Name, baseName) {
			return limit.Name, &limit
		}
	}
	name = baseName
	for number := 2; state.FindLimit(name) != nil; number++ {
		name = fmt.Sprint(baseName, "-", number)
	}
	return name, nil
}

// coversLimit reports whether a mapping of direction has every site of saved, which may be nil.
func coversLimit(state *fleet.State, direction int, saved *allowance.SavedLimit) bool {
	return saved != nil && slices.ContainsFunc(state.OpenADR.Settings.Mappings, func(m openadrstate.Mapping) bool {
		scope, _ := scopetree.Parse(m.Scope) // The API has checked it.
		return m.Action == limitActions[direction] && state.CoversScope(scope, saved.Scope)
	})
}

// keepSavedSteps returns spans with the steps of saved up to end. The lower value prevails.
func keepSavedSteps(spans []span, saved *allowance.Limit, direction int, end fleet.UnixMilli) []span {
	var claims []claim
	source := new(savedEvent) // All claims have one priority.
	for _, current := range spans {
		claims = append(
			claims,
			claim{segment{start: current.start, end: current.end, value: current.selected.value}, source},
		)
	}
	for _, step := range saved.Steps {
		if step.Start < end {
			part := segment{start: step.Start, end: min(step.End, end), value: float64(step.Power[direction])}
			claims = append(claims, claim{part, source})
		}
	}
	return resolveOverlaps(claims, preferLowerValue)
}

func preferLowerValue(a, b claim) int { return cmp.Compare(b.value, a.value) }

// deriveLimit returns the limit that events set in a direction, or nil if nothing bounds it from now on. A failed list
// or an invalid event neither ends nor raises a saved step.
func (s *snapshot) deriveLimit(events []*savedEvent, direction int, isListed bool) *allowance.Limit {
	action := limitActions[direction]
	index := slices.IndexFunc(s.Settings.Mappings, func(m openadrstate.Mapping) bool { return m.Action == action })
	if index < 0 {
		return nil
	}
	mapping := s.Settings.Mappings[index]
	limit := &allowance.Limit{Name: s.limitNames[direction], Base: allowance.UnlimitedPowers}
	limit.Scope, _ = scopetree.Parse(mapping.Scope) // The API has checked it.
	limit.BoundsImport = direction == allowance.Charge && s.boundsImports && BoundsImport(s.Settings.Mappings)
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
	spans := resolveOverlaps(claims, preferLowerValue)
	if saved := s.limits[direction]; s.coversSavedLimit[direction] {
		spans = keepSavedSteps(spans, &saved.Limit, direction, findDoubtEnd(events, action, isListed))
	}
	for _, span := range spans {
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

// refusedLimit is the newest refusal of a direction's limit.
type refusedLimit struct {
	limit   *allowance.Limit
	err     error
	retryAt fleet.UnixMilli
}

// saveLimit makes the client's limit in a direction match the events. A repetition changes nothing.
func (c *Client) saveLimit(
	ctx context.Context, state *snapshot, events []*savedEvent, direction int, isListed bool,
) error {
	saved, refused := state.limits[direction], &c.connection.refusedLimits[direction]
	change := fleet.Change{
		Key:      fmt.Sprintf("openadr-limit-%d-%d-%d", direction, state.Progress.Revision, int64(state.now)),
		SetLimit: state.deriveLimit(events, direction, isListed),
		// The API has checked the intent of an operator who gave the mapping another scope.
		FreesSites: true,
	}
	switch {
	case change.SetLimit == nil && saved != nil:
		change.RemoveLimit = saved.Name
	case change.SetLimit == nil || saved != nil && saved.IsEqualFrom(change.SetLimit, state.now):
		return nil
	case state.now < refused.retryAt && reflect.DeepEqual(refused.limit, change.SetLimit):
		return refused.err
	}
	err := c.submitChange(ctx, change)
	if err != nil {
		err = fmt.Errorf("save the limit %s: %w", state.limitNames[direction], err)
	}
	if _, isRefused := errors.AsType[refusalError](err); isRefused {
		*refused = refusedLimit{change.SetLimit, err, state.now.Add(limitRetryDelay)}
	}
	return err
}
