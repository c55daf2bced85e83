package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func (f *testFleet) commitLeaseRound() { f.commitCommand(f.leader.planLeases(f.GetView(f.getTime()))) }

func TestRenewalOfExpiredSiteCountsItsLoss(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.advanceTime(40 * time.Second)
	row := &f.State.Ledger.Rows[0]
	require.Equal(t, escrow.Expired, row.State)
	require.Positive(t, row.Confirmed)

	f.setCut(1, false)
	f.sendStatus(0, func(status *wire.Status) { status.Anchor.Sequence, status.Held = status.Anchor.Sequence+20, 0 })
	f.commitLeaseRound()
	require.Equal(t, escrow.Leased, row.State)
	require.Zero(t, row.Confirmed)
}

func TestUnknownChargeConfirmsNoRaise(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(
		fleet.Change{
			SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0)), Accounting: new(lease.Overlapping)},
		},
		"",
	)
	f.advanceTime(5 * time.Second)
	row := &f.State.Ledger.Rows[0]
	require.Zero(t, row.Granted)

	// A share below the base leaves Held unchanged in this accounting mode.
	f.sites[0].status.Flags = wire.FlagChargeInvalid
	f.commitCommand(&fleet.Command{Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: units.KilowattHour}}})
	f.commitLeaseRound()
	require.Zero(t, row.Confirmed)

	f.sendStatus(0, func(status *wire.Status) { status.Flags = 0 })
	f.commitLeaseRound()
	require.Equal(t, units.KilowattHour, row.Confirmed)
}

func TestLateAcknowledgementDoesNotRevertARenewal(t *testing.T) {
	f := newTestFleet(t)
	f.advanceTime(2 * time.Second)
	f.setCut(1, true)
	f.commitCommand(
		&fleet.Command{Renewals: fleet.SiteValues[lease.Anchor]{{Site: 0, Value: f.sites[0].status.Anchor}}},
	)
	f.advanceTime(500 * time.Millisecond)
	require.Equal(t, f.sites[0].status.Anchor, f.State.Sites[0].Anchor)
}
