package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const orderSpacing = 50 * time.Millisecond

// newStaggeredOrderFleet returns a fleet with groupCount groups of four sites. Each has two orders, which start
// orderSpacing apart from 31 s ahead.
func newStaggeredOrderFleet(groupCount int) *testFleet {
	f := &testFleet{Engine: NewEngine(contact.NewExchange(1, 1)), now: units.Instant(time.Hour), skipsSales: true}
	f.electLeader()
	definitions := make([]fleet.SiteDefinition, 4*groupCount)
	for site := range definitions {
		definitions[site] = fleet.SiteDefinition{
			ID: fmt.Sprint(site), Region: fmt.Sprint("region-", site%5), Group: fmt.Sprint(site % groupCount),
			Capacity: testCapacity, RatedPower: testRatedPower,
		}
	}
	f.submitChange(fleet.Change{AddSites: definitions})
	f.advanceTime(testStep)
	f.sites = make([]idealSite, len(definitions))
	f.advanceTime(3 * time.Second)
	firstStart := fleet.UnixMilli(f.getTime().Wall.Add(fleet.TargetHorizon + time.Second).UnixMilli())
	for index := range 2*groupCount - 10 {
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
			Region: f.State.Groups[index%groupCount].Path, Power: units.Watts(100_000 + 100*index),
			Start: firstStart.Add(time.Duration(index) * orderSpacing), Duration: time.Hour,
		}})
	}
	f.advanceTime(testStep)
	return f
}

// requireSavedPower requires that the saved timetables give each target of the first intervalCount intervals.
func (f *testFleet) requireSavedPower(t require.TestingT, intervalCount int) {
	intervals := f.State.ProjectTargets(&fleet.Command{Time: fleet.UnixMilli(f.getTime().Wall.UnixMilli())})
	require.GreaterOrEqual(t, len(intervals), intervalCount)
	for _, interval := range intervals[:intervalCount] {
		for _, target := range interval.Targets {
			var power, ratedPower units.Watts
			for site := range f.State.ListScopeSites(target.Region) {
				power, ratedPower = power+f.State.Sites[site].GetSetpoint(interval.Start), ratedPower+testRatedPower
			}
			tolerance := float64(dispatch.ComputeTolerance(target.Power, ratedPower))
			require.InDelta(t, int(target.Power), int(power), tolerance, "%+v at %d", target, interval.Start)
		}
	}
}

func TestRoundsDivideManyIntervalsInBoundedSteps(t *testing.T) {
	const groupCount, maxVisitCount = 100, 50_000
	f := newStaggeredOrderFleet(groupCount)
	f.advanceTime(11 * time.Second)
	f.requireSavedPower(t, 2*groupCount-10)

	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 20 * units.Megawatt}})
	for range 2 * time.Second / testStep {
		f.advanceTime(testStep)
		require.Less(t, f.leader.dispatch.visitCount-f.leader.dispatch.projection.countVisits(), maxVisitCount)
	}
	require.Len(t, f.leader.dispatch.intervals, 2*groupCount-9)
	f.advanceTime(18 * time.Second)
	for range 6 { // Later, too few sites are left for the order of the fleet.
		f.requireSavedPower(t, min(lease.MaxChangeCount/2, len(f.leader.dispatch.intervals)))
		f.advanceTime(500 * time.Millisecond)
	}
}

func TestCancelledOrderLeavesTheTimetablesAmongManyIntervals(t *testing.T) {
	f := newStaggeredOrderFleet(40)
	f.t = t
	f.advanceTime(6 * time.Second)
	f.assertOutcome(fleet.Change{CancelOrder: 40}, "")
	f.advanceTime(testStep)
	f.requireSavedPower(t, 70)
	for site := range f.State.ListScopeSites(f.State.Orders.Find(40).Scope) {
		require.Empty(t, f.State.Sites[site].Changes)
	}
}

func TestStopPrecedesALongRoundButStopsStarveNone(t *testing.T) {
	f := newStaggeredOrderFleet(40)
	f.advanceTime(6 * time.Second)
	f.leader.nextCorrectionAt = 0
	for step := range 2 * stopCommitTime / testStep {
		previous := f.leader.dispatch.intervals[0].Start
		key := f.submitChange(
			fleet.Change{Stop: &fleet.StopRequest{Scope: scopetree.Scope{SiteID: fmt.Sprint(int(step))}}},
		)
		f.advanceTime(testStep)
		require.Nil(t, f.State.Results.Find(key).Refusal)
		if f.leader.dispatch.intervals[0].Start != previous {
			require.GreaterOrEqual(t, step*testStep, stopCommitTime, "time until the next round")
			return
		}
	}
	t.Fatal("no dispatch round ran beside continual stops")
}

// BenchmarkStaggeredOrders times 4 s of 2,000 sites after a fleet order, among 990 orders of 500 groups.
func BenchmarkStaggeredOrders(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		f := newStaggeredOrderFleet(500)
		f.advanceTime(27 * time.Second)
		f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 100 * units.Megawatt}})
		b.StartTimer()
		var longest time.Duration
		for range 4 * time.Second / testStep {
			start := time.Now()
			f.advanceTime(testStep)
			longest = max(longest, time.Since(start))
		}
		b.ReportMetric(float64(longest.Milliseconds()), "longest-round-ms")
	}
}

// BenchmarkStaggeredOrdersBesideAwards times the projection of those orders beside 50 awards and an order of the fleet.
func BenchmarkStaggeredOrdersBesideAwards(b *testing.B) {
	f := newStaggeredOrderFleet(500)
	now := fleet.UnixMilli(f.getTime().Wall.UnixMilli())
	for index := range 50 {
		f.State.Awards.Open = append(f.State.Awards.Open, fleet.Award{
			ID: fleet.AwardID(index + 1), Scope: f.State.Groups[index].Scope, Duration: time.Minute,
			Intervals: []fleet.AwardInterval{{Start: now, End: now.Add(time.Hour), Up: 20_000, Down: 20_000}},
		})
	}
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 100 * units.Megawatt}})
	f.now = f.now.Add(20 * time.Second)
	f.advanceTime(10 * testStep)
	for b.Loop() {
		f.leader.newClaimFilter().projectRequests(f.State, newCommand(fleet.KindDispatch, f.GetView(f.getTime())))
	}
}
