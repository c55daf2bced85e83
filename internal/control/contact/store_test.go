package contact

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Most sites have several records in a batch, from different nodes and out of order.
func TestShardsStoreRecordsLikeOneGoroutine(t *testing.T) {
	const siteCount = 500
	var expected, actual Table
	random := rand.New(rand.NewPCG(1, 1))
	for step := range uint64(5) {
		records := make([]StatusRecord, 2*siteCount)
		for index := range records {
			status := wire.Status{Anchor: lease.Anchor{BootID: 1}, Mode: wire.ModeLeased}
			status.Sequence = 1 + 3*step + random.Uint64N(6)
			site, node := units.SiteIndex(random.IntN(siteCount)), units.NodeID(1+random.IntN(9)/7)
			records[index] = NewStatusRecord(site, node, &status, 1)
		}
		var changes [2][2][]units.SiteIndex
		for index, table := range []*Table{&expected, &actual} {
			table.storeInShards(records, 1+2*index)
			table.Grow(siteCount)
			changed, routine := table.TakeChangedSites()
			changes[index][0], changes[index][1] = slices.Sorted(
				slices.Values(changed),
			), slices.Sorted(
				slices.Values(routine),
			)
		}
		require.Equal(t, changes[0], changes[1])
		require.Equal(t, step > 0, len(changes[0][1]) > 0, "some changes are routine")
		require.Equal(t, expected.Records, actual.Records)
		require.Equal(t, expected.Revisions, actual.Revisions)
		require.Equal(t, expected.nodes, actual.nodes)
		require.Equal(t, expected.siteCounts, actual.siteCounts)
	}
}
