package statehash_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/statehash"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// countedValue records that it was hashed.
type countedValue struct{ visitCount *int }

func (v countedValue) MarshalBinary() ([]byte, error) {
	*v.visitCount++
	return nil, nil
}

func TestKnownIssueSampleReadsAllOfNestedSlices(t *testing.T) {
	visitCount := 0
	day := slices.Repeat([]countedValue{{&visitCount}}, 24)
	groups := slices.Repeat([][][]countedValue{slices.Repeat([][]countedValue{day}, 100)}, 256)
	new(statehash.Hasher[[][][]countedValue]).HashSample(groups, 1)
	expectedfailure.Run(t, "is not less than", func(t require.TestingT) { require.Less(t, visitCount, 40_000) })
}
