package round

import (
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
)

// BenchmarkCriticalPath times the rounds for which an order waits, at benchmarkSiteCount sites without a ramp limit.
func BenchmarkCriticalPath(b *testing.B) {
	f := newBenchmarkFleet()
	f.setRampless(true)
	b.Run("reversal", func(b *testing.B) {
		f.timeOrders(b, func(count int) fleet.OrderRequest {
			return fleet.OrderRequest{Power: alternatePower(count, benchmarkRatedPower*6/10, -benchmarkRatedPower*6/10)}
		})
	})
	planFirstOrder := func(b *testing.B) {
		b.Helper()
		for b.Loop() {
			f.electLeader()
			f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: benchmarkRatedPower / 5}})
			f.Plan(f.getTime())
		}
	}
	b.Run("first_order", planFirstOrder)
	f.electLeader()
	f.advanceTime(time.Second)
	f.setCut(benchmarkSiteCount*3/10, true)
	f.advanceTime(7 * time.Second)
	b.Run("first_order_in_a_cut", planFirstOrder)
}

// BenchmarkRegionalOrders times the round for new orders of some of 100 regions, all of which have one.
func BenchmarkRegionalOrders(b *testing.B) {
	const regionCount = 100
	f := newFleetInRegions(benchmarkSiteCount, regionCount)
	f.setRampless(true)
	for _, orderCount := range []int{regionCount, 1} {
		b.Run(fmt.Sprint(orderCount), func(b *testing.B) {
			stepCount := 0
			f.timeOrders(b, func(int) fleet.OrderRequest {
				stepCount++
				order := fleet.OrderRequest{Power: benchmarkRatedPower / regionCount / alternatePower(stepCount, 5, -5)}
				for region := 1; region < orderCount; region++ {
					regional := order
					regional.Region = fmt.Sprint("region-", region)
					f.submitChange(fleet.Change{PlaceOrder: &regional})
				}
				order.Region = "region-0"
				return order
			})
		})
	}
	b.Run("scan", func(b *testing.B) {
		view := f.GetView(f.getTime())
		for b.Loop() {
			f.leader.dispatch.changed.addRange(0, defaultScanLimits.SiteCount)
			f.leader.planDispatch(view)
		}
	})
}
