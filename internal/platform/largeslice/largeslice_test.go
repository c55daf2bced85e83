package largeslice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtendKeepsTheValuesOfEveryStep(t *testing.T) {
	var expected, actual []int64
	for _, count := range []int{0, 1, 3, stepByteCount / 8, 1, stepByteCount / 3, stepByteCount} {
		length := len(expected)
		expected, actual = append(expected, make([]int64, count)...), Extend(actual, count)
		require.True(t, slices.Equal(expected, actual), "after %d more values", count)
		for index := length; index < len(actual); index++ {
			expected[index], actual[index] = int64(index+1), int64(index+1)
		}
	}
	require.Equal(t, []int64{1, 0}, Extend(actual[:1], 1), "spare capacity is cleared")
}
