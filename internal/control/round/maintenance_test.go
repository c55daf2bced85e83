package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func newServiceChange(index int, isInService bool) fleet.Change {
	return fleet.Change{SetService: &fleet.ServiceUpdate{Site: fmt.Sprint("site-", index), IsInService: isInService}}
}

func TestShareMovesBeforeASiteLeavesService(t *testing.T) {
	f := newTestFleet(t)
	ledger := &f.State.Ledger
	f.beforeCommit = func(*fleet.Command) {
		require.NoError(t, f.State.CheckInvariants())
		require.Zero(t, ledger.GetRequirementShortfall())
	}
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt, Duration: time.Minute}}, "")
	edit := fleet.Change{EditSite: &fleet.SiteEdit{Site: "site-0", Region: "new", Capacity: testCapacity / 2}}
	f.assertOutcome(edit, fleet.RefusedConflict)
	result := f.assertOutcome(newServiceChange(0, false), "")
	require.Equal(t, ProgressPending, f.GetView(f.getTime()).GetProgress(result))
	f.advanceTime(10 * time.Second)
	require.Equal(t, ProgressEnforced, f.GetView(f.getTime()).GetProgress(result))
	require.Equal(t, testCapacity/5, f.State.GetFloors(0).Total())
	f.assertPower(1, 0)
	f.assertPower(40, units.Megawatt)

	tooSmall := &fleet.SiteEdit{Site: "site-0", Capacity: testCapacity / 5}
	f.assertOutcome(fleet.Change{EditSite: tooSmall}, fleet.RefusedCapacity)
	f.assertOutcome(edit, "")
	f.assertOutcome(newServiceChange(0, true), "")
	f.advanceTime(10 * time.Second)
	require.Positive(t, ledger.Rows[0].GetShareLimit(ledger.Policy.Accounting))
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "new", Power: 50 * units.Kilowatt}}, "")
	f.assertPower(1, 50*units.Kilowatt)
}

func TestDeadSitesStayInTheEnforcedReserveUntilTheyAreReplaced(t *testing.T) {
	f := newTestFleet(t)
	ledger := &f.State.Ledger
	newCommitmentChange := func(commitment units.WattHours) fleet.Change {
		return fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: &commitment}}
	}
	f.assertOutcome(newCommitmentChange(15*units.MegawattHour), "") // The charge of 35 sites is too little for it.
	f.advanceTime(5 * time.Second)
	f.beforeCommit = func(*fleet.Command) { require.Zero(t, ledger.GetDeficit(), "reserve deficit") }
	floors := f.State.GetFloors(0)
	f.setCut(5, true)
	f.assertOutcome(newServiceChange(0, false), fleet.RefusedSplit)
	f.advanceTime(time.Minute)
	f.assertOutcome(newCommitmentChange(testCommitment), fleet.RefusedSplit)
	for index := range 5 {
		f.assertOutcome(newServiceChange(index, false), "")
	}
	require.Equal(t, escrow.Draining, ledger.Rows[0].Service)
	f.assertOutcome(newCommitmentChange(testCommitment), "")
	require.Equal(t, escrow.OutOfService, ledger.Rows[0].Service)
	require.Equal(t, ledger.Confirmed, ledger.Enforced)
	f.assertOutcome(newReserveChange(1, "site-0"), fleet.RefusedNoContact)
	require.Equal(t, floors, f.State.GetFloors(0))

	f.beforeCommit = func(*fleet.Command) { require.Zero(t, ledger.Rows[0].Confirmed) }
	f.setCut(5, false)
	f.advanceTime(20 * time.Second)
	require.Zero(t, ledger.Rows[0].Granted)
}
