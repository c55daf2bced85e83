package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	awardFilePath     = "/v1/award-files"
	awardCheckPath    = "/v1/award-checks"
	scheduleCheckPath = "/v1/schedule-checks"
)

var awardNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

func (s *Server) registerAwards(api huma.API) {
	const path, itemPath = "/v1/awards", "/v1/awards/{name}"
	registerOperation(api, http.MethodGet, path, "list-awards", "Open and recently ended awards", s.listAwards)
	registerOperation(api, http.MethodPost, path, "submit-award", "Sell capacity", s.submitAward)
	registerOperation(api, http.MethodGet, itemPath, "get-award", "An award and its report", s.getAward)
	registerCSV(api, itemPath+"/report.csv", "export-award", "The report of an award as CSV", s.exportAward)
	registerOperation(api, http.MethodPut, itemPath, "amend-award", "Replace the rest of an award", s.amendAward)
	registerOperation(api, http.MethodDelete, itemPath, "withdraw-award", "End an award now", s.withdrawAward)
	registerOperation(api, http.MethodPost, awardFilePath, "parse-award-file",
		"Read the intervals of a CSV file and save nothing", s.parseAwardFile)
	registerOperation(api, http.MethodPost, awardCheckPath, "check-award",
		"Say whether an award fits and save nothing", s.checkAward)
	registerOperation(api, http.MethodPost, scheduleCheckPath, "check-schedule",
		"Say whether a schedule fits and save nothing", s.checkSchedule)
}

// AwardPath is the path parameter that names an award.
type AwardPath struct {
	Name string `path:"name" minLength:"1" maxLength:"64"`
}

type amendAwardInput struct {
	ChangeHeaders
	AwardPath
	Body client.AwardRequest
}

type withdrawAwardInput struct {
	ChangeHeaders
	AwardPath
}

func checkAwardSupport(view *round.View, _ *fleet.Change) ([]string, error) {
	if !view.State.AcceptsAwards() {
		return nil, newFinalRefusal(client.CodeConflict, "awards are refused until every voter is upgraded")
	}
	return nil, nil
}

func (s *Server) submitAward(ctx context.Context, input *changeInput[client.AwardRequest]) (client.Change, error) {
	return s.saveAward(ctx, input.Key, input.Body, false)
}

func (s *Server) amendAward(ctx context.Context, input *amendAwardInput) (client.Change, error) {
	if input.Body.Name = cmp.Or(input.Body.Name, input.Name); input.Body.Name != input.Name {
		return client.Change{}, newFinalRefusal(client.CodeInvalid,
			"the body has the name %q and the path %q; an award cannot be renamed", input.Body.Name, input.Name)
	}
	return s.saveAward(ctx, input.Key, input.Body, true)
}

func (s *Server) saveAward(
	ctx context.Context, key string, body client.AwardRequest, isAmendment bool,
) (client.Change, error) {
	request, err := parseAwardRequest(body, isAmendment)
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	change, err := s.submitChange(ctx, fleet.Change{Key: key, SetAward: request})
	s.backend.ReadApplied(func(view *round.View) {
		saved := view.State.Awards.Find(fleet.AwardID(change.AwardID))
		if saved == nil || isAmendment || len(saved.Intervals) == 0 {
			return
		}
		savedAt := min(saved.Intervals[0].Start, saved.SavedAt) // A repetition may follow an amendment.
		if (savedAt - request.Intervals[0].Start).GetOffset() > maxSubmissionDelay {
			change.Warnings = append(change.Warnings,
				"the time before "+savedAt.FormatRFC3339()+" has passed, and is not held")
		}
	})
	return change, err
}

func (s *Server) withdrawAward(ctx context.Context, input *withdrawAwardInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, WithdrawAward: input.Name})
}

func parseAwardRequest(body client.AwardRequest, isAmendment bool) (*fleet.AwardRequest, error) {
	scope, err := scopetree.Parse(body.Scope)
	switch {
	case err != nil:
		return nil, err
	case scope.SiteID != "":
		return nil, fmt.Errorf("scope %q is one site, expected the fleet, a region or a group", body.Scope)
	case !awardNamePattern.MatchString(body.Name):
		return nil, fmt.Errorf("name %q is invalid, expected letters, digits and then also . _ -", body.Name)
	case body.DurationMS == 0 && !isAmendment:
		return nil, errors.New("duration_ms is missing, expected the time for which the held energy must last")
	case body.DurationMS != 0 && (body.DurationMS < 1000 || body.DurationMS > fleet.MaxAwardDuration.Milliseconds()):
		return nil, fmt.Errorf("the duration is %d ms, expected 1 s to 24 hours", body.DurationMS)
	}
	request := &fleet.AwardRequest{
		Name: body.Name, IsAmendment: isAmendment, Region: scope.Path,
		Duration: time.Duration(body.DurationMS) * time.Millisecond,
	}
	// The times follow the rules of a schedule.
	times, err := parseScheduleRequest(client.ScheduleRequest{
		Intervals: presenter.ConvertAll(body.Intervals, func(interval client.AwardInterval) client.ScheduleInterval {
			return client.ScheduleInterval{Start: interval.Start, End: interval.End}
		}),
	})
	if err != nil {
		return nil, err
	}
	for index, interval := range body.Intervals {
		if interval.Up+interval.Down == 0 {
			return nil, fmt.Errorf("interval %d holds no power, expected some up or down", index+1)
		}
		request.Intervals = append(request.Intervals, fleet.AwardInterval{
			Start: times.Intervals[index].Start, End: times.Intervals[index].End, Up: interval.Up, Down: interval.Down,
			Price: parseTradePrice(interval.PricePerMWh),
		})
	}
	return request, nil
}

type getAwardInput struct {
	Name            string `path:"name" minLength:"1" maxLength:"85" doc:"NAME, or NAME@ID for an award whose name was reused."`
	IntervalMinutes int    `query:"interval_minutes" minimum:"0" maximum:"1440" multipleOf:"5" doc:"Rows also end at its multiples."`
}

// findAward returns the award that reference names as NAME or NAME@ID, or nil.
func findAward(book *fleet.AwardBook, reference string) *fleet.Award {
	name, idText, hasID := strings.Cut(reference, "@")
	if !hasID {
		return book.FindByName(name)
	}
	id, err := strconv.ParseUint(idText, 10, 64)
	if award := book.Find(fleet.AwardID(id)); err == nil && award != nil && award.Name == name {
		return award
	}
	return nil
}

func (s *Server) getAward(_ context.Context, input *getAwardInput) (client.Award, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.Award, error) {
		award := findAward(&view.State.Awards, input.Name)
		if award == nil {
			return client.Award{},
				newRefusal(client.CodeNotFound, "award %q does not exist or is no longer kept", input.Name)
		}
		step := fleet.UnixMilli(0).Add(time.Duration(input.IntervalMinutes) * time.Minute)
		return presenter.ConvertAward(award, fleet.UnixMilli(view.Time.UnixMilli()), step), nil
	})
}

func (s *Server) exportAward(ctx context.Context, input *getAwardInput) (*fileOutput, error) {
	var body bytes.Buffer
	award, err := s.getAward(ctx, input)
	if err == nil {
		err = award.WriteCSV(&body)
	}
	return &fileOutput{ContentType: csvMediaType, Body: body.Bytes()}, err
}

type listAwardsInput struct {
	EndedCount int `query:"ended_count" minimum:"0" maximum:"1000" doc:"Number of ended awards to include."`
}

func (s *Server) listAwards(_ context.Context, input *listAwardsInput) (client.AwardList, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.AwardList, error) {
		book := &view.State.Awards
		awards := slices.Concat(book.Open, book.Closed[max(len(book.Closed)-input.EndedCount, 0):])
		slices.Reverse(awards[len(book.Open):])
		return client.AwardList{Awards: presenter.ConvertAll(awards, func(award fleet.Award) client.Award {
			converted := presenter.ConvertAward(&award, fleet.UnixMilli(view.Time.UnixMilli()), 0)
			converted.Rows, converted.Bases, converted.Curtailments = nil, nil, nil
			return converted
		})}, nil
	})
}

func (s *Server) parseAwardFile(
	_ context.Context, input *struct{ Body client.AwardFile },
) (parsed client.ParsedAward, err error) {
	var location *time.Location
	var rows []series.AwardRow
	if size := len(input.Body.CSV); size > maxScheduleFileSize {
		err = fmt.Errorf("the file has %d bytes, and the limit is %d", size, maxScheduleFileSize)
	} else if input.Body.TimeZone != "" {
		location, err = time.LoadLocation(input.Body.TimeZone)
	}
	if err == nil {
		rows, err = series.ReadAward(bytes.NewReader(input.Body.CSV), location)
	}
	if err != nil {
		return parsed, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	for _, row := range rows {
		parsed.Intervals = append(parsed.Intervals, client.AwardInterval{
			Start: row.Start, End: row.End, PricePerMWh: row.Price,
			Up: units.ConvertKW(1000 * row.UpMW), Down: units.ConvertKW(1000 * row.DownMW),
		})
	}
	return parsed, nil
}
