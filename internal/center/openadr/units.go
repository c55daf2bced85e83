package openadr

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/openadrstate"
)

// maxUnitsLength bounds the saved text of the program's units.
const maxUnitsLength = 40

var errUnknownUnits = errors.New("it states no units, and the program has not been read")

var (
	wattsByUnit     = map[string]float64{"W": 1, "KW": 1e3, "MW": 1e6}
	wattHoursByUnit = map[string]float64{"WH": 1, "KWH": 1e3, "MWH": 1e6}
	// priceScaleByUnit holds the factor from a price per unit to one per MWh.
	priceScaleByUnit = map[string]float64{"WH": 1e6, "KWH": 1e3, "MWH": 1}
	// scalesByAction holds the actions that take their values from an event.
	scalesByAction = map[string]map[string]float64{
		client.OpenADRStandbyCall:   wattsByUnit,
		client.OpenADRDayAheadPrice: priceScaleByUnit,
		client.OpenADRRealTimePrice: priceScaleByUnit,
	}
)

// fetchProgramUnits updates progress.ProgramUnits. A server need not show a client its program.
func (c *connection) fetchProgramUnits(ctx context.Context, progress *openadrstate.Progress) error {
	var program struct{ PayloadDescriptors []openadrstate.PayloadUnits }
	path := "/programs/" + url.PathEscape(c.settings.ProgramID)
	send := c.sendRequest
	if c.token.Valid() { // The list of events has just validated the token, so status 403 is no reason to renew it.
		send = c.sendOnce
	}
	if err := send(ctx, http.MethodGet, path, nil, decodeInto(&program)); err != nil {
		status, isAnswered := errors.AsType[statusError](err)
		isTransient := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
		if !isAnswered || isTransient ||
			status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
			return err
		}
		program.PayloadDescriptors = progress.ProgramUnits
	}
	progress.ProgramUnits = nil
	for _, mapping := range c.settings.Mappings {
		stated := findUnits(program.PayloadDescriptors, mapping.PayloadType)
		progress.ProgramUnits = append(progress.ProgramUnits, openadrstate.PayloadUnits{
			PayloadType: mapping.PayloadType, Units: fmt.Sprintf("%.*s", maxUnitsLength, stated),
		})
	}
	for index := range progress.Events {
		if saved := &progress.Events[index]; saved.AwaitsProgram && !saved.IsDeleted {
			saved.AwaitsProgram, saved.IsApplied = false, false
		}
	}
	return nil
}

// lacksUnits reports whether the event has a mapped payload or report for which only the program could state units.
func (c *connection) lacksUnits(saved openadrstate.Event) bool {
	var event struct{ ReportDescriptors []openadrstate.PayloadUnits }
	_ = json.Unmarshal([]byte(saved.JSON), &event) // parseEvent reports the error.
	return hasUnknownUnits(saved, c.settings.Mappings, nil) ||
		slices.ContainsFunc(
			event.ReportDescriptors,
			func(report openadrstate.PayloadUnits) bool { return report.Units == "" },
		)
}

// hasUnknownUnits reports whether a mapped payload has neither units in the event nor an entry in programUnits.
func hasUnknownUnits(
	saved openadrstate.Event, mappings []openadrstate.Mapping, programUnits []openadrstate.PayloadUnits,
) bool {
	var event parsedEvent
	_ = json.Unmarshal([]byte(saved.JSON), &event) // parseEvent reports the error.
	isUnknown := func(current payload) bool {
		hasType := func(entry openadrstate.PayloadUnits) bool { return entry.PayloadType == current.Type }
		return scalesByAction[findMapping(mappings, current.Type).Action] != nil &&
			findUnits(event.PayloadDescriptors, current.Type) == "" && !slices.ContainsFunc(programUnits, hasType)
	}
	return slices.ContainsFunc(
		event.Intervals,
		func(part interval) bool { return slices.ContainsFunc(part.Payloads, isUnknown) },
	)
}

func findUnits(descriptors []openadrstate.PayloadUnits, payloadType string) string {
	for _, descriptor := range descriptors {
		if descriptor.PayloadType == payloadType && descriptor.Units != "" {
			return descriptor.Units
		}
	}
	return ""
}

// inheritUnits adds the program's units for the payload types of the event's intervals that have none.
func (e *parsedEvent) inheritUnits(programUnits []openadrstate.PayloadUnits) {
	for _, descriptor := range programUnits {
		hasType := func(current payload) bool { return current.Type == descriptor.PayloadType }
		isUsed := slices.ContainsFunc(e.Intervals,
			func(current interval) bool { return slices.ContainsFunc(current.Payloads, hasType) })
		if isUsed && findUnits(e.PayloadDescriptors, descriptor.PayloadType) == "" {
			e.PayloadDescriptors = append(e.PayloadDescriptors, descriptor)
		}
	}
}

// checkUnits refuses an event that states a unit which contradicts the action or the scale of its mapping.
func (e *parsedEvent) checkUnits(mappings []openadrstate.Mapping) error {
	for _, descriptor := range e.PayloadDescriptors {
		mapping := findMapping(mappings, descriptor.PayloadType)
		if err := checkScale(mapping, descriptor.Units, scalesByAction[mapping.Action]); err != nil {
			return err
		}
	}
	return nil
}

// checkScale compares the mapping's scale with the one that scales holds for the stated units, if any.
func checkScale(mapping openadrstate.Mapping, stated string, scales map[string]float64) error {
	switch expected := scales[strings.ToUpper(stated)]; {
	case scales == nil || stated == "":
	case expected == 0:
		return fmt.Errorf("%s has units %.40q, and the action %s needs one of %s",
			mapping.PayloadType, stated, mapping.Action, slices.Sorted(maps.Keys(scales)))
	case math.Abs(mapping.Scale) != expected:
		return fmt.Errorf("%s has units %s, which need a scale of ±%g, but its mapping has %g",
			mapping.PayloadType, stated, expected, mapping.Scale)
	}
	return nil
}
