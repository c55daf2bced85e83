package client

import (
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentRequestsShareHandshakes(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "{}")
	}))
	var connectionCount atomic.Int64
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew && connectionCount.Add(1) == 1 {
			time.Sleep(200 * time.Millisecond) // A restarting node is slow to accept.
		}
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	api, err := New(Config{
		Endpoints:     []string{server.Listener.Addr().String()},
		CACertificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
	})
	require.NoError(t, err)
	defer api.Close()
	var group errgroup.Group
	for range 80 {
		group.Go(func() error { return api.Connect(t.Context()) })
	}
	require.NoError(t, group.Wait())
	require.LessOrEqual(t, connectionCount.Load(), int64(4))
}
