package telemetry

import (
	"encoding/hex"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/protocol/units"
)

// encodeSuccessor returns an entry of site 0 with the second of pair as the successor of the first.
func encodeSuccessor(pair []Reading) []byte {
	writer := newBatchWriter(batchHeader{}, true)
	writer.appendSuccessor(0, new(newRow(&pair[0])), newRow(&pair[1]))
	return writer.data
}

// submitLive returns the entry that o sends for one live reading of site 0.
func submitLive(t tester, o *outbox, reading Reading) []byte {
	require.NoError(t, o.addSubmission(startInstant, 0, Live, []Reading{reading}, nil))
	return o.collectDue(startInstant.Add(liveFillTime))[0]
}

// A failure of this test means that existing logs are unreadable and the entry's version must change.
func TestEntryFormatsAreStable(t *testing.T) {
	base, next := row{10_000, 7, 1, 0, 50}, row{12_001, 7, 2, 0, 48, columnSampledAt: 20}
	pair := []Reading{base.toReading(), next.toReading()}
	plain := newBatchWriter(batchHeader{origin: 1, id: 2}, false)
	plain.appendSubmission(3, pair)
	require.Equal(t, "02020400"+"0604"+"a09c010e02006400000000000000"+"a21f00020003000000000000"+"28",
		hex.EncodeToString(plain.data))
	require.Equal(t, "04020200"+"0602"+"8509807d64270e"+"050203", hex.EncodeToString(encodeEntry(3, Live, pair)))
	require.Equal(t, "04000000"+"01018820d0"+"050203", hex.EncodeToString(encodeSuccessor(pair)))
}

func TestCompactEntriesWaitUntilEveryVoterAppliesThem(t *testing.T) {
	o, s, history := &outbox{leader: leadership{1, 1}}, openMemoryStore(t), newReadingGenerator(1).generateReadings(4)
	// An earlier release's confirmation ends after the batch's ID.
	released, err := parseMessage(appendVarints([]byte{byte(messageConfirmation)}, formatVersion, 0))
	require.NoError(t, err)
	upgraded, err := parseMessage(message{kind: messageConfirmation, allowsCompact: true}.encode())
	require.NoError(t, err)
	var entry []byte
	for index, confirmation := range []message{released, upgraded, upgraded, upgraded} {
		entry = submitLive(t, o, history[index])
		parsed, err := parseBatch(entry)
		require.NoError(t, err)
		require.Equal(t, index >= 2, parsed.isCompact, "entry %d is compact", index)
		require.Empty(t, s.applyEntry(entry))
		confirmation.value = parsed.id
		o.confirmBatch(confirmation)
	}
	require.Less(t, len(entry), 24)
	s.requireHistories(history)
}

func TestSuccessorOfAnotherBaseIsNotSaved(t *testing.T) {
	history := newReadingGenerator(1).generateReadings(2)
	for column := range columnCount {
		s, other := openMemoryStore(t), newRow(&history[0])
		other[column]++
		s.applyReadings(0, Live, other.toReading())
		require.Equal(t, []int64{0}, s.applyEntry(encodeSuccessor(history)), "unmatched submissions")
		require.Equal(t, []Reading{other.toReading()}, s.readAllReadings())
	}
}

func TestSuccessorMatchesAfterARestart(t *testing.T) {
	history, fs := newReadingGenerator(1).generateReadings(2), vfs.NewCrashableMem()
	history[0].SampledAt += sampleTimeResolution / 3
	s := openTestStore(t, fs, "store", Retention{})
	s.applyReadings(0, Live, history[0])
	s.writeCheckpoint()
	s = openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), "store", Retention{})
	require.Empty(t, s.applyEntry(encodeSuccessor(history)))
	require.Equal(t, history[1], s.getSiteSummary(0).Newest)
}

// The site sends each reading that is not confirmed again, as a backlog.
func TestLiveReadingsAreExactWhateverHappensToTheirEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, s := drawHistory(t), openMemoryStore(t)
		var nodes [2]outbox
		var entries [][]byte
		var backlog []Reading
		events := rapid.SampledFrom([]string{"none", "none", "none", "move", "loss", "repetition", "old entry"})
		node := &nodes[0]
		for _, reading := range history {
			event := events.Draw(t, "event")
			if event == "move" {
				node = &nodes[rapid.IntRange(0, 1).Draw(t, "node")]
			}
			node.leader, node.allowsCompact = leadership{1, 1}, true
			entry := submitLive(t, node, reading)
			entries = append(entries, entry)
			switch event {
			case "loss":
				node.removeBatches(func(*pendingBatch) bool { return true })
				backlog = append(backlog, reading)
				continue
			case "repetition":
				s.applyEntry(entry)
			case "old entry":
				s.applyEntry(rapid.SampledFrom(entries).Draw(t, "entry"))
			}
			result := batchResult{unmatched: s.applyEntry(entry)}
			if node.confirmBatch(message{value: node.lastBatchID, batchResult: result})[0].isUnmatched {
				backlog = append(backlog, reading)
			}
		}
		s.applyReadings(0, Backlog, backlog...)
		s.requireHistories(history)
	})
}

func TestUnmatchedSuccessorFailsOnlyItsOwnSubmission(t *testing.T) {
	t.Parallel()
	c, histories := startCluster(t, 0), generateHistories(3, 5)
	c.submitRange(gatewayID, Live, histories, 0, 1)()
	c.submitRange(gatewayID, Live, histories, 1, 2)()
	c.submitRange(1, Live, histories[:1], 3, 4)()

	results := make([]chan error, len(histories))
	for site, history := range histories {
		results[site] = make(chan error, 1)
		c.services[gatewayID].Submit(
			units.SiteIndex(site),
			Live,
			history[2:3],
			func(_ uint64, err error) { results[site] <- err },
		)
	}
	require.Equal(t, []error{ErrUnmatchedBase, nil, nil}, []error{<-results[0], <-results[1], <-results[2]})
	c.submitRange(gatewayID, Live, histories, 3, 4)()
	c.submitRange(gatewayID, Backlog, histories[:1], 2, 3)()
	c.requireSaved(histories, 4)
}
