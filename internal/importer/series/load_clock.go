package series

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// Clock is the meaning of local timestamps with 24 hours on the day of a clock change.
type Clock string

// Values of Clock. The zero value accepts only a file that shows its meaning.
const (
	// StandardClock is standard time all year.
	StandardClock Clock = "standard"
	// LocalClock follows daylight saving, with the skipped hour filled in and the repeated one left out.
	LocalClock Clock = "local"
)

// loadDaylightSavingZones returns one zone for each common combination of UTC offset and clock change dates.
var loadDaylightSavingZones = sync.OnceValue(func() (locations []*time.Location) {
	for name := range strings.FieldsSeq(`America/New_York America/Chicago America/Denver America/Los_Angeles
		America/Anchorage America/Halifax Europe/Brussels Europe/London Europe/Helsinki Australia/Sydney
		Australia/Adelaide Pacific/Auckland`) {
		locations = append(locations, mustLoadLocation(name))
	}
	return locations
})

// moveToZone takes a series of wall clock times. The result omits the hour that location skips, and repeats the one it
// repeats.
func (s Series) moveToZone(location *time.Location) Series {
	if location == nil {
		return s
	}
	result := Series{
		Start: time.Date(
			s.Start.Year(),
			s.Start.Month(),
			s.Start.Day(),
			s.Start.Hour(),
			s.Start.Minute(),
			0,
			0,
			location,
		),
		Step: s.Step,
	}
	for getWallTime(result.End()).Before(s.End()) {
		value, _ := s.GetValue(getWallTime(result.End()))
		result.Values = append(result.Values, value)
	}
	return result
}

// assembleLoad reads local timestamps with the clock changes of location or, if they do not fit, with none.
// Without a location it takes a zone whose clock changes fit, since a bill depends on local times only.
func (f *File) assembleLoad(samples []sample, options LoadOptions, isEnding bool) (Series, error) {
	if location := options.Location; location != nil {
		result, err := assembleSeries(slices.Clone(samples), location, isEnding)
		if (err != nil || options.Clock == StandardClock) && !samples[0].hasOffset {
			plain, plainErr := assembleSeries(samples, time.UTC, isEnding)
			if plainErr == nil {
				return f.resolveClock(plain, location, options.Clock)
			}
			err = cmp.Or(err, plainErr)
		}
		return result, err
	}
	f.IsZoneUnknown = !samples[0].hasOffset
	candidates := []*time.Location{time.UTC, time.FixedZone("", int(samples[0].offset.Seconds()))}
	candidates = append(candidates, loadDaylightSavingZones()...)
	var best Series
	var firstErr error
	for _, candidate := range candidates {
		if slices.ContainsFunc(samples, func(row sample) bool {
			return row.hasOffset && getOffset(row.wall.Add(-row.offset).In(candidate)) != row.offset
		}) {
			continue
		}
		result, err := assembleSeries(slices.Clone(samples), candidate, isEnding)
		if err == nil && (best.Values == nil || result.CountGaps() < best.CountGaps()) {
			best = result
			if best.CountGaps() == 0 {
				break
			}
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if best.Values != nil {
		return best, nil
	}
	return Series{}, cmp.Or(
		firstErr,
		fmt.Errorf("the UTC offsets from line %d on fit no common time zone; set --time-zone", samples[0].line),
	)
}

// resolveClock takes wall clock times that ignore the clock changes of location.
func (f *File) resolveClock(plain Series, location *time.Location, clock Clock) (Series, error) {
	if clock == StandardClock {
		return plain.moveToStandardTime(location), nil
	}
	for index, value := range plain.Values {
		wall := plain.GetTime(index)
		if clock == "" && value != 0 && !math.IsNaN(value) && len(findInstants(wall, location)) == 0 {
			return Series{}, fmt.Errorf("the load has a value at %s, which the clocks in %s skip; set --load-clock to "+
				"%s if its times ignore daylight saving, or to %s if that hour was filled in",
				wall.Format(time.DateTime), location, StandardClock, LocalClock)
		}
	}
	f.addNote("the timestamps were read with daylight saving, and the values of a skipped hour were omitted")
	return plain.moveToZone(location), nil
}

// moveToStandardTime takes a series of wall clock times without daylight saving.
func (s Series) moveToStandardTime(location *time.Location) Series {
	s.Start = s.Start.Add(-getStandardOffset(location, s.Start.Year())).In(location)
	return s
}
