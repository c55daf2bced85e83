package openadr

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

var (
	errUntypedPayload = errors.New("a payload has no type")
	errMissingPayload = errors.New("the event describes a limit, and has no payload")
)

// listPayloadTypes returns the type of each payload, which may be empty.
func (e *parsedEvent) listPayloadTypes() (types []string) {
	for _, current := range e.Intervals {
		for _, content := range current.Payloads {
			types = append(types, content.Type)
		}
	}
	return types
}

// listPossibleLimits returns the limit actions whose payload types the event names in any case, or all of them if it
// names no type.
func (e *parsedEvent) listPossibleLimits(mappings []openadrstate.Mapping) (actions []string) {
	types := e.listPayloadTypes()
	for _, descriptor := range e.PayloadDescriptors {
		types = append(types, descriptor.PayloadType)
	}
	for _, mapping := range mappings {
		isNamed := slices.ContainsFunc(types, func(name string) bool {
			return strings.EqualFold(name, mapping.PayloadType)
		})
		if slices.Contains(limitActions[:], mapping.Action) && (isNamed || cmp.Or(types...) == "") {
			actions = append(actions, mapping.Action)
		}
	}
	return actions
}

// checkLimitPayloads records a failure for each limit whose value may be in a payload that is absent or has no valid type.
func (e *parsedEvent) checkLimitPayloads(mappings []openadrstate.Mapping) {
	types := e.listPayloadTypes()
	var err error
	if slices.Contains(types, "") {
		err = errUntypedPayload
	} else if len(types) == 0 && len(e.PayloadDescriptors) > 0 && !e.isCancelled() {
		err = errMissingPayload
	}
	for _, action := range e.possibleLimits {
		if err != nil {
			e.failures[action] = cmp.Or(e.failures[action], err)
		}
	}
	for _, mapping := range mappings {
		index := slices.IndexFunc(types, func(name string) bool {
			return strings.EqualFold(name, mapping.PayloadType) && findMapping(mappings, name).Action == ""
		})
		if index >= 0 && slices.Contains(limitActions[:], mapping.Action) {
			e.failures[mapping.Action] = fmt.Errorf(
				"payload type is %q, expected %q",
				types[index],
				mapping.PayloadType,
			)
		}
	}
}

// findDoubtEnd returns the time until which events may lack a value of action that the utility has set.
func findDoubtEnd(events []*savedEvent, action string, isListed bool) (end fleet.UnixMilli) {
	if !isListed {
		return endOfTime
	}
	for _, event := range events {
		// Without failures, the error concerns the whole event.
		isInvalid := event.parseErr != nil && len(event.failures) == 0 && slices.Contains(event.possibleLimits, action)
		if !event.IsDeleted && (isInvalid || event.failures[action] != nil) {
			end = max(end, cmp.Or(event.end, endOfTime))
		}
	}
	return end
}
