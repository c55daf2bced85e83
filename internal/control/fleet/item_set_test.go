package fleet

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// A visit of each item of the later ranges would take hours.
func TestOverwriteSkipsTheItemsOfLaterRanges(t *testing.T) {
	var log ResultLog
	addResult := func(ranges ...ItemRange) {
		log.add(&Result{Key: fmt.Sprint(len(log.Results)), Writes: []Write{{Field: "prices", Items: ranges}}})
	}
	addResult(ItemRange{0, 4}, ItemRange{6, 9})
	addResult(ItemRange{1, 2}, ItemRange{3, 7})
	addResult(ItemRange{1, 8})
	for range 1000 {
		addResult(ItemRange{9, math.MaxUint32})
	}
	overwrite := log.FindOverwrite(log.Results[0])
	require.Equal(t, []any{7, 5, "2"}, []any{overwrite.ValueCount, overwrite.OverwrittenCount, overwrite.Key})
	for item, isCovered := range map[uint32]bool{0: false, 1: true, 7: true, 8: false} {
		require.Equal(t, isCovered, overwrite.CoversItem(item), "item %d", item)
	}
}
