package round

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRestoredStateLowersNothingWithoutEvidence(t *testing.T) {
	for _, savedAccounting := range []lease.Accounting{lease.Stacked, lease.Overlapping} {
		f := newTestFleet(t)
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Accounting: &savedAccounting}}, "")
		restored, err := fleet.ReadSnapshot(bytes.NewReader(f.State.EncodeSnapshot()))
		require.NoError(t, err)
		f.assertOutcome(newReserveChange(40, "site-1"), "")
		f.assertOutcome(
			fleet.Change{
				SetSettings: &fleet.SettingsUpdate{
					Commitment: new(testCommitment * 3 / 2),
					Accounting: new(lease.Stacked),
				},
			},
			"",
		)
		f.advanceTime(5 * time.Second)

		lost, lostGranted := f.State, f.sumGranted()
		for site := range units.SiteIndex(len(f.sites)) {
			f.sendStatus(site, func(status *wire.Status) { status.InheritedFloors = lost.GetFloors(site) })
		}
		f.sendStatus(0, func(status *wire.Status) { // Site 0 restarts.
			status.Mode, status.Version, status.InheritedFloors = wire.ModeHold, lease.Version{}, lease.Floors{}
		})
		restored.StartEpoch(2, 1)
		require.Zero(t, restored.Ledger.Confirmed+restored.Ledger.Enforced)
		require.False(
			t,
			restored.Ledger.Renew(1, lease.Anchor{BootID: 1, Sequence: 1}),
			"a renewal must not precede the adoption",
		)
		f.Restore(restored, f.now)
		f.electLeader()
		f.advanceTime(20 * time.Second)
		require.GreaterOrEqual(t, restored.Ledger.Confirmed, lost.Ledger.Confirmed)
		for site := range units.SiteIndex(len(f.sites)) {
			require.Equal(t, uint64(2), f.sites[site].status.Version.Epoch)
			require.Equal(t, lost.GetFloors(site).ClientReserve, restored.GetFloors(site).ClientReserve)
			require.GreaterOrEqual(t, restored.GetFloors(site).Total(), lost.GetFloors(site).Total(), "site %d", site)
		}

		confirmation := fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment)}}
		f.setCut(testRegionSize, true)
		f.assertOutcome(confirmation, fleet.RefusedSplit)
		f.setCut(testRegionSize, false)
		f.advanceTime(5 * time.Second)
		f.assertOutcome(confirmation, "")
		f.advanceTime(10 * time.Second)
		require.Less(t, f.sumGranted(), lostGranted*3/4)
	}
}
