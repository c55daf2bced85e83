package statehash_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/statehash"
)

// countedValue records that it was hashed.
type countedValue struct{ visitCount *int }

func (v countedValue) MarshalBinary() ([]byte, error) {
	*v.visitCount++
	return nil, nil
}

func TestNestedSlicesShareTheBudgetOfASample(t *testing.T) {
	visitCount := 0
	day := slices.Repeat([]countedValue{{&visitCount}}, 24)
	groups := slices.Repeat([][][]countedValue{slices.Repeat([][]countedValue{day}, 100)}, 256)
	new(statehash.Hasher[[][][]countedValue]).HashBoundedSample(groups, 1)
	require.Less(t, visitCount, 40_000)
}

func TestBoundedSamplesReachEveryNestedElement(t *testing.T) {
	unchanged := slices.Repeat([][]int{make([]int, 200)}, statehash.WindowLength)
	var hasher statehash.Hasher[[][]int]
	for _, index := range []int{0, 100, 199} {
		changed, isDetected := slices.Clone(unchanged), false
		changed[7] = make([]int, 200)
		changed[7][index] = 1
		for seed := uint64(0); seed < 100 && !isDetected; seed++ {
			isDetected = hasher.HashBoundedSample(changed, seed) != hasher.HashBoundedSample(unchanged, seed)
		}
		require.True(t, isDetected, "element %d", index)
	}
}
