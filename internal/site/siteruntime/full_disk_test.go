package siteruntime

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

var syncedMarkerNames = map[lease.StopKind]string{
	lease.StopUntilAllowance: limitMarkerName, lease.StopOutOfService: stopMarkerName,
}

func TestMarkerNeedsNoDataBlock(t *testing.T) {
	for kind, name := range syncedMarkerNames {
		f := newMarkerFixture(t)
		f.saveKind(kind)
		content, err := os.ReadFile(filepath.Join(f.settings.DataDirectory, name))
		require.NoError(t, err)
		require.Empty(t, bytes.Trim(content, "\x00"), "the data of %s outside a hole", name)
	}
}

func TestRestartKeepsTheMarkerOfAnEarlierRelease(t *testing.T) {
	for kind, name := range syncedMarkerNames {
		f := newMarkerFixture(t)
		path := filepath.Join(f.settings.DataDirectory, name)
		require.NoError(t, os.WriteFile(path, []byte("The text of aedc7887.\n"), 0o600))
		before, err := os.Stat(path)
		require.NoError(t, err)
		f.requireLoaded(kind, false)
		f.saveKind(kind)
		after, err := os.Stat(path)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after), "%s was replaced, which a full disk refuses", name)
		f.rebootHost()
		f.requireLoaded(kind, false)
	}
}
