package fleet

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// addEntryResults appends the results of one entry, each of which lists sites.
func addEntryResults(state *State, count int, sites []units.SiteIndex) {
	state.Version.Index++
	for number := range count {
		state.Results.add(&Result{Key: fmt.Sprint(state.Version, number), Version: state.Version, Sites: sites})
	}
}

func TestCursorResumesWithinAnEntry(t *testing.T) {
	state := NewState()
	cursor := state.GetEndCursor()
	for _, count := range []int{3, 0, 1, 2} {
		addEntryResults(state, count, nil)
	}
	for index, result := range state.Results.Results {
		results, isKnown := state.Clone().ListResultsFrom(cursor)
		require.True(t, isKnown)
		require.Equal(t, state.Results.Results[index:], results)
		cursor = cursor.Advance(result)
	}
	cursor.Offset++
	_, isKnown := state.ListResultsFrom(cursor)
	require.False(t, isKnown, "the entry has no third result")
}

func TestCursorIsUnknownOnceAResultAfterItIsEvicted(t *testing.T) {
	for _, siteCount := range []int{0, maxResultSiteCount / 2, 700_000} {
		state, sites := NewState(), make([]units.SiteIndex, siteCount)
		first := state.GetEndCursor()
		for addedCount := 0; len(state.Results.Results) == addedCount; addedCount++ {
			addEntryResults(state, 1, sites)
		}
		newest := state.GetEndCursor()
		addEntryResults(state, 1, nil)
		_, isKnown := state.ListResultsFrom(first)
		require.False(t, isKnown)
		results, _ := state.ListResultsFrom(newest)
		require.Len(t, results, 1)

		state.Version.Epoch++
		_, isKnown = state.ListResultsFrom(newest)
		require.False(t, isKnown, "after a recovery")
	}
}
