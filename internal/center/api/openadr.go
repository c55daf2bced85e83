package api

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/openadr"
	"zephra.example/zephra/internal/center/presenter"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
)

const (
	defaultPollSeconds    = 10
	maxClientSecretLength = 4096
)

func (s *Server) registerOpenADR(api huma.API) {
	const path = "/v1/openadr"
	registerOperation(api, http.MethodGet, path, "get-openadr", "State of the OpenADR client", s.getOpenADR)
	registerOperation(api, http.MethodPut, path, "set-openadr", "Configure the OpenADR client", s.setOpenADR)
	registerOperation(api, http.MethodDelete, path, "disable-openadr", "Disable the OpenADR client", s.disableOpenADR)
}

// findOpenADRError returns "" for valid settings.
func findOpenADRError(request *client.OpenADRRequest) string {
	address, err := url.Parse(request.URL)
	switch {
	case err != nil || address.Scheme != "https" || address.Hostname() == "" || address.User != nil ||
		address.RawQuery+address.Fragment != "":
		return "url must be an https URL without credentials, query or fragment"
	case request.ClientSecret == "" || len(request.ClientSecret) > maxClientSecretLength:
		return fmt.Sprintf("client_secret must have 1 to %d bytes", maxClientSecretLength)
	case request.CACertificate != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(request.CACertificate)):
		return "ca_certificate has no PEM certificate"
	}
	isMapped := map[string]bool{}
	for index, mapping := range request.Mappings {
		if mapping.Scale == 0 && mapping.Action != client.OpenADRIgnore || isMapped[mapping.PayloadType] {
			return fmt.Sprintf("mappings[%d] must have a nonzero scale and a unique payload_type", index)
		}
		if mapping.OfflineDurationMS != 0 && mapping.Action != client.OpenADRStandbyCall {
			return fmt.Sprintf("mappings[%d] has an offline duration, which only the action standby_call takes", index)
		}
		if reason := findLimitMappingError(mapping, request.Mappings); reason != "" {
			return fmt.Sprintf("mappings[%d] %s", index, reason)
		}
		isMapped[mapping.PayloadType] = true
	}
	return ""
}

// findLimitMappingError returns "" if the scope and the default of mapping, which is one of all, fit its action.
func findLimitMappingError(mapping client.OpenADRMapping, all []client.OpenADRMapping) string {
	isLimit := mapping.Action == client.OpenADRDischargeLimit || mapping.Action == client.OpenADRChargeLimit
	_, err := scopetree.Parse(mapping.Scope)
	switch {
	case !isLimit && (mapping.Scope != "" || mapping.Default != nil):
		return "has a scope or a default, which only the actions discharge_limit and charge_limit take"
	case isLimit && (mapping.Scope == "" || err != nil):
		return "needs a scope: fleet, a region, a group or site:ID"
	case slices.ContainsFunc(all, func(other client.OpenADRMapping) bool {
		return other.Action == mapping.Action && (other.Scope != mapping.Scope || !reflect.DeepEqual(other.Default, mapping.Default))
	}):
		return "needs the same scope and default as the other mappings of its action"
	default:
		return ""
	}
}

func parseMapping(mapping client.OpenADRMapping) openadrstate.Mapping {
	return openadrstate.Mapping{
		PayloadType: mapping.PayloadType, Action: mapping.Action, Scale: mapping.Scale,
		OfflineDurationMS: mapping.OfflineDurationMS, Scope: mapping.Scope, HasDefault: mapping.Default != nil,
		Default: *cmp.Or(mapping.Default, new(client.Watts)),
	}
}

func convertMapping(mapping openadrstate.Mapping) client.OpenADRMapping {
	converted := client.OpenADRMapping{
		PayloadType: mapping.PayloadType, Action: mapping.Action, Scale: mapping.Scale,
		OfflineDurationMS: mapping.OfflineDurationMS, Scope: mapping.Scope,
	}
	if mapping.HasDefault {
		converted.Default = &mapping.Default
	}
	return converted
}

// checkMappingScopes refuses a limit's scope now, and not only when the first event arrives.
func checkMappingScopes(view *round.View, change *fleet.Change) ([]string, error) {
	for index, mapping := range change.SetOpenADR.Mappings {
		if mapping.Scope == "" {
			continue
		}
		if _, err := checkLimitChange(view, &fleet.Change{}); err != nil {
			return nil, err
		}
		scope, _ := scopetree.Parse(mapping.Scope) // findLimitMappingError has checked it.
		if len(slices.Collect(view.State.ListSitesIn(scope))) == 0 {
			return nil, newRefusal(
				client.CodeNotFound,
				"mappings[%d]: the scope %s does not exist, or has no site",
				index,
				scope,
			)
		}
	}
	return nil, checkMappedLimits(view, change)
}

// checkMappedLimits refuses settings under which the next poll would free a site from a limit of the utility, unless
// change states that intent (G2).
func checkMappedLimits(view *round.View, change *fleet.Change) error {
	state := view.State
	if change.FreesSites || change.SetOpenADR.URL == "" || !state.RefusesFreeingSites() {
		return nil
	}
	var reasons []string
	for _, limit := range state.Limits.Limits {
		if limit.Actor != openadrstate.Actor {
			continue
		}
		if omission := describeLimitOmission(view, &limit.Limit, change.SetOpenADR); omission != "" {
			reasons = append(
				reasons,
				fmt.Sprintf("limit %s is in force on %s, and %s", limit.Name, limit.Scope, omission),
			)
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return newRefusal(client.CodeConflict, "%s; %s", strings.Join(reasons, ". Also, "), fleet.FreeSitesHint)
}

// describeLimitOmission returns what next lacks to keep a limit of the OpenADR client, or "".
func describeLimitOmission(view *round.View, limit *allowance.Limit, next *openadrstate.Settings) string {
	state, now := view.State, fleet.UnixMilli(view.Time.UnixMilli())
	direction, action := allowance.Charge, client.OpenADRChargeLimit
	if limit.ListLimitedDirections()[allowance.Discharge] {
		direction, action = allowance.Discharge, client.OpenADRDischargeLimit
	}
	var keptTypes []string
	var hasDefault bool
	for _, mapping := range next.Mappings {
		scope, _ := scopetree.Parse(mapping.Scope)
		if mapping.Action == action && state.CoversScope(scope, limit.Scope) {
			keptTypes, hasDefault = append(keptTypes, mapping.PayloadType), mapping.HasDefault
		}
	}
	previous := state.OpenADR.Settings
	if previous.URL == "" { // A disabled client does not poll, so the mappings of its last poll remain.
		previous.Mappings = state.OpenADR.Progress.PricedMappings
	}
	switch {
	case len(keptTypes) == 0 || slices.ContainsFunc(previous.Mappings, func(m openadrstate.Mapping) bool {
		return m.Action == action && !slices.Contains(keptTypes, m.PayloadType)
	}):
		return fmt.Sprintf("the mappings of %s lack that scope or one of its payload types", action)
	case !hasDefault && limit.Default[direction] != allowance.UnlimitedPowers[direction]:
		return fmt.Sprintf("the mappings of %s lack default_w", action)
	case limit.BoundsImport && !openadr.BoundsImport(next.Mappings):
		return fmt.Sprintf("the mappings of %s would no longer bound that site's import", action)
	case len(limit.Steps) == 0:
		return ""
	case previous.URL != "" && previous.ProgramID != next.ProgramID:
		return fmt.Sprintf("its steps are those of program_id %q", previous.ProgramID)
	}
	if id := openadr.FindDroppedLimitEvent(&state.OpenADR, next, action, now); id != "" {
		return fmt.Sprintf("its event %q has another program_id or other targets", id)
	}
	return ""
}

func (s *Server) setOpenADR(ctx context.Context, input *changeInput[client.OpenADRRequest]) (client.Change, error) {
	body := input.Body
	if reason := findOpenADRError(&body); reason != "" {
		return client.Change{}, newFinalRefusal(client.CodeInvalid, "%s", reason)
	}
	for _, mapping := range body.Mappings {
		if _, err := s.parseOfflineDuration(mapping.OfflineDurationMS); err != nil {
			return client.Change{}, err
		}
	}
	var isUpgrading bool
	s.backend.ReadApplied(func(view *round.View) { isUpgrading = view.State.IsUpgrading() })
	if isUpgrading {
		return client.Change{}, newFinalRefusal(client.CodeConflict,
			"the OpenADR settings cannot change until every voter is upgraded")
	}
	key, err := s.node.LoadSecretKey()
	if err != nil {
		return client.Change{}, newFinalRefusal(client.CodeConflict, "%v", err)
	}
	settings := &openadrstate.Settings{
		URL: body.URL, ProgramID: body.ProgramID, ClientName: body.ClientName, ClientID: body.ClientID,
		EncryptedSecret: key.Encrypt(body.ClientSecret), CACertificate: body.CACertificate, Targets: body.Targets,
		PollSeconds: cmp.Or(body.PollSeconds, defaultPollSeconds),
		Mappings:    presenter.ConvertAll(body.Mappings, parseMapping),
	}
	change, err := s.submitChange(ctx, fleet.Change{Key: input.Key, SetOpenADR: settings, FreesSites: body.FreesSites})
	s.backend.ReadApplied(func(view *round.View) {
		change.Warnings = append(change.Warnings, listImportWarnings(view, settings.Mappings)...)
	})
	return change, err
}

// listImportWarnings names the mappings of an import limit that cannot count the load of the buildings.
func listImportWarnings(view *round.View, mappings []openadrstate.Mapping) (warnings []string) {
	for _, mapping := range mappings {
		if mapping.Action != client.OpenADRChargeLimit || mapping.PayloadType != openadr.ImportLimitType {
			continue
		}
		scope, _ := scopetree.Parse(mapping.Scope) // findLimitMappingError has checked it.
		site, exists := view.State.FindSite(scope.SiteID)
		if !view.State.BoundsImports() || !openadr.BoundsImport(mappings) {
			warnings = append(warnings, "IMPORT_CAPACITY_LIMIT bounds only the charging of the batteries of "+
				mapping.Scope+", so the load of the buildings is not counted")
		} else if exists && view.Records[site].Status.IsUnmetered {
			warnings = append(warnings, "IMPORT_CAPACITY_LIMIT bounds only the charging of the battery of "+
				mapping.Scope+", which has no building meter, so its load is not counted")
		}
	}
	return warnings
}

func (s *Server) disableOpenADR(ctx context.Context, input *ChangeHeaders) (client.Change, error) {
	return s.submitChange(ctx, fleet.Change{Key: input.Key, SetOpenADR: &openadrstate.Settings{}})
}

func (s *Server) getOpenADR(context.Context, *struct{}) (client.OpenADRStatus, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.OpenADRStatus, error) {
		return convertOpenADR(view.State.OpenADR.Settings, view.State.OpenADR.Progress), nil
	})
}

func convertOpenADR(settings openadrstate.Settings, progress openadrstate.Progress) client.OpenADRStatus {
	status := client.OpenADRStatus{State: "connecting", Failure: progress.Failure}
	switch {
	case settings.URL == "":
		return client.OpenADRStatus{State: "disabled"}
	case progress.Failure != "":
		status.State = "failing"
	case progress.HasPolled:
		status.State = "connected"
	}
	status.Settings = &client.OpenADRSettings{
		URL: settings.URL, ProgramID: settings.ProgramID, ClientName: settings.ClientName, ClientID: settings.ClientID,
		CACertificate: settings.CACertificate, Targets: settings.Targets, PollSeconds: settings.PollSeconds,
		Mappings: presenter.ConvertAll(settings.Mappings, convertMapping),
	}
	events := slices.DeleteFunc(slices.Clone(progress.Events), func(event openadrstate.Event) bool {
		return event.IsDeleted && event.IsApplied && !event.AwaitsReport
	})
	status.Events = presenter.ConvertAll(events, func(event openadrstate.Event) client.OpenADREvent {
		return client.OpenADREvent{
			ID: event.ID, ReceivedAt: event.ReceivedAt.Time(), IsReported: event.IsReported, Problem: event.Problem,
		}
	})
	return status
}
