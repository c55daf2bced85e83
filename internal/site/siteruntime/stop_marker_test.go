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
		return openStopMarker(directory, false, slog.New(slog.DiscardHandler), func(operation func()) error {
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

func TestStopIsInDoubtFromANewDirectoryUntilItIsSaved(t *testing.T) {
	for _, isSet := range []bool{false, true} {
		directory := t.TempDir()
		var operation func()
		openMarker := func(isNewDirectory bool) *stopMarker {
			return openStopMarker(directory, isNewDirectory, slog.New(slog.DiscardHandler), func(added func()) error {
				operation = added
				return nil
			})
		}
		require.True(t, openMarker(true).wasInDoubt)
		marker := openMarker(false)
		require.True(t, marker.wasInDoubt)
		require.False(t, marker.WasSet())
		require.False(t, marker.Save(isSet))
		operation()
		require.False(t, openMarker(false).wasInDoubt)
		require.Equal(t, isSet, openMarker(false).WasSet())
	}
}
