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
