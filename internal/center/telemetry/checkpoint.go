package telemetry

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/protocol/units"
)

// A checkpoint starts at the first of these limits. Each checkpoint writes one chunk for each site, so
// larger limits compress better, and cost memory and log replay time.
const (
	maxCheckpointInterval  = 4 * time.Minute
	defaultCheckpointBytes = 256 << 20
)

// computeCheckpointInterval shortens maxCheckpointInterval for a short retention, which only checkpoints enforce.
func (r Retention) computeCheckpointInterval() time.Duration {
	return min(maxCheckpointInterval, r.computeGenerationLength())
}

// sealedBuffer is an immutable buffer that waits for its commit. Queries read it until then.
type sealedBuffer struct {
	changes buffer
	index   uint64
	age     time.Duration
	// snapshot, if not nil, receives an iterator over the state at index. commitMutex protects it.
	snapshot *snapshot
}

// PrepareCheckpoint implements consensus.StateMachine.
func (s *store) PrepareCheckpoint() func() error {
	sealed := s.sealBuffer(nil)
	return func() error {
		if err := s.commitThrough(sealed); err != nil {
			return err
		}
		return s.db.Flush()
	}
}

// prepareUrgentCheckpoint is PrepareCheckpoint for a command that waits for the result. It saves about half of the time.
func (s *store) prepareUrgentCheckpoint() func() error {
	writeCheckpoint := s.PrepareCheckpoint()
	return func() error {
		s.isFlushUrgent.Store(true)
		defer s.isFlushUrgent.Store(false)
		return writeCheckpoint()
	}
}

func (s *store) sealBuffer(target *snapshot) *sealedBuffer {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	var encoded []byte
	for site, changes := range s.open.iterateValues() {
		if changes.isChanged {
			encoded = s.sites.findValue(site).appendEncoded(encoded[:0])
			changes.state = slices.Clone(encoded)
		}
	}
	sealed := &sealedBuffer{changes: s.open, index: s.appliedIndex, age: s.readClock().Sub(s.createdAt), snapshot: target}
	s.sealed = append(s.sealed, sealed)
	s.open, s.openByteCount = make(buffer, len(s.open)), 0
	return sealed
}

// commitThrough commits, in order, last and the buffers sealed before it. They are durable after a flush.
func (s *store) commitThrough(last *sealedBuffer) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.memoryMutex.Lock()
	due := slices.Clone(s.sealed[:slices.Index(s.sealed, last)+1])
	s.memoryMutex.Unlock()
	for _, sealed := range due {
		if err := s.commitBuffer(sealed); err != nil {
			return fmt.Errorf("write telemetry checkpoint at index %d: %w", sealed.index, err)
		}
	}
	return nil
}

// commitBuffer moves sealed, the oldest sealed buffer, to the database and deletes expired partitions.
func (s *store) commitBuffer(sealed *sealedBuffer) error {
	builder := checkpointBuilder{
		batch:      s.db.NewBatch(),
		index:      sealed.index,
		generation: sealed.age.Truncate(s.retention.computeGenerationLength()),
		partitions: map[partition]bool{},
	}
	defer func() { _ = builder.batch.Close() }()
	for site, changes := range sealed.changes.iterateValues() {
		if err := errors.Join(builder.addSite(site, changes), builder.addTotals(site, changes.totals)); err != nil {
			return err
		}
	}
	metadata := appendVarints(nil, formatVersion, int64(sealed.index), int64(sealed.age))
	err := errors.Join(builder.batch.Set([]byte{prefixMetadata}, metadata, nil), s.applyRetention(builder.batch, builder.partitions, sealed.age))
	if err != nil {
		return err
	}

	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	if err := builder.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.memoryMutex.Lock()
	s.sealed = slices.Delete(s.sealed, 0, 1)
	s.memoryMutex.Unlock()
	sealed.changes = nil
	if sealed.snapshot != nil {
		sealed.snapshot.iterator, err = s.db.NewIter(nil)
	}
	return err
}

// checkpointBuilder converts a sealed buffer to a Pebble batch.
type checkpointBuilder struct {
	batch      *pebble.Batch
	index      uint64
	generation time.Duration
	// partitions is the set of partitions that batch writes to.
	partitions map[partition]bool
	// rows and chunk are reused memory.
	rows  []row
	chunk []byte
}

// addSite writes the state and the readings of site, or the records of fleetIndex.
func (b *checkpointBuilder) addSite(site units.SiteIndex, changes *siteChanges) error {
	if site == fleetIndex {
		return b.addRecords(changes.records)
	}
	if !changes.isChanged {
		return nil
	}
	rows, err := parseRows(b.rows[:0], changes.rows)
	b.rows = rows
	if err != nil {
		return err
	}
	slices.SortFunc(rows, compareRows)
	var chunkIndex uint32
	for period, group := range groupByPeriod(rows, func(r *row) int64 { return computePeriod(r[columnTime], chunkPeriod) }) {
		target := newPartition(prefixChunk, period, b.generation)
		b.partitions[target] = true
		for chunkRows := range slices.Chunk(group, maxChunkRowCount) {
			b.chunk = appendChunk(b.chunk[:0], chunkRows)
			if err := b.batch.Set(target.buildChunkKey(site, b.index, chunkIndex), b.chunk, nil); err != nil {
				return err
			}
			chunkIndex++
		}
	}
	return b.batch.Set(buildStateKey(site), changes.state, nil)
}

// addTotals adds changes to the stored totals of site. Totals have one generation, so that a
// correction and the value that it corrects expire together.
func (b *checkpointBuilder) addTotals(site units.SiteIndex, changes totalList) error {
	getPeriod := func(total *intervalEnergy) int64 { return divideFloor(total.interval, intervalsPerPeriod) }
	for period, group := range groupByPeriod(changes, getPeriod) {
		target := newPartition(prefixTotals, period, 0)
		b.partitions[target] = true
		if err := b.batch.Merge(target.buildSiteKey(site), group.encode(), nil); err != nil {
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
