package round

import (
	"fmt"
	"math"
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// BenchmarkDivideFleetLimit times one division of a limit on the fleet, a third above a running order.
func BenchmarkDivideFleetLimit(b *testing.B) {
	f := newBenchmarkFleet()
	f.setRampless(true)
	order := benchmarkSiteCount * testRatedPower / 4
	limit := newLimit(order*4/3, order*4/3)
	limit.SetLimit.Scope.Path = ""
	for _, change := range []fleet.Change{limit, newFleetOrder(order)} {
		f.submitChange(change)
		f.advanceTime(150 * testStep)
	}
	var longest time.Duration
	state := &f.leader.limits
	planRound := func() {
		view, start := f.GetView(f.getTime()), time.Now()
		f.leader.planLimits(view, newCommand(fleet.KindLease, view))
		longest = max(longest, time.Since(start))
	}
	for b.Loop() {
		state.background.hasEnded(math.MaxInt64)
		state.background.grants, state.groups[0].dueAt = nil, 0
		for planRound(); state.background.isDescribing; {
			planRound()
		}
		state.background.hasEnded(math.MaxInt64)
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-round-ms")
}

// BenchmarkApplySiteLimits times the entries that give each of 4,000 sites a limit of its own.
func BenchmarkApplySiteLimits(b *testing.B) {
	const siteCount = 4000
	for b.Loop() {
		b.StopTimer()
		f := newLargeFleet(siteCount)
		b.StartTimer()
		for site := range units.SiteIndex(siteCount) {
			change := newLimit(testRatedPower/2, testRatedPower/2)
			change.Key, change.SetLimit.Name = fmt.Sprint("limit-", site), fmt.Sprint("limit-", site)
			change.SetLimit.Scope = scopetree.Scope{SiteID: f.State.Sites[site].ID}
			command := newCommand(fleet.KindOperator, f.GetView(f.getTime()))
			command.Requests = []fleet.Request{{Change: change}}
			f.index++
			f.State.Apply(f.index, f.term, command)
		}
	}
}
