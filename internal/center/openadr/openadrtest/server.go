// Package openadrtest is an OpenADR 3.1 server for tests. Like real ones, it stores a repeated report twice, and
// keeps listing cancelled and ended events. It lists an event only for a query with the event's targets.
package openadrtest

import (
	"cmp"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"zephra.example/zephra/client"
)

// Secret is the client secret that a Server accepts.
const Secret = "test-secret-7f3a91"

// State is the content and the injected faults of a Server.
type State struct {
	Events  map[string]json.RawMessage
	Reports []json.RawMessage
	// Only the newest of the TokenCount tokens is valid. Any other gets InvalidTokenStatus, or else 401.
	TokenCount, InvalidTokenStatus int
	// TokenLifetimeSeconds is the expires_in of each token. Zero means no expiry.
	TokenLifetimeSeconds int
	// UnlistedID is missing from lists. A request whose URL contains FailingURL, if set, gets status 500.
	UnlistedID, FailingURL string
	// OnReport runs after a report is stored and before the response.
	OnReport func()
	// MaxPageSize, unless zero, overrides a larger limit of a query.
	MaxPageSize int
	// Intercept, if set, replaces the response to an authenticated request by returning a nonzero status.
	Intercept func(*http.Request) (status int, body any)
	// DelayRequest, if set, runs before each request. Other requests proceed while it blocks.
	DelayRequest func(*http.Request)
}

// Server listens on the loopback interface.
type Server struct {
	// Settings connect a fleet to this server.
	Settings client.OpenADRRequest
	mutex    sync.Mutex
	state    State
}

// StartServer starts a server. If SchemaVariable is set, it validates all traffic.
func StartServer(t *testing.T) *Server {
	s := &Server{state: State{Events: map[string]json.RawMessage{}, Reports: []json.RawMessage{}}}
	listener := httptest.NewTLSServer(addValidation(t, http.HandlerFunc(s.serveRequest)))
	t.Cleanup(listener.Close)
	s.Settings = client.OpenADRRequest{ClientSecret: Secret, OpenADRSettings: client.OpenADRSettings{
		URL: listener.URL, ProgramID: "standby", ClientName: "zephra", ClientID: "fleet", PollSeconds: 1,
		CACertificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: listener.Certificate().Raw})),
		Targets:       []string{"batteries"},
		Mappings: []client.OpenADRMapping{
			{PayloadType: "DISPATCH_SETPOINT", Action: client.OpenADRStandbyCall, Scale: -1000},
			{PayloadType: "PRICE", Action: client.OpenADRDayAheadPrice, Scale: 1000},
			{PayloadType: "EXPORT_PRICE", Action: client.OpenADRRealTimePrice, Scale: 1000},
			{PayloadType: "DELTA_USAGE", Action: client.OpenADREnergyReport, Scale: -1000},
		},
	}}
	return s
}

// UpdateState calls update with exclusive access to the state.
func (s *Server) UpdateState(update func(*State)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.state)
}

// SetEvent creates or replaces an event. fields are JSON members besides the metadata.
func (s *Server) SetEvent(id, fields string) {
	s.UpdateState(func(state *State) {
		state.Events[id] = fmt.Appendf(nil, `{"id":%q,"objectType":"EVENT","programID":"standby",
			"createdDateTime":"2027-01-01T00:00:00Z","modificationDateTime":"2027-01-01T00:00:00Z",%s}`, id, fields)
	})
}

// SetCall sets an event that asks for discharge and for a report.
func (s *Server) SetCall(id, start, duration string, powerKW int) {
	s.SetEvent(id, fmt.Sprintf(`"intervalPeriod":{"start":%q,"duration":%q},
		"targets":["batteries"],"reportDescriptors":[{"payloadType":"DELTA_USAGE","aggregate":true}],
		"intervals":[{"id":7,"payloads":[{"type":"DISPATCH_SETPOINT","values":[%d]}]}]`, start, duration, -powerKW))
}

// ListReports returns the stored reports.
func (s *Server) ListReports() (reports []json.RawMessage) {
	s.UpdateState(func(state *State) { reports = state.Reports })
	return reports
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	var delayRequest func(*http.Request)
	s.UpdateState(func(state *State) { delayRequest = state.DelayRequest })
	if delayRequest != nil {
		delayRequest(request)
	}
	s.UpdateState(func(state *State) {
		status, body := state.handleRequest(request)
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		_ = json.NewEncoder(writer).Encode(body) // The client may have been killed.
	})
}

type object = map[string]any

func (s *State) handleRequest(request *http.Request) (status int, body any) {
	switch path := request.URL.Path; {
	case path == "/auth/server":
		return http.StatusOK, object{"tokenURL": "https://" + request.Host + "/auth/token"}
	case s.FailingURL != "" && strings.Contains(request.URL.String(), s.FailingURL):
		return http.StatusInternalServerError, object{}
	case path == "/auth/token" && request.PostFormValue("client_secret") != Secret:
		return http.StatusBadRequest, object{"error": "invalid_client", "error_description": request.PostForm.Encode()}
	case path == "/auth/token":
		s.TokenCount++
		return http.StatusOK, object{
			"access_token": strconv.Itoa(s.TokenCount), "token_type": "Bearer", "expires_in": s.TokenLifetimeSeconds,
		}
	case request.Header.Get("Authorization") != fmt.Sprint("Bearer ", s.TokenCount):
		return cmp.Or(s.InvalidTokenStatus, http.StatusUnauthorized), object{}
	case s.Intercept != nil:
		if status, body := s.Intercept(request); status != 0 {
			return status, body
		}
	}
	return s.handleAuthenticatedRequest(request)
}

func (s *State) selectPage(objects []json.RawMessage, query url.Values) []json.RawMessage {
	skip, _ := strconv.Atoi(query.Get("skip"))
	limit, _ := strconv.Atoi(query.Get("limit"))
	limit = min(limit, cmp.Or(s.MaxPageSize, limit))
	return objects[min(skip, len(objects)):min(skip+limit, len(objects))]
}

func (s *State) handleAuthenticatedRequest(request *http.Request) (status int, body any) {
	path, query := request.URL.Path, request.URL.Query()
	switch event := s.Events[strings.TrimPrefix(path, "/events/")]; {
	case path == "/events":
		events := []json.RawMessage{}
		for _, id := range slices.Sorted(maps.Keys(s.Events)) {
			var header struct{ Targets []string }
			_ = json.Unmarshal(s.Events[id], &header) // An invalid event has no targets.
			if id != s.UnlistedID && slices.Equal(query["targets"], header.Targets) {
				events = append(events, s.Events[id])
			}
		}
		return http.StatusOK, s.selectPage(events, query)
	case event != nil:
		return http.StatusOK, event
	case path == "/reports" && request.Method == http.MethodGet:
		return http.StatusOK, s.selectPage(s.Reports, query)
	case path == "/reports":
		content, _ := io.ReadAll(request.Body)
		report := json.RawMessage(fmt.Sprintf(`{"id":"report-%d","objectType":"REPORT","clientID":"fleet",
			"createdDateTime":"2027-01-01T00:00:00Z","modificationDateTime":"2027-01-01T00:00:00Z",%s`,
			len(s.Reports), strings.TrimPrefix(string(content), "{")))
		s.Reports = append(s.Reports, report)
		if s.OnReport != nil {
			s.OnReport()
		}
		return http.StatusCreated, report
	default:
		return http.StatusNotFound, object{}
	}
}
