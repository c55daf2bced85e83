package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/protocol/units"
)

// sendRequest sends "METHOD PATH BODY" once, without the client's retries.
func sendRequest(
	t testing.TB,
	cluster *apitest.Cluster,
	node units.NodeID,
	token, text string,
) (status int, body []byte) {
	t.Helper()
	parts := strings.SplitN(text+" ", " ", 3)
	request := requireValue(
		http.NewRequest(parts[0], "https://"+cluster.Profile.Endpoints[node-1]+parts[1], strings.NewReader(parts[2])),
	)(t)
	request.Header.Set("Authorization", "Bearer "+token)
	transport := &http.Transport{TLSClientConfig: cluster.ClientTLS, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == "text/event-stream" { // It never ends.
		return response.StatusCode, nil
	}
	return response.StatusCode, requireValue(io.ReadAll(response.Body))(t)
}

func requireValue[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func assertEqual[Value comparable](t testing.TB, name string, expected, actual Value) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func assertRefused(t *testing.T, expected client.Code, err error) {
	t.Helper()
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.Code != expected || failure.Outcome != client.OutcomeRefused {
		t.Errorf("expected a refusal with code %s, actual %#v", expected, err)
	}
}

const orderRequest = `POST /v1/orders {"power_w":1}`

func TestTokensAndRoles(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	for _, token := range []string{"", "wrong"} {
		assertRefused(
			t,
			client.CodeUnauthenticated,
			client.ParseError(sendRequest(t, cluster, 1, token, "GET /v1/cluster")),
		)
	}
	requests := []string{
		orderRequest,
		"DELETE /v1/sites/site-0",
		`PATCH /v1/settings {"commitment_wh":1}`,
	}
	for _, request := range requests {
		assertRefused(
			t,
			client.CodeForbidden,
			client.ParseError(sendRequest(t, cluster, 2, cluster.ReadOnlyToken, request)),
		)
	}
	status, _ := sendRequest(t, cluster, 1, cluster.ReadOnlyToken, "GET /v1/fleet")
	assertEqual(t, "status of a read", http.StatusOK, status)
	assertEqual(t, "log index", 1, requireValue(operator.GetFleetStatus(t.Context()))(t).Version.Index)
}

func TestRefusedEnrollmentOmitsTheSecretAndSavesNothing(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	request := `POST /v1/enrollments {"secret":"zephra_A","site_id":"site-0","key_sha256":"` +
		strings.Repeat("0", 64) + `"`
	for suffix, code := range map[string]client.Code{"": client.CodeInvalid, "}": client.CodeNotFound} {
		failure := client.ParseError(sendRequest(t, cluster, 2, "", request+suffix))
		assertRefused(t, code, failure)
		assertEqual(t, "reason contains the secret", false, strings.Contains(failure.Reason, "zephra_A"))
	}
	assertEqual(t, "log index", 1, requireValue(operator.GetFleetStatus(t.Context()))(t).Version.Index)
}

// invalidRequests maps each request to a text that its refusal must contain.
var invalidRequests = map[string]string{
	`POST /v1/orders {}`:               "power_w",
	`POST /v1/orders null`:             "object",
	`POST /v1/orders {"power_w":null}`: "power_w",
	`POST /v1/orders {"power_w":1.5}`:  "power_w",
	`POST /v1/orders {"power_w":`:      "JSON",

	`POST /v1/orders {"power_w":1,"regoin":"north"}`:                                     "regoin",
	`POST /v1/orders {"power_w":1,"POWER_W":9000000000000000000}`:                        "POWER_W",
	`POST /v1/orders {"power_w":1,"duration_ms":-1}`:                                     "duration_ms",
	`POST /v1/orders {"power_w":1,"start":"1970-01-01T00:00:00Z"}`:                       "start",
	`PATCH /v1/settings {}`:                                                              "no setting",
	`PATCH /v1/settings {"commitment_wh":-1}`:                                            "commitment_wh",
	`PATCH /v1/settings {"reserve_accounting":"double"}`:                                 "reserve_accounting",
	`PATCH /v1/settings {"contingency":{"mode":"none","energy_wh":5}}`:                   "energy_wh",
	`PATCH /v1/settings {"contingency":{"energy_wh":-5},"contingency":{"mode":"fixed"}}`: "contingency",
	`POST /v1/client-reserves {"reserves":[{"site_id":"site-0"}]}`:                       "client_reserve_wh",
	`POST /v1/client-reserves {"reserves":[null]}`:                                       "reserves",
	`POST /v1/rebalance {"weights":[{"site_id":"site-0","weight":-1}]}`:                  "weight",
	`POST /v1/sites {"sites":null}`:                                                      "sites",
	`POST /v1/sites {"sites":[{"id":"a/b","region":"r","capacity_wh":1000,"rated_power_w":1,"maker_minimum_wh":0,"client_reserve_wh":0}]}`: "sites[0].id",

	"DELETE /v1/orders/0":                        "order_id",
	"GET /v1/sites?limit=10001":                  "limit",
	"GET /v1/sites?serach=x":                     "serach",
	"GET /v1/sites?page_token=-1":                "page_token",
	"GET /v1/sites/site-0/readings?from=today":   "from",
	"GET /v1/sites/site-0/readings?page_token=x": "invalid",

	"GET /v1/fleet/energy?from=2020-01-01T00:00:00Z": "limit",
	"GET /v1/fleet/energy?from=2030-01-01T00:00:00Z": "after",
}

func TestInvalidRequestsNameTheirCause(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	for request, expected := range invalidRequests {
		failure := client.ParseError(sendRequest(t, cluster, 2, cluster.Profile.Token, request))
		if failure.Code != client.CodeInvalid || !failure.Final || !strings.Contains(failure.Reason, expected) {
			t.Errorf("%s: expected a final refusal that contains %q, actual %+v", request, expected, *failure)
		}
	}
	assertEqual(t, "log index", 1, requireValue(operator.GetFleetStatus(t.Context()))(t).Version.Index)
}

func TestOversizedBodyIsRefused(t *testing.T) {
	cluster := apitest.StartCluster(t)
	for expected, request := range map[string]string{
		"exceeds 33554432 bytes":    orderRequest + strings.Repeat(" ", 32<<20),
		"more than 100000 elements": `POST /v1/sites {"sites":[` + strings.Repeat("{},", 100_000) + "{}]}",
	} {
		failure := client.ParseError(sendRequest(t, cluster, 1, cluster.Profile.Token, request))
		assertRefused(t, client.CodeInvalid, failure)
		assertEqual(t, "reason contains "+expected, true, strings.Contains(failure.Reason, expected))
	}
}

func FuzzChangeBody(f *testing.F) {
	operations := []string{"POST /v1/orders ", "PATCH /v1/settings ", "POST /v1/client-reserves ", "POST /v1/sites "}
	for index, operation := range operations {
		for request := range invalidRequests {
			if body, matches := strings.CutPrefix(request, operation); matches {
				f.Add(uint8(index), body)
			}
		}
	}
	cluster, operator := startFleet(f, 1)
	f.Fuzz(func(t *testing.T, index uint8, body string) {
		status, response := sendRequest(
			t,
			cluster,
			1,
			cluster.Profile.Token,
			operations[int(index)%len(operations)]+body,
		)
		settings := requireValue(operator.GetFleetStatus(t.Context()))(t).Settings
		if status >= http.StatusInternalServerError || !json.Valid(response) || settings.Commitment < 0 ||
			settings.Contingency.Energy < 0 {
			t.Errorf("body %q: status %d, response %s, settings %+v", body, status, response, settings)
		}
	})
}

func TestAnyNodeTakesAnyRequestOnce(t *testing.T) {
	cluster, leader := startFleet(t, 1)
	ctx := client.WithIdempotencyKey(t.Context(), "trade-17")
	for node := units.NodeID(apitest.GatewayID); node > 0; node-- {
		operator := cluster.NewClient(t, node)
		assertEqual(t, "order ID", 1, requireValue(operator.PlaceOrder(ctx, client.OrderRequest{Power: 5}))(t).OrderID)
		orders := requireValue(operator.ListOrders(ctx, 10))(t).Orders
		assertEqual(t, "order count", 1, len(orders))
		assertEqual(t, "actor", "dispatcher", orders[0].Actor)
	}
	_, err := leader.PlaceOrder(ctx, client.OrderRequest{Power: 6})
	assertRefused(t, client.CodeConflict, err)
}

func TestChangeFollowsLeaderChange(t *testing.T) {
	for name, entryNode := range map[string]units.NodeID{"deposed entry node": 1, "paused leader": 3} {
		t.Run(name, func(t *testing.T) {
			cluster := apitest.StartCluster(t)
			cluster.InterceptSubmit = func(ctx context.Context, node units.NodeID) error {
				if node != 1 {
					return nil
				}
				cluster.SetLeader(2)
				if entryNode != 1 {
					<-ctx.Done()
				}
				return errors.New("leadership lost")
			}
			status, _ := sendRequest(t, cluster, entryNode, cluster.Profile.Token, orderRequest)
			assertEqual(t, "status", http.StatusOK, status)
			assertEqual(
				t,
				"order count",
				1,
				len(requireValue(cluster.NewClient(t, 2).ListOrders(t.Context(), 10))(t).Orders),
			)
		})
	}
}

func TestQuorumLoss(t *testing.T) {
	cluster := apitest.StartCluster(t)
	cluster.InterceptSubmit = func(context.Context, units.NodeID) error {
		cluster.SetLeader(0)
		return errors.New("leadership lost")
	}
	for _, expected := range []client.Outcome{client.OutcomeUnknown, client.OutcomeRefused} {
		failure := client.ParseError(sendRequest(t, cluster, 2, cluster.Profile.Token, orderRequest))
		assertEqual(t, "code", client.CodeNoQuorum, failure.Code)
		assertEqual(t, "outcome", expected, failure.Outcome)
		assertEqual(t, "final", false, failure.Final)
	}
	assertRefused(
		t,
		client.CodeNoQuorum,
		client.ParseError(sendRequest(t, cluster, 2, cluster.Profile.Token, "GET /v1/fleet")),
	)
	assertEqual(t, "quorum", false, requireValue(cluster.NewClient(t, 2).GetClusterStatus(t.Context()))(t).HasQuorum)
}

func TestOpenAPIDocument(t *testing.T) {
	_, body := sendRequest(t, apitest.StartCluster(t), 1, "", "GET /openapi.json")
	for _, expected := range []string{
		`"operationId":"place-order"`, `"boot_id":{"type":"string"}`, `"name":"Idempotency-Key"`, `"outcome"`,
	} {
		assertEqual(t, "document contains "+expected, true, strings.Contains(string(body), expected))
	}
}
