package timing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/timing"
	"zephra.example/zephra/internal/simulation/tracking"
)

const (
	leaderID, followerID, firstGatewayID, secondGatewayID = 1, 2, 4, 5
	orderInterval                                         = 2000
	stepWatts                                             = 1_000_000
)

func convertMS(milliseconds int) units.Instant {
	return units.Instant(time.Duration(milliseconds) * time.Millisecond)
}

// orderDelays holds the milliseconds that one order adds to those of a typical one.
type orderDelays struct{ lock, secondGateway, tail int }

// runBuilder writes the records of orders, each of which raises the power by stepWatts.
type runBuilder struct {
	timing.Run
	scope tracking.Scope
}

func newRunBuilder() *runBuilder {
	b := &runBuilder{Run: timing.Run{End: convertMS(1_000_000), ReplicaCount: 3}}
	for id := 1; id <= secondGatewayID; id++ {
		b.Processes = append(b.Processes, timing.NewProcess("center", &history.Trace{NodeID: id}))
	}
	return b
}

func (b *runBuilder) addOrder(delays orderDelays) *timing.Order {
	number := len(b.Orders) + 1
	start, index := number*orderInterval, uint64(10*number)
	addSpan := func(nodeID int, kind history.SpanKind, from, to int) {
		span := history.Span{
			Kind: kind, Start: convertMS(start + from), End: convertMS(start + to), Index: index, EntryKind: 1,
			EntryTime: int64(start),
		}
		b.Processes[nodeID-1].AddTrace(span.End, &history.Trace{Since: span.End, Spans: []history.Span{span}})
	}
	locked := 2 + delays.lock
	addSpan(leaderID, history.SpanAdmission, -40, locked-1) // An earlier order shares the entry.
	addSpan(leaderID, history.SpanAdmission, 1, locked)
	addSpan(leaderID, history.SpanPlan, locked+3, locked+8)
	addSpan(leaderID, history.SpanPropose, locked+8, locked+10)
	addSpan(leaderID, history.SpanSync, locked+10, locked+12)
	addSpan(followerID, history.SpanSync, locked+20, locked+24)
	for step, kind := range []history.SpanKind{
		history.SpanDecode, history.SpanApplyLock, history.SpanApply, history.SpanPublish,
	} {
		addSpan(leaderID, kind, locked+34+step, locked+35+step)
	}
	order := &timing.Order{SentAt: convertMS(start), Index: index}
	order.Moves.Allocate([]string{"sites"}, secondGatewayID)
	var settled int
	for position, fed := range []int{locked + 48, locked + 58 + delays.secondGateway} {
		nodeID := firstGatewayID + position
		addSpan(nodeID, history.SpanFeed, fed, fed+1)
		addSpan(nodeID, history.SpanFeed, fed+1, fed+3) // A large update has several parts.
		addSpan(nodeID, history.SpanSend, fed+2, fed+10)
		settled = fed + 60
		order.Moves.AddMove(convertMS(settled).Sub(0), stepWatts/2, 0, nodeID)
		power := units.Watts((number-1)*stepWatts + (position+1)*stepWatts/2)
		b.scope.Power = append(b.scope.Power, tracking.Step{Time: convertMS(start + settled), Power: power})
	}
	order.Settling = tracking.Settling{
		Scope: &b.scope, Target: units.Watts(number * stepWatts), Tolerance: stepWatts / 100, Start: convertMS(start),
		NextAt: convertMS(start + orderInterval), Duration: convertMS(settled + delays.tail).Sub(0),
	}
	b.Orders = append(b.Orders, order)
	return order
}

func (b *runBuilder) addTypicalOrders() {
	for range 9 {
		b.addOrder(orderDelays{})
	}
}

func TestRowsSeparateTheTypicalOrderFromTheSlowest(t *testing.T) {
	b := newRunBuilder()
	b.addTypicalOrders()
	b.addOrder(orderDelays{lock: 100})
	b.addOrder(orderDelays{lock: 900}).HasFault = true
	report := timing.Analyze(&b.Run)

	require.Equal(t, 10, report.OrderCount)
	actual := map[string][2]float64{}
	for _, row := range slices.Concat(report.Milestones, report.Durations) {
		actual[row.Name] = [2]float64{row.P50, *row.Slowest}
	}
	require.Subset(t, actual, map[string][2]float64{
		"at leader": {1, 1}, "has lock": {2, 102}, "plan starts": {5, 105}, "planned": {10, 110}, "proposed": {12, 112},
		"committed": {36, 136}, "applied": {39, 139}, "published": {40, 140},
		"gateways fed 50%": {50, 150}, "gateways fed last": {60, 160}, "nodes have sent last": {70, 170},
		"setpoints 50%": {112, 212}, "setpoints 99%": {124, 224}, "true power 50%": {110, 210},
		"true power 99%": {120, 220}, "settled": {120, 220},
		"leader's fsync": {2, 2}, "first follower's fsync": {4, 4}, "commit less that fsync": {20, 20},
		"gateway's update": {3, 3}, "node's sending": {7, 7},
	})
	require.True(t, report.SlowOrders[len(report.SlowOrders)-1].HasFault)
}

func TestCauseNamesTheLongPhase(t *testing.T) {
	for expected, delays := range map[string]orderDelays{
		"leader's lock": {lock: 600}, "feed": {secondGateway: 600}, "tail": {tail: 600},
	} {
		t.Run(expected, func(t *testing.T) {
			b := newRunBuilder()
			b.addTypicalOrders()
			b.addOrder(delays)
			report := timing.Analyze(&b.Run)
			require.Equal(t, map[string]int{expected: 1}, report.Causes)
			require.Equal(t, "node-5", report.SlowOrders[0].Last[0].Name)
			require.Contains(t, report.FormatSummary(), expected+" (1)")
		})
	}
}

func TestOrderThatRunsOnHasTheCauseOfTheMoreDelayedOne(t *testing.T) {
	for expected, delays := range map[string][2]orderDelays{
		"burst of orders": {{tail: 600}, {}},
		"leader's lock":   {{lock: 300, tail: 600}, {secondGateway: 200}},
		"feed":            {{lock: 200, tail: 600}, {secondGateway: 300}},
	} {
		t.Run(expected, func(t *testing.T) {
			b := newRunBuilder()
			b.addTypicalOrders()
			order := b.addOrder(delays[0])
			order.NextAt = order.Start + convertMS(50)
			b.addOrder(delays[1])
			require.Equal(t, map[string]int{expected: 1}, timing.Analyze(&b.Run).Causes)
		})
	}
}

func TestUsageCoversOnlyTheTimeUntilMostPowerHasMoved(t *testing.T) {
	b := newRunBuilder()
	start := b.addOrder(orderDelays{tail: 500}).Start
	process := timing.NewProcess("sites", &history.Trace{Process: "north-0"})
	// The power has moved after 120 ms, which is half of the second record.
	for index, usage := range []history.TraceUsage{
		{history.ProcessUser: 80_000, history.CoreUser: 80_000, history.CoreSteal: 80_000},
		{history.ProcessUser: 20_000, history.CoreUser: 20_000, history.CoreIdle: 140_000},
		{history.ProcessUser: 80_000, history.CoreUser: 160_000},
	} {
		process.AddTrace(start+convertMS(80*index+80), &history.Trace{Since: start + convertMS(80*index), Usage: usage})
	}
	b.Processes = append(b.Processes, process)
	expected := timing.Usage{Name: "site processes", User: 75, CoreUser: 37.5, CoreSteal: 33.3, CoreIdle: 29.2}
	require.Contains(t, timing.Analyze(&b.Run).Roles, expected)
}

func TestStallsOfOneMachineAreMerged(t *testing.T) {
	b := newRunBuilder()
	for name, bounds := range map[string][2]int{"a": {1000, 1500}, "b": {1100, 2000}, "c": {5000, 5200}, "d": {7000, 7050}} {
		trace := &history.Trace{Process: name, Since: convertMS(bounds[1]), Spans: []history.Span{
			{Kind: history.SpanStall, Start: convertMS(bounds[0]), End: convertMS(bounds[1])},
		}}
		process := timing.NewProcess("sites", trace)
		process.AddTrace(trace.Since, trace)
		b.Processes = append(b.Processes, process)
	}
	stalls := timing.Analyze(&b.Run).Stalls
	require.Len(t, stalls, 2)
	require.Equal(t, []any{1.1, 900.0, 2, "b"},
		[]any{stalls[0].StartS, stalls[0].DurationMS, stalls[0].ProcessCount, stalls[0].Usage.Name})
	require.Equal(t, "c", stalls[1].Usage.Name)
}

func TestLateRenewalsAreGroupedBySecond(t *testing.T) {
	run := timing.Run{LateRenewals: []timing.Gap{
		{Site: "c", Machine: "y", EndS: 31.5, DurationS: 11, StartNodeID: 4, EndNodeID: 4},
		{Site: "a", Machine: "x", EndS: 30.1, DurationS: 11, StartNodeID: 4, EndNodeID: 4},
		{Site: "b", Machine: "y", EndS: 30.9, DurationS: 13, StartNodeID: 4, EndNodeID: 5, HasReconnected: true},
	}}
	groups := timing.Analyze(&run).LateRenewals
	require.Len(t, groups, 2)
	require.Equal(t, timing.LateRenewal{
		EndS: 30, MaxGapS: 13, Count: 2, Site: "b", ReconnectedCount: 1, Machines: map[string]int{"x": 1, "y": 1},
		StartNodes: map[string]int{"node-4": 2}, EndNodes: map[string]int{"node-4": 1, "node-5": 1},
	}, groups[0])
}
