package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// metricsOperation names metricsPath, which the OpenAPI document does not describe.
const metricsOperation = "get-metrics"

// The sets of restricted roles that may use an operation.
var (
	noRestrictedRole = []config.Role{}
	traderOnly       = []config.Role{config.RoleTrader}
	clientOnly       = []config.Role{config.RoleClient}
	traderAndClient  = []config.Role{config.RoleTrader, config.RoleClient}
)

// restrictedRoles holds, by operation ID, which of the roles trader and client may use the operation. An operation
// without an entry is forbidden to both, and fails a test.
//
// An operation for clients must show nothing of other sites. checkSiteParameters guards a parameter named site_id,
// and a handler that covers several sites selects them with listPermittedSites.
var restrictedRoles = map[string][]config.Role{
	"get-own-token":      traderAndClient,
	"get-clock":          traderOnly,
	"get-cluster-status": traderAndClient,
	"parse-quantity":     traderAndClient,

	"get-authority-replacement": traderAndClient,
	"get-authority":             noRestrictedRole,
	"replace-authority":         noRestrictedRole,

	"get-openadr":     noRestrictedRole,
	"set-openadr":     noRestrictedRole,
	"disable-openadr": noRestrictedRole,

	"list-sites":      clientOnly,
	"get-site":        clientOnly,
	"list-readings":   clientOnly,
	"get-site-energy": clientOnly,
	"get-site-terms":  clientOnly,
	"get-past-load":   clientOnly,
	"get-earnings":    clientOnly,
	"export-earnings": clientOnly,

	"get-fleet-status":    traderOnly,
	"get-fleet-energy":    traderOnly,
	"get-fleet-series":    traderOnly,
	"get-capability":      traderOnly,
	"get-position":        traderOnly,
	"list-changes":        traderOnly,
	eventsOperation:       traderOnly,
	"get-change":          traderOnly,
	"list-alarms":         traderOnly,
	"list-orders":         traderOnly,
	"place-order":         traderOnly,
	"get-order":           traderOnly,
	"cancel-order":        traderOnly,
	"list-schedules":      traderOnly,
	"submit-schedule":     traderOnly,
	"get-schedule":        traderOnly,
	"amend-schedule":      traderOnly,
	"withdraw-schedule":   traderOnly,
	"parse-schedule-file": traderOnly,
	"list-signals":        traderOnly,
	"send-signal":         traderOnly,
	"get-settlement":      traderOnly,
	"export-settlement":   traderOnly,
	"list-closed-months":  traderOnly,
	"get-prices":          traderOnly,
	"set-prices":          traderOnly,
	"list-standby-calls":  traderOnly,
	"get-standby-call":    traderOnly,
	"list-stops":          traderOnly,
	"list-limits":         traderOnly,

	"get-offline-delivery": traderOnly,

	"list-groups":      traderOnly,
	"get-scope-status": traderOnly,
	"set-groups":       noRestrictedRole,
	"import-groups":    noRestrictedRole,

	"list-awards":      traderOnly,
	"submit-award":     traderOnly,
	"get-award":        traderOnly,
	"export-award":     traderOnly,
	"amend-award":      traderOnly,
	"withdraw-award":   traderOnly,
	"parse-award-file": traderOnly,
	"check-award":      traderOnly,
	"check-schedule":   traderOnly,

	"update-settings":     noRestrictedRole,
	"get-rebalance":       noRestrictedRole,
	"start-rebalance":     noRestrictedRole,
	"set-client-reserves": noRestrictedRole,
	"place-standby-call":  noRestrictedRole,
	"end-standby-call":    noRestrictedRole,
	"stop":                noRestrictedRole,
	"get-stop":            noRestrictedRole,
	"resume":              noRestrictedRole,
	"get-limit":           noRestrictedRole,
	"set-limit":           noRestrictedRole,
	"remove-limit":        noRestrictedRole,
	"parse-limit-file":    noRestrictedRole,
	"release-allowance":   noRestrictedRole,

	"select-sites":             noRestrictedRole,
	"list-meter-data":          noRestrictedRole,
	"add-sites":                noRestrictedRole,
	"edit-site":                noRestrictedRole,
	"set-site-service":         noRestrictedRole,
	"list-reserve-raises":      noRestrictedRole,
	"start-reserve-raise":      noRestrictedRole,
	"end-reserve-raise":        noRestrictedRole,
	"retire-site":              noRestrictedRole,
	"import-sites":             noRestrictedRole,
	"preview-import":           noRestrictedRole,
	"create-enrollment-tokens": noRestrictedRole,
	"revoke-certificate":       noRestrictedRole,

	"close-month":   noRestrictedRole,
	"list-tariffs":  noRestrictedRole,
	"set-tariff":    noRestrictedRole,
	"delete-tariff": noRestrictedRole,
	"update-terms":  noRestrictedRole,
	"set-past-load": noRestrictedRole,
	"get-site-plan": noRestrictedRole,

	metricsOperation:        noRestrictedRole,
	"accept-clock-step":     noRestrictedRole,
	"list-alarm-history":    noRestrictedRole,
	"acknowledge-alarm":     noRestrictedRole,
	"list-audit-records":    noRestrictedRole,
	"get-standby-report":    noRestrictedRole,
	"export-standby-report": noRestrictedRole,

	"list-tokens":         noRestrictedRole,
	"create-token":        noRestrictedRole,
	"revoke-token":        noRestrictedRole,
	"add-member":          noRestrictedRole,
	"remove-member":       noRestrictedRole,
	"transfer-leadership": noRestrictedRole,
	exportOperation:       noRestrictedRole,
	"trust-disks":         noRestrictedRole,
	"create-backup":       noRestrictedRole,
}

func isPermitted(token client.Token, method, operationID string) bool {
	role := config.Role(token.Role)
	return role == config.RoleOperator ||
		role == config.RoleReadOnly && (method == http.MethodGet || operationID == exportOperation) ||
		slices.Contains(restrictedRoles[operationID], role)
}

// enablePermissions must be called before any operation is registered with api.
func (s *Server) enablePermissions(api huma.API) {
	s.operationsByPattern = map[string]huma.Operation{}
	document := api.OpenAPI()
	document.OnAddOperation = append(document.OnAddOperation, func(_ *huma.OpenAPI, operation *huma.Operation) {
		s.operationsByPattern[operation.Method+" "+operation.Path] = *operation
	})
	api.UseMiddleware(s.checkSiteParameters)
}

// checkRole returns a refusal unless the role of token permits the operation that request selects.
func (s *Server) checkRole(token client.Token, request *http.Request) *client.Error {
	_, pattern := s.operations.Handler(request)
	operationID := s.operationsByPattern[pattern].OperationID
	switch request.URL.Path {
	case metricsPath:
		operationID = metricsOperation
	case eventsPath:
		operationID = eventsOperation
	}
	if isPermitted(token, request.Method, operationID) {
		return nil
	}
	return newRefusal(client.CodeForbidden, "token %q has role %s, which does not permit %.10s %.200s",
		token.Name, token.Role, request.Method, request.URL.EscapedPath())
}

// listPermittedOperations returns the sorted IDs of the operations that token may use.
func (s *Server) listPermittedOperations(token client.Token) (operationIDs []string) {
	for _, operation := range s.operationsByPattern {
		if isPermitted(token, operation.Method, operation.OperationID) {
			operationIDs = append(operationIDs, operation.OperationID)
		}
	}
	slices.Sort(operationIDs)
	return operationIDs
}

// getSiteRestriction returns the sites to which the request's token is restricted, if it is.
func (s *Server) getSiteRestriction(ctx context.Context) (siteIDs []string, isRestricted bool) {
	token, _ := s.checkActor(ctx) // A token that was revoked during the request keeps its restriction.
	return token.SiteIDs, config.Role(token.Role) == config.RoleClient
}

// checkSiteParameters refuses a site_id outside the token's sites, whether or not that site exists.
func (s *Server) checkSiteParameters(request huma.Context, next func(huma.Context)) {
	if siteIDs, isRestricted := s.getSiteRestriction(request.Context()); isRestricted {
		for _, siteID := range []string{request.Param("site_id"), request.Query("site_id")} {
			if siteID != "" && !slices.Contains(siteIDs, siteID) {
				_, writer := humago.Unwrap(request)
				writeError(
					writer,
					newRefusal(client.CodeForbidden, "site %.64q is not one of this token's sites", siteID),
				)
				return
			}
		}
	}
	next(request)
}

// listPermittedSites returns the ascending indexes of the sites to which the request's token is restricted, or nil
// if it may read all. An index never changes, so the result is valid in any later view.
func (s *Server) listPermittedSites(ctx context.Context) []units.SiteIndex {
	siteIDs, isRestricted := s.getSiteRestriction(ctx)
	if !isRestricted {
		return nil
	}
	indexes := []units.SiteIndex{}
	s.backend.ReadApplied(func(view *round.View) {
		for _, siteID := range siteIDs {
			if index, exists := view.State.FindSite(siteID); exists {
				indexes = append(indexes, index)
			}
		}
	})
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
