package fleet

import "slices"

// maxStoredReachBoundCount bounds StoredReachBounds.Bounds.
const maxStoredReachBoundCount = 2_000

// StoredReachBounds holds the newest bounds that settlement has stored in its lines. It needs them again after a recovery
// that discards the telemetry. It is zero without State.SavesReachBounds.
type StoredReachBounds struct {
	// Bounds is never modified in place.
	Bounds []ReachBound
	// EvictedUntil is the latest end of a bound that has left Bounds.
	EvictedUntil UnixMilli
}

// addStored adds those of closed that ReachBounds.removeStored removes.
func (s *StoredReachBounds) addStored(closed []ReachBound, storedUntil UnixMilli) {
	bounds := slices.Clip(s.Bounds)
	for _, bound := range closed {
		if bound.End <= storedUntil {
			bounds = append(bounds, bound)
		}
	}
	evictedCount := max(len(bounds)-maxStoredReachBoundCount, 0)
	for _, bound := range bounds[:evictedCount] {
		s.EvictedUntil = max(s.EvictedUntil, bound.End)
	}
	s.Bounds = bounds[evictedCount:]
}

// ListReachBounds returns a copy of the bounds that no stored line has. The open ones end at now. Those of the time before
// lostUntil may be missing, because a recovery has discarded their lines.
func (s *State) ListReachBounds(now UnixMilli) (bounds []ReachBound, lostUntil UnixMilli) {
	bounds = s.ReachBounds.ListUntil(now)
	for _, bound := range s.StoredReachBounds.Bounds {
		if bound.Start < s.TelemetryDiscardedUntil {
			bounds = append(bounds, bound)
		}
	}
	return bounds, min(s.StoredReachBounds.EvictedUntil, s.TelemetryDiscardedUntil)
}
