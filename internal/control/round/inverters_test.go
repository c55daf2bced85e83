package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestExpiredSiteEnforcesNoShareIfAnotherSiteHasItsInverter(t *testing.T) {
	for name, test := range map[string]struct {
		// idsBefore and idsAfter are those of the first sites, before site 0 is cut and after it has expired.
		idsBefore, idsAfter []int64
		isEnforced          bool
	}{
		"second controller":  {idsBefore: []int64{7, 7}},
		"moved after expiry": {idsBefore: []int64{7, 8}, idsAfter: []int64{7, 7}},
		"other inverter":     {idsBefore: []int64{7, 8}, isEnforced: true},
		"no serial number":   {idsBefore: []int64{0, 0}, isEnforced: true},
		"placeholder":        {idsBefore: []int64{7, 7, 7}, isEnforced: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			f.reportInverterIDs(test.idsBefore)
			require.Positive(t, f.State.Ledger.Rows[0].Confirmed)
			f.setCut(1, true)
			f.advanceTime(lease.ExpiryWait + time.Second)
			f.reportInverterIDs(test.idsAfter)
			require.Equal(t, escrow.Expired, f.State.Ledger.Rows[0].State)
			require.Equal(t, test.isEnforced, f.State.Ledger.Enforced > f.State.Ledger.Confirmed)
			require.Positive(t, f.State.Ledger.Rows[1].Confirmed)
			require.False(t, f.State.Sites[1].HasSharedInverter)
			require.NoError(t, f.State.CheckInvariants())
		})
	}
}

func TestExpiredSiteEnforcesNoShareOnceTheOtherSiteOfItsInverterReturns(t *testing.T) {
	f := newTestFleet(t)
	f.reportInverterIDs([]int64{7, 7})
	f.setCut(2, true)
	f.advanceTime(lease.ExpiryWait + time.Second)
	f.sites[1].isCut = false
	f.advanceTime(lease.RenewalInterval)
	require.Zero(t, f.State.Ledger.Rows[0].Confirmed)
}

func TestEqualSerialNumbersAreAPlaceholderIfBothSitesRunWithoutAConflict(t *testing.T) {
	for _, hasConflict := range []bool{false, true} {
		f := newTestFleet(t)
		if hasConflict {
			f.sites[1].status.Faults, f.sites[1].status.Flags = wire.FaultConflict, wire.FlagMeterInvalid
		}
		f.reportInverterIDs([]int64{7, 7})
		f.advanceTime(time.Minute)
		require.Positive(t, f.State.Ledger.Rows[0].Confirmed)
		f.setCut(1, true)
		f.advanceTime(lease.ExpiryWait + time.Second)
		f.advanceTime(2 * lease.RenewalInterval)
		require.Equal(t, escrow.Expired, f.State.Ledger.Rows[0].State)
		require.Equal(t, hasConflict, f.State.Ledger.Rows[0].Confirmed == 0)
	}
}

func TestSecondaryControllerMarksItsInverterAsSharedWithoutASerialNumber(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].status.Faults, f.sites[0].status.Flags = wire.FaultConflict, wire.FlagMeterInvalid
	f.sites[1].status.Faults, f.sites[2].status.Flags = wire.FaultConflict, wire.FlagMeterInvalid
	f.advanceTime(2 * lease.RenewalInterval)
	for index, expected := range []bool{true, false, false} {
		require.Equal(t, expected, f.State.Sites[index].HasSharedInverter, "site %d", index)
	}
}

func TestInverterIDsAreNotProposedBeforeClusterVersion6(t *testing.T) {
	f := newTestFleet(t)
	f.State.ClusterVersion = 5
	f.beforeCommit = func(command *fleet.Command) {
		command.ClusterVersion = 5
		require.Empty(t, command.InverterIDs)
		require.Empty(t, command.SharedInverters)
	}
	f.sites[1].status.Faults, f.sites[1].status.Flags = wire.FaultConflict, wire.FlagMeterInvalid
	f.reportInverterIDs([]int64{7, 7})
}

func (f *testFleet) reportInverterIDs(ids []int64) {
	for index, id := range ids {
		f.sites[index].status.InverterID = id
	}
	f.advanceTime(2 * lease.RenewalInterval)
}
