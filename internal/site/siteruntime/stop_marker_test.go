package siteruntime

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStopMarkerIsDurableOnlyAfterItsNewestWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	var operations []func()
	openMarker := func() *stopMarker {
		return openStopMarker(directory, slog.New(slog.DiscardHandler), func(operation func()) error {
			operations = append(operations, operation)
			return nil
		})
	}
	completeWrite := func() {
		require.Len(t, operations, 1)
		operations[0]()
		operations = nil
	}
	marker := openMarker()
	require.True(t, marker.Save(false))
	require.False(t, marker.Save(true))
	completeWrite() // It fails without the directory.
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.False(t, marker.Save(true))
	completeWrite()
	require.True(t, marker.Save(true))
	require.True(t, openMarker().WasSet())

	require.False(t, marker.Save(false))
	require.False(t, marker.Save(true), "the removal is still queued")
	completeWrite()
	require.False(t, openMarker().WasSet())
	require.False(t, marker.Save(true))
	completeWrite()
	require.True(t, marker.Save(true))
}
