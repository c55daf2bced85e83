package telemetry

import (
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/protocol/units"
)

// checkpointBuilder converts a sealed buffer to tables.
type checkpointBuilder struct {
	tableSet
	index   uint64
	markers markerSet
	// rows and chunk are reused memory.
	rows  []row
	chunk []byte
}

func (s *store) newCheckpointBuilder(index uint64) *checkpointBuilder {
	tables := tableSet{store: s, ranges: map[string]*keyRange{}}
	return &checkpointBuilder{tableSet: tables, index: index, markers: markerSet{}}
}

func (b *checkpointBuilder) addBuffer(sealed *sealedBuffer) error {
	for site, changes := range sealed.changes.iterateValues() {
		if err := b.addSite(site, changes); err != nil {
			return err
		}
	}
	if err := b.addAllTotals(sealed.changes); err != nil {
		return err
	}
	metadata := appendVarints(nil, formatVersion, int64(sealed.index), int64(sealed.age))
	if sealed.hasAdjustments {
		metadata = appendVarints(metadata, adjustmentVersion)
	}
	return errors.Join(b.setValue([]byte{prefixMetadata}, metadata), b.applyRetention(sealed.age))
}

// setValue sets a key that belongs to no partition.
func (b *checkpointBuilder) setValue(key, value []byte) error {
	return b.addRecord(1, tableRecord{pebble.InternalKeyKindSet, key, value})
}

// addToPartition adds record, whose readings are within times, to the partition that its key starts with.
func (b *checkpointBuilder) addToPartition(record tableRecord, times marker) error {
	b.markers.addTimes(partition(record.key), times)
	return b.addRecord(len(partition{}), record)
}

// addSite writes the state and the readings of site, or the records of fleetIndex.
func (b *checkpointBuilder) addSite(site units.SiteIndex, changes *siteChanges) (err error) {
	if site == fleetIndex {
		return b.addStoredRecords(changes.records)
	}
	if !changes.isChanged {
		return nil
	}
	b.rows, err = parseRows(b.rows[:0], changes.rows)
	if err != nil {
		return err
	}
	slices.SortFunc(b.rows, compareRows)
	var chunkIndex uint32
	getPeriod := func(r *row) int64 { return computePeriod(r[columnTime], chunkPeriod) }
	for period, group := range groupByPeriod(b.rows, getPeriod) {
		target := newPartition(prefixChunk, period, b.store.generation.startAge)
		for rows := range slices.Chunk(group, maxChunkRowCount) {
			b.chunk = appendChunk(b.chunk[:0], rows)
			record := tableRecord{pebble.InternalKeyKindSet, target.buildChunkKey(site, b.index, chunkIndex), b.chunk}
			times := marker{firstUnixMilli: rows[0][columnTime], lastUnixMilli: rows[len(rows)-1][columnTime]}
			if err := b.addToPartition(record, times); err != nil {
				return err
			}
			chunkIndex++
		}
	}
	return b.setValue(buildStateKey(site), changes.state)
}

// addAllTotals writes in the order of the keys: the sites' totals, adjustments and power samples, then the fleet's.
func (b *checkpointBuilder) addAllTotals(changed buffer) (err error) {
	for site, changes := range changed.iterateValues() {
		if err == nil && site != fleetIndex {
			err = b.addTotals(site, changes.totals)
		}
	}
	for site, changes := range changed.iterateValues() {
		if err == nil {
			err = b.addTotals(getAdjustmentIndex(site), changes.adjustments)
		}
	}
	for site, changes := range changed.iterateValues() {
		if err == nil {
			err = b.addTotals(getPowerSampleIndex(site), changes.powerSamples)
		}
	}
	if fleet := changed.findValue(fleetIndex); err == nil && fleet != nil {
		err = b.addTotals(fleetIndex, fleet.totals)
	}
	return err
}

// addTotals adds changes to the stored totals of site. Totals have one generation, so that a
// correction and the value that it corrects expire together.
func (b *checkpointBuilder) addTotals(site units.SiteIndex, changes totalList) error {
	getPeriod := func(total *intervalEnergy) int64 { return divideFloor(total.interval, intervalsPerPeriod) }
	for period, group := range groupByPeriod(changes, getPeriod) {
		key := newPartition(prefixTotals, period, 0).buildSiteKey(site)
		err := b.addToPartition(tableRecord{pebble.InternalKeyKindMerge, key, group.encode()}, unboundedMarker)
		if err != nil {
			return err
		}
	}
	return nil
}

// addStoredRecords writes the last of records with each key.
func (b *checkpointBuilder) addStoredRecords(records []storedRecord) error {
	values := map[string][]byte{}
	for _, record := range records {
		values[string(record.Key)] = record.Value
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		err := b.addToPartition(tableRecord{pebble.InternalKeyKindSet, []byte(key), values[key]}, unboundedMarker)
		if err != nil {
			return err
		}
	}
	return nil
}

// groupByPeriod yields each maximal subslice of values whose elements have the same period.
func groupByPeriod[S ~[]E, E any](values S, getPeriod func(*E) int64) iter.Seq2[int64, S] {
	return func(yield func(int64, S) bool) {
		for start, end := 0, 0; start < len(values); start = end {
			period := getPeriod(&values[start])
			for end < len(values) && getPeriod(&values[end]) == period {
				end++
			}
			if !yield(period, values[start:end]) {
				return
			}
		}
	}
}
