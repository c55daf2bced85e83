// Package authtest provides credentials and loopback listeners for tests of TLS connections.
package authtest

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
)

// Timeout bounds each wait of a test.
const Timeout = 60 * time.Second

// Issuer is the certificate authority of one test cluster.
type Issuer struct {
	t         testing.TB
	authority *auth.Authority
}

// NewIssuer creates an authority. Errors fail t.
func NewIssuer(t testing.TB) Issuer {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	return Issuer{t: t, authority: authority}
}

// IssueNode returns new credentials for node.
func (i Issuer) IssueNode(node units.NodeID) *auth.Credentials {
	return i.parseCredentials(i.authority.IssueNode(node, nil))
}

// IssueGateway returns new credentials for a node that does not vote.
func (i Issuer) IssueGateway(node units.NodeID) *auth.Credentials {
	return i.parseCredentials(i.authority.IssueGateway(node, nil))
}

// IssueSite returns new credentials for siteID.
func (i Issuer) IssueSite(siteID string) *auth.Credentials {
	return i.parseCredentials(i.authority.IssueSite(siteID))
}

func (i Issuer) parseCredentials(pair auth.KeyPair, err error) *auth.Credentials {
	require.NoError(i.t, err)
	credentials, err := auth.ParseCredentials(i.authority.Certificate, pair)
	require.NoError(i.t, err)
	return credentials
}

// OpenListener listens on an ephemeral loopback port until the test ends.
func OpenListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// DialListener returns a TCP connection whose deadline is Timeout from now.
func DialListener(t testing.TB, listener net.Listener) net.Conn {
	connection, err := auth.DialTCP(t.Context(), listener.Addr().String(), "", "")
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(Timeout)))
	return connection
}

// ReceiveValue returns the next element of values, and fails t after Timeout.
func ReceiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(Timeout):
		t.Fatalf("received no %T within %v", value, Timeout)
	}
	return value
}
