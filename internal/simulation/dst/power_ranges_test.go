package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// leaseDoubtTime is the time after a cut from which no lease can be in doubt. It allows for the drift of the clocks.
const leaseDoubtTime = lease.Duration + time.Second

// silenceDetectionTime is the time after an isolation in which a new leader still saves timetables for the cut sites.
const silenceDetectionTime = 3 * time.Second

// requireTrueRanges samples the leader's unconfirmed power of each affected site, until 2 s after closeTime. Each range
// must contain the true power, lie within the result of getEvidence, and be one value from closeTime on.
func (r *deliveryRun) requireTrueRanges(
	t *testing.T, closeTime time.Duration, getEvidence func(*siteHost) lease.PowerRange,
) {
	t.Helper()
	evidence := map[*siteHost]lease.PowerRange{}
	for _, h := range r.affected {
		evidence[h] = getEvidence(h)
	}
	sampleCount := r.checkRanges(t, closeTime+2*time.Second, closeTime, evidence)
	require.Positive(t, sampleCount, "samples with an unconfirmed power")
}

// checkRanges makes the checks of requireTrueRanges for duration. evidence may grow meanwhile.
func (r *deliveryRun) checkRanges(
	t *testing.T, duration, closeTime time.Duration, evidence map[*siteHost]lease.PowerRange,
) (sampleCount int) {
	t.Helper()
	for start := r.now; r.now.Sub(start) < duration; r.runFor(5 * deliverySampleInterval) {
		leader, elapsed := r.findLeader(), r.now.Sub(start)
		if leader == nil {
			continue
		}
		view := leader.control.GetPresentView()
		for _, h := range r.affected {
			shown, exists := view.FindUnconfirmedPower(h.index)
			if !exists || leader.control.GetInformedTerm(view.Now) == 0 {
				continue
			}
			sampleCount++
			// A controller that has restarted without contact replaces its self-discharge at 0.5% of rated power.
			actual, tolerance := h.battery.ComputeState().Power, float64(h.definition.RatedPower)/200
			context := []any{"%s after %v: shown %+v, true %d W", h.definition.ID, elapsed, shown, actual}
			require.InDelta(t, float64(actual), float64(shown.Range.Clamp(actual)), tolerance, context...)
			require.Equal(t, shown.Range, evidence[h].ClampRange(shown.Range), context...)
			if elapsed >= closeTime {
				require.Equal(t, shown.Range.Min, shown.Range.Max, context...)
			}
		}
	}
	return sampleCount
}

// getRunningRange returns the range from zero to a site's present power.
func getRunningRange(h *siteHost) lease.PowerRange {
	return lease.PowerRange{}.Extend(h.battery.ComputeState().Power)
}

// getRechargeRange is getRunningRange for a site that may also recharge.
func getRechargeRange(h *siteHost) lease.PowerRange {
	return getRunningRange(h).Extend(-h.definition.RatedPower)
}

// watchSetpoints returns a function for the range of a site's present power and of its saved setpoints, from now until
// the first call of that function.
func (r *deliveryRun) watchSetpoints() func(*siteHost) lease.PowerRange {
	_, getIssuedRange := r.collectSetpoints()
	return getIssuedRange
}

// collectSetpoints is watchSetpoints, and also returns the growing ranges.
func (r *deliveryRun) collectSetpoints() (map[*siteHost]lease.PowerRange, func(*siteHost) lease.PowerRange) {
	const interval = 250 * time.Microsecond // The next entry can replace a setpoint within a few milliseconds.
	issued, isWatching := map[*siteHost]lease.PowerRange{}, true
	for _, h := range r.affected {
		issued[h] = getRunningRange(h)
	}
	var addSetpoints func()
	addSetpoints = func() {
		for _, h := range r.affected {
			if leader := r.findLeader(); leader != nil {
				issued[h] = issued[h].Join(new(leader.control.State.Sites[h.index].GetTimetable()).GetRange(0))
			}
		}
		if isWatching {
			r.scheduleAfter(nil, interval, addSetpoints)
		}
	}
	addSetpoints()
	return issued, func(h *siteHost) lease.PowerRange {
		isWatching = false
		return issued[h]
	}
}

func runDeliveryScript(t *testing.T, seed uint64, script func(*deliveryRun)) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
		script(startDeliveryRun(s))
	})
	require.NoError(t, err, "seed %d", seed)
}

// The center receives the same messages in each case, although only the sites of the last keep their power.
func TestRangeCoversAControllerThatStopsUnseen(t *testing.T) {
	for _, injectFault := range []func(*deliveryRun){
		(*deliveryRun).pauseControllers, (*deliveryRun).restartDuringCut, (*deliveryRun).cutBothWays,
	} {
		runDeliveryScript(t, 0, func(r *deliveryRun) {
			injectFault(r)
			r.requireTrueRanges(t, lease.ContactDuration+lease.ReportInterval+time.Second, getRunningRange)
		})
	}
}

// The center receives the same messages as in a cut of both directions, which the raise does not pass.
func TestRangeCoversARechargeBehindAnUplinkCut(t *testing.T) {
	const chargeTime = 25 * time.Second
	runDeliveryScript(t, 0, func(r *deliveryRun) {
		r.cutAffectedSites(time.Hour, 0)
		r.raiseReserves(chargeTime)
		r.requireTrueRanges(t, leaseDoubtTime+2*(chargeTime+lease.Duration), getRechargeRange)
	})
}

// The log has no trace of the cut, so a new leader cannot date the ends of the sites' leases.
func TestRangeCoversSitesThatAreCutOffJustBeforeARestartOfAllVoters(t *testing.T) {
	for seed := range uint64(16) {
		runDeliveryScript(t, seed, func(r *deliveryRun) {
			r.cutBothWays()
			getIssuedRange := r.watchSetpoints()
			r.runFor(2 * time.Second)
			r.stopVoters(r.voters, false)
			r.requireTrueRanges(t, leaseDoubtTime, getIssuedRange)
		})
	}
}

// The order starts after the stated end of some leases, which the isolated node extends by reports that no leader sees.
func TestRangeCoversAnOrderThatStartsWithinAnExtendedLease(t *testing.T) {
	const settlingTime, startDelay = 3 * time.Second, lease.ContactDuration - lease.ReportInterval/2
	for seed := range uint64(8) {
		runSteps(t, seed, func(r *stepRun) {
			start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli())
			request := &fleet.OrderRequest{Power: -r.order, Start: start.Add(settlingTime + startDelay)}
			r.submitChange(fleet.Change{PlaceOrder: request})
			r.runFor(settlingTime)
			getIssuedRange := r.watchSetpoints()
			r.isolateMinority()
			r.runFor(silenceDetectionTime)
			r.requireTrueRanges(t, leaseDoubtTime-silenceDetectionTime, getIssuedRange)
		})
	}
}

// The call does not count on the silent sites, which may have frozen. They go on discharging, on top of the call.
func TestRangeCoversTheExcessOfACallBesideSitesThatWereCutOffBeforeIt(t *testing.T) {
	runSteps(t, 0, func(r *stepRun) {
		r.scheduleCut(0, 0, true, true)
		getIssuedRange := r.watchSetpoints()
		r.runFor(2 * time.Second)
		r.setOrder(r.ratedPower / 1000)
		r.runFor(4 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: r.ratedPower / 8, Duration: 10 * time.Second}})
		r.requireTrueRanges(t, leaseDoubtTime-6*time.Second, getIssuedRange)
	})
}

// Dispatch does not know an inverter's ramp, so a step takes as long as the slowest inverter needs for its part.
func TestSlowInverterDelaysAnOrderOnlyByItsRamp(t *testing.T) {
	const power, ratedPower = 500 * units.Kilowatt, 500 * units.Kilowatt
	for _, slowPercent := range []float64{5, 50} {
		ramps := []float64{slowPercent, 100}
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
			startSaleRun(s, len(ramps), func(h *siteHost, battery *siteconfig.Battery) {
				h.definition.RatedPower, battery.RampPercentPerSecond, ramps = ratedPower, ramps[0], ramps[1:]
			})
			r := &deliveryRun{simulation: s}
			r.setOrder(power)
			missedTime, _ := r.measureError()
			rampSeconds := float64(power/2) / float64(ratedPower) * 100 / slowPercent
			require.LessOrEqual(t, missedTime.Seconds(), rampSeconds+0.5, "time off target at %v%%/s", slowPercent)
		})
		require.NoError(t, err)
	}
}
