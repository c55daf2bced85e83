package siteruntime

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
)

func TestFetchedTicketResumesTheNextHandshake(t *testing.T) {
	issuer, listener := authtest.NewIssuer(t), authtest.OpenListener(t)
	config := issuer.IssueNode(1).NewMutualServerConfig()
	config.SessionTicketsDisabled = false
	site := &runner{tickets: issuer.IssueSite("a").NewTicketStore()}
	for _, isResumed := range []bool{false, true} {
		done := make(chan struct{})
		go func() {
			defer close(done)
			site.fetchTicket(t.Context(), listener.Addr().String())
		}()
		socket, err := listener.Accept()
		require.NoError(t, err)
		node := tls.Server(socket, config)
		_, err = node.Read(make([]byte, 1))
		require.Equal(t, io.EOF, err)
		require.Equal(t, isResumed, node.ConnectionState().DidResume)
		require.NoError(t, node.Close())
		authtest.ReceiveValue(t, done)
	}
}
