package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func (f *testFleet) requireMinReserve(expected units.WattHours) {
	require.GreaterOrEqual(f.t, f.State.Ledger.Rows[0].ClientReserve, expected, "client reserve")
}

// The reported end precedes that of next week's raise, which cannot explain the reported reserve.
func TestLaterRaiseHidesNoLostExtension(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 30*time.Second), "")
	f.assertOutcome(newRaiseChange(30, f.getTime().Wall.AddDate(0, 0, 7), time.Hour), "")
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Hour), "")
	f.advanceTime(10 * time.Second)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.advanceTime(30 * time.Second)
	f.requireMinReserve(testCapacity * 70 / 100)
}

// The site charges at less than its registered power, so its floor rises before GetClaimedReserve does.
func TestLostRaiseOutlastsAShorterOne(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].status.RatedPower = testRatedPower / 10
	f.assertOutcome(newRaiseChange(25, f.getTime().Wall, time.Minute), "")
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newRaiseChange(50, f.getTime().Wall.Add(3*time.Hour), time.Hour), "")
	f.advanceTime(10 * time.Second)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	adopted := f.State.Ledger.Rows[0].ClientReserve
	require.Greater(t, adopted, testCapacity*30/100)
	f.advanceTime(time.Minute)
	f.requireMinReserve(adopted)
}

// GetHighestClaimedReserve assumes the registered power, and so is below the floor that the later raise needs.
func TestEndOfALowerRaiseKeepsTheFloorOfAnother(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].status.RatedPower = testRatedPower / 10
	lowerRaise := f.assertOutcome(newRaiseChange(25, f.getTime().Wall, time.Hour), "").Raise
	f.assertOutcome(newRaiseChange(50, f.getTime().Wall.Add(3*time.Hour), time.Hour), "")
	f.advanceTime(10 * time.Second)
	held := f.State.Ledger.Rows[0].ClientReserve
	require.Greater(t, held, testCapacity*30/100)
	f.assertOutcome(fleet.Change{EndRaise: lowerRaise}, "")
	for step := 0; step < 100 && f.State.Ledger.Rows[0].ClientReserve >= held; step++ {
		f.advanceTime(100 * time.Millisecond)
	}
	f.requireMinReserve(held)
	require.Nil(t, f.State.Raises.Find(lowerRaise), "the ended raise is complete")
}

func TestLostRaiseOutlastsACancelledOneOfTheSameLevel(t *testing.T) {
	f := newTestFleet(t)
	laterRaise := f.assertOutcome(newRaiseChange(70, f.getTime().Wall.AddDate(0, 0, 7), time.Hour), "").Raise
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 2*time.Minute), "")
	f.advanceTime(10 * time.Second)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.assertOutcome(fleet.Change{EndRaise: laterRaise}, "")
	f.advanceTime(10 * time.Second)
	f.assertReservePercents(70)
	f.advanceTime(2 * time.Minute)
	f.assertReservePercents(20)
}

func TestRecoveryKeepsARegularReserveAtTheLevelOfASavedRaise(t *testing.T) {
	for name, lead := range map[string]time.Duration{"running": 0, "announced": 7 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			raise := f.assertOutcome(newRaiseChange(70, f.getTime().Wall.Add(lead), time.Hour), "").Raise
			f.advanceTime(5 * time.Second)
			snapshot := f.State.EncodeSnapshot()
			f.assertOutcome(newReserveChange(70, "site-0"), "")
			f.recoverFrom(snapshot)
			f.assertOutcome(fleet.Change{EndRaise: raise}, "")
			f.confirmCommitment()
			f.assertReservePercents(70, 20)
		})
	}
}

func TestSecondRecoveryEndsARecoveredRaise(t *testing.T) {
	f := newTestFleet(t)
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Minute), "")
	f.advanceTime(5 * time.Second)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.assertReservePercents(70, 70, 70)
	snapshot = f.State.EncodeSnapshot()
	f.advanceTime(time.Minute)
	f.assertOutcome(newReserveChange(70, "site-1"), "")
	f.assertOutcome(newReserveChange(40, "site-2"), "")
	f.assertReservePercents(20, 70, 40)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.assertReservePercents(20, 70, 40)
}

func TestEndedRaiseDoesNotBlockTheCommitmentAfterARecovery(t *testing.T) {
	f := newTestFleet(t)
	raise := newRaiseChange(65, f.getTime().Wall, 10*time.Second)
	raise.StartRaise.Region = ""
	f.assertOutcome(raise, "")
	f.advanceTime(5 * time.Second)
	snapshot := f.State.EncodeSnapshot()
	f.advanceTime(10 * time.Second)
	setCommitment := func(commitment units.WattHours, expected fleet.RefusalCode) {
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: &commitment}}, expected)
	}
	setCommitment(2*testCommitment, "")
	f.advanceTime(10 * time.Second)
	capacity := f.State.Ledger.ShareCapacity
	f.recoverFrom(snapshot)
	f.assertReservePercents(65)
	setCommitment(capacity+1, fleet.RefusedCapacity)
	setCommitment(2*testCommitment, "")
	f.advanceTime(20 * time.Second)
	f.assertReservePercents(20)
	require.Equal(t, 2*testCommitment, f.State.Ledger.ActiveCommitment)
	require.NoError(t, f.State.Ledger.CheckInvariants())
}

func TestSecondRecoveryKeepsARegularReserveThatReplacedARecoveredRaise(t *testing.T) {
	f := newTestFleet(t)
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Minute), "")
	f.advanceTime(5 * time.Second)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	snapshot = f.State.EncodeSnapshot()
	f.assertOutcome(newReserveChange(70, "site-0"), "")
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.advanceTime(time.Minute)
	f.assertReservePercents(70, 20)
}

// An earlier controller reports only the level, whether it is regular, that of a saved raise or that of a lost one.
func TestRecoveryKeepsAndMarksTheReserveOfAnEarlierController(t *testing.T) {
	for name, isRaiseSaved := range map[string]bool{"regular at a saved raise's level": true, "lost raise": false} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			snapshot := f.State.EncodeSnapshot()
			f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Minute), "")
			f.advanceTime(5 * time.Second)
			if isRaiseSaved {
				snapshot = f.State.EncodeSnapshot()
				f.assertOutcome(newReserveChange(70, "site-0"), "")
			}
			f.State.Sites[0].EnvelopeRaise = lease.TemporaryRaise{} // That controller does not decode it.
			f.recoverFrom(snapshot)
			for index, site := range f.State.Sites {
				require.Equal(t, index == 0, site.HasAdoptedReserve, "site %d", index)
			}
			f.confirmCommitment()
			f.advanceTime(time.Minute)
			f.assertReservePercents(70, 20)

			f.assertOutcome(newReserveChange(20, "site-0"), "")
			require.False(t, f.State.Sites[0].HasAdoptedReserve)
		})
	}
}
