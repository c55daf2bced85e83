package dialer

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

func (*silentNode) ReserveSocket() bool { return true }

func (*silentNode) ReleaseSocket() {}

func TestSiteMovesAfterARenewal(t *testing.T) {
	node, now := &silentNode{}, controller.Time{Instant: units.Instant(time.Hour)}
	described := wire.Controller{CertificateExpiry: 1}
	d := New(now.Instant, Config{
		NodeCount: 2, Site: &controller.Site{}, Network: node,
		DescribeController: func() wire.Controller { return described },
	})
	d.session = d.openLink(&Link{})
	d.refreshSession(now.Instant)
	require.Empty(t, d.attempts)

	described.CertificateExpiry++
	for _, delaySeconds := range []time.Duration{1, 2, 4, 8, 16, 32, 60, 60} {
		d.refreshSession(now.Instant)
		require.Len(t, d.attempts, 1)
		require.Equal(t, 1, node.link.NodeIndex)
		require.Equal(t, described, node.link.controller)
		d.HandleClose(now, node.link, io.EOF)
		require.NoError(t, d.session.closeReason, "the session outlasts a failed move")
		now.Instant = now.Instant.Add(delaySeconds * time.Second)
		d.refreshSession(now.Instant - 1)
		require.Empty(t, d.attempts)
	}
}
