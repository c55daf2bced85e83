package parallel

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestMapPartsKeepsTheOrder(t *testing.T) {
	for _, count := range []int{1, partSize, partSize + 1, 5*partSize - 1} {
		items := rand.Perm(count)
		require.Equal(t, items, slices.Concat(MapParts(items, slices.Clone)...))
	}
}

func TestSumsCountEveryItemOnce(t *testing.T) {
	const count = 3*partSize + 7
	sums := Sums[int, int, int]{
		Items:   rand.Perm(count),
		AddItem: func(sum *int, item, key int) { *sum += item * key },
		AddSum:  func(sum, other *int) { *sum += *other },
	}
	sums.PrepareSums([]int{1, 2, 2})
	sums.PrepareSums([]int{2, 3})
	keys := []int{0, 1, 2, 3, 4, 4, 4, 5, 5, 5}
	for index, sum := range MapItems(keys, sums.GetSum) {
		require.Equal(t, keys[index]*count*(count-1)/2, sum)
	}
}

func TestSortByTimeAgreesWithTheSerialSort(t *testing.T) {
	for _, distinctCount := range []int64{1, 3, 1 << 40} {
		times := make([]units.Instant, 3*maxSerialSortCount)
		for index := range times {
			times[index] = units.Instant(rand.Int64N(distinctCount))
		}
		expected := slices.SortedFunc(slices.Values(times), cmp.Compare)
		SortByTime(times, func(t units.Instant) units.Instant { return t })
		require.True(t, slices.Equal(expected, times), "%d distinct times", distinctCount)
	}
}
