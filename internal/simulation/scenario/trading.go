package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

const (
	// SignalInterval is the time between two rows of a signal file.
	SignalInterval = 2 * time.Second
	// maxScheduleIntervalCount and maxScheduleLength are within the limits of the operator API.
	maxScheduleIntervalCount = 2016
	maxScheduleLength        = 7 * 24 * time.Hour
)

// checkTrade returns the first problem in the parameters of a schedule, a standby call or a signal.
func (e *Event) checkTrade() error {
	if err := checkBounds(
		"offline_duration",
		cmp.Or(e.OfflineDuration, time.Minute),
		time.Minute,
		4*time.Hour,
	); err != nil {
		return err
	}
	if e.Action != Schedule || len(e.PowersMW) == 0 {
		return checkOptional("amplitude_mw", e.AmplitudeMW, -maxMagnitude, maxMagnitude)
	}
	return cmp.Or(
		checkBounds("the length of powers_mw", len(e.PowersMW), 1, maxScheduleIntervalCount),
		Range[float64]{slices.Min(e.PowersMW), slices.Max(e.PowersMW)}.check("powers_mw", -maxMagnitude, maxMagnitude),
		checkOptional("interval", e.Interval, time.Second, maxScheduleLength/time.Duration(len(e.PowersMW))),
	)
}

// checkAward returns the first problem of an award, or of a signal's reference to one.
func (s *Scenario) checkAward(event *Event) error {
	count := 0
	for _, other := range s.Events {
		if other.Action == CapacityAward && other.Award == event.Award {
			count++
		}
	}
	switch {
	case event.Award != "" && count != 1:
		return fmt.Errorf("%d capacity_award events have the award %q, expected 1", count, event.Award)
	case event.Action != CapacityAward:
		return nil
	}
	return cmp.Or(
		checkOptional("up_mw", event.UpMW, 0, maxMagnitude),
		checkOptional("down_mw", event.DownMW, 0, maxMagnitude),
		checkOptional("duration", event.Duration, time.Second, maxDuration),
		checkBounds("for", event.For, time.Second, s.Duration-event.At),
	)
}

// readSignals reads the file of each signal event. A relative path starts at directory.
func (s *Scenario) readSignals(directory string) (err error) {
	for index := range s.Events {
		if event := &s.Events[index]; event.Action == Signal {
			event.SignalValues, err = ReadSignalFile(cmp.Or(s.SignalPath, ResolvePath(directory, event.File)))
		}
		if err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
	}
	return nil
}

// ResolvePath returns path, which starts at directory if it is relative.
func ResolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

// ReadSignalFile returns the column "signal" of a CSV file. Its values are fractions of the amplitude.
func ReadSignalFile(path string) (values []float64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := table.Read(file, func(row table.Row) bool { return row.FindColumn("signal") >= 0 })
	column := data.Header.FindColumn("signal")
	if err != nil || column < 0 || len(data.Rows) == 0 {
		return nil, fmt.Errorf("%s: %w", path, cmp.Or(err, errors.New(`expected a column "signal" with values`)))
	}
	for _, row := range data.Rows {
		value, err := table.DecimalPoint.Parse(row.GetCell(column))
		err = cmp.Or(err, checkBounds("signal", value, -1, 1))
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, row.Line, err)
		}
		values = append(values, value)
	}
	return values, nil
}
