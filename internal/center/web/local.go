package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"zephra.example/zephra/client"
)

const (
	maxBodySize = 1 << 20
	readTimeout = time.Minute
	// queryTimeout is below the browser's timeout of 5 s, so that the page learns why no node answered.
	queryTimeout = 4500 * time.Millisecond
)

// LocalServer serves the console over HTTP on loopback, and forwards API requests to whichever node responds.
// The browser needs neither the cluster's CA certificate nor the operator's token: it presents a random
// session token that is valid until Close.
type LocalServer struct {
	// URL opens the console. Its fragment holds the session token.
	URL    string `json:"url"`
	server *http.Server
}

// StartLocalServer listens on 127.0.0.1 at port, or at a free port if port is zero.
// demoHandler, unless nil, receives the authenticated requests under /demo/.
func StartLocalServer(port uint16, api *client.Client, demoHandler http.Handler) (*LocalServer, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc(
		"/v1/",
		func(writer http.ResponseWriter, request *http.Request) { forwardRequest(api, writer, request) },
	)
	if demoHandler != nil {
		routes.Handle("/demo/", demoHandler)
	}
	token := rand.Text()
	server := &http.Server{
		ReadTimeout: readTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if IsAssetRequest(request) {
				ServeAsset(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "application/json")
			writer.Header().Set("Cache-Control", "no-store")
			if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
				WriteRefusal(
					writer,
					http.StatusUnauthorized,
					client.CodeUnauthenticated,
					"the session token is invalid; open the address that zephra printed",
				)
				return
			}
			routes.ServeHTTP(writer, request)
		}),
	}
	go func() { _ = server.Serve(listener) }()
	return &LocalServer{URL: "http://" + listener.Addr().String() + "/#token=" + token, server: server}, nil
}

// Close closes the listener and all connections.
func (s *LocalServer) Close() error { return s.server.Close() }

func forwardRequest(api *client.Client, writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodySize))
	if err != nil {
		WriteRefusal(writer, http.StatusBadRequest, client.CodeInvalid, "read the request body: "+err.Error())
		return
	}
	ctx, key := request.Context(), request.Header.Get(client.HeaderIdempotencyKey)
	if fingerprint := request.Header.Get(client.HeaderFingerprint); fingerprint != "" {
		ctx = client.WithFingerprint(ctx, []byte(fingerprint))
	}
	if request.Method == http.MethodGet {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, queryTimeout)
		defer cancel()
	}
	response, failure := api.SendRequest(ctx, request.Method, request.URL, key, body)
	if failure != nil {
		writeError(writer, failure)
		return
	}
	_, _ = writer.Write(response)
}

// WriteRefusal writes an error response in the API's format.
func WriteRefusal(writer http.ResponseWriter, status int, code client.Code, reason string) {
	writeError(writer, &client.Error{Status: status, Code: code, Reason: reason, Outcome: client.OutcomeRefused})
}

func writeError(writer http.ResponseWriter, failure *client.Error) {
	writer.WriteHeader(cmp.Or(failure.Status, http.StatusBadGateway))
	_ = json.NewEncoder(writer).Encode(failure)
}
