package telemetry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A checkpoint starts at the first of these limits, or when isCheckpointDue says so. Each checkpoint writes one chunk
// for each site, so larger limits compress better, and cost memory and log replay time.
const (
	maxCheckpointInterval  = 4 * time.Minute
	defaultCheckpointBytes = 256 << 20
	// bufferBytesPerSite holds about a minute of readings.
	bufferBytesPerSite = 384
	// fullGenerationBytes is the size of rows from which a generation takes no further checkpoint.
	fullGenerationBytes = 32 << 20
)

// isCheckpointDue reports whether the open buffer has used its memory. It then fills a generation by itself.
func (s *store) isCheckpointDue() bool {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	return s.openByteCount >= max(fullGenerationBytes, s.open.pageCount*sitePageLength*bufferBytesPerSite)
}

// generation names the partitions that new chunks go to. Compactions merge the checkpoints of one generation, which
// makes a small fleet's history compact and quick to read. A large fleet's chunks are written only once.
type generation struct {
	// startAge is the store's age at the generation's first checkpoint.
	startAge  time.Duration
	byteCount int
}

// addBuffer starts a new generation if this one is full, or has lasted for maxLength.
func (g *generation) addBuffer(sealed *sealedBuffer, maxLength time.Duration) {
	if g.byteCount >= fullGenerationBytes || (sealed.age-g.startAge).Abs() >= maxLength {
		*g = generation{startAge: sealed.age}
	}
	g.byteCount += sealed.byteCount
}

// computeCheckpointInterval shortens maxCheckpointInterval for a short retention, which only checkpoints enforce.
func (r Retention) computeCheckpointInterval() time.Duration {
	return min(maxCheckpointInterval, r.computeGenerationLength())
}

// sealedBuffer is an immutable buffer that waits for its commit. Queries read it until then.
type sealedBuffer struct {
	changes buffer
	// byteCount is the size of the rows and records in changes.
	byteCount      int
	index          uint64
	age            time.Duration
	hasAdjustments bool
	// snapshot, if not nil, receives an iterator over the state at index. commitMutex protects it.
	snapshot *snapshot
}

// PrepareCheckpoint implements consensus.StateMachine.
func (s *store) PrepareCheckpoint() func() error {
	sealed := s.sealBuffer(nil)
	return func() error { return s.commitThrough(sealed) }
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
	sealed := &sealedBuffer{
		changes: s.open, byteCount: s.openByteCount, index: s.appliedIndex, age: s.readClock().Sub(s.createdAt),
		hasAdjustments: s.hasAdjustments, snapshot: target,
	}
	s.sealed = append(s.sealed, sealed)
	s.open, s.openByteCount = buffer{}, 0
	return sealed
}

// commitThrough durably commits, in order, last and the buffers sealed before it.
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
	s.generation.addBuffer(sealed, s.retention.computeGenerationLength())
	builder := s.newCheckpointBuilder(sealed.index)
	err := errors.Join(builder.addBuffer(sealed), builder.finishTables())
	if err != nil {
		return err
	}

	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.diskVersion = diskVersions.Add(1)
	if err := s.db.Ingest(context.Background(), builder.paths); err != nil {
		return err
	}
	s.memoryMutex.Lock()
	s.sealed = slices.Delete(s.sealed, 0, 1)
	s.memoryMutex.Unlock()
	sealed.changes = buffer{}
	if sealed.snapshot != nil {
		sealed.snapshot.iterator, err = s.db.NewIter(nil)
	}
	return err
}
