package telemetry

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
)

const (
	// recordEntryPrefix starts a log entry that holds a recordBatch as JSON. Its digit is the format version.
	recordEntryPrefix   = "R1"
	maxRecordSize       = recordstore.MaxValueSize
	maxRecordBatchBytes = 1 << 20
	recordKeySize       = len(partition{}) + len(recordstore.Key{})
)

func buildStoreKey(kind recordstore.Kind, key recordstore.Key) []byte {
	day := newPartition(byte(kind), computePeriod(int64(binary.BigEndian.Uint64(key[:])), totalsPeriod), 0)
	return append(day[:], key[:]...)
}

type storedRecord struct{ Key, Value []byte }

type recordBatch struct {
	Origin  units.NodeID
	ID      uint64
	Records []storedRecord
}

func parseRecordBatch(data []byte) (batch, error) {
	var decoded recordBatch
	if err := json.Unmarshal(data, &decoded); err != nil {
		return batch{}, fmt.Errorf("%w: record batch: %w", errMalformed, err)
	}
	for _, record := range decoded.Records {
		if len(record.Key) != recordKeySize || keySizes[record.Key[0]] != recordKeySize ||
			len(record.Value) > maxRecordSize {
			return batch{}, fmt.Errorf(
				"%w: record with key %.64x and %d bytes",
				errMalformed,
				record.Key,
				len(record.Value),
			)
		}
	}
	return batch{batchHeader: batchHeader{origin: decoded.Origin, id: decoded.ID}, records: decoded.Records}, nil
}

// SaveRecords implements recordstore.Writer. Records are kept for Retention.Totals.
func (s *Service) SaveRecords(ctx context.Context, kind recordstore.Kind, records []recordstore.Item) error {
	var pending []storedRecord
	byteCount := 0
	for index, record := range records {
		if len(record.Value) > maxRecordSize {
			return fmt.Errorf("%w: record size %d exceeds %d", ErrInvalidArgument, len(record.Value), maxRecordSize)
		}
		pending = append(pending, storedRecord{buildStoreKey(kind, record.Key), record.Value})
		byteCount += recordKeySize + len(record.Value)
		if byteCount < maxRecordBatchBytes && index < len(records)-1 {
			continue
		}
		select {
		case err := <-s.forwarder.addRecords(pending):
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		pending, byteCount = nil, 0
	}
	return nil
}

// addRecords queues one log entry and returns a channel that receives its result.
func (f *forwarder) addRecords(records []storedRecord) <-chan error {
	result := make(chan error, 1)
	f.mutex.Lock()
	f.outbox.lastBatchID++
	id := f.outbox.lastBatchID
	f.mutex.Unlock()
	encoded, _ := json.Marshal(recordBatch{f.outbox.origin, id, records}) // Encoding integers and bytes cannot fail.
	pending := &pendingBatch{id: id, createdAt: clock.Now(), hasRecords: true}
	pending.submissions = []submission{{site: fleetIndex, done: func(_ uint64, err error) { result <- err }}}
	pending.data = append([]byte(recordEntryPrefix), encoded...)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if queue := &f.outbox.queues[Live]; f.isStopped {
		result <- ErrStopped
	} else {
		queue.batches = append(queue.batches, pending)
	}
	return result
}

// ScanRecords implements recordstore.Reader.
func (s *Service) ScanRecords(
	ctx context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	if err := s.waitForRead(ctx); err != nil {
		return err
	}
	return s.store.ScanRecords(ctx, kind, from, to, visit)
}

// ScanRecords implements recordstore.Reader for what the store has applied.
func (s *store) ScanRecords(
	_ context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	return s.scanRecords(buildStoreKey(kind, from), buildStoreKey(kind, to), func(key, value []byte) bool {
		return visit(recordstore.Item{Key: recordstore.Key(key[len(partition{}):]), Value: value})
	})
}

// scanRecords merges the buffered records with the database's, in descending key order.
func (s *store) scanRecords(start, end []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	return s.readSite(fleetIndex, TimeRange{}, func(buffered []siteChanges) error {
		values := map[string][]byte{}
		for _, changes := range buffered {
			for _, record := range changes.records {
				if bytes.Compare(record.Key, start) >= 0 && bytes.Compare(record.Key, end) < 0 {
					values[string(record.Key)] = record.Value
				}
			}
		}
		keys := slices.Sorted(maps.Keys(values))
		slices.Reverse(keys)
		iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return err
		}
		iterator.Last()
		for needsMore := true; needsMore && (len(keys) > 0 || iterator.Valid()); {
			if len(keys) > 0 && (!iterator.Valid() || keys[0] > string(iterator.Key())) {
				needsMore, keys = visit([]byte(keys[0]), values[keys[0]]), keys[1:]
				continue
			}
			if _, isReplaced := values[string(iterator.Key())]; !isReplaced {
				needsMore = visit(iterator.Key(), iterator.Value())
			}
			iterator.Prev()
		}
		return errors.Join(iterator.Error(), iterator.Close())
	})
}
