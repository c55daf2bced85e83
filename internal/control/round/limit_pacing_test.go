package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	pacedLimit = 4 * units.Megawatt
	// pacedPause is the pause between the divisions of 250,000 sites.
	pacedPause = 250_000 * limitPausePerSite
)

// pacedFleet is a sliced fleet whose divisions take as long as those of 250,000 sites.
type pacedFleet struct{ *testFleet }

func newPacedFleet(t *testing.T) pacedFleet {
	f := pacedFleet{newSlicedFleet(t)}
	f.electPacedLeader()
	f.advanceTime(time.Second)
	return f
}

func (f pacedFleet) electPacedLeader() {
	f.electLeader()
	f.leader.limits.background.division.pausePerSite = pacedPause / time.Duration(len(f.sites))
}

// newOrderedPacedFleet returns a fleet whose second region runs an order with all allowances of pacedLimit.
func newOrderedPacedFleet(t *testing.T) pacedFleet {
	f := newPacedFleet(t)
	f.assertOutcome(newFleetLimit(pacedLimit), "")
	f.placeScopeOrder("region-1", pacedLimit)
	f.advanceTime(20 * time.Second)
	require.InEpsilon(t, pacedLimit.KW(), f.sumRegionPower(1).KW(), 0.01)
	return f
}

// sumRegionPower follows the saved timetables, whose changes an ideal site ignores.
func (f pacedFleet) sumRegionPower(region int) (power units.Watts) {
	size, now := len(f.sites)/testRegionCount, fleet.UnixMilli(f.getTime().Wall.UnixMilli())
	for index := region * size; index < (region+1)*size; index++ {
		power += min(f.State.Sites[index].GetSetpoint(now), f.getAllowance(units.SiteIndex(index))[allowance.Discharge])
	}
	return power
}

// measureTimeUntil fails after 30 s.
func (f pacedFleet) measureTimeUntil(isReached func() bool) time.Duration {
	f.t.Helper()
	start := f.now
	for ; !isReached(); f.advanceTime(testStep) {
		require.Less(f.t, f.now.Sub(start), 30*time.Second)
	}
	return f.now.Sub(start)
}

func (f pacedFleet) sumAllowances() (power units.Watts) {
	for index := range units.SiteIndex(len(f.sites)) {
		power += f.getAllowance(index)[allowance.Discharge]
	}
	return power
}

func TestSaleUnderALargeLimitHasItsAllowanceWhenItStarts(t *testing.T) {
	for phase := time.Duration(0); phase < pacedPause; phase += pacedPause / 3 {
		f := newOrderedPacedFleet(t)
		start := f.startScopeSale("region-0", 900*units.Kilowatt, 20*time.Second+phase).Add(-time.Minute)
		f.advanceTime(start.Sub(f.getTime().Wall) - 15*time.Second)
		require.InEpsilon(t, pacedLimit.KW(), f.sumRegionPower(1).KW(), 0.01, "the order 15 s before the sale")
		f.advanceTime(15*time.Second + testStep)
		require.InEpsilon(t, 900, f.sumRegionPower(0).KW(), 0.01, "the sale")
	}
}

// The lowerings and the raises of a move each go out at their pace, and need no full pause between them.
func TestAllowancesOfALargeLimitAreUnassignedOnlyBriefly(t *testing.T) {
	f := newOrderedPacedFleet(t)
	f.assertOutcome(fleet.Change{CancelOrder: 1}, "")
	f.measureTimeUntil(func() bool { return f.sumAllowances() < pacedLimit*9/10 })
	duration := f.measureTimeUntil(func() bool { return f.sumAllowances() >= pacedLimit*9/10 })
	require.Less(t, duration, pacedPause*3/2, "time below 90%")
}

func TestLargeLimitSurvivesAnEventInItsFirstDivision(t *testing.T) {
	for name, applyEvent := range map[string]func(pacedFleet){
		"leader change": pacedFleet.electPacedLeader,
		"order":         func(f pacedFleet) { f.assertOutcome(newFleetOrder(12*units.Megawatt), "") },
		"same limit":    func(f pacedFleet) { f.assertOutcome(newFleetLimit(pacedLimit), "") },
		"stop": func(f pacedFleet) {
			stop := &fleet.StopRequest{Scope: scopetree.Scope{Path: "region-0"}, Reason: "test"}
			f.assertOutcome(fleet.Change{Stop: stop}, "")
			envelope, _ := f.State.GetEnvelope(1, 0)
			require.NotEqual(f.t, lease.StopNone, envelope.GetStopKind())
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, delay := range []time.Duration{2 * testStep, 10 * testStep, pacedPause / 2, pacedPause} {
				f := newPacedFleet(t)
				f.assertOutcome(newFleetOrder(8*units.Megawatt), "")
				f.assertOutcome(newFleetLimit(pacedLimit), "")
				f.advanceTime(delay)
				applyEvent(f)
				isEnforced := func() bool { return f.getLimitStatus().Progress == ProgressEnforced }
				require.Less(t, f.measureTimeUntil(isEnforced), pacedPause*3/2, "after an event at %v", delay)
				for range 5 * pacedPause / testStep {
					f.advanceTime(testStep)
					require.True(t, isEnforced())
					require.LessOrEqual(t, f.sumAllowances(), pacedLimit)
				}
				f.assertPower(len(f.sites), pacedLimit)
			}
		})
	}
}

func TestLargestChangesOfAPacedDivisionGoOutFirst(t *testing.T) {
	f := newPacedFleet(t)
	f.assertOutcome(newFleetLimit(pacedLimit), "")
	f.advanceTime(2 * pacedPause)
	background := &backgroundDivision{book: f.State.Limits}
	background.division.pausePerSite = f.leader.limits.background.division.pausePerSite
	for site := range units.SiteIndex(len(f.sites)) {
		powers := f.getAllowance(site)
		powers[allowance.Charge] += map[units.SiteIndex]units.Watts{7: -5000, 100: 20_000}[site] + 100
		background.grants.Add(site, allowance.Grant{Leased: powers})
	}
	background.sortGrants()
	require.Len(t, background.grants, len(f.sites))
	for index, expected := range []units.SiteIndex{100, 7, 0, 1} {
		require.Equal(t, expected, background.grants[index].Site)
	}
}
