package escrow

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newBlockedLedger has two sites with a base of 100 Wh and a share of 300 Wh that overlaps it. The first is blocked,
// and the second covers the commitment alone.
func newBlockedLedger(t *testing.T) *Ledger {
	ledger, version := &Ledger{}, lease.Version{Epoch: lease.FirstEpoch, Index: 1}
	ledger.Policy = Policy{
		Commitment:  300,
		Accounting:  lease.Overlapping,
		Contingency: Contingency{Kind: ContingencyNone},
	}
	ledger.ActiveAccounting = lease.Overlapping
	for site := range units.SiteIndex(2) {
		ledger.AddSite(0, 1000, 0, 100, version)
		ledger.Renew(site, lease.Anchor{BootID: 1, Sequence: 1})
		require.NoError(t, ledger.SetShare(site, 300, version))
		ledger.Acknowledge(site, Acknowledgement{Version: version, Sequence: 1, Held: 300})
	}
	ledger.SetBlocked(0, true)
	require.EqualValues(t, 300, ledger.GetDeliverable())
	return ledger
}

func TestAccountingModeWaitsForDeliverableReserve(t *testing.T) {
	ledger := newBlockedLedger(t)
	policy := ledger.Policy
	policy.Accounting = lease.Stacked
	require.NoError(t, ledger.SetPolicy(policy, 0, lease.Version{Epoch: lease.FirstEpoch, Index: 2}))
	ledger.Activate(0)
	require.Equal(t, lease.Overlapping, ledger.ActiveAccounting)
	ledger.SetBlocked(0, false)
	ledger.Activate(0)
	require.Equal(t, lease.Stacked, ledger.ActiveAccounting)
	require.NoError(t, ledger.CheckInvariants())
}

func TestCallDurationWaitsForDeliverableReserve(t *testing.T) {
	ledger := newBlockedLedger(t)
	next := ledger.Clone()
	next.SetDelivery(1, Delivery{HasMaxEnergy: true, MaxEnergy: 200})
	require.False(t, ledger.IsCoveredBy(&next))
	ledger.SetBlocked(0, false)
	next.SetBlocked(0, false)
	require.True(t, ledger.IsCoveredBy(&next))
}

func TestLimitBlocksOnlyTheReserveThatCannotPassIt(t *testing.T) {
	ledger, version := newBlockedLedger(t), lease.Version{Epoch: lease.FirstEpoch, Index: 2}
	ledger.SetBlocked(0, false)
	ledger.SetMaxDeliverable(0, true, 100)
	require.EqualValues(t, 400, ledger.GetDeliverable())
	require.Error(t, ledger.SetShare(0, 400, version), "a raise that cannot reach the grid")
	require.Error(t, ledger.SetShare(1, 150, version), "a lowering that relies on the blocked part")
	require.NoError(t, ledger.SetShare(1, 200, version))
	require.NoError(t, ledger.CheckInvariants())
}
