package largeslice

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolReturnsZerosOfTheRequestedLength(t *testing.T) {
	var pool Pool[int]
	for _, count := range []int{3, 2, 3, 5} {
		values := pool.Take(count)
		require.Equal(t, make([]int, count), values)
		for index := range values {
			values[index] = 1
		}
		pool.Release(values)
	}
}
