package telemetry

import (
	"slices"

	"zephra.example/zephra/internal/platform/parallel"
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// prefetchDistance is the number of successors by which a site's memory is loaded ahead, in each of two steps.
	prefetchDistance = 4
	// minShardSuccessorCount is the number of successors, about 0.3 ms of work, that is worth a goroutine.
	minShardSuccessorCount = 256
)

// applyBatch applies the log entry at index, on up to workerCount goroutines. The result and the state do not depend on
// that number. It returns the indexes of the submissions that it skipped, because their base is not their site's newest
// reading.
func (s *store) applyBatch(index uint64, entry *batch, workerCount int) (result batchResult) {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.appliedIndex, s.hasAdjustments = index, s.hasAdjustments || entry.startsAdjustments

	fleet := s.open.getOrCreate(fleetIndex)
	fleet.records = append(fleet.records, entry.records...)
	for _, stored := range entry.records {
		s.openByteCount += len(stored.Key) + len(stored.Value)
	}
	for _, sites := range [...][]units.SiteIndex{entry.successorSites, entry.otherSites} {
		for _, site := range sites { // The shards must not add pages.
			s.sites.getOrCreate(site)
			s.open.getOrCreate(site)
		}
	}
	count := max(min(workerCount, len(entry.successorSites)/minShardSuccessorCount), 1)
	shards := make([]*shard, count)
	parallel.RunParts(count, 1, count, func(number, _ int) {
		shards[number] = &shard{store: s, entry: entry, number: number, count: count}
		shards[number].applyRows()
	})
	for _, applied := range shards {
		s.openByteCount += applied.byteCount
		for _, total := range applied.fleetTotals {
			fleet.totals.addUsage(total.interval, total.Energy, total.load)
		}
		result.unmatched = append(result.unmatched, applied.result.unmatched...)
		result.savedRuns = append(result.savedRuns, applied.result.savedRuns...)
	}
	slices.Sort(result.unmatched)
	slices.SortFunc(result.savedRuns, func(a, b savedRun) int { return int(a.submissionIndex - b.submissionIndex) })
	return result
}

// shard applies the rows of one entry for one of count disjoint sets of sites. Its creator holds memoryMutex.
type shard struct {
	store         *store
	entry         *batch
	number, count int
	// successorSites holds those of the shard's successors that have yet to be applied.
	successorSites []units.SiteIndex

	// changes and state belong to the site of the present row. isUpdate is set if that row has changed a total.
	changes  *siteChanges
	state    *residentSite
	isUpdate bool

	fleetTotals totalList
	byteCount   int
	result      batchResult
}

func (h *shard) hasSite(site units.SiteIndex) bool {
	return h.count == 1 || uint32(site/sitePageLength)%uint32(h.count) == uint32(h.number)
}

func (h *shard) applyRows() {
	h.successorSites = h.entry.successorSites
	if h.count > 1 {
		h.successorSites = slices.DeleteFunc(
			slices.Clone(h.successorSites),
			func(site units.SiteIndex) bool { return !h.hasSite(site) },
		)
	}
	_ = h.entry.visitRows(h.loadBase, h.applyRow) // parseBatch has found no error in this entry.
}

// prefetchSites starts to load what the next readings change. The second step follows the pointers of the first.
func (h *shard) prefetchSites() {
	s, sites := h.store, h.successorSites
	if len(sites) > 2*prefetchDistance {
		prefetch.Value(s.sites.findValue(sites[2*prefetchDistance]))
		prefetch.Value(s.open.findValue(sites[2*prefetchDistance]))
	}
	if len(sites) > prefetchDistance {
		runs, changes := s.sites.findValue(sites[prefetchDistance]).runs, s.open.findValue(sites[prefetchDistance])
		prefetchLast(runs)
		prefetchLast(changes.rows)
		prefetchLast(changes.totals)
		prefetchLast(changes.powerSamples)
	}
}

func prefetchLast[S ~[]E, E any](values S) {
	if len(values) > 0 {
		prefetch.Value(&values[len(values)-1])
	}
}

func (h *shard) loadBase(submissionIndex int, site units.SiteIndex, checksum uint32, base *row) bool {
	if !h.hasSite(site) {
		return false
	}
	h.prefetchSites()
	h.successorSites = h.successorSites[1:]
	*base = newRow(&h.store.sites.findValue(site).Newest)
	// Sequence 0 means that the site has no reading, and -1 has no successor.
	isMatched := base.computeChecksum() == checksum && base[columnSequence] != 0 && base[columnSequence] != -1
	if !isMatched {
		h.result.unmatched = append(h.result.unmatched, int64(submissionIndex))
	}
	return isMatched
}

func (h *shard) recordEnergy(interval int64, change Energy) {
	h.isUpdate = true
	h.changes.totals.addEnergy(interval, change)
	h.fleetTotals.addEnergy(interval, change)
	h.state.usageVersion.RecordChange(interval)
}

func (h *shard) recordGap(interval int64, change Energy) {
	if h.store.hasAdjustments && change != (Energy{}) {
		h.changes.adjustments.addEnergy(interval, change)
	}
}

func (h *shard) applyRow(submissionIndex int, site units.SiteIndex, r *row) {
	if !h.hasSite(site) {
		return
	}
	s, reading := h.store, r.toReading()
	changes, state := s.open.findValue(site), s.sites.findValue(site)
	h.changes, h.state, h.isUpdate, changes.isChanged = changes, state, false, true
	isNew := state.addReading(&reading, h.entry.priority, h.recordEnergy, h.recordGap)
	state.limitRuns(s.hasAdjustments)
	if h.entry.priority == Backlog {
		h.result.updateSavedRun(submissionIndex, &reading, isNew, state.runs)
	}
	if !isNew {
		return
	}
	h.byteCount += changes.appendRow(&state.lastBuffered, r)
	if reading.Flags&wire.FlagMeterInvalid != 0 {
		return
	}
	interval := computePeriod(reading.CorrectedUnixMilli, TotalInterval)
	changes.totals.addUsage(interval, Energy{}, newLoadSamples(&reading.Reading))
	if s.hasAdjustments && reading.Flags&wire.FlagIslanded != 0 {
		changes.adjustments.addUsage(interval, Energy{}, LoadSamples{reading.Power, 1})
	}
	if s.hasAdjustments {
		changes.powerSamples.addPowerSample(interval, reading.Power, h.isUpdate)
	}
	h.fleetTotals.countReading(reading.CorrectedUnixMilli)
	state.usageVersion.RecordChange(interval)
}
