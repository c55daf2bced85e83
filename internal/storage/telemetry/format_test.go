package telemetry

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestChunkRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Make[row](), 1, 20).Draw(t, "rows")
		actual, err := parseChunk(nil, appendChunk(nil, expected))
		require.NoError(t, err)
		requireEqualSlices(t, "rows", expected, actual)
	})
}

// A failure of this test means that existing stores are unreadable and formatVersion must change.
func TestChunkFormatIsStable(t *testing.T) {
	rows := []row{{0, 7, 1, 0}, {20, 7, 2, 1}, {41, 7, 3, 0}}
	expected := "06" + "04002802" + "000e00" + "000202" + "02000201" + "000000000000000000000000000000000000000000000000"
	requireEqual(t, "chunk", expected, hex.EncodeToString(appendChunk(nil, rows)))
	expected = "63" + "8000000000000001" + "0000000000000002" + "00000003" + "0000000000000004" + "00000005"
	requireEqual(t, "chunk key", expected, hex.EncodeToString(newPartition(prefixChunk, 1, 2).buildChunkKey(3, 4, 5)))
}

func FuzzParseChunk(f *testing.F) {
	f.Add(appendChunk(nil, []row{{1, 2, 3}, {4, 5, 6}, {9, 5, 7}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := parseChunk(nil, data); err == nil {
			actual, err := parseChunk(nil, appendChunk(nil, expected))
			require.NoError(t, err)
			requireEqualSlices(t, "rows", expected, actual)
		}
	})
}

func FuzzApplyBatch(f *testing.F) {
	f.Add(encodeEntry(0, Live, newReadingGenerator(1).generateReadings(5)))
	f.Add(encodeSuccessor(newReadingGenerator(1).generateReadings(2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		entry, err := parseBatch(data)
		if err != nil || len(entry.submissions) > maxRunCount {
			return
		}
		s := &store{sites: siteTable[residentSite]{}, open: buffer{}}
		entry.priority = Backlog
		s.applyBatch(1, &entry, 1)
		expected := s.getSiteSummary(0)
		s.applyBatch(2, &entry, 1)
		requireEqual(t, "summary after a repeated entry", expected, s.getSiteSummary(0))
	})
}

func FuzzParseSiteState(f *testing.F) {
	reading := newReadingGenerator(1).generateReading()
	f.Add((&SiteState{SiteSummary: SiteSummary{Newest: reading}, runs: runList{newRun(&reading)}}).appendEncoded(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := parseSiteState(data); err == nil {
			actual, err := parseSiteState(expected.appendEncoded(nil))
			require.NoError(t, err)
			requireEqual(t, "summary", expected.SiteSummary, actual.SiteSummary)
			requireEqualSlices(t, "runs", expected.runs, actual.runs)
		}
	})
}

func FuzzMergeTotals(f *testing.F) {
	f.Add(appendVarints(nil, 100, 5, 0, -3, 2, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual totalList
		if parseTotals(data, expected.addUsage) == nil {
			require.NoError(t, parseTotals(expected.encode(), actual.addUsage))
			requireEqualSlices(t, "totals", expected, actual)
		}
	})
}

func FuzzCursor(f *testing.F) {
	history := newReadingGenerator(1).generateReadings(20)
	s := openMemoryStore(f)
	s.applyReadings(0, Live, history...)
	s.writeCheckpoint()
	first, err := s.listReadings(ReadingQuery{Range: allTime, Limit: 5})
	require.NoError(f, err)
	f.Add(first.NextCursor)
	f.Fuzz(func(t *testing.T, cursor string) {
		if page, err := s.listReadings(ReadingQuery{Range: allTime, Limit: 20, Cursor: cursor}); err == nil {
			requireEqualSlices(t, "page", history[len(history)-len(page.Readings):], page.Readings)
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add(encodeSnapshot(f, newReadingGenerator(1).generateReadings(4*entrySize)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		s := openMemoryStore(t)
		if s.Restore(4, bytes.NewReader(stream)) != nil {
			index, err := s.Load()
			require.NoError(t, err)
			requireEqual(t, "index after a failed restore", 0, index)
		}
	})
}

func FuzzParseMessage(f *testing.F) {
	f.Add(message{kind: messageConfirmation, value: 1 << 63}.encode())
	f.Add(
		message{
			kind:  messageProposal,
			entry: encodeEntry(0, Live, newReadingGenerator(1).generateReadings(2)),
		}.encode(),
	)
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := parseMessage(data); err == nil {
			actual, err := parseMessage(expected.encode())
			require.NoError(t, err)
			requireEqual(t, "value", expected.value, actual.value)
			requireEqualSlices(t, "entry", expected.entry, actual.entry)
		}
	})
}

func TestInvalidEntriesAreRefused(t *testing.T) {
	readings := newReadingGenerator(1).generateReadings(2)
	valid := encodeEntry(0, Live, readings)
	for name, entry := range map[string][]byte{
		"empty":         nil,
		"truncated":     valid[:len(valid)-1],
		"newer version": appendVarints(nil, adjustmentVersion+1, 1, 1, 0),
		"priority":      encodeEntry(0, priorityCount, readings),
		"site index":    encodeEntry(fleetIndex, Live, readings),
		"sequence":      encodeEntry(0, Live, []Reading{{}}),
	} {
		proposal := message{kind: messageProposal, entry: entry}.encode()
		if _, err := parseMessage(proposal); !errors.Is(err, errMalformed) {
			t.Errorf("%s: expected errMalformed, actual %v", name, err)
		}
	}
}
