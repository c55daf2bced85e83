package round

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/hugepages"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	benchmarkSiteCount  = 250_000
	benchmarkRatedPower = benchmarkSiteCount * testRatedPower
)

func newBenchmarkFleet() *testFleet { return newLargeFleet(benchmarkSiteCount) }

// newLargeFleet returns siteCount leased sites in ten interleaved regions.
func newLargeFleet(siteCount int) *testFleet { return newFleetInRegions(siteCount, 10) }

func newFleetInRegions(siteCount, regionCount int) *testFleet {
	const batchSize = 10_000
	f := &testFleet{Engine: NewEngine(contact.NewExchange(1, 1)), now: units.Instant(time.Hour)}
	f.electLeader()
	for first := 0; first < siteCount; first += batchSize {
		definitions := make([]fleet.SiteDefinition, batchSize)
		for index := range definitions {
			definitions[index] = fleet.SiteDefinition{
				ID: fmt.Sprint(first + index), Region: fmt.Sprint("region-", index%regionCount),
				Capacity: testCapacity, RatedPower: testRatedPower,
			}
		}
		f.submitChange(fleet.Change{AddSites: definitions})
	}
	f.advanceTime(testStep)
	f.sites = make([]idealSite, siteCount)
	f.advanceTime(time.Second)
	return f
}

// BenchmarkRounds times the leader's rounds for benchmarkSiteCount sites.
func BenchmarkRounds(b *testing.B) {
	go hugepages.CollapseHeap(b.Context()) // As on the voters of a large fleet.
	f := newBenchmarkFleet()
	b.Run("idle_scan", func(b *testing.B) {
		view := f.GetView(f.getTime())
		f.leader.planDispatch(view)
		f.leader.planLeases(view)
		for b.Loop() {
			f.leader.planDispatch(view)
			f.leader.planLeases(view)
		}
	})
	b.Run("scan_after_all_statuses", func(b *testing.B) {
		view := f.GetView(f.getTime())
		for b.Loop() {
			f.leader.dispatch.changed.addRange(0, benchmarkSiteCount)
			f.leader.leases.changed.addRange(0, benchmarkSiteCount)
			f.leader.planDispatch(view)
			f.leader.planLeases(view)
		}
	})
	b.Run("admission", func(b *testing.B) {
		request, start := &fleet.ScheduleRequest{Reference: "day"}, fleet.UnixMilli(f.getTime().Wall.UnixMilli())
		for index := range units.Watts(96) {
			start = start.Add(15 * time.Minute)
			request.Intervals = append(request.Intervals, fleet.ScheduleInterval{
				Start: start,
				End:   start.Add(15 * time.Minute),
				Power: (index%3 - 1) * benchmarkSiteCount * testRatedPower / 10,
			})
		}
		for b.Loop() {
			require.Nil(b, AdmitSchedule(func(read func(*View)) { read(f.GetView(f.getTime())) }, request).Refusal)
		}
	})
	b.Run("regional_order", func(b *testing.B) { f.timeSteps(b, fleet.OrderRequest{Region: "region-0"}) })
	f.submitChange(fleet.Change{CancelOrder: f.State.Orders.LastID})
	f.advanceTime(time.Second)
	b.Run("order", func(b *testing.B) { f.timeSteps(b, fleet.OrderRequest{}) })
	f.setRampless(true)
	b.Run(
		"pooled_small_order",
		func(b *testing.B) { f.timeSteps(b, fleet.OrderRequest{Power: benchmarkRatedPower / 10}) },
	)
	b.Run("pooled_order", func(b *testing.B) { f.timeSteps(b, fleet.OrderRequest{}) })
	f.setRampless(false)
	f.submitChange(newBlockSale("a", f.getTime().Wall.Add(time.Hour), time.Minute, testRatedPower))
	f.advanceTime(time.Second)
	b.Run("scan_beside_a_sale", func(b *testing.B) {
		view := f.GetView(f.getTime())
		for b.Loop() {
			f.leader.dispatch.unsold = nil // As in the first round of each second.
			f.leader.planDispatch(view)
		}
	})
	f.submitChange(fleet.Change{WithdrawSchedule: 1})
	f.setSitePlans(time.Hour)
	f.advanceTime(testStep)
	b.Run("order_with_plans", func(b *testing.B) { f.timeSteps(b, fleet.OrderRequest{}) })
	b.Run("order_with_plans_and_timetables", func(b *testing.B) {
		f.timeSteps(b, fleet.OrderRequest{Duration: 10 * time.Second})
	})
	f.setRampless(true)
	b.Run("pooled_order_with_plans", func(b *testing.B) { f.timeSteps(b, fleet.OrderRequest{}) })
}

// BenchmarkAvoidedGateways times a pooled order before and after two of ten gateways have stalled.
func BenchmarkAvoidedGateways(b *testing.B) {
	go hugepages.CollapseHeap(b.Context())
	f := newBenchmarkFleet()
	f.setRampless(true)
	g, request := newGatewayFleet(f), fleet.OrderRequest{Power: benchmarkRatedPower / 10}
	b.Run("none", func(b *testing.B) { f.timeSteps(b, request) })
	g.repeatStalls(firstGateway, firstGateway+1)
	require.Equal(b, 2, f.Contacts.CountAvoidedNodes())
	b.Run("two", func(b *testing.B) { f.timeSteps(b, request) })
}

func alternatePower(count int, even, odd units.Watts) units.Watts {
	return [2]units.Watts{even, odd}[count%2]
}

// timeSteps is timeOrders for orders that alternate between a half and a fifth of request.Power, or of the rated power.
func (f *testFleet) timeSteps(b *testing.B, request fleet.OrderRequest) {
	b.Helper()
	power := cmp.Or(request.Power, benchmarkRatedPower)
	if request.Region != "" {
		power /= 10
	}
	f.timeOrders(b, func(count int) fleet.OrderRequest {
		request.Power = alternatePower(count, power/2, power/5)
		return request
	})
}

// timeOrders reports the time of each stage of an order, and the size of its entry.
func (f *testFleet) timeOrders(b *testing.B, createOrder func(count int) fleet.OrderRequest) {
	b.Helper()
	view, sums := f.GetView(f.getTime()), map[string]float64{}
	timeStage := func(unit string, runStage func()) {
		start := time.Now()
		runStage()
		sums[unit] += time.Since(start).Seconds() * 1000
	}
	for b.Loop() {
		order := createOrder(f.changeCount)
		f.leader.dispatch.fanOut = fanOutLimit{}
		f.submitChange(fleet.Change{PlaceOrder: &order})
		var command *fleet.Command
		var entry []byte
		var err error
		timeStage("plan-ms", func() { command = f.leader.planDispatch(view) })
		timeStage("encode-ms", func() { entry, err = command.Encode() })
		require.NoError(b, err)
		timeStage("decode-ms", func() { command, err = fleet.DecodeCommand(entry) })
		require.NoError(b, err)
		f.index++
		timeStage("apply-ms", func() { f.Apply(f.index, f.term, command, f.now) })
		sums["entry-bytes"] += float64(len(entry))
		sums["setpoints"] += float64(len(command.Setpoints))
	}
	for unit, sum := range sums {
		b.ReportMetric(sum/float64(b.N), unit)
	}
}
