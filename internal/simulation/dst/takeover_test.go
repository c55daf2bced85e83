package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

const largeFleetSeedCount = 48

func TestLargeFleetSeeds(t *testing.T) {
	profile := Minute
	profile.HasLargeFleetRules = true
	counts := runSeeds(t, profile, 0, largeFleetSeedCount)
	for _, name := range []string{"voter crash", "voter pause", "gateway pause", "notice"} {
		require.Positive(t, counts[name], "the seeds must reach the state %q", name)
	}
}

// measureOvershoot returns the most by which the power exceeds the order until the next one is due.
func (r *stepRun) measureOvershoot() (overshoot units.Watts) {
	for range stallOrderInterval / deliverySampleInterval {
		r.runFor(deliverySampleInterval)
		overshoot = max(overshoot, r.sumPower()-r.order)
	}
	return overshoot
}

// The standby plans at once, from statuses that precede the acknowledgements of the step.
func TestStandbyDoesNotRepeatAStepThatIsInFlight(t *testing.T) {
	runWithGateways(t, 0, func(r *stepRun) {
		for _, machine := range r.machines {
			machine.node.control.Contacts.ForcesLargeFleetRules = true
		}
		r.profile.HasLargeFleetRules = true
		r.runFor(5 * time.Second)
		for _, delay := range []time.Duration{15, 30, 60, 90} {
			r.settleOrder(0)
			r.setOrder(r.ratedPower / 4)
			r.runFor(delay * time.Millisecond)
			r.stopVoters([]*voter{r.findLeader().voter}, false)
			require.Less(t, r.measureOvershoot(), r.order/100, "overshoot after a crash %d ms after the order", delay)
			r.runFor(centerOutageDuration + 6*time.Second) // The voter restarts, and a follower becomes the standby.
			require.InEpsilon(t, float64(r.order), float64(r.sumPower()), 0.01, "power")
		}
	})
}

// No leader can tell which sites the step has reached, so the range must cover both powers.
func TestRangeCoversAStepJustBeforeACrashAndACut(t *testing.T) {
	for seed := range uint64(12) {
		runSteps(t, seed, func(r *stepRun) {
			r.startOrders(func() time.Duration { return 450 * time.Millisecond })
			r.isStalled = true
			issued, getIssuedRange := r.collectSetpoints()
			r.runFor(time.Duration(seed) * 5 * time.Millisecond)
			r.stopVoters([]*voter{r.findLeader().voter}, false)
			r.cutBothWays()
			r.checkRanges(t, silenceDetectionTime, leaseDoubtTime, issued)
			r.requireTrueRanges(t, leaseDoubtTime+time.Second-silenceDetectionTime, getIssuedRange)
		})
	}
}

// cutRegionAtBurstStart places the first step without a lapse. After delay it kills the leader, and cuts a region off.
func (r *stepRun) cutRegionAtBurstStart(delay time.Duration) {
	const stepCount = 12
	r.regionCount = 2
	r.addSites(stallSiteCount)
	for _, v := range r.voters {
		v.latency = 5 * time.Millisecond
	}
	for _, h := range r.sites {
		h.latency = sweepLatency
		h.setChargePercent(60)
		r.ratedPower += h.definition.RatedPower
		if h.definition.Region == "region-1" {
			r.affected = append(r.affected, h)
		}
	}
	r.runFor(15 * time.Second)
	for step := range stepCount {
		r.runFor(450 * time.Millisecond)
		r.setOrder(r.ratedPower / units.Watts([]int{5, -5}[step%2]))
	}
	r.runFor(delay)
	r.stopVoters([]*voter{r.findLeader().voter}, false)
	r.cutBothWays()
}

// The step has reached the region, and the cut loses many of its acknowledgements.
func TestCrashAndCutAtTheStartOfABurstCauseNoLastingError(t *testing.T) {
	for seed, delay := range []time.Duration{70 * time.Millisecond, 80 * time.Millisecond, 90 * time.Millisecond} {
		profile := Profile{MaxChargeTime: 2 * time.Hour, AddedSiteCount: stallSiteCount}
		_, err := runScript(profile, uint64(seed), nil, func(s *simulation) {
			r := &stepRun{deliveryRun: &deliveryRun{simulation: s}}
			r.cutRegionAtBurstStart(delay)
			_, maxMiss := r.measureSettling(5 * time.Second)
			require.Less(t, maxMiss, 2*time.Second, "time off target after %v", delay)
		})
		require.NoError(t, err)
	}
}
