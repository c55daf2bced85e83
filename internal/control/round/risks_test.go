package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// The sites report their whole range and charge, so the forecast finds no shortfall.
func TestSaleIsAtRiskWhileTheReportedPowerFallsShort(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(time.Second), time.Minute, 20*testRatedPower), "")
	f.beforeCommit = func(command *fleet.Command) { require.Empty(t, command.Risks, "the sale's step is no risk") }
	f.advanceTime(5 * time.Second)
	f.beforeCommit = nil
	f.deliverPercent(75, 3*time.Second)
	require.Len(t, f.State.Schedules.Risks, 1)
	require.InEpsilon(t, 5*testRatedPower.KW(), f.State.Schedules.Risks[0].Shortfall.KW(), 0.01)
	f.deliverPercent(100, 3*time.Second)
	require.Empty(t, f.State.Schedules.Risks)
}

// Each shortfall is shorter than a step may take, but the sale lacks 2% of its energy.
func TestSaleIsAtRiskOnceBriefShortfallsAddUp(t *testing.T) {
	for duration, isAtRisk := range map[time.Duration]bool{25 * time.Second: true, time.Hour: false} {
		f := newTestFleet(t)
		f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(time.Second), duration, 10*testRatedPower), "")
		f.advanceTime(5 * time.Second)
		for range 2 {
			f.deliverPercent(50, 500*time.Millisecond)
			f.deliverPercent(100, 500*time.Millisecond)
		}
		require.Equal(t, isAtRisk, len(f.State.Schedules.Risks) > 0, "risk of a sale of %v", duration)
	}
}

func TestBriefCutPutsOnlyANearSaleAtRisk(t *testing.T) {
	for delay, isNear := range map[time.Duration]bool{10 * time.Minute: true, 20 * time.Hour: false} {
		f := newTestFleet(t)
		f.assertOutcome(newBlockSale("a", f.getTime().Wall.Add(delay), time.Minute, 35*testRatedPower), "")
		f.advanceTime(5 * time.Second)
		hasRisk := false
		f.beforeCommit = func(command *fleet.Command) { hasRisk = hasRisk || len(command.Risks) > 0 }
		f.setCut(testRegionSize, true)
		f.advanceTime(15 * time.Second)
		f.setCut(testRegionSize, false)
		f.advanceTime(cutRiskDelay)
		require.Equal(t, isNear, hasRisk, "risk of a sale in %v", delay)
		f.setCut(testRegionSize, true)
		f.advanceTime(cutRiskDelay + 20*time.Second)
		require.Len(t, f.State.Schedules.Risks, 1, "risk of a sale in %v after a long cut", delay)
	}
}

// deliverPercent makes every site report a part of its setpoint for the given time.
func (f *testFleet) deliverPercent(percent units.Watts, duration time.Duration) {
	for range duration / testStep {
		for index := range units.SiteIndex(len(f.sites)) {
			f.sendStatus(index, func(status *wire.Status) { status.Power = status.Setpoint * percent / 100 })
		}
		f.advanceTime(testStep)
	}
}

// The leader's first sample already finds the shortfall.
func TestRiskOfAFirstSaleThatHasBegunIsDatedAtItsFirstSample(t *testing.T) {
	f := newTestFleet(t)
	submittedAt := f.getTime().Wall
	f.assertOutcome(newBlockSale("a", submittedAt.Add(-10*time.Second), time.Minute, 20*testRatedPower), "")
	f.deliverPercent(0, 3*time.Second)
	require.Len(t, f.State.Schedules.Risks, 1)
	require.WithinDuration(t, submittedAt, f.State.Schedules.Risks[0].At.Time(), time.Second)
}
