package tlsstream

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
)

// exchangeData connects a client with config to server, and returns the server's state after a transfer each way.
func exchangeData(t *testing.T, server *Server, config *tls.Config) (tls.ConnectionState, error) {
	listener := authtest.OpenListener(t)
	client := tls.Client(authtest.DialListener(t, listener), config)
	results := make(chan error, 1)
	go func() { results <- client.Handshake() }()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	handshake := server.NewHandshake(socket)
	if err := handshake.Handshake(); err != nil {
		return tls.ConnectionState{}, errors.Join(err, authtest.ReceiveValue(t, results))
	}
	require.NoError(t, <-results)
	state := handshake.ConnectionState()
	stream, err := handshake.Detach()
	require.NoError(t, err)
	requireTransfer(t, stream, client, 100)
	requireTransfer(t, client, stream, 100)
	return state, nil
}

func requireResumption(t *testing.T, expected bool, server *Server, config *tls.Config) tls.ConnectionState {
	t.Helper()
	state, err := exchangeData(t, server, config)
	require.NoError(t, err)
	require.Equal(t, expected, state.DidResume)
	return state
}

func TestSiteResumesWithItsIdentityAtEachServerWithTheKey(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	tickets := issuer.IssueSite("a").NewTicketStore()
	server, other := NewServer(
		issuer.IssueNode(1).NewMutualServerConfig(),
	), NewServer(
		issuer.IssueNode(2).NewMutualServerConfig(),
	)
	requireResumption(t, false, server, tickets.NewClientConfig())
	requireResumption(t, false, other, tickets.NewClientConfig())
	server.SetTicketKey(TicketKey{1})
	other.SetTicketKey(TicketKey{1})
	first := requireResumption(t, false, server, tickets.NewClientConfig())
	require.Equal(t, tls.X25519MLKEM768, first.CurveID, "exchange after a ticket of another key")
	for _, next := range []*Server{other, server, server} {
		resumed := requireResumption(t, true, next, tickets.NewClientConfig())
		id, err := auth.GetSiteID(resumed)
		require.NoError(t, err)
		require.Equal(t, "a", id)
		require.Equal(t, auth.GetSiteKey(first, nil), auth.GetSiteKey(resumed, nil))
		require.Equal(t, tls.X25519, resumed.CurveID)
		require.False(t, resumed.HelloRetryRequest)
	}
	other.SetTicketKey(TicketKey{2})
	requireResumption(t, false, other, tickets.NewClientConfig())
}

func TestTicketOutlastsAConnectionThatTheNodeCloses(t *testing.T) {
	issuer, listener := authtest.NewIssuer(t), authtest.OpenListener(t)
	server, tickets := NewServer(issuer.IssueNode(1).NewMutualServerConfig()), issuer.IssueSite("a").NewTicketStore()
	requireResumption(t, false, server, tickets.NewClientConfig())
	client := tls.Client(authtest.DialListener(t, listener), tickets.NewClientConfig())
	socket, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, socket.Close())
	err = client.Handshake()
	require.Error(t, err)
	tickets.HandleFailure(err)
	requireResumption(t, true, server, tickets.NewClientConfig())
}

func TestEnrollmentAndRenewalNeverResume(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	server, tickets := NewServer(issuer.IssueNode(1).NewMutualServerConfig()), issuer.IssueSite("a").NewTicketStore()
	requireResumption(t, false, server, tickets.NewClientConfig())
	config := tickets.NewClientConfig()
	config.NextProtos = []string{"zephra-renew/1"}
	requireResumption(t, false, server, config)
}

func TestTicketOutlastsNeitherAWeekNorItsCertificate(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	site, config := issuer.IssueSite("a"), issuer.IssueNode(1).NewMutualServerConfig()
	expiry := site.GetCertificate().Leaf.NotAfter
	now := expiry.AddDate(0, 0, -8)
	config.Time = func() time.Time { return now }
	server, tickets := NewServer(config), site.NewTicketStore()
	requireResumption(t, false, server, tickets.NewClientConfig())
	now = expiry.Add(-time.Minute)
	_, err := exchangeData(t, server, tickets.NewClientConfig())
	require.ErrorContains(t, err, "ticket has expired")
	require.ErrorContains(t, err, "remote error", "the client's own error")
	tickets.HandleFailure(err)
	requireResumption(t, false, server, tickets.NewClientConfig())
	requireResumption(t, true, server, tickets.NewClientConfig())
	now = expiry.Add(time.Minute)
	for _, expected := range []string{"ticket has expired", "certificate has expired"} {
		_, err = exchangeData(t, server, tickets.NewClientConfig())
		require.ErrorContains(t, err, expected)
		tickets.HandleFailure(err)
	}
}

// The node that certified the site's key decides whether that key outlasts the node's removal.
func TestResumedSessionNamesTheIssuerOfTheSitesNewestCertificate(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	site, node := issuer.IssueSite("a"), issuer.IssueNode(2)
	server, tickets := NewServer(node.NewMutualServerConfig()), site.NewTicketStore()
	require.Zero(t, auth.GetSiteKey(requireResumption(t, false, server, tickets.NewClientConfig()), nil).Issuer)

	leaf := site.GetCertificate().Leaf
	leaf.NotAfter = time.Now() // This makes the renewal due.
	auth.Renewal{
		Credentials:     site,
		CertificateFile: filepath.Join(t.TempDir(), "site.crt"),
		Logger:          slog.New(slog.DiscardHandler),
		RequestCertificate: func(context.Context) ([]byte, error) {
			authority, err := node.OpenIssuer()
			require.NoError(t, err)
			return authority.CertifySiteKey("a", leaf.PublicKey, time.Now())
		},
	}.Start(t.Context())
	for _, isResumed := range []bool{false, true} {
		require.EqualValues(
			t,
			2,
			auth.GetSiteKey(requireResumption(t, isResumed, server, tickets.NewClientConfig()), nil).Issuer,
		)
	}
}
