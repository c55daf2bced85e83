package telemetry

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/protocol/units"
)

func (s *store) getSiteSummary(site units.SiteIndex) SiteSummary {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	if state := s.sites.findValue(site); state != nil {
		return state.SiteSummary
	}
	return SiteSummary{}
}

// listTotals returns the nonzero totals of site, or of fleetIndex, whose intervals start in timeRange.
func (s *store) listTotals(site units.SiteIndex, timeRange TimeRange) ([]IntervalTotal, error) {
	intervals, err := s.readUsage(site, timeRange, nil, false)
	var totals []IntervalTotal
	for _, usage := range intervals {
		if usage.Energy != (Energy{}) {
			totals = append(totals, usage.IntervalTotal)
		}
	}
	return totals, err
}

var totalListPool = sync.Pool{New: func() any { return new(totalList) }}

// listUsage is a UsageReader.
func (s *store) listUsage(site units.SiteIndex, timeRange TimeRange, buffer []IntervalUsage) ([]IntervalUsage, error) {
	return s.readUsage(site, timeRange, buffer, site != fleetIndex)
}

// readUsage is listUsage, but leaves the totals as they are stored unless isAdjusted is set.
func (s *store) readUsage(
	site units.SiteIndex, timeRange TimeRange, buffer []IntervalUsage, isAdjusted bool,
) ([]IntervalUsage, error) {
	sum := totalListPool.Get().(*totalList)
	defer totalListPool.Put(sum)
	usage := buffer[:0]
	err := s.readSite(site, timeRange, func(buffered []siteChanges) error {
		if err := s.sumTotals(sum, site, timeRange, buffered); err != nil {
			return err
		}
		usage = slices.Grow(usage, len(*sum))
		for _, total := range *sum {
			if start := total.interval * TotalInterval.Milliseconds(); timeRange.contains(start) {
				usage = append(
					usage,
					IntervalUsage{IntervalTotal: IntervalTotal{start, total.Energy}, Load: total.load},
				)
			}
		}
		if !isAdjusted {
			return nil
		}
		return s.addAdjustments(usage, site, timeRange, buffered)
	})
	return usage, err
}

// sumTotals replaces sum with the totals of site in the days of timeRange, and with those in buffered.
func (s *store) sumTotals(sum *totalList, site units.SiteIndex, timeRange TimeRange, buffered []siteChanges) error {
	*sum = (*sum)[:0]
	// The stored totals are older than most buffered ones, so this order appends instead of inserting.
	err := scanRange(s.db, buildMarkerRange(prefixTotals, totalsPeriod, timeRange), func(key, _ []byte) error {
		return s.scanPartition(partition(key[1:]), site, func(_, value []byte) error {
			return parseTotals(value, sum.addUsage)
		})
	})
	for _, changes := range buffered {
		for _, change := range changes.totals {
			sum.addUsage(change.interval, change.Energy, change.load)
		}
	}
	return err
}

func (s *store) listReadings(query ReadingQuery) (ReadingPage, error) {
	collector, err := newPageCollector(query)
	if err != nil {
		return ReadingPage{}, err
	}
	err = s.readSite(query.Site, query.Range, func(buffered []siteChanges) (err error) {
		if s.mayHaveEvictedRun(query.Site) {
			collector.earlier, err = s.listEarlierReadings(collector, buffered)
		}
		return cmp.Or(err, s.collectRows(collector, buffered))
	})
	if err != nil {
		return ReadingPage{}, err
	}
	return collector.buildPage(), nil
}

func (s *store) collectRows(collector *pageCollector, buffered []siteChanges) error {
	if err := s.collectChunks(collector); err != nil {
		return err
	}
	for _, changes := range buffered {
		rows, err := parseRows(nil, changes.rows)
		if err != nil {
			return err
		}
		collector.addRows(rows)
	}
	return nil
}

// collectChunks passes whole hours of stored rows to collector until it has more than one page.
func (s *store) collectChunks(collector *pageCollector) error {
	var rows []row
	var previous partition
	return s.scanChunkPartitions(collector.Range, func(current partition) error {
		if collector.earlier != nil {
			collector.discardSurplus()
		}
		if len(collector.rows) > collector.Limit && !current.hasSamePeriod(previous) {
			return errStopScan
		}
		previous = current
		return s.scanChunks(current, collector.Site, collector.Range, func(chunk []byte) (err error) {
			rows, err = parseChunk(rows[:0], chunk)
			collector.addRows(rows)
			return err
		})
	})
}

// scanChunkPartitions visits, in ascending order, the partitions that may have readings in timeRange.
func (s *store) scanChunkPartitions(timeRange TimeRange, visit func(partition) error) error {
	return scanRange(s.db, buildMarkerRange(prefixChunk, chunkPeriod, timeRange), func(key, value []byte) error {
		stored, err := parseMarker(value)
		if err != nil || !stored.overlaps(timeRange) {
			return err
		}
		return visit(partition(key[1:]))
	})
}

// scanChunks visits the chunks of site in source that have readings in timeRange.
func (s *store) scanChunks(
	source partition, site units.SiteIndex, timeRange TimeRange, visit func([]byte) error,
) error {
	return s.scanPartition(source, site, func(_, chunk []byte) error {
		if !mayOverlap(chunk, timeRange) {
			return nil
		}
		return visit(chunk)
	})
}

// readSite validates timeRange and calls read with the changes of site that the database does not contain.
func (s *store) readSite(site units.SiteIndex, timeRange TimeRange, read func(buffered []siteChanges) error) error {
	if err := timeRange.validate(); err != nil {
		return err
	}
	s.diskMutex.RLock()
	defer s.diskMutex.RUnlock()
	if s.isClosed {
		return ErrStopped
	}
	return read(s.copyChanges(site))
}

// copyChanges returns the buffered changes of site, oldest first, so that a newer record replaces an older one.
func (s *store) copyChanges(site units.SiteIndex) []siteChanges {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	var buffers []buffer
	for _, sealed := range s.sealed {
		buffers = append(buffers, sealed.changes)
	}
	var copies []siteChanges
	for _, source := range append(buffers, s.open) {
		if changes := source.findValue(site); changes != nil {
			// Row data is append-only, so the copy can share it.
			copies = append(copies, siteChanges{
				rows: changes.rows, records: changes.records,
				totals: slices.Clone(changes.totals), adjustments: slices.Clone(changes.adjustments),
				powerSamples: slices.Clone(changes.powerSamples),
			})
		}
	}
	return copies
}

func (s *store) scanPartition(source partition, site units.SiteIndex, visit keyVisitor) error {
	return scanRange(s.db, buildPrefixRange(source.buildSiteKey(site)...), visit)
}

// buildMarkerRange returns the marker keys of the partitions that overlap timeRange.
func buildMarkerRange(prefix byte, periodLength time.Duration, timeRange TimeRange) pebble.KeyRange {
	return pebble.KeyRange{
		Start: newPartition(prefix, computePeriod(timeRange.FromUnixMilli, periodLength), 0).buildMarkerKey(),
		End:   newPartition(prefix, computePeriod(timeRange.ToUnixMilli, periodLength)+1, 0).buildMarkerKey(),
	}
}

// pageCollector selects a page from rows that arrive in any order.
type pageCollector struct {
	ReadingQuery
	// start is the lowest sort key of the page.
	start row
	rows  []row
	// earlier is nil, unless the site may have saved a reading twice. It then holds the readings just before start.
	earlier map[readingID]bool
}

// cursorColumnCount is the number of leading columns that a cursor holds: the sort key of the next row.
const cursorColumnCount = columnSequence + 1

func newPageCollector(query ReadingQuery) (*pageCollector, error) {
	if query.Limit < 1 || query.Limit > MaxPageSize {
		return nil, fmt.Errorf("%w: limit %d is outside 1 to %d", ErrInvalidArgument, query.Limit, MaxPageSize)
	}
	collector := &pageCollector{ReadingQuery: query, start: row{columnTime: query.Range.FromUnixMilli}}
	if query.Cursor == "" {
		return collector, nil
	}
	data, decodeErr := base64.RawURLEncoding.DecodeString(query.Cursor)
	values, parseErr := parseVersioned(data, cursorColumnCount)
	if decodeErr != nil || parseErr != nil || len(values) != cursorColumnCount {
		return nil, fmt.Errorf("%w: cursor %.64q is not the cursor of a page", ErrInvalidArgument, query.Cursor)
	}
	copy(collector.start[:], values)
	collector.Range.FromUnixMilli = min(max(query.Range.FromUnixMilli, values[columnTime]), query.Range.ToUnixMilli)
	return collector, nil
}

func (c *pageCollector) addRows(rows []row) {
	if needed := len(c.rows) + len(rows); needed > cap(c.rows) {
		c.rows = slices.Grow(c.rows, needed)
	}
	for _, candidate := range rows {
		if c.Range.contains(candidate[columnTime]) && compareRows(candidate, c.start) >= 0 {
			c.rows = append(c.rows, candidate)
		}
	}
	if len(c.rows) > 2*MaxPageSize {
		c.discardSurplus()
	}
}

// discardSurplus sorts the rows and keeps the page and the row after it.
func (c *pageCollector) discardSurplus() {
	slices.SortFunc(c.rows, compareRows)
	if c.earlier != nil {
		c.rows = removeRepetitions(c.rows, c.earlier)
	}
	c.rows = c.rows[:min(len(c.rows), c.Limit+1)]
}

func (c *pageCollector) buildPage() ReadingPage {
	c.discardSurplus()
	page := ReadingPage{Readings: make([]Reading, min(len(c.rows), c.Limit))}
	for index := range page.Readings {
		page.Readings[index] = c.rows[index].toReading()
	}
	if len(c.rows) > c.Limit {
		cursor := appendVarints(appendVarints(nil, formatVersion), c.rows[c.Limit][:cursorColumnCount]...)
		page.NextCursor = base64.RawURLEncoding.EncodeToString(cursor)
	}
	return page
}
