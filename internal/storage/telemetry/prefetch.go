package telemetry

import "zephra.example/zephra/internal/protocol/units"

// prefetchCount is the number of sites whose memory is loaded together.
const prefetchCount = 32

// prefetchSites loads into the CPU's cache what the next reading of each of at most prefetchCount sites changes.
// The loads of a short loop overlap, whereas applying a reading would wait for each of them in turn. The caller
// holds memoryMutex.
func (s *store) prefetchSites(sites []units.SiteIndex) {
	var states [prefetchCount]*residentSite
	var changes [prefetchCount]*siteChanges
	for index, site := range sites {
		states[index], changes[index] = s.sites.getOrCreate(site), s.open.getOrCreate(site)
	}
	var sum int64
	for index := range sites {
		state, buffered := states[index], changes[index]
		sum += int64(state.Newest.BootID) + state.Newest.CorrectedUnixMilli + int64(len(state.runs)) +
			state.lastBuffered[0] + state.lastBuffered[columnCount-1] + int64(len(buffered.rows)+len(buffered.totals))
	}
	for index := range sites {
		if runs := states[index].runs; len(runs) > 0 {
			sum += int64(runs[len(runs)-1].bootID) + runs[len(runs)-1].tail.interval
		}
		if rows := changes[index].rows; len(rows) > 0 {
			sum += int64(rows[len(rows)-1])
		}
		if totals := changes[index].totals; len(totals) > 0 {
			sum += totals[len(totals)-1].interval
		}
	}
	s.prefetchSum = sum
}
