package telemetry

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/storage/recordstore"
)

var lastRecordKey = recordstore.NewKey(math.MaxInt64, 0, 0, 0)

func TestRecordScanMatchesModelAcrossCheckpoints(t *testing.T) {
	const keyCount, keyDistance = 60, 7 * 3_600_000
	s, random := openMemoryStore(t), rand.New(rand.NewPCG(1, 2))
	buildKey := func(kind recordstore.Kind, index int) []byte {
		return buildStoreKey(kind, recordstore.NewKey(int64(index)*keyDistance, 0, 0, 0))
	}
	var model [keyCount]string
	for step := range 300 {
		index := random.IntN(keyCount)
		model[index] = fmt.Sprint(step)
		entry, err := json.Marshal(recordBatch{Records: []storedRecord{
			{
				buildKey(recordstore.Audit, index),
				[]byte(model[index]),
			},
			{buildKey(recordstore.Standby, index), []byte("other kind")},
		}})
		require.NoError(t, err)
		s.applyEntry(append([]byte(recordEntryPrefix), entry...))
		if step%25 == 0 {
			s.writeCheckpoint()
		}
		from, to, limit := random.IntN(keyCount/2), random.IntN(keyCount+1), 1+random.IntN(keyCount)
		var expected, actual []string
		for index := to - 1; index >= from && len(expected) < limit; index-- {
			if model[index] != "" {
				expected = append(expected, model[index])
			}
		}
		require.NoError(
			t,
			s.scanRecords(
				buildKey(recordstore.Audit, from),
				buildKey(recordstore.Audit, to),
				func(_, value []byte) bool {
					actual = append(actual, string(value))
					return len(actual) < limit
				},
			),
		)
		require.Equal(t, expected, actual, "step %d", step)
	}

	s.writeCheckpoint()
	s.createdAt = s.createdAt.Add(-DefaultTotalRetention - 1)
	s.writeCheckpoint()
	require.NoError(
		t,
		s.scanRecords(buildKey(recordstore.Audit, 0), buildKey(recordstore.Audit, keyCount), func(key, _ []byte) bool {
			t.Errorf("record %x outlived its retention", key)
			return false
		}),
	)
}

func TestRecordBatchCannotWriteOtherKeys(t *testing.T) {
	chunkKey := buildStoreKey(recordstore.Kind(prefixChunk), recordstore.Key{})
	for _, key := range [][]byte{nil, {prefixMetadata}, chunkKey} {
		entry, err := json.Marshal(recordBatch{Records: []storedRecord{{Key: key}}})
		require.NoError(t, err)
		_, err = parseBatch(append([]byte(recordEntryPrefix), entry...))
		require.ErrorIs(t, err, errMalformed)
	}
}

func TestRecordsFromAGatewayReachAnEmptyDisk(t *testing.T) {
	c := startCluster(t, 1<<20)
	records := make([]recordstore.Item, 50)
	for index := range records {
		records[index] = recordstore.Item{
			Key:   recordstore.NewKey(int64(len(records)-index), 0, 0, 0),
			Value: bytes.Repeat([]byte{byte(index)}, maxRecordSize),
		}
	}
	require.NoError(t, c.services[gatewayID].SaveRecords(c.ctx, recordstore.Audit, records))
	leader := c.waitForLeader()
	c.stopNode(leader)
	c.directories[leader] = t.TempDir()
	c.startNode(leader)
	for !c.services[leader].IsCaughtUp() {
		require.NoError(t, c.services[gatewayID].SaveRecords(c.ctx, recordstore.Audit, records[:1]))
	}
	var actual []recordstore.Item
	require.NoError(
		t,
		c.services[leader].ScanRecords(
			c.ctx,
			recordstore.Audit,
			recordstore.Key{},
			lastRecordKey,
			func(record recordstore.Item) bool {
				actual = append(actual, recordstore.Item{Key: record.Key, Value: bytes.Clone(record.Value)})
				return true
			},
		),
	)
	require.Equal(t, records, actual)
}

func TestRecordScanShowsTheNewestValueDuringACheckpoint(t *testing.T) {
	s, key := openMemoryStore(t), buildStoreKey(recordstore.Standby, recordstore.Key{})
	for _, expected := range []string{"first", "second", "third"} {
		s.PrepareCheckpoint() // The buffer stays sealed, because the checkpoint is not written.
		s.applyBatch(s.appliedIndex+1, &batch{records: []storedRecord{{key, []byte(expected)}}}, 1)
		var actual []string
		require.NoError(
			t,
			s.scanRecords(key, buildStoreKey(recordstore.Standby, lastRecordKey), func(_, value []byte) bool {
				actual = append(actual, string(value))
				return true
			}),
		)
		require.Equal(t, []string{expected}, actual)
	}
}
