package openadr

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sosodev/duration"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
)

const (
	// maxDuration is that of the longest standby call. Longer periods, such as the endless P9999Y, are truncated.
	maxDuration    = 7 * 24 * time.Hour
	maxPriceSpan   = 31 * 24 * time.Hour
	maxCallWatts   = 1e11
	maxPricePerMWh = 1e6
)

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

// event holds the fields of an OpenADR event that the client uses.
type event struct {
	Priority           uint32
	Duration           string
	IntervalPeriod     period
	Intervals          []interval
	ReportDescriptors  []json.RawMessage
	PayloadDescriptors []struct{ PayloadType, Units string }

	// segments holds the mapped values by action.
	segments map[string][]segment
}

// segment is a time range with one scaled value. intervalID is that of its first interval.
type segment struct {
	intervalID int32
	start, end fleet.UnixMilli
	value      float64
}

func parseDuration(text string) (time.Duration, error) {
	parsed, err := duration.Parse(text)
	if err != nil || text == "" || parsed.Negative {
		return 0, fmt.Errorf("duration is %.40q, expected a non-negative ISO 8601 duration", text)
	}
	// The sum is a float, because P9999Y overflows time.Duration. A whole month or year exceeds maxDuration.
	days := parsed.Years*365 + parsed.Months*30 + parsed.Weeks*7 + parsed.Days
	seconds := ((days*24+parsed.Hours)*60+parsed.Minutes)*60 + parsed.Seconds
	return time.Duration(min(seconds, maxDuration.Seconds()) * float64(time.Second)), nil
}

// parseStart returns defaultStart for an absent start, and for year 1.
func parseStart(text string, defaultStart fleet.UnixMilli) (fleet.UnixMilli, error) {
	if text == "" || strings.HasPrefix(text, "0001-01-01") {
		return defaultStart, nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil || start.Year() < 2000 || start.Year() > 2200 {
		return 0, fmt.Errorf("start is %.40q, expected an RFC 3339 time in the years 2000 to 2200", text)
	}
	return fleet.UnixMilli(start.UnixMilli()), nil
}

// parseEvent returns an event without segments together with any error.
func parseEvent(saved fleet.OpenADREvent, mappings []fleet.OpenADRMapping) (event, error) {
	parsed := event{Priority: math.MaxUint32, segments: map[string][]segment{}}
	if err := json.Unmarshal([]byte(saved.JSON), &parsed); err != nil {
		return event{}, err
	}
	next, startErr := parseStart(parsed.IntervalPeriod.Start, saved.ReceivedAt)
	// The schema's default of PT0S for the event's own duration sets no limit.
	total, durationErr := parseDuration(cmp.Or(parsed.Duration, "PT0S"))
	if err := cmp.Or(startErr, durationErr, parsed.checkUnits(mappings)); err != nil {
		return event{}, err
	}
	limit := fleet.UnixMilli(math.MaxInt64)
	for index, current := range parsed.Intervals {
		if index == 0 && current.Period.Start+parsed.IntervalPeriod.Start == "" {
			return event{}, errors.New("the first interval has no start")
		}
		start, startErr := parseStart(current.Period.Start, next)
		length, durationErr := parseDuration(cmp.Or(current.Period.Duration, parsed.IntervalPeriod.Duration))
		if index == 0 && total > 0 {
			limit = start.Add(total)
		}
		next = start.Add(length)
		whole := segment{intervalID: current.ID, start: start, end: next}
		err := cmp.Or(startErr, durationErr, parsed.addPayloads(current.Payloads, mappings, whole, limit))
		if err != nil {
			return event{}, fmt.Errorf("interval %d: %w", current.ID, err)
		}
	}
	if total > 0 && len(parsed.segments) > 0 && next < limit {
		return event{}, errors.New("duration exceeds the intervals, and looping is not supported")
	}
	return parsed, nil
}

// scaleByUnit holds the factor from a power to watts, and from a price per unit of energy to one per MWh.
var scaleByUnit = map[string]float64{"W": 1, "KW": 1e3, "MW": 1e6, "KWH": 1e3, "MWH": 1}

// checkUnits refuses an event that states a unit which contradicts the scale of its mapping.
func (e *event) checkUnits(mappings []fleet.OpenADRMapping) error {
	for _, descriptor := range e.PayloadDescriptors {
		mapping, expected := findMapping(mappings, descriptor.PayloadType), scaleByUnit[strings.ToUpper(descriptor.Units)]
		if mapping.Action != "" && expected != 0 && math.Abs(mapping.Scale) != expected {
			return fmt.Errorf("%s has units %s, which need a scale of ±%g, but its mapping has %g",
				mapping.PayloadType, descriptor.Units, expected, mapping.Scale)
		}
	}
	return nil
}

func findMapping(mappings []fleet.OpenADRMapping, payloadType string) fleet.OpenADRMapping {
	for _, mapping := range mappings {
		if mapping.PayloadType == payloadType {
			return mapping
		}
	}
	return fleet.OpenADRMapping{}
}

// addPayloads divides whole evenly among the values of each mapped payload, and drops the time after limit.
func (e *event) addPayloads(
	payloads []payload, mappings []fleet.OpenADRMapping, whole segment, limit fleet.UnixMilli,
) error {
	for _, current := range payloads {
		mapping := findMapping(mappings, current.Type)
		if mapping.Action == "" {
			continue
		}
		maxValue := maxPricePerMWh
		if mapping.Action == client.OpenADRStandbyCall {
			maxValue = maxCallWatts
		}
		part, valueCount := whole, fleet.UnixMilli(len(current.Values))
		for index, value := range current.Values {
			number, isNumber := value.(float64)
			part.value = number * mapping.Scale
			if !isNumber || math.Abs(part.value) > maxValue {
				return fmt.Errorf("%s values[%d] is not a number within ±%g after scaling",
					current.Type, index, maxValue)
			}
			part.end = min(whole.start+(whole.end-whole.start)*fleet.UnixMilli(index+1)/valueCount, limit)
			e.addSegment(mapping.Action, part)
			part.start = part.end
		}
	}
	return nil
}

// addSegment merges adjacent segments of equal value. It drops an empty one, which is how an event is cancelled.
func (e *event) addSegment(action string, part segment) {
	segments := e.segments[action]
	switch last := len(segments) - 1; {
	case part.end <= part.start:
	case last >= 0 && segments[last].end == part.start && segments[last].value == part.value:
		segments[last].end = part.end
	default:
		e.segments[action] = append(segments, part)
	}
}

// convertPrices returns an update without region and market. segments must not be empty.
func convertPrices(segments []segment) (fleet.PriceUpdate, error) {
	first := slices.MinFunc(segments, func(a, b segment) int { return cmp.Compare(a.start, b.start) })
	update := fleet.PriceUpdate{Start: first.start, Interval: fleet.PriceInterval}
	step := fleet.UnixMilli(fleet.PriceInterval.Milliseconds())
	for _, part := range segments {
		if part.start%step != 0 || part.end%step != 0 || part.end > first.start.Add(maxPriceSpan) {
			return update, fmt.Errorf("interval %d: prices must start and end on multiples of %s, and span at most %s",
				part.intervalID, fleet.PriceInterval, maxPriceSpan)
		}
		endIndex := int((part.end - first.start) / step)
		update.PerMWh = append(update.PerMWh, make([]*float64, max(endIndex-len(update.PerMWh), 0))...)
		for index := int((part.start - first.start) / step); index < endIndex; index++ {
			update.PerMWh[index] = &part.value
		}
	}
	return update, nil
}
