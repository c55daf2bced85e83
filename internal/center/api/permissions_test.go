package api_test

import (
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/units"
)

// listRoutes returns "METHOD PATH" by operation ID, for every operation that needs a token.
// The path parameter site_id is siteID, and every other one is 1.
func listRoutes(t *testing.T, cluster *apitest.Cluster, siteID string) map[string]string {
	_, body := sendRequest(t, cluster, 1, "", "GET /openapi.json")
	var document struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	require.NoError(t, json.Unmarshal(body, &document))
	routes := map[string]string{"get-metrics": "GET /metrics"}
	for path, operations := range document.Paths {
		path = regexp.MustCompile(`{\w+}`).ReplaceAllString(strings.ReplaceAll(path, "{site_id}", siteID), "1")
		for method, operation := range operations {
			routes[operation.OperationID] = strings.ToUpper(method) + " " + path
		}
	}
	delete(routes, "enroll-site")
	require.Contains(t, routes, "create-backup")
	return routes
}

func TestEveryRouteEnforcesItsRoles(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	secrets := map[config.Role]string{
		config.RoleReadOnly: cluster.ReadOnlyToken,
		config.RoleTrader:   cluster.CreateToken(t, config.RoleTrader),
		config.RoleClient:   cluster.CreateToken(t, config.RoleClient, "site-0"),
		config.RoleOperator: cluster.Profile.Token,
	}
	for operationID, route := range listRoutes(t, cluster, "site-0") {
		roles, isDecided := api.RestrictedRoles[operationID]
		assert.True(t, isDecided, "add %q to restrictedRoles in permissions.go", operationID)
		for role, secret := range secrets {
			isPermitted := slices.Contains(roles, role) || role == config.RoleOperator ||
				role == config.RoleReadOnly && (strings.HasPrefix(route, "GET ") || operationID == "export-readings")
			status, body := sendRequest(t, cluster, apitest.GatewayID, secret, route)
			assert.Equal(t, isPermitted, status != http.StatusForbidden, "%s with role %s: %s", route, role, body)
			if !isPermitted {
				assertRefused(t, client.CodeForbidden, client.ParseError(sendRequest(t, cluster, 1, secret, route)))
			}
		}
	}
}

func TestTraderTradesAndCannotLowerReservesOrReadClients(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	secret := cluster.CreateToken(t, config.RoleTrader)
	for _, request := range []string{orderRequest, "GET /v1/orders/1", "DELETE /v1/orders/1", "GET /v1/fleet"} {
		status, body := sendRequest(t, cluster, 2, secret, request)
		assert.Equal(t, http.StatusOK, status, "%s: %s", request, body)
	}
	for _, request := range []string{
		"POST /v1/client-reserves", "PATCH /v1/settings", "POST /v1/standby-calls", "DELETE /v1/sites/site-0",
		"POST /v1/tokens", "GET /v1/tokens", "GET /v1/earnings", "GET /v1/audit", "GET /v1/undeclared",
	} {
		assertRefused(t, client.CodeForbidden, client.ParseError(sendRequest(t, cluster, 2, secret, request)))
	}
}

func TestClientTokenShowsNoOtherSiteOnAnyRoute(t *testing.T) {
	cluster, operator := startFleet(t, 6)
	prices := client.Prices{Start: apitest.StartTime, IntervalMinutes: 60, PerMWh: []*float64{new(40.0)}}
	requireValue(operator.SetPrices(t.Context(), "north", prices))(t)
	secret := cluster.CreateToken(t, config.RoleClient, "site-4", "site-2")
	for _, node := range []units.NodeID{2, apitest.GatewayID} {
		for _, route := range listRoutes(t, cluster, "site-2") {
			sendRequest(t, cluster, node, cluster.ReadOnlyToken, route) // This fills any cache with the whole fleet.
			status, body := sendRequest(t, cluster, node, secret, route)
			assert.NotRegexp(t, `site-[0135]|_count":[36]`, string(body), route)
			assert.True(t, status == http.StatusForbidden || strings.HasPrefix(route, "GET "), route)
		}
		for _, path := range []string{"/v1/sites", "/v1/earnings?include_sites=true", "/v1/earnings.csv"} {
			_, body := sendRequest(t, cluster, node, secret, "GET "+path)
			assert.Regexp(t, `(?s)site-2.*site-4`, string(body), path)
		}
	}
	for _, siteID := range []string{"site-0", "absent"} {
		for _, route := range listRoutes(t, cluster, siteID) {
			if !strings.Contains(route, siteID) {
				route += "?site_id=" + siteID
			}
			assertRefused(t, client.CodeForbidden, client.ParseError(sendRequest(t, cluster, 2, secret, route)))
		}
	}
}

func TestOnlyClientTokensHaveSites(t *testing.T) {
	_, operator := startFleet(t, 1)
	for expected, request := range map[string]client.TokenRequest{
		"role client with 0 sites":     {Role: "client"},
		"role read-only with 1 sites":  {Role: "read-only", SiteIDs: []string{"site-0"}},
		`site "absent" does not exist`: {Role: "client", SiteIDs: []string{"site-0", "absent"}},
	} {
		request.Name = "clinic"
		_, request.SHA256 = client.GenerateSecret()
		_, err := operator.CreateToken(t.Context(), request)
		assert.ErrorContains(t, err, expected)
	}
}
