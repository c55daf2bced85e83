package auth_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
)

func runHandshake(
	t *testing.T,
	server *auth.Credentials,
	client *tls.Config,
) (state tls.ConnectionState, serverErr, clientErr error) {
	listener := authtest.OpenListener(t)
	dialed, clientErrors := authtest.DialListener(t, listener), make(chan error, 1)
	go func() { clientErrors <- tls.Client(dialed, client).Handshake() }()
	plain, err := listener.Accept()
	require.NoError(t, err)
	defer plain.Close()
	connection := tls.Server(plain, server.NewMutualServerConfig())
	serverErr = connection.Handshake()
	return connection.ConnectionState(), serverErr, <-clientErrors
}

func TestSiteCertificateWithANodeNameIsNoNode(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	state, err, _ := runHandshake(t, issuer.IssueNode(1), issuer.IssueSite("node-2").NewClientConfig())
	require.NoError(t, err)
	siteID, err := auth.GetSiteID(state)
	require.NoError(t, err)
	require.Equal(t, "node-2", siteID)
	_, err = auth.GetNodeID(state)
	require.ErrorContains(t, err, "not a node certificate")

	_, _, err = runHandshake(t, issuer.IssueSite(auth.NodeServerName), issuer.IssueSite("a").NewClientConfig())
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}

func TestServerRefusesUntrustedClients(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	for expected, modifyConfig := range map[string]func(*tls.Config){
		"didn't provide a certificate": func(c *tls.Config) { c.GetClientCertificate = nil },
		"unknown authority": func(c *tls.Config) {
			c.GetClientCertificate = authtest.NewIssuer(t).IssueSite("a").NewClientConfig().GetClientCertificate
		},
		"unsupported versions": func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
	} {
		config := issuer.IssueSite("a").NewClientConfig()
		modifyConfig(config)
		_, err, _ := runHandshake(t, issuer.IssueNode(1), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestAcceptConnectionsEvictsOnlyTheOldestUnauthenticated(t *testing.T) {
	listener := authtest.OpenListener(t)
	go auth.AcceptConnections(
		listener,
		2,
		slog.New(slog.DiscardHandler),
		func(connection net.Conn, markAuthenticated func()) {
			buffer := make([]byte, 1)
			for _, err := connection.Read(buffer); err == nil; _, err = connection.Read(buffer) {
				markAuthenticated()
				_, _ = connection.Write(buffer)
			}
		},
	)
	requireEcho := func(connection net.Conn) {
		_, _ = connection.Write([]byte{1})
		_, err := connection.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	authenticated := authtest.DialListener(t, listener)
	requireEcho(authenticated)
	oldest, newer := authtest.DialListener(t, listener), authtest.DialListener(t, listener)
	requireEcho(authtest.DialListener(t, listener))
	_, err := oldest.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	requireEcho(newer)
	requireEcho(authenticated)
}

func TestNodeCertifiesNoOtherNode(t *testing.T) {
	issuer := authtest.NewIssuer(t)
	server := issuer.IssueNode(1)
	intermediate, err := issuer.IssueNode(2).OpenIssuer()
	require.NoError(t, err)
	pair, err := intermediate.IssueNode(3, nil)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	config := server.NewClientConfig()
	config.GetClientCertificate, config.Certificates = nil, []tls.Certificate{certificate}
	state, err, _ := runHandshake(t, server, config)
	require.NoError(t, err)
	_, err = auth.GetNodeID(state)
	require.ErrorContains(t, err, "issued by another node")
}
