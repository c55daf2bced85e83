package load

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/scenario"
)

// Generate sends the load of plan for plan.Duration from start, then waits for the outstanding replies.
// The loop is open: no request waits for another, so the client's timeout bounds the number in flight.
func Generate(ctx context.Context, operator *Operator, plan *scenario.Setup, start units.Instant) {
	var group sync.WaitGroup
	group.Go(func() {
		orders, random := plan.Load.Orders, plan.NewRandom("orders")
		for scheduledAt := range waitForArrivals(ctx, random, orders.PerSecond, start, plan.Duration) {
			order := history.Order{Power: scenario.ConvertMW(orders.PowerMW.Draw(random))}
			group.Go(func() { operator.PlaceOrder(ctx, scheduledAt, order) })
		}
	})
	group.Go(func() {
		changes, random := plan.Load.ReserveChanges, plan.NewRandom("reserve changes")
		drawSite := newSiteSampler(plan, changes.Zipf, random)
		for scheduledAt := range waitForArrivals(ctx, random, changes.PerSecond, start, plan.Duration) {
			site := drawSite()
			reserves := []client.ClientReserve{
				{SiteID: site.ID, Reserve: site.ScaleCapacity(changes.Percent.Draw(random))},
			}
			group.Go(func() { operator.SetClientReserves(ctx, scheduledAt, reserves) })
		}
	})
	group.Go(func() {
		reads, random := plan.Load.Reads, plan.NewRandom("reads")
		drawSite, readCount := newSiteSampler(plan, reads.Zipf, random), 0
		for scheduledAt := range waitForArrivals(ctx, random, reads.PerSecond, start, plan.Duration) {
			reader := operator.selectReader(readCount)
			readCount++
			siteID := drawSite().ID
			switch random.IntN(3) {
			case 0:
				group.Go(func() { reader.ReadSite(ctx, scheduledAt, siteID) })
			case 1:
				group.Go(func() { reader.ReadHistory(ctx, scheduledAt, siteID) })
			default:
				group.Go(func() { reader.ReadFleet(ctx, scheduledAt, false) })
			}
		}
	})
	group.Wait()
}

// waitForArrivals yields each instant of a Poisson process when it is due. A late wake-up does not shift later
// arrivals.
func waitForArrivals(
	ctx context.Context,
	random *rand.Rand,
	perSecond float64,
	start units.Instant,
	duration time.Duration,
) iter.Seq[units.Instant] {
	return func(yield func(units.Instant) bool) {
		drawGap := func() float64 { return random.ExpFloat64() / perSecond }
		for seconds := drawGap(); perSecond > 0 && seconds < duration.Seconds(); seconds += drawGap() {
			arrival := start.Add(time.Duration(seconds * float64(time.Second)))
			if !SleepUntil(ctx, arrival) || !yield(arrival) {
				return
			}
		}
	}
}

// SleepUntil returns true when the host clock reaches deadline, or false if ctx ends first.
func SleepUntil(ctx context.Context, deadline units.Instant) bool {
	select {
	case <-time.After(deadline.Sub(clock.Now())):
		return true
	case <-ctx.Done():
		return false
	}
}

// newSiteSampler returns a function that draws the site of rank k with probability proportional to
// k^-exponent. Reads and changes share one ranking, so they contend for the same sites.
// rand.Zipf is not usable here because it requires an exponent above 1.
func newSiteSampler(plan *scenario.Setup, exponent float64, random *rand.Rand) func() *scenario.Site {
	ranking := plan.NewRandom("site ranking").Perm(len(plan.Sites))
	cumulativeWeights := make([]float64, len(ranking))
	totalWeight := 0.0
	for rank := range ranking {
		totalWeight += math.Pow(float64(rank+1), -exponent)
		cumulativeWeights[rank] = totalWeight
	}
	return func() *scenario.Site {
		rank, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		return &plan.Sites[ranking[rank]]
	}
}
