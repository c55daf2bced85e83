package round

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestPrefetchingListsEachMemberOnceInOrder(t *testing.T) {
	f := newTestFleet(t)
	members := []units.SiteIndex{0, 1, 2, 7, 8, 20, 21, 30, 31, 39}
	for count := range len(members) + 1 {
		var sites siteSet
		sites.addAll(members[:count])
		sites.add(units.SiteIndex(len(f.sites)))
		actual := slices.AppendSeq([]units.SiteIndex{}, f.leader.listPrefetched(f.GetView(f.getTime()), sites))
		require.Equal(t, members[:count], actual)
	}
}

// BenchmarkScatteredStatuses times the rounds that follow the statuses of one scanInterval.
func BenchmarkScatteredStatuses(b *testing.B) {
	const statusCount = benchmarkSiteCount / 200
	f := newBenchmarkFleet()
	view := f.GetView(f.getTime())
	for b.Loop() {
		for range statusCount {
			f.leader.markChanged(units.SiteIndex(rand.IntN(benchmarkSiteCount)))
		}
		f.leader.planDispatch(view)
		f.leader.planLeases(view)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*statusCount), "ns/status")
}
