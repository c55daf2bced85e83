package settlement

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// finalSumsSource is the number of a finalSums in a record's key. No index of storedKinds reaches it.
	finalSumsSource = math.MaxUint32
	// finalSumsPartSize is the number of bytes whose finalSumsPart fits in one record.
	finalSumsPartSize = recordstore.MaxValueSize / 2
	// maxOmittedValueCount bounds the values of the omitted sites of one finalSums.
	maxOmittedValueCount = 100_000
)

// finalSums is the part of an incomplete interval's metering that no further reading changes. It is stored with the
// lines, so that a backlog completes them after the readings of the other sites have expired.
// See journal/bugs/settlement/backlog-after-retention.md.
type finalSums struct {
	// Layout is the result of intervalMeter.describeLayout. It is empty, and fits no meter, above maxOmittedValueCount.
	Layout string
	// The sums include the first SiteCount sites, apart from Omitted, which ascends by site.
	SiteCount int
	Omitted   []omittedSite
	// Energies has an element for each result of intervalMeter.listSums(RegionCount).
	RegionCount    int
	Energies       []units.WattHours
	IslandedGroups uint64
	// InexactLines holds the indexes of the lines that depend on an estimate in Energies.
	InexactLines []int
}

// omittedSite is a placement whose readings were not final. Its values stand for those that have expired since.
type omittedSite struct {
	AwaitedReadings
	// Values has an element for each time of the meterRequest. It is nil if they are all zero.
	Values []omittedValue `json:",omitempty"`
}

// omittedValue has the fields of a telemetry.MeterValue, whose Net counts from the start of the interval's total.
type omittedValue struct {
	Net     units.WattHours `json:",omitempty"`
	IsFinal bool            `json:",omitempty"`
}

// restoreExpired replaces the expired ones of values, which keep IsExpired.
func (o *omittedSite) restoreExpired(values []telemetry.MeterValue) {
	for index := range values {
		if value := &values[index]; value.IsExpired && o.Values == nil {
			value.Net = 0
		} else if value.IsExpired {
			value.Net, value.IsFinal = o.Values[index].Net, o.Values[index].IsFinal
		}
	}
}

// hasExpiredHistory reports whether site lacks expired readings in or shortly before the interval of at. Its ranges then
// omit what a slow register had yet to show.
func (r *meterReaders) hasExpiredHistory(site units.SiteIndex, at int64) (bool, error) {
	var times []int64
	earliest := truncateTime(fleet.UnixMilli(at).Add(-telemetry.MeterHistory), intervalLength)
	for start := earliest; int64(start) <= at; start += intervalLength {
		times = append(times, int64(start))
	}
	values, err := r.readMeter(site, times)
	return slices.ContainsFunc(values, func(value telemetry.MeterValue) bool { return value.IsExpired }), err
}

// omittedList collects the omitted sites of an interval, up to maxOmittedValueCount.
type omittedList struct {
	sites      []omittedSite
	valueCount int
}

func (l *omittedList) addSite(readings AwaitedReadings, values []telemetry.MeterValue) {
	if !slices.ContainsFunc(values, func(value telemetry.MeterValue) bool { return value.Net != 0 || value.IsFinal }) {
		values = nil
	}
	if l.valueCount += len(values); l.valueCount > maxOmittedValueCount {
		return
	}
	site := omittedSite{AwaitedReadings: readings}
	for _, value := range values {
		site.Values = append(site.Values, omittedValue{value.Net, value.IsFinal})
	}
	l.sites = append(l.sites, site)
}

// finalSumsPart is a part of the compressed JSON of a finalSums. A lineDecoder takes it for an unused continuation.
type finalSumsPart struct{ FinalSums []byte }

// isFinalSite reports whether no later reading changes meter. A lost site may turn out to be a copy.
func (m *intervalMeter) isFinalSite(site *placement, meter siteMeter) bool {
	isOpen := func(m measurement) bool { return m.quality > qualityEstimated || m.isProvisional }
	return !m.inputs.isLostSite(site) && !site.mayHaveLostLease && !slices.ContainsFunc(meter.measurements, isOpen)
}

// describeLayout returns a digest of what the elements of listSums stand for, apart from the regions.
func (m *intervalMeter) describeLayout() string {
	layout := fmt.Append(nil, m.request.times, m.request.periods, m.zones.Groups, len(m.segments), len(m.lines))
	for _, run := range m.runs {
		layout = fmt.Append(layout, [...]int{run.periodIndex, m.lines[run.lineIndex].Scope})
	}
	return computeDigest(layout)
}

// copyFinalSums takes the placements that m has not summed.
func (m *intervalMeter) copyFinalSums(omitted omittedList) *finalSums {
	sums := &finalSums{
		SiteCount: len(m.inputs.Sites), RegionCount: m.zones.RegionCount,
		Energies: m.copyEnergies(), IslandedGroups: m.islandedGroups,
	}
	if omitted.valueCount <= maxOmittedValueCount {
		slices.SortFunc(omitted.sites, func(a, b omittedSite) int {
			return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Start, b.Start))
		})
		sums.Layout, sums.Omitted = m.describeLayout(), omitted.sites
	}
	for index, counted := range m.counted {
		if counted.isInexact {
			sums.InexactLines = append(sums.InexactLines, index)
		}
	}
	return sums
}

// fitsMeter reports whether meter can add s. A later pass or a restore can change the lines or the sites.
func (s *finalSums) fitsMeter(meter *intervalMeter) bool {
	return s.Layout == meter.describeLayout() && s.SiteCount <= len(meter.inputs.Sites) &&
		s.RegionCount <= meter.zones.RegionCount
}

// addFinalSums takes sums that fit m.
func (m *intervalMeter) addFinalSums(sums *finalSums) {
	for index, sum := range m.listSums(sums.RegionCount) {
		*sum += sums.Energies[index]
	}
	m.islandedGroups |= sums.IslandedGroups
	for _, index := range sums.InexactLines {
		m.counted[index].isInexact = true
	}
}

// selectOmitted returns the parts of sites that s does not include.
func (s *finalSums) selectOmitted(sites []placement) (selected []placement) {
	remaining := s.Omitted
	for _, site := range sites {
		if site.siteIndex >= s.SiteCount {
			selected = append(selected, site)
		}
		for len(remaining) > 0 && remaining[0].Site < site.siteIndex {
			remaining = remaining[1:]
		}
		for index := 0; index < len(remaining) && remaining[index].Site == site.siteIndex; index++ {
			if part := site; site.overlaps(remaining[index].Period) {
				part.Period, part.omitted = site.intersect(remaining[index].Period), &remaining[index]
				selected = append(selected, part)
			}
		}
	}
	return selected
}

func buildFinalSumsKey(start fleet.UnixMilli, part uint32) recordstore.Key {
	return recordstore.NewKey(int64(start), finalSumsSource, 0, part)
}

// saveFinalSums takes the start of their interval.
func (s *Service) saveFinalSums(ctx context.Context, start fleet.UnixMilli, sums *finalSums) error {
	var data bytes.Buffer
	writer := gzip.NewWriter(&data)
	if err := errors.Join(json.NewEncoder(writer).Encode(sums), writer.Close()); err != nil {
		return err
	}
	var items []recordstore.Item
	for part := range slices.Chunk(data.Bytes(), finalSumsPartSize) {
		value, _ := json.Marshal(finalSumsPart{part}) // Encoding bytes cannot fail.
		items = append(items, recordstore.Item{Key: buildFinalSumsKey(start, uint32(len(items)+1)), Value: value})
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return s.records.SaveRecords(ctx, recordstore.Settlement, items)
}

// loadFinalSums returns nil if the interval at start has none, or if only some of their parts were saved.
func (s *Service) loadFinalSums(ctx context.Context, start fleet.UnixMilli) (*finalSums, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	var data []byte
	from, to := buildFinalSumsKey(start, 1), buildFinalSumsKey(start, math.MaxUint32)
	err := s.records.ScanRecords(ctx, recordstore.Settlement, from, to, func(item recordstore.Item) bool {
		var part finalSumsPart
		isValid := json.Unmarshal(item.Value, &part) == nil
		data = append(part.FinalSums, data...)
		return isValid
	})
	return decodeFinalSums(data), err
}

// decodeFinalSums returns nil unless the checksum of data matches. It ignores the last parts of longer, earlier sums.
func decodeFinalSums(data []byte) *finalSums {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil
	}
	reader.Multistream(false)
	var sums finalSums
	if data, err = io.ReadAll(reader); err != nil || json.Unmarshal(data, &sums) != nil {
		return nil
	}
	return &sums
}
