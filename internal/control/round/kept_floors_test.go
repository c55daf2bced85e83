package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestSiteThatKeepsFloorsIsPendingAndConfirmsNoHigherShare(t *testing.T) {
	f := newTestFleet(t)
	row := &f.State.Ledger.Rows[0]
	confirmed := row.Confirmed
	f.sites[0].status.KeepsFloors = true
	f.commitCommand(&fleet.Command{
		Shares: fleet.SiteValues[units.WattHours]{{Site: 0, Value: confirmed + units.KilowattHour}},
	})
	version := f.State.Version
	f.commitLeaseRound()
	require.Equal(t, confirmed, row.Confirmed)
	require.Equal(t, ProgressPending, f.GetView(f.getTime()).GetSiteProgress(0, version))

	f.sendStatus(0, func(status *wire.Status) { status.KeepsFloors = false })
	f.commitLeaseRound()
	require.Equal(t, confirmed+units.KilowattHour, row.Confirmed)
	require.Equal(t, ProgressEnforced, f.GetView(f.getTime()).GetSiteProgress(0, version))
}
