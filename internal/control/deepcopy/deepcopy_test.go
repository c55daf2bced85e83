package deepcopy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type tree struct {
	Time     time.Time
	Children []tree
	ByName   map[string][]int
	Pair     [2]*int
	Empty    []int
	cache    []int
}

func newTree() *tree {
	child := tree{Time: time.Unix(5, 0), ByName: map[string][]int{"a": {1}}, Pair: [2]*int{nil, new(2)}}
	return &tree{Children: []tree{child}}
}

func TestCopySharesNoMemoryAndDropsUnexportedFields(t *testing.T) {
	original := newTree()
	original.cache = []int{1}
	copied := Copy(original)
	child := &original.Children[0]
	child.Time, child.ByName["a"][0], child.ByName["b"], *child.Pair[1] = time.Time{}, 7, nil, 7
	require.Equal(t, newTree(), copied)
}
