package client

import (
	"cmp"
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// startNodes starts one server for each handler, and a Client that tries them in order.
func startNodes(t *testing.T, timeout time.Duration, handlers ...http.HandlerFunc) (*Client, []*httptest.Server) {
	t.Helper()
	config := Config{Token: "secret", Timeout: timeout}
	var servers []*httptest.Server
	for _, handler := range handlers {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		servers = append(servers, server)
		config.Endpoints = append(config.Endpoints, server.Listener.Addr().String())
		config.CACertificate = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	}
	api, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(api.Close)
	return api, servers
}

func respondSaved(writer http.ResponseWriter, request *http.Request) {
	_ = json.NewEncoder(writer).Encode(Change{Key: request.Header.Get(HeaderIdempotencyKey)})
}

func respondWith(failure Error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(failure.Status)
		_ = json.NewEncoder(writer).Encode(failure)
	}
}

func resetStream(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func withholdResponse(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

func TestOutcomeCoversEveryAttempt(t *testing.T) {
	noQuorum := respondWith(Error{Status: 503, Code: CodeNoQuorum, Outcome: OutcomeRefused})
	deposed := respondWith(Error{Status: 503, Code: CodeNoQuorum, Outcome: OutcomeUnknown})
	forbidden := respondWith(Error{Status: 403, Code: CodeForbidden, Outcome: OutcomeRefused})
	split := respondWith(Error{Status: 409, Code: CodeSplit, Outcome: OutcomeRefused, Final: true})
	oldPath := respondWith(Error{
		Status: 404, Reason: `no operation POST "/v1/stops"`, Outcome: OutcomeRefused, Final: true,
	})
	oldBody := respondWith(Error{
		Status: 422, Reason: "body.scope: unexpected property", Outcome: OutcomeRefused, Final: true,
	})
	for name, test := range map[string]struct {
		handlers []http.HandlerFunc
		timeout  time.Duration
		expected Outcome
	}{
		"no quorum, then saved":         {handlers: []http.HandlerFunc{noQuorum, respondSaved}, expected: OutcomeSaved},
		"no response, then saved":       {handlers: []http.HandlerFunc{withholdResponse, respondSaved}, expected: OutcomeSaved},
		"forbidden":                     {handlers: []http.HandlerFunc{forbidden}, expected: OutcomeRefused},
		"reset, then a final refusal":   {handlers: []http.HandlerFunc{resetStream, split}, expected: OutcomeRefused},
		"reset, then forbidden":         {handlers: []http.HandlerFunc{resetStream, forbidden}, expected: OutcomeUnknown},
		"deposed, then forbidden":       {handlers: []http.HandlerFunc{deposed, forbidden}, expected: OutcomeUnknown},
		"no response, then forbidden":   {handlers: []http.HandlerFunc{withholdResponse, forbidden}, expected: OutcomeUnknown},
		"no response, then no quorum":   {handlers: []http.HandlerFunc{withholdResponse, noQuorum}, timeout: 3 * hedgeDelay, expected: OutcomeUnknown},
		"no response, then an old node": {handlers: []http.HandlerFunc{withholdResponse, oldPath}, timeout: 3 * hedgeDelay, expected: OutcomeUnknown},
		"an old node, then saved":       {handlers: []http.HandlerFunc{oldBody, respondSaved}, expected: OutcomeSaved},
		"only old nodes":                {handlers: []http.HandlerFunc{oldPath, oldBody}, timeout: time.Hour, expected: OutcomeRefused},
		"error page of a proxy":         {handlers: []http.HandlerFunc{http.NotFound}, expected: OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			api, _ := startNodes(t, cmp.Or(test.timeout, time.Minute), test.handlers...)
			if _, err := api.CancelOrder(t.Context(), 1); GetOutcome(err) != test.expected {
				t.Errorf("outcome: expected %s, actual %s (%v)", test.expected, GetOutcome(err), err)
			}
		})
	}
}

func TestRetryKeepsIdempotencyKey(t *testing.T) {
	keys := make(chan string, 2)
	api, _ := startNodes(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		keys <- request.Header.Get(HeaderIdempotencyKey)
		if len(keys) == 1 {
			resetStream(writer, request)
		}
		respondSaved(writer, request)
	})
	change, err := api.PlaceOrder(t.Context(), OrderRequest{Power: 1})
	if expected := <-keys; err != nil || expected == "" || change.Key != expected {
		t.Errorf("key of the second attempt: expected %q, actual %q (%v)", expected, change.Key, err)
	}
}

func TestErrorPrefersResponseToConnectionFailure(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int64
	api, _ := startNodes(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		switch attemptCount.Add(1) {
		case 1:
			respondWith(Error{Status: 503, Code: CodeNoQuorum, Outcome: OutcomeRefused})(writer, request)
		case 2:
			resetStream(writer, request)
		default:
			cancel()
			withholdResponse(writer, request)
		}
	})
	_, err := api.GetFleetStatus(ctx)
	if failure, ok := errors.AsType[*Error](err); !ok || failure.Code != CodeNoQuorum {
		t.Errorf("expected code no_quorum, actual %v", err)
	}
}

func TestOrdersCarryIncreasingSequences(t *testing.T) {
	var newest atomic.Pointer[OrderRequest]
	api, _ := startNodes(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		order := &OrderRequest{}
		_ = json.NewDecoder(request.Body).Decode(order)
		newest.Store(order)
		respondSaved(writer, request)
	})
	for expected := uint64(1); expected <= 2; expected++ {
		_, err := api.PlaceOrder(t.Context(), OrderRequest{})
		if actual := newest.Load(); err != nil || actual.Source == "" || actual.Sequence != expected {
			t.Errorf("expected a source and sequence %d, actual %+v (%v)", expected, actual, err)
		}
	}
}

func TestClientPrefersLeaderUnlessItIsSilent(t *testing.T) {
	var leaderAddress string
	nameLeader := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(HeaderLeader, leaderAddress)
		respondSaved(writer, request)
	}
	api, _ := startNodes(t, time.Minute, nameLeader, withholdResponse)
	leaderAddress = api.endpoints[1]
	result := api.sendAttempt(t.Context(), 0, request{method: http.MethodGet, path: "/"})
	for expected, isLeaderInFlight := range []bool{true, false} {
		api.updatePreferredEndpoint(result, []bool{false, isLeaderInFlight})
		if actual := api.preferredIndex.Load(); actual != int64(expected) {
			t.Errorf("leader attempt in flight %t: expected endpoint %d, actual %d", isLeaderInFlight, expected, actual)
		}
	}
}

func TestAttemptWithoutConnectionIsRefused(t *testing.T) {
	api, servers := startNodes(t, time.Minute, respondSaved)
	servers[0].Close()
	result := api.sendAttempt(
		t.Context(),
		0,
		request{method: http.MethodPost, path: "/v1/orders", idempotencyKey: "key"},
	)
	if failure := result.failure; failure == nil || failure.Code != CodeUnreachable ||
		failure.Outcome != OutcomeRefused ||
		!result.retryable {
		t.Errorf("expected a retryable refusal with code unreachable, actual %+v", failure)
	}
}

func TestForeignErrorHasUnknownOutcome(t *testing.T) {
	if actual := GetOutcome(errors.ErrUnsupported); actual != OutcomeUnknown {
		t.Errorf("outcome: expected unknown, actual %s", actual)
	}
}

func FuzzParseError(f *testing.F) {
	for _, body := range []string{
		`{"code":"split","outcome":"refused","status":1}`, `null`, `{"final":true}`, `<html>`,
	} {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		failure := ParseError(http.StatusBadGateway, body)
		if failure.Status != http.StatusBadGateway || failure.Outcome == "" ||
			!json.Valid(body) && failure.Outcome != OutcomeUnknown {
			t.Errorf("body %q: actual %+v", body, *failure)
		}
	})
}

func TestRefusalUnderAnEarlierKeyIsUnknownUnlessFinal(t *testing.T) {
	forbidden := Error{Status: 403, Code: CodeForbidden, Outcome: OutcomeRefused}
	split := Error{Status: 409, Code: CodeSplit, Outcome: OutcomeRefused, Final: true}
	newKey, _ := WithNewIdempotencyKey(t.Context())
	earlierKey := WithIdempotencyKey(t.Context(), "trade-17")
	assertOutcome := func(ctx context.Context, failure Error, expected Outcome) {
		t.Helper()
		api, _ := startNodes(t, time.Minute, respondWith(failure))
		if _, err := api.CancelOrder(ctx, 1); GetOutcome(err) != expected {
			t.Errorf("outcome: expected %s, actual %s (%v)", expected, GetOutcome(err), err)
		}
	}
	assertOutcome(earlierKey, forbidden, OutcomeUnknown)
	assertOutcome(earlierKey, split, OutcomeRefused)
	assertOutcome(newKey, forbidden, OutcomeRefused)
	assertOutcome(newKey, forbidden, OutcomeUnknown)
}

func TestCertificateErrorEndsACallOnlyAtEveryEndpoint(t *testing.T) {
	api, _ := startNodes(t, time.Hour, respondSaved, respondSaved)
	misnameEndpoint := func(index int) { // The certificate of httptest is not valid for this name.
		api.endpoints[index] = strings.Replace(api.endpoints[index], "127.0.0.1", "localhost", 1)
	}
	misnameEndpoint(0)
	if _, err := api.CancelOrder(t.Context(), 1); err != nil {
		t.Fatalf("expected the second endpoint to save the change, actual %v", err)
	}
	api, _ = startNodes(t, time.Hour, respondSaved, respondSaved)
	misnameEndpoint(0)
	misnameEndpoint(1)
	if _, err := api.CancelOrder(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("expected a certificate error, actual %v", err)
	}
}
