package api

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	scheduleFilePath    = "/v1/schedule-files"
	maxScheduleFileSize = 1 << 20
)

func parseScheduleFile(_ context.Context, input *struct{ Body client.ScheduleFile }) (client.ParsedSchedule, error) {
	file, err := readScheduleFile(input.Body)
	if err != nil {
		return client.ParsedSchedule{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	var parsed client.ParsedSchedule
	var dischargeMWh, chargeMWh float64
	for index, powerKW := range file.Values {
		if math.IsNaN(powerKW) {
			continue
		}
		power := units.ConvertKW(powerKW)
		parsed.Intervals = append(parsed.Intervals,
			client.ScheduleInterval{Start: file.GetTime(index), End: file.GetTime(index + 1), Power: power})
		dischargeMWh += max(power.MW(), 0) * file.Step.Hours()
		chargeMWh += max(-power.MW(), 0) * file.Step.Hours()
	}
	parsed.Notes = append(file.Notes, fmt.Sprintf(
		"read %d intervals of %s from %s to %s, with %.3f MWh of discharge and %.3f MWh of charge",
		len(parsed.Intervals), file.Step, file.Start.Format(time.RFC3339), file.End().Format(time.RFC3339),
		dischargeMWh, chargeMWh))
	return parsed, nil
}

func readScheduleFile(body client.ScheduleFile) (file series.File, err error) {
	if len(body.CSV) > maxScheduleFileSize {
		return file, fmt.Errorf("the file has %d bytes, and the limit is %d", len(body.CSV), maxScheduleFileSize)
	}
	options := series.Options{
		ValueColumn: body.Column, Unit: body.Unit, DateOrder: series.DateOrder(body.DateOrder),
		DecimalSeparator: body.DecimalSeparator,
	}
	if body.TimeZone != "" {
		options.Location, err = time.LoadLocation(body.TimeZone)
	}
	if err != nil {
		return file, err
	}
	file, err = series.ReadSchedule(bytes.NewReader(body.CSV), options)
	if err == nil && file.End().Sub(file.Start) > fleet.MaxScheduleLength {
		err = fmt.Errorf("the file runs from %s to %s, and the limit is a week",
			file.Start.Format(time.RFC3339), file.End().Format(time.RFC3339))
	}
	return file, err
}
