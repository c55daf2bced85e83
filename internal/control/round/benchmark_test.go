package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// BenchmarkStagesOf100000Sites times each pass over the fleet that an order may have to wait for.
func BenchmarkStagesOf100000Sites(b *testing.B) {
	const siteCount, batchSize = 100_000, 10_000
	f := &testFleet{Engine: NewEngine(contact.NewExchange(1, 1)), now: units.Instant(time.Hour)}
	f.electLeader()
	for first := 0; first < siteCount; first += batchSize {
		definitions := make([]fleet.SiteDefinition, batchSize)
		for index := range definitions {
			definitions[index] = fleet.SiteDefinition{
				ID: fmt.Sprint(first + index), Region: fmt.Sprint("region-", first),
				Capacity: testCapacity, RatedPower: testRatedPower,
			}
		}
		f.submitChange(fleet.Change{AddSites: definitions})
	}
	f.advanceTime(testStep)
	f.sites = make([]idealSite, siteCount)
	f.advanceTime(time.Second)
	f.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(siteCount * testCapacity / 4)}})
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: siteCount * testRatedPower / 4}})
	f.advanceTime(5 * time.Second)

	view := f.GetView(f.getTime())
	planOrder := func() *fleet.Command {
		f.leader.dispatch.fanOutEnd = 0
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: siteCount * testRatedPower / 2}})
		return f.leader.planDispatch(view)
	}
	timeStage := func(name string, runStage func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				runStage()
			}
		})
	}
	timeStage("scan_dispatch", func() { f.leader.planDispatch(view) })
	timeStage("scan_leases", func() { f.leader.planLeases(view) })
	timeStage("scan_allocation", func() {
		f.leader.allocation.nextAt = 0
		f.leader.planAllocation(view)
	})
	timeStage("find_split", func() { view.FindSplit() })
	timeStage("plan_order", func() { planOrder() })
	order := planOrder()
	require.Len(b, order.Setpoints, siteCount)
	entry, err := order.Encode()
	require.NoError(b, err)
	b.Logf("an order's entry has %d bytes", len(entry))
	timeStage("encode_order", func() { _, _ = order.Encode() })
	timeStage("decode_order", func() { _, _ = fleet.DecodeCommand(entry) })
	timeStage("apply_order", func() {
		f.index++
		f.Apply(f.index, f.term, order, f.now)
	})
}
