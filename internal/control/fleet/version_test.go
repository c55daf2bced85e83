package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/statehash"
)

// releasedEntry is a log entry and, for some entries, the snapshot that the release wrote after applying it.
type releasedEntry struct {
	Index, Term    uint64
	Data, Snapshot []byte
}

// readReleasedLogs returns the logs of at least ten runs of a release, in its deterministic simulation or as processes.
func readReleasedLogs(t *testing.T, release string) (logs [][]releasedEntry) {
	file, err := os.Open("testdata/" + release + "-logs.gob.gz")
	require.NoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(decompressed).Decode(&logs))
	require.GreaterOrEqual(t, len(logs), 10)
	return logs
}

// Replicas have checkpoints at different indexes. They agree after an upgrade only if a replay of old entries gives
// exactly the state of the old snapshot, so a released entry must leave every newer field zero.
func TestReleasedEntriesReplayToTheReleasedSnapshots(t *testing.T) {
	releases := []string{
		"74a05a9", "b11ac84", "3c86fe0", "3c86fe0-processes", "a6bdb883", "a6bdb883-processes", "aedc7887",
	}
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { replayReleasedLogs(t, readReleasedLogs(t, release)) })
	}
}

func replayReleasedLogs(t *testing.T, logs [][]releasedEntry) {
	for logIndex, entries := range logs {
		actual := NewState()
		for _, entry := range entries {
			command, err := DecodeCommand(entry.Data)
			require.NoError(t, err)
			actual.Apply(entry.Index, entry.Term, command)
			if entry.Snapshot == nil {
				continue
			}
			expected, err := ReadSnapshot(bytes.NewReader(entry.Snapshot))
			require.NoError(t, err)
			restored, err := ReadSnapshot(bytes.NewReader(actual.EncodeSnapshot()))
			require.NoError(t, err)
			if !bytes.Equal(expected.EncodeSnapshot(), restored.EncodeSnapshot()) { // A missing price is NaN.
				require.Equal(t, expected, restored, "log %d, index %d", logIndex, entry.Index)
			}
			require.Equal(t, statehash.Hash(expected), statehash.Hash(actual))
		}
		require.NotNil(t, entries[len(entries)-1].Snapshot)
	}
}

func TestEntryOfANewerVersionIsRefused(t *testing.T) {
	encodeCommand := func(command Command) []byte {
		data, err := command.Encode()
		require.NoError(t, err)
		return data
	}
	order := encodeCommand(Command{Requests: []Request{{Change: Change{PlaceOrder: &OrderRequest{Power: 1}}}}})
	for expected, data := range map[string][]byte{
		`unknown field "Watts"`:      bytes.Replace(order, []byte("Power"), []byte("Watts"), 1),
		`unknown field "SplitOrder"`: bytes.Replace(order, []byte("PlaceOrder"), []byte("SplitOrder"), 1),
		"unknown field 2047":         append(encodeCommand(Command{}), 0xf8, 0x7f, 1),
		"unknown command kind":       encodeCommand(Command{Kind: KindCount}),
		"supports at most":           encodeCommand(Command{ClusterVersion: SupportedVersion + 1}),
		"format version is 3":        {3},
	} {
		_, err := DecodeCommand(data)
		require.ErrorContains(t, err, expected)
	}
}

func TestSnapshotIsRefusedOnlyIfItUsesAnUnknownField(t *testing.T) {
	type newerRebalance struct{ Steps []struct{ Rate int } }
	type newerState struct{ Rebalance newerRebalance }
	readNewerSnapshot := func(state newerState) error {
		var buffer bytes.Buffer
		encoder := gob.NewEncoder(&buffer)
		for _, value := range []any{snapshotFormatVersion, state, statehash.ListUsedFields(state)} {
			require.NoError(t, encoder.Encode(value))
		}
		_, err := ReadSnapshot(&buffer)
		return err
	}
	require.NoError(t, readNewerSnapshot(newerState{}))
	err := readNewerSnapshot(newerState{newerRebalance{Steps: []struct{ Rate int }{{1}}}})
	require.ErrorContains(t, err, `unknown fields [".Rebalance.Steps" ".Rebalance.Steps.Rate"]`)
}

func TestInconsistentSnapshotIsRefused(t *testing.T) {
	for expected, corruptState := range map[string]func(*State){
		"confirmed total":   func(s *State) { s.Ledger.Confirmed++ },
		"enforced total":    func(s *State) { s.Ledger.Enforced++ },
		"regional totals":   func(s *State) { s.Ledger.RegionConfirmed[0]++ },
		"share capacity":    func(s *State) { s.Ledger.ShareCapacity++ },
		"active commitment": func(s *State) { s.Ledger.ActiveCommitment++ },
		"confirmed share":   func(s *State) { s.Ledger.Rows[1].Confirmed++ },
		"active base":       func(s *State) { s.Ledger.Rows[1].ActiveBase++ },
		"region 1":          func(s *State) { s.Ledger.Rows[1].Region++ },
		"is counted":        func(s *State) { s.Ledger.Rows[1].Counted = true },
		"3 ledger rows":     func(s *State) { s.Ledger.Rows = append(s.Ledger.Rows, escrow.Row{}) },
		"1 distinct IDs":    func(s *State) { s.Sites[1].ID = s.Sites[0].ID },
		"0 regions":         func(s *State) { s.Regions = nil },
		"supports at most":  func(s *State) { s.ClusterVersion = SupportedVersion + 1 },
	} {
		state := NewState()
		state.Apply(1, 1, &Command{Requests: newFullCommand().Requests[:1]})
		corruptState(state)
		_, err := ReadSnapshot(bytes.NewReader(state.EncodeSnapshot()))
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkStateOf100000Sites(b *testing.B) {
	state := NewState()
	sites := make([]SiteDefinition, 100_000)
	for index := range sites {
		sites[index] = SiteDefinition{ID: fmt.Sprint("site-", index), Region: "r", Capacity: 600_000, RatedPower: 1}
	}
	state.Apply(1, 1, &Command{Requests: []Request{{Change: Change{Key: "add", AddSites: sites}}}})
	require.Len(b, state.Sites, len(sites))
	for name, run := range map[string]func(){
		"HashSample":     func() { new(statehash.Hasher[*State]).HashSample(state, 1) },
		"Hash":           func() { statehash.Hash(state) },
		"ListUsedFields": func() { statehash.ListUsedFields(state) },
		"EncodeSnapshot": func() { state.EncodeSnapshot() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
