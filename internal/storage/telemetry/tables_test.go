package telemetry

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// findChunkTable returns the path of the table of s that holds the earliest chunks. They must all be in one level.
func findChunkTable(t *testing.T, s *store) string {
	chunkKeys := buildPrefixRange(prefixChunk)
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(chunkKeys.Start, chunkKeys.End))
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	require.NotEmpty(t, tables)
	return filepath.Join(s.directory, tables[0].BackingSSTNum.String()+tableExtension)
}

func TestCheckpointOfManyHoursSharesTables(t *testing.T) {
	s, generator := openMemoryStore(t), newReadingGenerator(1)
	var history []Reading
	for range 3 * maxSeparateRangeCount {
		generator.previous.CorrectedUnixMilli += time.Hour.Milliseconds()
		history = append(history, generator.generateReading())
	}
	s.applyReadings(0, Backlog, history...)
	s.writeCheckpoint()
	s.requireHistories(history)
	require.Less(t, s.db.Metrics().Total().TablesIngested, uint64(10))
}

func TestChunksOfFullGenerationsNeedNoCompaction(t *testing.T) {
	const roundCount, roundLength = 3, 120
	s, histories := openMemoryStore(t), generateHistories(1000, roundCount*roundLength)
	for round := range roundCount {
		for site, history := range histories {
			s.applyReadings(units.SiteIndex(site), Live, history[round*roundLength:][:roundLength]...)
		}
		require.Greater(t, s.openByteCount, maxPendingBytes)
		require.False(t, s.isCheckpointDue())
		s.openByteCount = fullGenerationBytes
		require.True(t, s.isCheckpointDue())
		s.advanceAndCheckpoint(time.Minute)
	}
	levels, err := s.db.SSTables()
	require.NoError(t, err)
	for level, tables := range levels[:len(levels)-1] {
		for _, table := range tables {
			require.NotEqualValues(t, prefixChunk, table.Smallest.UserKey[0], "first key of a table in level %d", level)
		}
	}
	s.requireHistories(histories...)
}

func TestRecordsCountTowardsACheckpoint(t *testing.T) {
	s, record := openMemoryStore(t), storedRecord{Value: make([]byte, maxRecordSize)}
	s.applyBatch(1, &batch{records: slices.Repeat([]storedRecord{record}, fullGenerationBytes/maxRecordSize)}, 1)
	require.True(t, s.isCheckpointDue())
}

func TestNarrowQueriesFindEachCheckpointOfAPartition(t *testing.T) {
	s, history := openMemoryStore(t), newReadingGenerator(1).generateReadings(30)
	for _, start := range []int{10, 20, 0} {
		s.applyReadings(0, Backlog, history[start:start+10]...)
		s.writeCheckpoint()
	}
	for _, reading := range history {
		query := ReadingQuery{Range: TimeRange{reading.CorrectedUnixMilli, reading.CorrectedUnixMilli + 1}, Limit: 2}
		require.Equal(t, []Reading{reading}, s.readAllPages(query))
	}
}

func TestMarkerOfAnEarlierReleaseOverlapsEveryRange(t *testing.T) {
	parsed, err := parseMarker(appendVarints(nil, formatVersion, int64(time.Hour)))
	require.NoError(t, err)
	require.Equal(t, time.Hour, parsed.age)
	require.True(t, parsed.overlaps(TimeRange{startUnixMilli, startUnixMilli + 1}))
}

func TestCheckpointsAndCompactionsAlternate(t *testing.T) {
	for elapsed := time.Duration(0); elapsed < 2*pacingPeriod; elapsed += time.Millisecond {
		checkpointPause := computePause(elapsed + pacingOffsets[checkpointCategory])
		compactionPause := computePause(elapsed + pacingOffsets[compactionCategory])
		require.NotEqual(t, checkpointPause == 0, compactionPause == 0, "at %v", elapsed)
	}
}
