package openadr

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sosodev/duration"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// endOfTime, in the year 2201, is the end of every period that would end later, such as the endless P9999Y.
	endOfTime fleet.UnixMilli = 7_289_654_400_000
	// retentionTime is how long after its end an event still counts, for late prices and for a call that was missed.
	retentionTime  = 24 * time.Hour
	maxCallWatts   = 1e11
	maxPricePerMWh = 1e6
)

var errLooping = errors.New("duration exceeds the intervals, and looping is not supported")

type period struct {
	Start    string `json:"start"`
	Duration string `json:"duration"`
}

type payload struct {
	Type   string `json:"type"`
	Values []any  `json:"values"`
}

type interval struct {
	ID       int32     `json:"id"`
	Period   period    `json:"intervalPeriod"`
	Payloads []payload `json:"payloads"`
}

// parsedEvent holds the fields of an OpenADR event that the client uses.
type parsedEvent struct {
	Priority             uint32
	ModificationDateTime string
	Duration             string
	IntervalPeriod       period
	Intervals            []interval
	ReportDescriptors    []json.RawMessage
	PayloadDescriptors   []openadrstate.PayloadUnits

	// segments holds the mapped values by action.
	segments map[string][]segment
	// valueEnds holds, by action, the end of each value before equal ones were merged.
	valueEnds map[string][]fleet.UnixMilli
	// end is zero unless the event has intervals with valid times.
	end fleet.UnixMilli
	// startsOnReceipt is set if the event starts "now".
	startsOnReceipt bool
	// omissions say which parts of a valid event are not followed.
	omissions []error
	// failures holds, by action, the first error in its payloads.
	failures map[string]error
	// possibleLimits is the result of listPossibleLimits. It is also set for an invalid event.
	possibleLimits []string
}

// segment is a time range with one scaled value. intervalID is that of its first interval.
type segment struct {
	intervalID int32
	start, end fleet.UnixMilli
	value      float64
	// offlineDuration is that of the value's mapping.
	offlineDuration time.Duration
}

func (s segment) requestsPower() bool { return s.value >= 1 }

// getPower returns the power of a standby call's segment.
func (s segment) getPower() units.Watts { return units.Watts(math.Round(s.value)) }

// listEndedSegments returns the parts of the action's segments whose intervals have ended by now.
func (e *parsedEvent) listEndedSegments(action string, now fleet.UnixMilli) (ended []segment) {
	ends := slices.Sorted(slices.Values(e.valueEnds[action]))
	endedCount, _ := slices.BinarySearch(ends, now+1)
	for _, part := range e.segments[action] {
		if endedCount > 0 && part.start < ends[endedCount-1] {
			part.end = min(part.end, ends[endedCount-1])
			ended = append(ended, part)
		}
	}
	return ended
}

// addDuration returns the end of a period. Whole years and months follow the calendar.
func addDuration(start fleet.UnixMilli, text string) (fleet.UnixMilli, error) {
	parsed, err := duration.Parse(text)
	if err != nil || !strings.ContainsAny(text, "0123456789") || parsed.Negative {
		return 0, fmt.Errorf("duration is %.40q, expected a non-negative ISO 8601 duration", text)
	}
	const maxMonthCount = 12 * 1000
	monthCount, monthFraction := math.Modf(min(parsed.Years*12+parsed.Months, maxMonthCount))
	days := monthFraction*30 + parsed.Weeks*7 + parsed.Days
	seconds := ((days*24+parsed.Hours)*60+parsed.Minutes)*60 + parsed.Seconds
	end := float64(start.Time().UTC().AddDate(0, int(monthCount), 0).UnixMilli()) + math.Round(seconds*1000)
	return fleet.UnixMilli(min(end, float64(endOfTime))), nil
}

// startOnReceipt is the date that stands for "now".
const startOnReceipt = "0001-01-01"

func isDefaultStart(text string) bool { return text == "" || strings.HasPrefix(text, startOnReceipt) }

// parseStart returns defaultStart for an absent start, and for year 1.
func parseStart(text string, defaultStart fleet.UnixMilli) (fleet.UnixMilli, error) {
	if isDefaultStart(text) {
		return defaultStart, nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil || start.Year() < 2000 || start.Year() > 2200 {
		return 0, fmt.Errorf("start is %.40q, expected an RFC 3339 time in the years 2000 to 2200", text)
	}
	return fleet.UnixMilli(start.UnixMilli()), nil
}

// parseEvent returns the valid parts of an event together with any error. An action with an error has no segments, except
// that a limit keeps its valid values.
func parseEvent(
	saved openadrstate.Event, mappings []openadrstate.Mapping, programUnits ...openadrstate.PayloadUnits,
) (parsedEvent, error) {
	parsed := parsedEvent{
		Priority: math.MaxUint32, segments: map[string][]segment{}, valueEnds: map[string][]fleet.UnixMilli{},
		failures: map[string]error{},
	}
	err := json.Unmarshal([]byte(saved.JSON), &parsed) // It also decodes the fields after one of a wrong type.
	parsed.possibleLimits = parsed.listPossibleLimits(mappings)
	if err != nil {
		return parsedEvent{possibleLimits: parsed.possibleLimits}, err
	}
	parsed.inheritUnits(programUnits)
	periods, err := parsed.parsePeriods(saved.ReceivedAt)
	if err != nil {
		return parsedEvent{possibleLimits: parsed.possibleLimits}, err
	}
	parsed.addIntervals(periods, mappings)
	parsed.checkLimitPayloads(mappings, saved.FormerLimits)
	for _, action := range slices.Sorted(maps.Keys(parsed.failures)) {
		if !errors.Is(err, parsed.failures[action]) {
			err = errors.Join(err, parsed.failures[action])
		}
		if !slices.Contains(limitActions[:], action) {
			delete(parsed.segments, action)
		}
	}
	return parsed, err
}

// isCancelled reports whether the event's period has a zero duration that means a cancellation. Zero is also the
// schema's default, so it means nothing beside a real start if every interval has its own duration.
func (e *parsedEvent) isCancelled() bool {
	end, err := addDuration(0, e.IntervalPeriod.Duration)
	inheritsDuration := func(current interval) bool { return current.Period.Duration == "" }
	return err == nil && end == 0 &&
		(strings.HasPrefix(e.IntervalPeriod.Start, startOnReceipt) || slices.ContainsFunc(e.Intervals, inheritsDuration))
}

// parsePeriods returns the period of each interval, and sets the event's end.
func (e *parsedEvent) parsePeriods(receivedAt fleet.UnixMilli) (periods []segment, _ error) {
	next, err := parseStart(e.IntervalPeriod.Start, receivedAt)
	if err != nil || len(e.Intervals) == 0 {
		return nil, err
	}
	if e.Intervals[0].Period.Start+e.IntervalPeriod.Start == "" {
		return nil, errors.New("the first interval has no start")
	}
	isCancelled := e.isCancelled()
	for _, current := range e.Intervals {
		start, startErr := parseStart(current.Period.Start, next)
		end, durationErr := addDuration(start, cmp.Or(current.Period.Duration, e.IntervalPeriod.Duration))
		if err := cmp.Or(startErr, durationErr); err != nil {
			return nil, fmt.Errorf("interval %d: %w", current.ID, err)
		}
		if isCancelled {
			end = start
		}
		periods, next = append(periods, segment{intervalID: current.ID, start: start, end: end}), end
		e.end = max(e.end, end)
	}
	e.startsOnReceipt = isDefaultStart(e.IntervalPeriod.Start) && isDefaultStart(e.Intervals[0].Period.Start)
	// The schema's default of PT0S for the event's own duration sets no limit.
	limit, err := addDuration(periods[0].start, cmp.Or(e.Duration, "PT0S"))
	if limit > periods[0].start {
		e.end = limit
	}
	return periods, err
}

func (e *parsedEvent) addIntervals(periods []segment, mappings []openadrstate.Mapping) {
	var lastEnd fleet.UnixMilli
	var unmappedType string
	refusedTypes := e.checkUnits(mappings)
	for index, whole := range periods {
		lastEnd = max(lastEnd, whole.end)
		for _, current := range e.Intervals[index].Payloads {
			mapping := findMapping(mappings, current.Type)
			if mapping.Action == "" && whole.start < whole.end {
				unmappedType = cmp.Or(unmappedType, current.Type, "(none)")
			}
			if slices.Contains(refusedTypes, current.Type) {
				continue
			}
			if err := e.addPayload(current, mapping, whole); err != nil && e.failures[mapping.Action] == nil {
				e.failures[mapping.Action] = fmt.Errorf("interval %d: %w", whole.intervalID, err)
			}
		}
	}
	if lastEnd < e.end {
		for action := range e.segments {
			e.failures[action] = cmp.Or(e.failures[action], errLooping)
		}
	}
	hasPayload := slices.ContainsFunc(e.Intervals, func(current interval) bool { return len(current.Payloads) > 0 })
	hasDuration := slices.ContainsFunc(periods, func(whole segment) bool { return whole.start < whole.end })
	if !hasPayload && len(e.ReportDescriptors) == 0 && (hasDuration || len(periods) == 0 && !e.isCancelled()) {
		e.omissions = append(
			e.omissions,
			errors.New("the event has no interval with a payload, and requests no report"),
		)
	}
	if unmappedType != "" {
		e.omissions = append(e.omissions,
			fmt.Errorf("payload type %.128q has no mapping; add one, if only with the action ignore", unmappedType))
	}
	if slices.ContainsFunc(e.segments[client.OpenADRStandbyCall], func(part segment) bool { return part.value <= -1 }) {
		e.omissions = append(e.omissions,
			errors.New("a value asks for charging, which no standby call does; check the sign of the mapping's scale"))
	}
}

// hasExpired reports whether the event can be forgotten. One that starts "now" would then start again.
func (e *parsedEvent) hasExpired(now fleet.UnixMilli) bool {
	return e.end != 0 && e.end.Add(retentionTime) <= now && !e.startsOnReceipt
}

func findMapping(mappings []openadrstate.Mapping, payloadType string) openadrstate.Mapping {
	for _, mapping := range mappings {
		if mapping.PayloadType == payloadType {
			return mapping
		}
	}
	return openadrstate.Mapping{}
}

// addPayload divides whole evenly among the payload's values, and drops the time after the event's end.
func (e *parsedEvent) addPayload(current payload, mapping openadrstate.Mapping, whole segment) error {
	if scalesByAction[mapping.Action] == nil {
		return nil
	}
	if len(current.Values) == 0 && whole.start < whole.end {
		return fmt.Errorf("%s has no value", current.Type)
	}
	maxValue, isLimit := maxPricePerMWh, slices.Contains(limitActions[:], mapping.Action)
	if isLimit || mapping.Action == client.OpenADRStandbyCall {
		maxValue = maxCallWatts
	}
	part, valueCount := whole, fleet.UnixMilli(len(current.Values))
	part.offlineDuration = mapping.GetOfflineDuration()
	for index, value := range current.Values {
		number, isNumber := value.(float64)
		part.value = number * mapping.Scale
		if !isNumber || math.Abs(part.value) > maxValue {
			return fmt.Errorf("%s values[%d] is not a number within ±%g after scaling", current.Type, index, maxValue)
		}
		if isLimit && part.value < 0 {
			return fmt.Errorf("%s values[%d] is negative after scaling, expected a limit", current.Type, index)
		}
		part.end = min(whole.start+(whole.end-whole.start)*fleet.UnixMilli(index+1)/valueCount, e.end)
		e.addSegment(mapping.Action, part)
		part.start = part.end
	}
	return nil
}

// addSegment merges adjacent segments of equal value. It drops an empty one, which is how an event is cancelled.
func (e *parsedEvent) addSegment(action string, part segment) {
	if part.end <= part.start {
		return
	}
	e.valueEnds[action] = append(e.valueEnds[action], part.end)
	segments := e.segments[action]
	if last := len(segments) - 1; last >= 0 && segments[last].end == part.start && segments[last].value == part.value &&
		segments[last].offlineDuration == part.offlineDuration {
		segments[last].end = part.end
	} else {
		e.segments[action] = append(segments, part)
	}
}
