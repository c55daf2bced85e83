package api

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedStreamsMakeAnOpenOneSendItsPaddingOnce(t *testing.T) {
	response, server := &deadlineRecorder{
		ResponseRecorder: httptest.NewRecorder(),
	}, &Server{
		padding: newStreamPadding(),
	}
	stream := eventStream{
		server:  server,
		request: httptest.NewRequest(http.MethodGet, eventsPath, nil),
		writer:  response,
	}
	for _, expectedSize := range []int{paddingLineCount * paddingLineSize, len(":\n\n")} {
		response.Body.Reset()
		server.padding.requestPadding()
		require.NoError(t, stream.writeKeepalive())
		require.Equal(t, expectedSize, response.Body.Len())
	}
}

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
