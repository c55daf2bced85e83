package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
)

// BenchmarkOrderBesideGroups times a step of a fleet of 20,000 sites.
func BenchmarkOrderBesideGroups(b *testing.B) {
	const siteCount = 20_000
	for _, test := range []struct{ groupCount, tradeCount int }{{0, 0}, {10_000, 0}, {2_000, 200}} {
		b.Run(fmt.Sprintf("groups=%d/trades=%d", test.groupCount, test.tradeCount), func(b *testing.B) {
			f := newLargeFleet(siteCount)
			if test.groupCount > 0 {
				updates := make([]fleet.GroupUpdate, siteCount)
				for site := range updates {
					updates[site] = fleet.GroupUpdate{Site: fmt.Sprint(site), Group: fmt.Sprint(site % test.groupCount)}
				}
				f.submitChange(fleet.Change{SetGroups: updates})
			}
			f.advanceTime(10 * time.Second)
			require.Len(b, f.State.Groups, test.groupCount)
			require.False(b, f.State.Sites[siteCount-1].IsChangingGroup())
			for _, group := range f.State.Groups[:test.tradeCount] {
				f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: group.Path, Power: testRatedPower}})
			}
			f.advanceTime(time.Second)
			f.timeSteps(b, fleet.OrderRequest{Power: siteCount * testRatedPower})
		})
	}
}
