package api

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	scheduleFilePath    = "/v1/schedule-files"
	maxScheduleFileSize = 1 << 20
	// maxSubmissionDelay is the time that a schedule which starts now may lose without a warning.
	maxSubmissionDelay = 2 * time.Second
)

var scheduleFlagPattern = regexp.MustCompile(`--schedule-[a-z-]+`)

// renameFlags replaces the flags that a message of the importer names with the fields of client.ScheduleFile.
func renameFlags(message string) string {
	return scheduleFlagPattern.ReplaceAllStringFunc(message, func(flag string) string {
		return "the field " + strings.ReplaceAll(strings.TrimPrefix(flag, "--schedule-"), "-", "_")
	})
}

func (s *Server) parseScheduleFile(
	_ context.Context, input *struct{ Body client.ScheduleFile },
) (client.ParsedSchedule, error) {
	file, err := readScheduleFile(input.Body)
	if err != nil {
		return client.ParsedSchedule{}, newFinalRefusal(client.CodeInvalid, "%s", renameFlags(err.Error()))
	}
	var parsed client.ParsedSchedule
	for _, sale := range file.Sales {
		parsed.Intervals = append(parsed.Intervals,
			client.ScheduleInterval{Start: sale.Start, End: sale.End, Power: units.ConvertKW(sale.PowerKW)})
	}
	start, end := file.Sales[0].Start, file.Sales[len(file.Sales)-1].End
	if end.Sub(start) > fleet.MaxScheduleLength {
		return client.ParsedSchedule{}, newFinalRefusal(
			client.CodeInvalid,
			"the file runs from %s to %s, and the limit is a week",
			start.Format(time.RFC3339),
			end.Format(time.RFC3339),
		)
	}
	parsed.Notes = append(presenter.ConvertAll(file.Notes, renameFlags), fmt.Sprintf(
		"read %d intervals from %s to %s, with %s", len(parsed.Intervals),
		start.Format(time.RFC3339), end.Format(time.RFC3339), describeEnergyFrom(parsed.Intervals, start)))
	s.backend.ReadApplied(func(view *round.View) {
		parsed.Notes = presenter.AppendText(parsed.Notes, describePassedTime(parsed.Intervals, view.Time))
	})
	region, notes, err := s.resolveFileScopes(file.Scopes)
	parsed.Region, parsed.Notes = region, append(parsed.Notes, notes...)
	return parsed, err
}

// resolveFileScopes returns the region or group that the cells scopes of a file name, or "", and a note for each other.
func (s *Server) resolveFileScopes(scopes []string) (path string, notes []string, _ error) {
	regions := s.listScopePaths()
	for _, scope := range scopes {
		switch region := matchRegion(regions, scope); {
		case region == "" && strings.Contains(scope, "/") && matchRegion(regions, strings.Split(scope, "/")[0]) != "":
			return "", nil, newFinalRefusal(client.CodeInvalid,
				"the rows name the group %.100q, which does not exist", scope)
		case region == "":
			notes = append(notes, fmt.Sprintf("the rows name %.60q, which is no region and was ignored", scope))
		case path != "" && path != region:
			return "", nil, newFinalRefusal(client.CodeInvalid,
				"the rows name the regions %q and %q; a schedule has one scope, so remove a column", path, region)
		default:
			path = region
		}
	}
	return path, notes, nil
}

// listScopePaths returns the regions, and then the paths of the groups.
func (s *Server) listScopePaths() (paths []string) {
	s.backend.ReadApplied(func(view *round.View) {
		paths = slices.Clone(view.State.Regions)
		for _, group := range view.State.Groups {
			paths = append(paths, group.Path)
		}
	})
	return paths
}

// matchRegion returns the one of regions that equals scope, or else the first that differs only in case, or "".
func matchRegion(regions []string, scope string) string {
	var match string
	for _, region := range regions {
		if region == scope || match == "" && strings.EqualFold(region, scope) {
			match = region
		}
	}
	return match
}

// describeEnergyFrom sums the parts of intervals that follow start.
func describeEnergyFrom(intervals []client.ScheduleInterval, start time.Time) string {
	var dischargeMWh, chargeMWh float64
	for _, interval := range intervals {
		hours := max(min(interval.End.Sub(interval.Start), interval.End.Sub(start)), 0).Hours()
		dischargeMWh += max(interval.Power.MW(), 0) * hours
		chargeMWh += max(-interval.Power.MW(), 0) * hours
	}
	return fmt.Sprintf("%.3f MWh of discharge and %.3f MWh of charge", dischargeMWh, chargeMWh)
}

// describePassedTime returns "" unless the first of intervals began over maxSubmissionDelay before now.
func describePassedTime(intervals []client.ScheduleInterval, now time.Time) string {
	if len(intervals) == 0 || now.Sub(intervals[0].Start) <= maxSubmissionDelay {
		return ""
	}
	return fmt.Sprintf("the time before %s has passed and is left out; the rest has %s",
		now.UTC().Format(time.RFC3339), describeEnergyFrom(intervals, now))
}

func readScheduleFile(body client.ScheduleFile) (series.Schedule, error) {
	options, err := parseFileOptions(body.CSV, client.FileOptions{
		TimeZone: body.TimeZone, TimeColumn: body.TimeColumn, IntervalEnding: body.IntervalEnding, Unit: body.Unit,
		DateOrder: body.DateOrder, DecimalSeparator: body.DecimalSeparator,
	})
	if err != nil {
		return series.Schedule{}, err
	}
	options.ValueColumn = body.Column
	return series.ReadSchedule(bytes.NewReader(body.CSV), options)
}

// parseFileOptions also checks the size of content.
func parseFileOptions(content []byte, given client.FileOptions) (options series.Options, err error) {
	if len(content) > maxScheduleFileSize {
		return options, fmt.Errorf("the file has %d bytes, and the limit is %d", len(content), maxScheduleFileSize)
	}
	options = series.Options{
		Unit: given.Unit, DateOrder: series.DateOrder(given.DateOrder),
		DecimalSeparator: given.DecimalSeparator, TimeColumn: given.TimeColumn, IsEnding: given.IntervalEnding,
	}
	if given.TimeZone != "" {
		options.Location, err = time.LoadLocation(given.TimeZone)
	}
	return options, err
}
