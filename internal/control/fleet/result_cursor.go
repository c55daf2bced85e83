package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
)

// ResultCursor is a position in ResultLog.Results. It is the same on every replica.
type ResultCursor struct {
	// Version is that of the next entry, of whose results Offset are before the position.
	Version lease.Version
	Offset  int
}

// GetEndCursor returns the position after all results.
func (s *State) GetEndCursor() ResultCursor {
	return ResultCursor{Version: lease.Version{Epoch: s.Version.Epoch, Index: s.Version.Index + 1}}
}

// Advance returns the position after result, which must be the first from c on.
func (c ResultCursor) Advance(result *Result) ResultCursor {
	if result.Version != c.Version {
		return ResultCursor{result.Version, 1}
	}
	return ResultCursor{c.Version, c.Offset + 1}
}

// ListResultsFrom returns the results from cursor on, which share memory with s. isKnown is false if some may have been
// evicted, or if cursor is no position of this recovery epoch.
func (s *State) ListResultsFrom(cursor ResultCursor) (results []*Result, isKnown bool) {
	results = s.Results.Results
	// No result lists over half of maxResultSiteCount, so an eviction leaves one of these conditions true for good.
	mayHaveEvicted := len(results) >= maxResultCount || s.Results.siteCount >= maxResultSiteCount/2
	if cursor.Version.Epoch != s.Version.Epoch || s.GetEndCursor().Version.Before(cursor.Version) ||
		mayHaveEvicted && !results[0].Version.Before(cursor.Version) {
		return nil, false
	}
	index, _ := slices.BinarySearchFunc(results, cursor.Version, func(result *Result, version lease.Version) int {
		return cmp.Or(
			cmp.Compare(result.Version.Epoch, version.Epoch),
			cmp.Compare(result.Version.Index, version.Index),
		)
	})
	end := index + cursor.Offset
	if cursor.Offset < 0 || cursor.Offset > len(results)-index ||
		cursor.Offset > 0 && results[end-1].Version != cursor.Version {
		return nil, false
	}
	return results[end:], true
}
