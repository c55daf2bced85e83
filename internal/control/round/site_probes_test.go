package round

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	lossyStep    = 100 * time.Millisecond
	lossFraction = 0.02
	// The first loweredSiteCount of lossySiteCount sites have a pending lowering.
	lossySiteCount, loweredSiteCount = 100_000, 40_000
)

// lossyFleet is too large to be probed as a whole, and loses lossFraction of its reports and of its answers to probes.
type lossyFleet struct {
	*leader
	view   *View
	random *rand.Rand
	// The first silentCount sites send nothing.
	silentCount int
	probeCount  int
}

func newLossyFleet(change fleet.Change, silentCount int) *lossyFleet {
	f := &lossyFleet{random: rand.New(rand.NewPCG(1, 2)), silentCount: silentCount}
	f.leader, f.view = newUnprobedFleet(lossySiteCount)
	f.checks.token = 1 << 31
	lowering := pendingLowering{Lowering: fleet.Lowering{Change: change}, check: f.startUrgentCheck(f.view.Now)}
	for site := range units.SiteIndex(loweredSiteCount) {
		lowering.Sites = append(lowering.Sites, site)
	}
	f.checks.lowerings = []pendingLowering{lowering}
	return f
}

func (f *lossyFleet) receiveStatus(site units.SiteIndex, contactAt units.Instant) {
	if record := &f.view.Records[site]; int(site) >= f.silentCount && f.random.Float64() >= lossFraction {
		record.ContactAt = max(record.ContactAt, contactAt)
	}
}

// runUntilDecided returns the time that the lowering has waited.
func (f *lossyFleet) runUntilDecided() (elapsed time.Duration) {
	const stepsPerReport = int(lease.ReportInterval / lossyStep)
	for step := 0; len(f.checks.lowerings) > 0; step, elapsed = step+1, elapsed+lossyStep {
		f.view = &View{State: f.view.State, Records: f.view.Records, Now: f.view.Now.Add(lossyStep)}
		for site := step % stepsPerReport; site < lossySiteCount; site += stepsPerReport {
			f.receiveStatus(units.SiteIndex(site), f.view.Now.Add(-lease.ReportInterval))
		}
		for _, site := range f.planSiteProbes(f.view)[1].Sites {
			f.probeCount++
			f.receiveStatus(site, f.view.Now)
		}
		f.decideLowerings(f.view, f.findVerdict(f.view, 0))
	}
	return elapsed
}

func TestLargeLoweringIsSavedForAllSitesThatAnswer(t *testing.T) {
	for _, silentCount := range []int{0, 100} {
		f := newLossyFleet(newReserveChange(10, "site"), silentCount)
		require.LessOrEqual(t, f.runUntilDecided(), partialTimeout)
		require.Len(t, f.requests, 1)
		contacted := f.requests[0].Evidence.Contacted
		require.Equal(t, loweredSiteCount-silentCount, len(contacted), "contacted sites")
		require.EqualValues(t, silentCount, contacted[0])
		for _, site := range contacted {
			require.Less(t, f.view.Now.Sub(f.view.Records[site].ContactAt), maxEvidenceAge)
		}
		require.Less(t, f.probeCount, 3*loweredSiteCount)
	}
}

func TestLargeLoweringIsNotPartialInASplit(t *testing.T) {
	f := newLossyFleet(newReserveChange(10, "site"), lossySiteCount/8)
	f.runUntilDecided()
	require.Contains(t, f.requests[0].Evidence.Split, "out of contact")
}

func TestLoweringThatNeedsAllItsSitesWaitsUntilTheSilentOnesFail(t *testing.T) {
	f := newLossyFleet(fleet.Change{RetireSite: "site"}, 1)
	require.Greater(t, f.runUntilDecided(), partialTimeout)
}
