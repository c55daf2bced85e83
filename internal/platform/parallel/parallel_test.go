package parallel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachItemIsInOnePart(t *testing.T) {
	const partSize = 8
	for _, itemCount := range []int{0, 1, partSize, partSize + 1, 1000} {
		for _, workerCount := range []int{0, 1, 4} {
			actual, expected := make([]int, itemCount), make([]int, itemCount)
			RunParts(itemCount, partSize, workerCount, func(first, end int) {
				for index := first; index < end; index++ {
					actual[index] += first + 1
				}
			})
			for index := range expected {
				expected[index] = index/partSize*partSize + 1
			}
			require.True(t, slices.Equal(expected, actual), "%d items, %d workers", itemCount, workerCount)
		}
	}
}
