package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func newFleetLimit(power units.Watts) fleet.Change {
	change := newLimit(power, power)
	change.SetLimit.Scope.Path = ""
	return change
}

// newSlicedFleet returns 160 sites, with one in each part of a pass.
func newSlicedFleet(t *testing.T) *testFleet {
	f := newScaledFleet(t, 4)
	f.ScanLimits = ScanLimits{SiteCount: 1, RoutineInterval: defaultScanLimits.RoutineInterval}
	return f
}

func TestEntriesOfALargeDivisionAreBounded(t *testing.T) {
	f := newSlicedFleet(t)
	var maxGrantCount, maxConfirmationCount int
	f.beforeCommit = func(command *fleet.Command) {
		maxGrantCount = max(maxGrantCount, len(command.Allowances.Grants))
		maxConfirmationCount = max(maxConfirmationCount, len(command.Allowances.Confirmations))
	}
	f.assertOutcome(newFleetLimit(4*units.Megawatt), "")
	f.assertOutcome(newFleetOrder(8*units.Megawatt), "")
	f.advanceTime(3 * time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	f.assertPower(len(f.sites), 4*units.Megawatt)
	require.LessOrEqual(t, maxGrantCount, grantedPartCount, "grants")
	require.LessOrEqual(t, maxConfirmationCount, describedPartCount, "confirmations")
}

func TestLargeGroupIsDividedWhileItsLimitChangesInEveryRound(t *testing.T) {
	f := newSlicedFleet(t)
	for step := range units.Watts(150) {
		f.submitChange(newFleetLimit(4*units.Megawatt + step))
		f.advanceTime(testStep)
	}
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}

func TestLargeLimitIsEnforcedWithoutASecondDivision(t *testing.T) {
	f := newSlicedFleet(t)
	f.assertOutcome(newFleetLimit(4*units.Megawatt), "")
	for f.leader.limits.background.nextSliceAt == 0 {
		f.advanceTime(testStep)
	}
	f.leader.limits.background.division.group = &allowance.Group{Positions: make([]int, 1_000_000)} // A pause of 10 s.
	for range 2 * time.Second / testStep {
		f.leader.limits.groups[0] = limitGroupState{dueAt: f.now.Add(time.Hour), earliestAt: f.now.Add(time.Hour)}
		f.advanceTime(testStep)
	}
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}

func TestGrantsArePacedUnlessTheyReplaceEndingOnes(t *testing.T) {
	const siteCount = 100_000
	for _, isRenewing := range []bool{false, true} {
		l, view := newUnprobedFleet(siteCount)
		background, start := &l.limits.background, view.Now
		l.limits.groups, background.grants = make(
			[]limitGroupState,
			1,
		), make(
			fleet.SiteValues[allowance.Grant],
			siteCount,
		)
		background.division = limitDivision{
			group: &allowance.Group{
				Positions: make([]int, siteCount),
			},
			renewalAt:  allowance.Never,
			isRenewing: isRenewing,
		}
		for ; background.isRunning(); view.Now = view.Now.Add(scanInterval) {
			l.proposeGrants(view, &fleet.Command{})
		}
		require.Equal(t, isRenewing, view.Now.Sub(start) < siteCount*limitPausePerSite*9/10)
		require.Equal(t, isRenewing, l.limits.groups[0].earliestAt < view.Now, "no pause before the next division")
	}
}

func TestRareRoundsProposeLargerSlicesOfGrants(t *testing.T) {
	const siteCount = 250_000
	for _, interval := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		l, view := newUnprobedFleet(1)
		background, start := &l.limits.background, view.Now
		l.limits.groups, background.grants = make(
			[]limitGroupState,
			1,
		), make(
			fleet.SiteValues[allowance.Grant],
			siteCount,
		)
		background.division = limitDivision{group: &allowance.Group{}, renewalAt: allowance.Never}
		for background.roundAt = start.Add(-interval); background.isRunning(); view.Now = view.Now.Add(interval) {
			l.proposeGrants(view, &fleet.Command{})
		}
		require.LessOrEqual(t, view.Now.Sub(start), 5*time.Second, "with rounds %v apart", interval)
	}
}

func TestPauseOfALargeGroupDelaysNoRenewalOfItsGrants(t *testing.T) {
	view := &View{Now: units.Instant(time.Hour), Time: time.Unix(1_800_000_000, 0)}
	division := limitDivision{group: &allowance.Group{Positions: make([]int, 250_000)}}
	for untilRenewal, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, 4 * time.Second: 4 * time.Second, time.Hour: 2500 * time.Millisecond,
	} {
		division.renewalAt = view.getCalendarTime().Add(untilRenewal)
		require.Equal(t, expected, division.getNextTimes(view).dueAt.Sub(view.Now))
	}
}
