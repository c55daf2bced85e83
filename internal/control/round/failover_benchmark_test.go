package round

import (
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
