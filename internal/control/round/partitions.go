package round

import (
	"slices"

	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/protocol/units"
)

// maxWorkerCount bounds the goroutines of one pass. Beyond it, the serial rest of a round dominates.
const maxWorkerCount = 16

// getPartSize returns the number of sites in one part of a pass, which is about 1 ms of work.
func (l *leader) getPartSize() int { return l.getScanLimits().SiteCount }

// runParts divides a pass over count sites among the processors. process may write only the memory of its own sites and
// of its own part, so that a round stays deterministic. See journal/order-critical-path.md.
func (l *leader) runParts(count int, process func(first, end int)) {
	parallel.RunParts(count, l.getPartSize(), maxWorkerCount, process)
}

// mapParts is runParts for a pass over sites with a result for each part, in order.
func mapParts[Result any](l *leader, sites []units.SiteIndex, process func([]units.SiteIndex) Result) []Result {
	results := make([]Result, parallel.CountParts(len(sites), l.getPartSize()))
	l.runParts(len(sites), func(first, end int) { results[first/l.getPartSize()] = process(sites[first:end]) })
	return results
}

// listMembers returns the members of sites that have an input. The result is valid until the next call.
func (s *dispatchState) listMembers(sites siteSet) []units.SiteIndex {
	s.passSites = slices.AppendSeq(s.passSites[:0], sites.listBelow(len(s.inputs)))
	return s.passSites
}
