package dst

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	stallSiteCount = 280
	// stallOrderInterval exceeds the longest stall, so each order settles before the next.
	stallOrderInterval = 1300 * time.Millisecond
)

var stallOrderCount = flag.Int("stall-orders", 0, "number of orders for each row of TestGatewayStallSweep")

// runWithGateways runs script on a fleet behind maxScriptedGatewayCount gateways, which is large enough for pools.
func runWithGateways(t *testing.T, seed uint64, script func(*stepRun)) {
	t.Helper()
	profile := Profile{MaxChargeTime: 2 * time.Hour, AddedSiteCount: stallSiteCount}
	_, err := runScript(profile, seed, nil, func(s *simulation) {
		for _, v := range s.voters {
			v.latency = 5 * time.Millisecond
		}
		for index := range maxScriptedGatewayCount {
			s.addGateway(maxHostCount - 1 - index)
		}
		r := &stepRun{deliveryRun: &deliveryRun{simulation: s}}
		s.regionCount = 1
		s.addSites(stallSiteCount)
		for _, h := range s.sites {
			h.latency = sweepLatency
			h.setChargePercent(60)
			r.ratedPower += h.definition.RatedPower
		}
		s.runFor(30 * time.Second) // The sites move to the gateways.
		script(r)
	})
	require.NoError(t, err, "seed %d", seed)
}

func (r *stepRun) stallGateway(index int, duration time.Duration) {
	if n := r.gateways[index].node; n.isRunning() {
		n.isPaused = true
		r.scheduleAfter(nil, duration, n.resumeEvents)
	}
}

// repeatStalls stalls one of count gateways, from the index first on, for 0.2 to 1 s, with gaps of up to maxGap.
func (r *stepRun) repeatStalls(first, count int, maxGap time.Duration) {
	duration := 200*time.Millisecond + time.Duration(r.random.Int64N(int64(800*time.Millisecond)))
	r.stallGateway(first+r.random.IntN(count), duration)
	gap := time.Duration(r.random.Int64N(int64(maxGap)))
	r.scheduleAfter(nil, duration+gap, func() { r.repeatStalls(first, count, maxGap) })
}

// settleOrder places an order, and returns the time after which the power stays within its tolerance.
func (r *stepRun) settleOrder(power units.Watts) (settling time.Duration) {
	r.setOrder(power)
	for elapsed := time.Duration(0); elapsed < stallOrderInterval; elapsed += deliverySampleInterval {
		if (power - r.sumPower()).Abs() > max(power.Abs()/100, r.ratedPower/2000) {
			settling = elapsed + deliverySampleInterval
		}
		r.runFor(deliverySampleInterval)
	}
	return settling
}

// settleOrders returns the sorted settling times of count random orders.
func (r *stepRun) settleOrders(count int) (settlings []time.Duration) {
	for range count {
		settlings = append(settlings, r.settleOrder(r.drawStepPower()))
	}
	slices.Sort(settlings)
	return settlings
}

// An order without a stall takes 90 ms. The gateway stalls before the order, before its step, and before its answers.
func TestOrderDoesNotWaitForAStalledGateway(t *testing.T) {
	const ms, leadTime = time.Millisecond, 200 * time.Millisecond
	runWithGateways(t, 0, func(r *stepRun) {
		for index, delay := range []time.Duration{-leadTime, -100 * ms, 0, 20 * ms, 40 * ms, 80 * ms} {
			r.scheduleAfter(nil, leadTime+delay, func() { r.stallGateway(index, 950*ms) })
			r.runFor(leadTime)
			power := r.ratedPower / units.Watts([]int{4, -20}[index%2])
			require.Less(t, r.settleOrder(power), 350*ms, "stall %v after the order", delay)
			r.runFor(2 * time.Second)
		}
	})
}

// stallAfterNextStep stalls a gateway once it has sent the step of the newest request, and before it has confirmed that.
func (r *stepRun) stallAfterNextStep(index int, duration time.Duration) {
	result := r.requests[len(r.requests)-1].result
	if result == nil || r.gateways[index].node.gateway.view.Version.Before(result.Version) {
		r.scheduleAfter(nil, urgentFlushDelay/10, func() { r.stallAfterNextStep(index, duration) })
		return
	}
	r.scheduleAfter(nil, urgentFlushDelay/10, func() { r.stallGateway(index, duration) })
}

// A large step is itself a load, so it can make several gateways late after they have sent it. They resume in turn.
func TestGatewaysThatAreLateAfterAStepOvershootByThePartOfAtMostOne(t *testing.T) {
	runWithGateways(t, 0, func(r *stepRun) {
		for _, lateCount := range []int{2, 8} {
			r.settleOrder(0)
			r.runFor(stallOrderInterval)
			power := r.ratedPower / 4
			r.setOrder(power)
			for index := range lateCount {
				r.stallAfterNextStep(index, time.Duration(550-40*index)*time.Millisecond)
			}
			limit := power * 3 / 2 / maxScriptedGatewayCount
			require.Less(t, r.measureOvershoot(), limit, "overshoot with %d late gateways", lateCount)
		}
	})
}

// TestGatewayStallSweep prints the figures of journal/slow-gateways.md.
func TestGatewayStallSweep(t *testing.T) {
	if *stallOrderCount == 0 {
		t.Skip("set -stall-orders to measure")
	}
	stallEach := func(count int, maxGap time.Duration) func(*stepRun) {
		return func(r *stepRun) {
			for index := range count {
				r.repeatStalls(index, 1, maxGap)
			}
		}
	}
	for name, startStalls := range map[string]func(*stepRun){
		"none": func(*stepRun) {}, "two": stallEach(2, 3*time.Second), "all": stallEach(10, 10*time.Second),
		"rare": func(r *stepRun) { r.repeatStalls(0, maxScriptedGatewayCount, 8*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithGateways(t, 1, func(r *stepRun) {
				startStalls(r)
				settlings := r.settleOrders(*stallOrderCount)
				getPercentile := func(percent int) time.Duration { return settlings[(len(settlings)-1)*percent/100] }
				promptCount, _ := slices.BinarySearch(settlings, 500*time.Millisecond+1)
				t.Logf("%-5s p50 %v, p90 %v, p99 %v, maximum %v, %d above 500 ms", name, getPercentile(50),
					getPercentile(90), getPercentile(99), getPercentile(100), len(settlings)-promptCount)
			})
		})
	}
}
