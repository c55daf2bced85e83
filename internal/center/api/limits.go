package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	limitFilePath = "/v1/limit-files"
	// maxLimitHorizon keeps a mistyped year from saving a step that never applies.
	maxLimitHorizon = 400 * 24 * time.Hour
)

func (s *Server) registerLimits(api huma.API) {
	const path = "/v1/limits"
	registerOperation(api, http.MethodGet, path, "list-limits", "The limits on the power of scopes", s.listLimits)
	registerOperation(api, http.MethodGet, path+"/{name}", "get-limit", "A limit's steps and held sites", s.getLimit)
	registerOperation(api, http.MethodPut, path+"/{name}", "set-limit", "Create or replace a limit", s.setLimit)
	registerOperation(api, http.MethodDelete, path+"/{name}", "remove-limit", "End a limit", s.removeLimit)
	registerOperation(
		api,
		http.MethodPost,
		limitFilePath,
		"parse-limit-file",
		"Read the steps of a CSV file",
		s.parseLimitFile,
	)
	registerOperation(api, http.MethodDelete, "/v1/sites/{site_id}/allowance", "release-allowance",
		"Stop counting a disconnected site in its limits", s.releaseAllowance)
}

// LimitPath is exported, because huma binds an embedded struct only then.
type LimitPath struct {
	Name string `path:"name" maxLength:"64" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]*$" patternDescription:"letters, digits, '.', '_' and '-'"`
}

type removeLimitInput struct {
	ChangeHeaders
	LimitPath
}

type setLimitInput struct {
	ChangeHeaders
	LimitPath
	Body client.LimitRequest
}

func listLimitPowers(powers client.LimitPowers) [2]*units.Watts {
	return [2]*units.Watts{powers.Discharge, powers.Charge}
}

// parseLimit checks all that depends on no state.
func parseLimit(name string, request client.LimitRequest) (_ *allowance.Limit, err error) {
	limit := &allowance.Limit{Name: name, Base: allowance.UnlimitedPowers, Default: allowance.UnlimitedPowers}
	if limit.Scope, err = scopetree.Parse(request.Scope); err != nil {
		return nil, err
	}
	var firstPowers [2]*units.Watts
	if len(request.Steps) > 0 {
		if firstPowers = listLimitPowers(request.Steps[0].LimitPowers); firstPowers == [2]*units.Watts{} {
			return nil, errors.New("step 1 has neither discharge_w nor charge_w")
		}
	}
	for direction, name := range allowance.DirectionNames {
		constant, fallback := listLimitPowers(request.LimitPowers)[direction], listLimitPowers(request.Default)[direction]
		switch hasSteps := firstPowers[direction] != nil; {
		case hasSteps && constant != nil:
			return nil, fmt.Errorf("the %s limit has both a constant and steps, expected one of them", name)
		case hasSteps && fallback == nil:
			return nil, fmt.Errorf("the %s limit has steps, but no default for the time without steps or contact", name)
		case hasSteps:
			limit.Base[direction], limit.Default[direction] = *fallback, *fallback
		case constant == nil && fallback != nil:
			return nil, fmt.Errorf("the %s limit has a default, but neither a constant nor steps", name)
		case constant == nil:
		case fallback == nil:
			limit.Base[direction], limit.Default[direction] = *constant, *constant
		case *fallback > *constant:
			return nil, fmt.Errorf(
				"the default %s limit of %d W exceeds the constant of %d W",
				name,
				*fallback,
				*constant,
			)
		default:
			limit.Base[direction], limit.Default[direction] = *constant, *fallback
		}
	}
	if limit.Base == allowance.UnlimitedPowers {
		return nil, errors.New("the limit has no value, expected a discharge limit, a charge limit or steps")
	}
	for index, step := range request.Steps {
		parsed := allowance.Step{
			Start: fleet.UnixMilli(
				step.Start.UnixMilli(),
			),
			End:   fleet.UnixMilli(step.End.UnixMilli()),
			Power: limit.Base,
		}
		for direction, power := range listLimitPowers(step.LimitPowers) {
			if (power == nil) != (firstPowers[direction] == nil) {
				return nil, fmt.Errorf(
					"only one of the steps 1 and %d has a %s limit, expected it in all steps or in none",
					index+1,
					allowance.DirectionNames[direction],
				)
			} else if power != nil {
				parsed.Power[direction] = *power
			}
		}
		if length := step.End.Sub(step.Start); length < allowance.MinStepDuration {
			return nil, fmt.Errorf("step %d lasts %s, expected at least %s", index+1, length, allowance.MinStepDuration)
		}
		if index > 0 && parsed.Start < limit.Steps[index-1].End {
			return nil, fmt.Errorf(
				"step %d starts at %s, before the end of step %d",
				index+1,
				parsed.Start.FormatRFC3339(),
				index,
			)
		}
		limit.Steps = append(limit.Steps, parsed)
	}
	return limit, nil
}

func checkLimitChange(view *round.View, change *fleet.Change) (warnings []string, _ error) {
	limit, now := change.SetLimit, fleet.UnixMilli(view.Time.UnixMilli())
	if !view.State.AcceptsLimits() {
		return nil, newFinalRefusal(client.CodeConflict, "a limit needs every voter upgraded")
	}
	if limit == nil || len(limit.Steps) == 0 {
		return nil, nil
	}
	switch start, end := limit.Steps[0].Start, limit.Steps[len(limit.Steps)-1].End; {
	case end <= now:
		return nil, newRefusal(
			client.CodeInvalid,
			"the last step ended at %s, and it is %s",
			end.FormatRFC3339(),
			now.FormatRFC3339(),
		)
	case end > now.Add(maxLimitHorizon):
		return nil, newRefusal(
			client.CodeInvalid,
			"the last step ends at %s, expected within 400 days",
			end.FormatRFC3339(),
		)
	case start > now.Add(maxSubmissionDelay):
		warnings = append(warnings, fmt.Sprintf(
			"the default applies until the first step starts at %s; no step of an earlier limit remains",
			start.FormatRFC3339(),
		))
	}
	return warnings, nil
}

func (s *Server) setLimit(ctx context.Context, input *setLimitInput) (client.Change, error) {
	limit, err := parseLimit(input.Name, input.Body)
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, SetLimit: limit, FreesSites: input.Body.FreesSites})
	if err == nil {
		result := &fleet.Result{
			Operation: fleet.OperationSetLimit,
			Limit:     limit.Name,
			Version:   lease.Version(change.Version),
		}
		s.addReport(ctx, &change, result)
	}
	return change, err
}

func (s *Server) removeLimit(ctx context.Context, input *removeLimitInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, RemoveLimit: input.Name})
}

func (s *Server) releaseAllowance(ctx context.Context, input *retireSiteInput) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, ReleaseAllowance: input.SiteID})
}

func (s *Server) listLimits(ctx context.Context, _ *struct{}) (client.LimitList, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.LimitList, error) {
		return presenter.ListLimits(view), nil
	})
}

func (s *Server) getLimit(ctx context.Context, input *LimitPath) (client.LimitReport, error) {
	return readFleetView(ctx, s.backend, func(view *round.View) (client.LimitReport, error) {
		if report := presenter.ReportLimit(view, input.Name); report != nil {
			return *report, nil
		}
		return client.LimitReport{}, newRefusal(client.CodeNotFound, "limit %q does not exist", input.Name)
	})
}

func (s *Server) parseLimitFile(
	_ context.Context, input *struct{ Body client.LimitFile },
) (parsed client.ParsedLimit, _ error) {
	body := input.Body
	options, err := parseFileOptions(body.CSV, body.FileOptions)
	var file series.Limits
	if err == nil {
		file, err = series.ReadLimits(bytes.NewReader(body.CSV), series.LimitOptions{
			Options: options, Columns: [2]string{body.DischargeColumn, body.ChargeColumn},
			MinDuration: allowance.MinStepDuration,
		})
	}
	if err != nil {
		return parsed, newFinalRefusal(client.CodeInvalid, "%s", renameFlags(err.Error()))
	}
	parsed.Steps = make([]client.LimitStep, max(len(file.Rows[0]), len(file.Rows[1])))
	for direction, rows := range file.Rows {
		for index, row := range rows {
			step := &parsed.Steps[index]
			step.Start, step.End = row.Start, row.End
			*[2]**units.Watts{&step.Discharge, &step.Charge}[direction] = new(units.ConvertKW(row.PowerKW))
		}
	}
	parsed.Notes = append(presenter.ConvertAll(file.Notes, renameFlags), fmt.Sprintf(
		"read %d steps from %s to %s",
		len(
			parsed.Steps,
		),
		parsed.Steps[0].Start.Format(time.RFC3339),
		parsed.Steps[len(parsed.Steps)-1].End.Format(time.RFC3339),
	))
	scope, notes, err := s.resolveLimitFileScope(&file)
	parsed.Scope, parsed.Notes = scope, append(parsed.Notes, notes...)
	return parsed, err
}
