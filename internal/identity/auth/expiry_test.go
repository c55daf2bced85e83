package auth_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
)

func TestRenewalIsOverdueAWeekAfterItIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := authtest.NewIssuer(t).IssueNode(1)
		time.Sleep(128 * day)
		require.False(t, node.IsRenewalOverdue())
		time.Sleep(day)
		require.True(t, node.IsRenewalOverdue())
	})
}

// The node's own authority is younger than its root, and the file also has an unrelated root.
func TestAuthorityOfANodeExpiresWithItsRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, rootErr := auth.NewAuthority()
		require.NoError(t, rootErr)
		expected := time.Now().Add(20 * 365 * day)
		time.Sleep(1000 * day)
		unrelated, err := auth.NewAuthority()
		require.NoError(t, err)
		pair, err := root.IssueNode(1, nil)
		require.NoError(t, err)
		node, err := auth.ParseCredentials(slices.Concat(unrelated.Certificate, root.Certificate), pair)
		require.NoError(t, err)
		require.WithinDuration(t, expected, node.GetAuthorityExpiry(), 0)
	})
}
