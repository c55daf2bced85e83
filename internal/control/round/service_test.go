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

func (f *testFleet) hasStopEnvelope() bool {
	envelope, _ := f.State.GetEnvelope(1, 0)
	return envelope.GetStopKind() == lease.StopOutOfService
}

func TestSiteIsOutOfServiceOnlyWhileItReportsARestUnderTheNewestStop(t *testing.T) {
	f := newTestFleet(t)
	requireCause := func(expected DrainCause) {
		t.Helper()
		view := f.GetView(f.getTime())
		require.Equal(t, expected, view.GetDrainCause(0))
		require.Equal(t, expected == "", view.GetService(0) == escrow.OutOfService)
	}
	f.assertOutcome(newServiceChange(0, false), "")
	requireCause(DrainHoldsShare)
	f.advanceTime(10 * time.Second)
	requireCause("")
	f.sendStatus(0, func(status *wire.Status) { status.Limit = wire.LimitStopping })
	requireCause(DrainNotAtRest)
	f.sendStatus(0, func(status *wire.Status) { status.Limit = wire.LimitNone })
	requireCause(DrainOldRelease)

	firstStop := f.State.Sites[0].Version
	f.assertOutcome(newServiceChange(0, true), "")
	require.False(t, f.hasStopEnvelope())
	f.assertOutcome(newServiceChange(0, false), "")
	f.advanceTime(10 * time.Second)
	requireCause("")
	f.sendStatus(0, func(status *wire.Status) { status.Version = firstStop })
	requireCause(DrainNotAtRest)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	requireCause(DrainNoContact)
}

func TestRecoveryKeepsALostStop(t *testing.T) {
	f := newTestFleet(t)
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newServiceChange(0, false), "")
	f.advanceTime(10 * time.Second)
	f.beforeCommit = func(*fleet.Command) {
		require.NoError(t, f.State.CheckInvariants())
		require.True(t, f.sites[0].status.HasStop(), "an envelope has ended the stop")
	}
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	require.Equal(t, escrow.OutOfService, f.GetView(f.getTime()).GetService(0))
	require.Equal(t, escrow.InService, f.GetView(f.getTime()).GetService(1))
}

func TestSiteThatLeftServiceBeforeAnUpgradeIsStoppedAfterIt(t *testing.T) {
	f := newTestFleet(t)
	f.State.ClusterVersion = 5
	f.beforeCommit = func(command *fleet.Command) { command.ClusterVersion = 5 }
	f.assertOutcome(newServiceChange(0, false), "")
	f.advanceTime(10 * time.Second)
	require.Equal(t, escrow.OutOfService, f.State.Ledger.Rows[0].Service)
	require.Zero(t, f.State.Sites[0].StopVersion)
	require.Equal(t, DrainOldRelease, f.GetView(f.getTime()).GetDrainCause(0))

	f.beforeCommit = func(command *fleet.Command) { command.ClusterVersion = fleet.SupportedVersion }
	f.advanceTime(10 * time.Second)
	require.True(t, f.hasStopEnvelope())
	require.Empty(t, f.GetView(f.getTime()).GetDrainCause(0))
}
