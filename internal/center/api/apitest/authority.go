package apitest

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/authority"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// newDistributor returns that of a node which knows no other, so it accepts each phase in turn.
func newDistributor(t testing.TB, root *auth.Authority, id units.NodeID) *authority.Distributor {
	pair, err := root.IssueNode(id, nil)
	require.NoError(t, err)
	credentials, err := auth.ParseCredentials(root.Certificate, pair)
	require.NoError(t, err)
	return authority.NewDistributor(authority.Config{
		ID: id, Credentials: credentials, CertificateFile: filepath.Join(t.TempDir(), "node.pem"),
		GetMembership: func() replica.Membership { return replica.Membership{} },
		ListGateways:  func() []units.NodeID { return nil }, Logger: slog.New(slog.DiscardHandler),
	})
}
