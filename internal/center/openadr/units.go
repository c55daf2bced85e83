package openadr

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/openadrstate"
)

var errUnknownUnits = errors.New("it states no units, and the program has not been read")

var (
	wattsByUnit     = map[string]float64{"W": 1, "KW": 1e3, "MW": 1e6}
	wattHoursByUnit = map[string]float64{"WH": 1, "KWH": 1e3, "MWH": 1e6}
	// priceScaleByUnit holds the factor from a price per unit to one per MWh.
	priceScaleByUnit = map[string]float64{"WH": 1e6, "KWH": 1e3, "MWH": 1}
	// scalesByAction holds the actions that take their values from an event.
	scalesByAction = map[string]map[string]float64{
		client.OpenADRStandbyCall:    wattsByUnit,
		client.OpenADRDischargeLimit: wattsByUnit,
		client.OpenADRChargeLimit:    wattsByUnit,
		client.OpenADRDayAheadPrice:  priceScaleByUnit,
		client.OpenADRRealTimePrice:  priceScaleByUnit,
	}
)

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

// checkUnits fails the action of each payload type whose stated unit contradicts its mapping, and returns those types.
func (e *parsedEvent) checkUnits(mappings []openadrstate.Mapping) (refusedTypes []string) {
	for _, descriptor := range e.PayloadDescriptors {
		mapping := findMapping(mappings, descriptor.PayloadType)
		if err := checkScale(mapping, descriptor.Units, scalesByAction[mapping.Action]); err != nil {
			e.failures[mapping.Action], refusedTypes = err, append(refusedTypes, descriptor.PayloadType)
		}
	}
	return refusedTypes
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
