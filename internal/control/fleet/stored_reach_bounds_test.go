package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredReachBoundsReturnAfterTheTelemetryIsDiscarded(t *testing.T) {
	for _, evictedCount := range []UnixMilli{0, 3} {
		state, storedUntil := NewState(), maxStoredReachBoundCount+evictedCount
		for start := range storedUntil + 1 {
			state.ReachBounds.addClosed(ReachBound{Start: start}, start+1)
		}
		all := state.ReachBounds.ListUntil(0)
		update := &SettlementUpdate{SettlementProgress: SettlementProgress{StoredUntil: storedUntil}}
		(&transaction{State: state, command: &Command{}}).applySettlementUpdate(update)
		bounds, lostUntil := state.ListReachBounds(0)
		require.Equal(t, all[storedUntil:], bounds)
		require.Zero(t, lostUntil)

		state.MarkTelemetryDiscarded()
		bounds, lostUntil = state.ListReachBounds(0)
		require.ElementsMatch(t, all[evictedCount:], bounds)
		require.Equal(t, evictedCount, lostUntil)
	}
}
