package telemetry

import (
	"maps"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// A site's state forgets which readings an evicted run had, so one that is sent again is saved again. A listing has only
// its first copy (T1).

// maxRepetitionShift bounds the difference between the corrected timestamps of two copies on different pages.
const maxRepetitionShift = 10 * time.Minute

// readingID is the boot ID and the sequence number of a row.
type readingID [2]int64

func (r *row) getReadingID() readingID { return readingID{r[columnBootID], r[columnSequence]} }

func (s *store) mayHaveEvictedRun(site units.SiteIndex) bool {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	state := s.sites.findValue(site)
	return state != nil && (len(state.countedUntil) > 0 || len(state.runs) >= maxRunCount)
}

// listEarlierReadings returns pageCollector.earlier for page.
func (s *store) listEarlierReadings(page *pageCollector, buffered []siteChanges) (map[readingID]bool, error) {
	start := page.Range.FromUnixMilli
	window := TimeRange{max(start-maxRepetitionShift.Milliseconds(), 0), min(start+1, page.Range.ToUnixMilli)}
	collector := &pageCollector{
		ReadingQuery: ReadingQuery{Site: page.Site, Range: window, Limit: MaxPageSize},
		start:        row{columnTime: math.MinInt64},
	}
	err := s.collectRows(collector, buffered)
	earlier := map[readingID]bool{}
	for _, candidate := range collector.rows {
		if compareRows(candidate, page.start) < 0 {
			earlier[candidate.getReadingID()] = true
		}
	}
	return earlier, err
}

// removeRepetitions keeps the first of the sorted rows of each reading that is not in earlier.
func removeRepetitions(rows []row, earlier map[readingID]bool) []row {
	isListed := maps.Clone(earlier)
	return slices.DeleteFunc(rows, func(candidate row) bool {
		id := candidate.getReadingID()
		isRepeated := isListed[id]
		isListed[id] = true
		return isRepeated
	})
}
