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

// resemblesPayloadType reports whether name is the payload type of mapping, apart from case and surrounding space.
func resemblesPayloadType(name string, mapping openadrstate.Mapping) bool {
	return strings.EqualFold(strings.TrimSpace(name), mapping.PayloadType)
}

// isDescribed reports whether a descriptor of the event has payloadType.
func (e *parsedEvent) isDescribed(payloadType string) bool {
	return slices.ContainsFunc(e.PayloadDescriptors, func(descriptor openadrstate.PayloadUnits) bool {
		return descriptor.PayloadType == payloadType
	})
}

// findMisspelledType returns an unmapped payload type that may stand for that of mapping, or "". It resembles that
// type, or has no descriptor and is in an interval that lacks the described type of mapping. If the event hadLimit of
// the mapping's action, any such type does that is in an interval without one.
func (e *parsedEvent) findMisspelledType(
	mapping openadrstate.Mapping, mappings []openadrstate.Mapping, hadLimit bool,
) string {
	for _, current := range e.Intervals {
		isMissing := e.isDescribed(mapping.PayloadType) &&
			!slices.ContainsFunc(current.Payloads, func(p payload) bool { return p.Type == mapping.PayloadType })
		isReplaced := hadLimit && !slices.ContainsFunc(current.Payloads, func(p payload) bool {
			return findMapping(mappings, p.Type).Action == mapping.Action
		})
		for _, content := range current.Payloads {
			if findMapping(mappings, content.Type).Action == "" &&
				(isReplaced || resemblesPayloadType(content.Type, mapping) || isMissing && !e.isDescribed(content.Type)) {
				return content.Type
			}
		}
	}
	return ""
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
			return resemblesPayloadType(name, mapping)
		})
		if slices.Contains(limitActions[:], mapping.Action) && (isNamed || cmp.Or(types...) == "") {
			actions = append(actions, mapping.Action)
		}
	}
	return actions
}

// checkLimitPayloads records a failure for each limit whose value may be in a payload that is absent or has no valid type.
func (e *parsedEvent) checkLimitPayloads(mappings []openadrstate.Mapping, formerLimits [2]bool) {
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
		direction := slices.Index(limitActions[:], mapping.Action)
		if direction < 0 {
			continue
		}
		if name := e.findMisspelledType(mapping, mappings, formerLimits[direction]); name != "" {
			e.failures[mapping.Action] = fmt.Errorf("payload type is %q, expected %q", name, mapping.PayloadType)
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
