package dst

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// sweepLatency gives a mean delay of 40 ms each way.
	sweepLatency = 27 * time.Millisecond
	sweepDelay   = sweepLatency * 3 / 2
	// sweepWindow is the time after an order over which the instants of a fault are spread.
	sweepWindow   = 3 * time.Second
	stallDuration = 10 * time.Second
)

var sweepRunCount = flag.Int("sweep-runs", 0, "number of fault instants for each row of TestFaultSweep")

// stepRun is a fleet of equal latency whose target changes. Its affected sites hold 30% of its rated power.
type stepRun struct {
	*deliveryRun
	ratedPower units.Watts
	// isStalled suppresses new requests, so that the target stays the last saved one.
	isStalled bool
}

func (h *siteHost) setChargePercent(percent units.WattHours) {
	charge := h.definition.Capacity * percent / 100
	h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charge})
}

func startStepRun(s *simulation) *stepRun {
	r := &stepRun{deliveryRun: &deliveryRun{simulation: s}}
	s.addSites(maxSiteCount)
	for _, h := range s.sites {
		h.latency = sweepLatency
		h.setChargePercent(70)
		r.ratedPower += h.definition.RatedPower
	}
	var affectedPower units.Watts
	for _, h := range s.sites {
		if power := affectedPower + h.definition.RatedPower; power <= r.ratedPower*3/10 {
			r.affected, affectedPower = append(r.affected, h), power
		}
	}
	s.runFor(10 * time.Second)
	r.setOrder(r.ratedPower / 5)
	s.runFor(5*time.Second + s.drawDuration(5*time.Second))
	return r
}

// repeatRequest calls submit after each interval, except during a stall.
func (r *stepRun) repeatRequest(drawInterval func() time.Duration, submit func()) {
	r.scheduleAfter(nil, drawInterval(), func() {
		if !r.isStalled {
			submit()
		}
		r.repeatRequest(drawInterval, submit)
	})
}

func (r *stepRun) reverseOrder() { r.setOrder(-r.order) }

func (r *stepRun) startSignal() {
	var power units.Watts
	sendValue := func() {
		power += units.Watts(float64(r.ratedPower) * r.drawFloat(-0.005, 0.005))
		r.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: 30 * time.Second}})
	}
	r.repeatRequest(func() time.Duration { return 2 * time.Second }, sendValue)
	r.runFor(10 * time.Second)
	r.reverseOrder()
}

// startOrders places orders of any power, drawInterval apart. It returns right after one of them.
func (r *stepRun) startOrders(drawInterval func() time.Duration) {
	placeOrder := func() { r.setOrder(r.drawStepPower()) }
	r.repeatRequest(drawInterval, placeOrder)
	r.runFor(10 * time.Second)
	placeOrder()
}

func (r *stepRun) drawStepPower() units.Watts {
	return units.Watts(float64(r.ratedPower) * r.drawFloat(-0.25, 0.25))
}

func (r *stepRun) drawFrequentInterval() time.Duration {
	return time.Duration(r.random.ExpFloat64() * float64(time.Second/2))
}

func (r *stepRun) startFrequentOrders() { r.startOrders(r.drawFrequentInterval) }

// startSignalSteps is startFrequentOrders for signal values with the given timeout. It repeats a value after 500 ms
// without a newer one.
func (r *stepRun) startSignalSteps(timeout time.Duration) {
	var power units.Watts
	var sentCount int
	var sendValue func()
	sendValue = func() {
		if !r.isStalled {
			r.submitChange(fleet.Change{SetSignal: &fleet.SignalValue{Power: power, Timeout: timeout}})
		}
		sentCount++
		sequence := sentCount
		r.scheduleAfter(nil, 500*time.Millisecond, func() {
			if sentCount == sequence {
				sendValue()
			}
		})
	}
	sendStep := func() {
		power = r.drawStepPower()
		sendValue()
	}
	r.setOrder(0)
	r.repeatRequest(r.drawFrequentInterval, sendStep)
	r.runFor(10 * time.Second)
	sendStep()
}

// scheduleCut cuts the chosen directions after delay, at a point that messages from a node reach after nodeDelay.
func (r *stepRun) scheduleCut(delay, nodeDelay time.Duration, cutsUplink, cutsDownlink bool) {
	for _, h := range r.affected {
		for _, v := range r.voters {
			if cutsUplink {
				r.scheduleAfter(nil, delay+nodeDelay, func() { h.cutUntil[v.address] = r.now.Add(deliveryPeriod) })
			}
			if cutsDownlink {
				siteDelay := sweepDelay - nodeDelay
				r.scheduleAfter(nil, delay+siteDelay, func() { v.cutUntil[h.address] = r.now.Add(deliveryPeriod) })
			}
		}
	}
}

func (r *stepRun) scheduleStall(delay time.Duration) {
	r.scheduleAfter(nil, delay, func() {
		r.isStalled = true
		for _, v := range r.voters {
			v.node.isPaused = true
			r.scheduleAfter(nil, stallDuration, v.node.resumeEvents)
		}
		r.scheduleAfter(nil, stallDuration, func() { r.isStalled = false })
	})
}

// getSavedTarget returns the newest saved order plus the newest saved signal value.
func (r *stepRun) getSavedTarget() units.Watts {
	var order, signal units.Watts
	for _, request := range r.requests {
		switch change := &request.change; {
		case request.result == nil:
		case change.PlaceOrder != nil:
			order = change.PlaceOrder.Power
		case change.SetSignal != nil:
			signal = change.SetSignal.Power
		}
	}
	return order + signal
}

func (r *stepRun) sumPower() (power units.Watts) {
	for _, h := range r.sites {
		power += h.battery.ComputeState().Power
	}
	return power
}

// measureSettling returns the longest time from a saved change of target until the power stays on it, or on a
// successor, and the longest uninterrupted time off target.
func (r *stepRun) measureSettling(duration time.Duration) (maxSettling, maxMiss time.Duration) {
	previous, changedAt, metAt := r.getSavedTarget(), r.now, r.now
	for range duration / deliverySampleInterval {
		r.runFor(deliverySampleInterval)
		target := r.getSavedTarget()
		if target != previous && r.now.Sub(metAt) <= deliverySampleInterval {
			changedAt = r.now
		}
		if (target - r.sumPower()).Abs() <= max(target.Abs()/100, r.ratedPower/2000) {
			metAt = r.now
		} else {
			maxSettling, maxMiss = max(maxSettling, r.now.Sub(changedAt)), max(maxMiss, r.now.Sub(metAt))
		}
		previous = target
	}
	return maxSettling, maxMiss
}

// runSteps returns the result of measureSettling for a fault that prepare has scheduled.
func runSteps(t *testing.T, seed uint64, prepare func(*stepRun)) (maxSettling, maxMiss time.Duration) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
		s.regionCount = 1
		r := startStepRun(s)
		prepare(r)
		maxSettling, maxMiss = r.measureSettling(30 * time.Second)
	})
	require.NoError(t, err, "seed %d", seed)
	return maxSettling, maxMiss
}

func TestStallSoonAfterAnOrderKeepsIt(t *testing.T) {
	for seed, delay := range []time.Duration{350 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond} {
		_, maxMiss := runSteps(t, uint64(seed), func(r *stepRun) { r.reverseOrder(); r.scheduleStall(delay) })
		require.Less(t, maxMiss, 300*time.Millisecond, "stall after %v", delay)
	}
}

// The sites cannot tell this stall from a cut that has lost their acknowledgements, so they return to the earlier order.
func TestStallWithinARoundTripOfAnIsolatedStepLosesItOnlyUntilContactReturns(t *testing.T) {
	_, maxMiss := runSteps(t, 0, func(r *stepRun) {
		r.reverseOrder()
		r.scheduleStall(50 * time.Millisecond)
		before := r.sumPower()
		r.scheduleAfter(nil, stallDuration/2, func() {
			require.Equal(t, before, r.sumPower(), "power during the stall")
		})
	})
	require.Less(t, maxMiss, stallDuration+time.Second, "time off target")
}

func (r *stepRun) cutUnderFrequentOrders(delay time.Duration) {
	// Random intervals would sometimes leave too few orders before the cut for them to be frequent.
	r.startOrders(func() time.Duration { return 450 * time.Millisecond })
	r.scheduleCut(delay, sweepDelay/2, true, true)
}

// measureCutUnderFrequentOrders returns the longest time off target after a cut at delay after an order.
func measureCutUnderFrequentOrders(t *testing.T, seed uint64, delay time.Duration) time.Duration {
	_, maxMiss := runSteps(t, seed, func(r *stepRun) { r.cutUnderFrequentOrders(delay) })
	return maxMiss
}

func TestCutBetweenFrequentOrdersCausesNoLastingError(t *testing.T) {
	for seed := range uint64(8) {
		delay := 100*time.Millisecond + time.Duration(seed)*20*time.Millisecond
		require.Less(t, measureCutUnderFrequentOrders(t, seed, delay), 2*time.Second, "seed %d", seed)
	}
}

func TestStallUnderFrequentOrdersKeepsTheLastOneOnFastLinks(t *testing.T) {
	_, maxMiss := runSteps(t, 0, func(r *stepRun) {
		for _, h := range r.sites {
			h.latency = time.Millisecond
		}
		r.startOrders(func() time.Duration { return 450 * time.Millisecond })
		r.isStalled = true
		r.scheduleStall(300 * time.Millisecond)
	})
	require.Less(t, maxMiss, time.Second)
}

func TestStallUnderFrequentOrdersKeepsTheLastOne(t *testing.T) {
	for seed := range uint64(4) {
		_, maxMiss := runSteps(t, seed, func(r *stepRun) {
			r.startOrders(func() time.Duration { return 330 * time.Millisecond })
			r.isStalled = true
			r.scheduleStall(time.Duration(60+80*seed) * time.Millisecond)
		})
		require.Less(t, maxMiss, time.Second, "seed %d", seed)
	}
}

func TestKilledMajorityUnderFrequentOrdersKeepsTheLastOne(t *testing.T) {
	for seed := range uint64(4) {
		_, maxMiss := runSteps(t, seed, func(r *stepRun) {
			r.startOrders(func() time.Duration { return 450 * time.Millisecond })
			r.isStalled = true
			r.runFor(time.Duration(2+seed) * 100 * time.Millisecond)
			r.stopVoters(r.voters[len(r.voters)/2:], false)
		})
		require.Less(t, maxMiss, time.Second, "seed %d", seed)
	}
}

func (r *stepRun) isolateUnderFrequentOrders(delay time.Duration) {
	r.startOrders(func() time.Duration { return 450 * time.Millisecond })
	r.runFor(delay)
	r.isolateMinority()
}

// measureIsolationUnderFrequentOrders is measureCutUnderFrequentOrders for an isolated minority of the voters.
func measureIsolationUnderFrequentOrders(t *testing.T, seed uint64, delay time.Duration) time.Duration {
	_, maxMiss := runSteps(t, seed, func(r *stepRun) { r.isolateUnderFrequentOrders(delay) })
	return maxMiss
}

func TestIsolatedMinorityBetweenFrequentOrdersCausesNoLastingError(t *testing.T) {
	for seed := range uint64(4) {
		require.Less(
			t,
			measureIsolationUnderFrequentOrders(t, seed, 200*time.Millisecond),
			3*time.Second,
			"seed %d",
			seed,
		)
	}
}

// cutAfterElection is cutUnderFrequentOrders for an order of a new leader.
func (r *stepRun) cutAfterElection(delay time.Duration) {
	r.startOrders(func() time.Duration { return 450 * time.Millisecond })
	r.stopVoters([]*voter{r.findLeader().voter}, false)
	r.runFor(2 * time.Second)
	r.reverseOrder()
	r.scheduleCut(delay, sweepDelay/2, true, true)
}

// measureCutBetweenOrdersAfterElection measures cutAfterElection without the periodic order of the next interval.
func measureCutBetweenOrdersAfterElection(t *testing.T, seed uint64, delay time.Duration) time.Duration {
	_, maxMiss := runSteps(t, seed, func(r *stepRun) {
		const interval = 450 * time.Millisecond
		r.startOrders(func() time.Duration { return interval })
		r.stopVoters([]*voter{r.findLeader().voter}, false)
		r.runFor(2 * time.Second)
		r.isStalled = true // No other order is in transit at the cut.
		r.reverseOrder()
		r.scheduleAfter(nil, interval, func() { r.isStalled = false })
		r.scheduleCut(delay, sweepDelay/2, true, true)
	})
	return maxMiss
}

func TestCutSoonAfterAnElectionCausesNoLastingError(t *testing.T) {
	for seed := range uint64(10) {
		delay := time.Duration(25+seed) * 10 * time.Millisecond
		require.Less(t, measureCutBetweenOrdersAfterElection(t, seed, delay), 2*time.Second, "seed %d", seed)
	}
}

// hasLostAnswer reports whether a cut-off site has left the setpoint that it last acknowledged to the leader, because
// the cut lost the acknowledgement of a later step or the confirmation of that one. Any lapse must have passed.
func (r *stepRun) hasLostAnswer() bool {
	control := r.findLeader().control
	return slices.ContainsFunc(r.affected, func(h *siteHost) bool {
		index, _ := control.State.FindSite(h.definition.ID)
		status := &control.Contacts.Records[index].Status
		hasLeft := (h.battery.ComputeState().Power - status.Setpoint).Abs() > h.definition.RatedPower/2000
		return hasLeft && (h.applied.Setpoint != status.Setpoint || status.Statement.IsInDoubt)
	})
}

// A site cannot tell a cut from a stall of the center, and keeps its step in both. The leader cannot tell whether the
// cut has lost the envelope or its acknowledgement. Only a run with such a loss, by a cut at most maxLossDelay after the
// order, may have a lasting error.
func TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		injectFault                                func(*stepRun, time.Duration)
		seedCount                                  uint64
		firstDelay, delayStep, maxLossDelay, limit time.Duration
	}{
		"cut":       {(*stepRun).cutUnderFrequentOrders, 8, 0, 20 * ms, 40 * ms, 2 * time.Second},
		"isolation": {(*stepRun).isolateUnderFrequentOrders, 4, 0, 0, 0, 3 * time.Second},
		"election":  {(*stepRun).cutAfterElection, 10, 30 * ms, 10 * ms, 80 * ms, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			var lossCount uint64
			for seed := range test.seedCount {
				limit, delay := test.limit, test.firstDelay+time.Duration(seed)*test.delayStep
				_, miss := runSteps(t, seed, func(r *stepRun) {
					test.injectFault(r, delay)
					r.scheduleAfter(nil, 3*time.Second, func() {
						if delay <= test.maxLossDelay && r.hasLostAnswer() {
							limit, lossCount = lease.Duration+test.limit, lossCount+1
						}
					})
				})
				require.Less(t, miss, limit, "seed %d", seed)
			}
			require.Less(t, lossCount, test.seedCount, "runs with a lost answer")
		})
	}
}

// The sites hold the power before the step or that of the step, and the leader cannot tell which.
func TestRangeCoversAStepWithinARoundTripOfACut(t *testing.T) {
	for name, injectFault := range map[string]func(r *stepRun, delay time.Duration){
		"cut": func(r *stepRun, delay time.Duration) { r.scheduleCut(delay, sweepDelay/2, true, true) },
		// The isolated nodes also extend leases by reports that the leader never sees.
		"isolation": func(r *stepRun, delay time.Duration) {
			r.runFor(delay)
			r.isolateMinority()
		},
		"election": func(r *stepRun, delay time.Duration) {
			r.stopVoters([]*voter{r.findLeader().voter}, false)
			r.runFor(2 * time.Second)
			r.reverseOrder()
			r.scheduleCut(delay, sweepDelay/2, true, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(6) {
				runSteps(t, seed, func(r *stepRun) {
					r.startOrders(func() time.Duration { return 450 * time.Millisecond })
					r.isStalled = true
					issued, getIssuedRange := r.collectSetpoints()
					injectFault(r, time.Duration(seed)*20*time.Millisecond)
					savingTime := silenceDetectionTime
					if name == "cut" { // The same leader goes on, so it finds the silence by the next order.
						savingTime = time.Second
					}
					r.checkRanges(t, savingTime, leaseDoubtTime, issued)
					r.requireTrueRanges(t, leaseDoubtTime+time.Second-savingTime, getIssuedRange)
				})
			}
		})
	}
}

func describeDurations(durations []time.Duration) string {
	slices.Sort(durations)
	getPercentAbove := func(limit time.Duration) float64 {
		count, _ := slices.BinarySearch(durations, limit+1)
		return 100 - 100*float64(count)/float64(len(durations))
	}
	return fmt.Sprintf("median %.2f s, maximum %5.2f s, %5.1f%% above 1 s, %5.1f%% above 3 s",
		durations[len(durations)/2].Seconds(), slices.Max(durations).Seconds(),
		getPercentAbove(time.Second), getPercentAbove(3*time.Second))
}

// TestFaultSweep prints the figures of journal/step-lapses.md. Each run also checks the safety rules.
func TestFaultSweep(t *testing.T) {
	if *sweepRunCount == 0 {
		t.Skip("set -sweep-runs to measure")
	}
	newCut := func(cutsUplink, cutsDownlink bool) func(*stepRun, time.Duration) {
		return func(r *stepRun, delay time.Duration) {
			r.scheduleCut(delay, drawElement(r.random, 0, sweepDelay/2, sweepDelay), cutsUplink, cutsDownlink)
		}
	}
	faults := map[string]func(*stepRun, time.Duration){
		"stall": (*stepRun).scheduleStall, "cut": newCut(true, true),
		"uplink": newCut(true, false), "downlink": newCut(false, true),
	}
	loads := map[string]func(*stepRun){
		"isolated": (*stepRun).reverseOrder, "signal": (*stepRun).startSignal,
		"frequent":   (*stepRun).startFrequentOrders,
		"timeout1s":  func(r *stepRun) { r.startSignalSteps(time.Second) },
		"timeout10s": func(r *stepRun) { r.startSignalSteps(10 * time.Second) },
	}
	for faultName, scheduleFault := range faults {
		for loadName, startLoad := range loads {
			t.Run(faultName+"-"+loadName, func(t *testing.T) {
				t.Parallel()
				settlings, misses := make([]time.Duration, *sweepRunCount), make([]time.Duration, *sweepRunCount)
				for index := range settlings {
					settlings[index], misses[index] = runSteps(t, uint64(index), func(r *stepRun) {
						startLoad(r)
						scheduleFault(r, sweepWindow*time.Duration(index)/time.Duration(len(settlings)))
					})
				}
				t.Logf("%-8s %-8s off target: %s; settling: %s",
					faultName, loadName, describeDurations(misses), describeDurations(settlings))
			})
		}
	}
}
