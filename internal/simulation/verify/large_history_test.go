package verify

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	fastjson "github.com/goccy/go-json"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// The fleet has two parts, and more violations in each than a report lists.
func TestPartsOfALargeFleetAreAllReported(t *testing.T) {
	f := newScriptedFleet(400)
	for _, s := range f.sites {
		s.readings = s.readings[1:]
	}
	f.sites[len(f.sites)-1].injectCharge(initialFloor + 5)
	report, err := f.checkHistory()
	require.NoError(t, err)
	require.Equal(t, 1200, report.Readings.Lost)
	require.Equal(t, report.Readings.Produced-1200, report.Readings.Stored)
	require.Equal(t, 1200, report.ViolationCounts[NoDoubleCount])
	require.Equal(t, report.Readings.Produced+1200, report.Checked[NoDoubleCount])
	require.Len(t, report.Violations, maxListedViolations)
	require.Less(t, report.MinFloorMarginWh, 100.0)
}

func TestSiteIsCompleteOnlyAfterBothOfItsFiles(t *testing.T) {
	f := newScriptedFleet(2)
	expected, err := f.checkHistory()
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, HistoryDirectory), 0o700))
	writeFile := func(name string, source recordSources) {
		writer, err := history.OpenWriter(filepath.Join(directory, HistoryDirectory, name+history.Extension))
		require.NoError(t, err)
		for _, record := range f.records {
			if getRecordSource(&record) == source {
				writer.Append(record)
			}
		}
		require.NoError(t, writer.Close())
	}
	writeFile("batteries", batterySource)
	writeFile("controllers", controllerSource)
	writeFile("runner", 0)
	actual, err := CheckDirectory(directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	writeFile("more-batteries", batterySource)
	_, err = CheckDirectory(directory)
	require.ErrorContains(t, err, "site north-0")
}

func TestPackedReadingsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		readings := []reading{}
		for _, produced := range rapid.SliceOf(rapid.Make[history.Reading]()).Draw(t, "readings") {
			times := rapid.Make[[2]units.Instant]().Draw(t, "times")
			readings = append(readings, reading{Reading: produced, producedAt: times[0], confirmedAt: times[1]})
		}
		require.Equal(t, readings, packReadings(readings).unpack().readings)
	})
}

func TestPercentilesOfSeveralListsAreThoseOfTheirUnion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		convertSeconds := func(seconds int) time.Duration { return time.Duration(seconds) * time.Second }
		duration := rapid.Map(rapid.IntRange(-5, 50), convertSeconds)
		lists := rapid.SliceOf(rapid.SliceOf(duration)).Draw(t, "lists")
		for _, list := range lists {
			slices.Sort(list)
		}
		var expected Latency
		if all := slices.Sorted(slices.Values(slices.Concat(lists...))); len(all) > 0 {
			getRank := func(percent int) float64 { return convertToMilliseconds(all[(len(all)*percent+99)/100-1]) }
			expected = Latency{Count: len(all), P50: getRank(50), P99: getRank(99), Max: getRank(100)}
		}
		require.Equal(t, expected, summarizeDurations(lists...))
	})
}

func FuzzFastDecoderAgreesWithTheStandardOne(f *testing.F) {
	for _, record := range newScriptedFleet(1).records[:6] {
		line, _ := json.Marshal(record)
		f.Add(line)
		f.Add(line[:len(line)-1])
	}
	f.Add([]byte(`{"t":1,"reading":{"boot":18446744073709551615},"battery":{"wh":600949.5913473914}}`))
	f.Add([]byte(`{"t":1,"reading":{"boot":18446744073709551616}}`))
	f.Add([]byte(`{"t":1}{"t":2}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		var expected, actual history.Record
		expectedError := json.Unmarshal(bytes.Clone(line), &expected)
		actualError := fastjson.Unmarshal(line, &actual)
		require.Equal(t, expectedError == nil, actualError == nil, "errors: %v and %v", expectedError, actualError)
		if expectedError == nil {
			require.Equal(t, expected, actual)
		}
	})
}
