package api

import (
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamEndsWhenItsReaderAcceptsNoData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverEnd, clientEnd := net.Pipe()
		result := make(chan error)
		server := http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			result <- (&eventStream{writer: writer}).writeEvent(namedEvent{"ready", struct{}{}})
		})}
		defer server.Close()
		go func() { _ = server.Serve(&streamListener{stream: newOpaqueConn(serverEnd)}) }()
		start := time.Now()
		_, err := io.WriteString(clientEnd, "GET /v1/events HTTP/1.1\r\nHost: node\r\n\r\n")
		require.NoError(t, err)
		require.ErrorIs(t, <-result, os.ErrDeadlineExceeded)
		require.Equal(t, eventWriteTimeout, time.Since(start))
	})
}
