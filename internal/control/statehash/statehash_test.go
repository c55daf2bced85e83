package statehash_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/statehash"
)

type row struct {
	Granted, Confirmed int64
	Weight             float64
	IsCounted          bool
}

type state struct {
	Name    string
	Data    []byte
	Rows    []row
	ByName  map[string]uint8
	Limit   *int
	SavedAt time.Time
	Hours   [2]int
	cache   int
}

func TestEveryDifferenceChangesTheHash(t *testing.T) {
	states := map[uint64]state{}
	for _, value := range []state{
		{}, {Name: "a"}, {Name: "b"}, {Data: []byte("a")}, {Data: []byte("b")}, {Limit: new(0)}, {Limit: new(1)},
		{Rows: []row{{}}}, {Rows: []row{{Granted: 1}}}, {Rows: []row{{Confirmed: 1}}}, {Rows: []row{{Weight: 1}}},
		{Rows: []row{{IsCounted: true}}}, {Rows: []row{{Granted: 1}, {}}}, {Rows: []row{{}, {Granted: 1}}},
		{ByName: map[string]uint8{"a": 0}}, {ByName: map[string]uint8{"a": 1, "b": 2}},
		{ByName: map[string]uint8{"a": 2, "b": 1}}, {SavedAt: time.Unix(1, 0)}, {SavedAt: time.Unix(2, 0)},
		{Hours: [2]int{0, 1}}, {Hours: [2]int{1, 0}},
	} {
		hash := statehash.Hash(value)
		require.NotContains(t, states, hash, "%+v", value)
		states[hash] = value
	}
}

func TestHashIgnoresWhatASnapshotOmits(t *testing.T) {
	type olderState struct{ Rows []struct{ Granted int64 } }
	older := olderState{Rows: []struct{ Granted int64 }{{0}, {7}}}
	newer := state{Data: []byte{}, Rows: []row{{Weight: math.Copysign(0, -1)}, {Granted: 7}}, cache: 1}
	require.Equal(t, statehash.Hash(older), statehash.Hash(newer))
	require.Equal(t, []string{".Rows", ".Rows.Granted"}, statehash.ListUsedFields(&newer))
}

func TestSamplesReachEveryWindow(t *testing.T) {
	const rowCount, seedCount = 3*statehash.WindowLength + 1, 100
	unchanged := state{Rows: make([]row, rowCount)}
	var hasher statehash.Hasher[state]
	for _, index := range []int{0, statehash.WindowLength - 1, statehash.WindowLength, rowCount - 1} {
		changed := state{Rows: make([]row, rowCount)}
		changed.Rows[index].Granted = 1
		detectedCount := 0
		for seed := range uint64(seedCount) {
			if hasher.HashSample(changed, seed) != hasher.HashSample(unchanged, seed) {
				detectedCount++
			}
		}
		require.InDelta(t, seedCount/4, detectedCount, 15, "row %d", index)
	}
}
