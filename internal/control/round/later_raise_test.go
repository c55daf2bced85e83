package round

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
)

func (f *testFleet) startRaiseForNextWeek(percent float64) {
	f.assertOutcome(newRaiseChange(percent, f.getTime().Wall.AddDate(0, 0, 7), time.Hour), "")
}

func TestLaterRaiseKeepsNoLoweredRegularReserve(t *testing.T) {
	f := newTestFleet(t)
	f.startRaiseForNextWeek(70)
	f.assertOutcome(newReserveChange(10, "site-0"), "")
	f.assertReservePercents(10)
}

func TestNewLaterRaiseKeepsNoEndedOne(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 10*time.Second), "")
	f.advanceTime(5 * time.Second)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(70, 20)
	f.startRaiseForNextWeek(80)
	f.setCut(1, false)
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(20, 20)
}

func TestLaterRaiseKeepsNoCancelledOneAtASlowSite(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].status.RatedPower = testRatedPower / 20
	f.startRaiseForNextWeek(80)
	raise := f.assertOutcome(newRaiseChange(50, f.getTime().Wall.Add(12*time.Hour), time.Hour), "").Raise
	f.advanceTime(10 * time.Second)
	f.requireMinReserve(testCapacity * 30 / 100)
	f.assertOutcome(fleet.Change{EndRaise: raise}, "")
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(20)
}

func TestLaterRaiseKeepsNoLostOneOfTheSameLevelThatHasEnded(t *testing.T) {
	f := newTestFleet(t)
	f.startRaiseForNextWeek(70)
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 10*time.Second), "")
	f.advanceTime(5 * time.Second)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(70)
	f.setCut(1, false)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.assertReservePercents(20)
}
