package round

import (
	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
)

// viewPartSize is the number of sites in one part of a pass over a view, which is 1 to 4 ms of work.
const viewPartSize = 8192

// runViewParts divides a pass among half of the processors. Such passes wait for memory, and take turns on the read
// replica, which they would saturate from about 600,000 sites on. See journal/million-sites.md.
func runViewParts(siteCount int, process func(first, end int)) {
	parallel.RunParts(siteCount, viewPartSize, min(parallel.CountHalfOfProcessors(), maxWorkerCount), process)
}

// MapSites returns, in the order of the sites, the result of process for the sites from first up to end of each part of
// the fleet. The calls are concurrent, so each may write only memory of its own.
func MapSites[Result any](view *View, process func(first, end units.SiteIndex) Result) []Result {
	results := make([]Result, parallel.CountParts(len(view.Records), viewPartSize))
	runViewParts(len(view.Records), func(first, end int) {
		results[first/viewPartSize] = process(units.SiteIndex(first), units.SiteIndex(end))
	})
	return results
}

// Memoize returns compute(view). A copied view computes each Result type once, so callers must not change the result.
// It is safe for concurrent use.
func Memoize[Result any](view *View, compute func(*View) Result) Result {
	if view.memos == nil {
		return compute(view)
	}
	return parallel.Memoize(view.memos, func() Result { return compute(view) })
}
