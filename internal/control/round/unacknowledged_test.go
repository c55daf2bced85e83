package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestEnvelopeThatPrecedesARegionalCutIsCountedWithoutItsAcknowledgement(t *testing.T) {
	const setpoint = 123 * units.Kilowatt
	for _, test := range []struct {
		name string
		// leadTime is the time from the envelope to the region's last status. The round trip is 200 ms.
		leadTime                 time.Duration
		lapse                    fleet.LapseKind
		isRecharging             bool
		hasElection, isDelivered bool
	}{
		{name: "over half a round trip before the cut", leadTime: 160 * time.Millisecond, isDelivered: true},
		{name: "under a new leader", leadTime: 160 * time.Millisecond, hasElection: true, isDelivered: true},
		{name: "under half a round trip before the cut", leadTime: 40 * time.Millisecond},
		{name: "with a lapse", leadTime: 160 * time.Millisecond, lapse: fleet.LapseUnlessConfirmed},
		{name: "at a recharging site", leadTime: 160 * time.Millisecond, isRecharging: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newStaggeredFleet(t)
			f.sites[0].isRecharging = test.isRecharging
			f.sendStatus(0, func(status *wire.Status) { status.LeaseEnd = f.now.Add(lease.ContactDuration) })
			f.sites[0].isCut = true
			expected := f.sites[0].status.Power
			require.NotEqual(t, setpoint, expected)
			command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
			command.Setpoints.Add(0, setpoint)
			if test.lapse != fleet.LapseNever {
				command.Lapses.Add(0, test.lapse)
			}
			f.commitCommand(command)
			f.now = f.now.Add(test.leadTime)
			f.sendStatus(1, func(*wire.Status) {})
			f.setCut(cutRegionSize, true)
			if test.hasElection {
				f.electLeader()
			}
			if test.isDelivered {
				expected = setpoint
			}
			f.advanceTime(10 * time.Second)
			require.Equal(t, expected, f.leader.dispatch.inputs[0].power, "counted power")
			require.Equal(t, expected, f.State.Sites[0].Setpoint, "restated setpoint")
			f.advanceTime(lease.ContactDuration - 9*time.Second)
			require.Zero(t, f.leader.dispatch.inputs[0].power, "counted power after the lease")
		})
	}
}

// A busy node reads the region's last status late. The envelope left after that status had passed the cut.
func TestLateLastStatusMakesNoLostEnvelopeCount(t *testing.T) {
	const readDelay = 120 * time.Millisecond
	f := newStaggeredFleet(t)
	f.sendStatus(0, func(status *wire.Status) { status.LeaseEnd = f.now.Add(lease.ContactDuration) })
	f.sites[0].isCut = true
	expected := f.sites[0].status.Power
	command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
	command.Setpoints.Add(0, expected+units.Kilowatt)
	f.commitCommand(command)
	f.now = f.now.Add(40*time.Millisecond + readDelay)
	f.sites[1].roundTrip += readDelay
	f.sendStatus(1, func(*wire.Status) {})
	f.setCut(cutRegionSize, true)
	f.advanceTime(10 * time.Second)
	require.Equal(t, expected, f.leader.dispatch.inputs[0].power, "counted power")
}

// The steps before a burst have lapses. A site sends no status for a confirmation, so its last one can be in doubt.
func TestFinalStepAfterAStepWithALapseIsCountedWithoutItsAcknowledgement(t *testing.T) {
	const setpoint = 123 * units.Kilowatt
	for _, isFirstStepAcknowledged := range []bool{true, false} {
		f := newStaggeredFleet(t)
		commitStep := func(power units.Watts, lapse fleet.LapseKind) {
			command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
			command.Setpoints.Add(0, power)
			command.Lapses.Add(0, lapse)
			f.commitCommand(command)
		}
		f.sendStatus(0, func(status *wire.Status) { status.LeaseEnd = f.now.Add(lease.ContactDuration) })
		f.sites[0].isCut = !isFirstStepAcknowledged
		commitStep(setpoint/2, fleet.LapseUnlessConfirmed)
		f.sendStatus(0, func(status *wire.Status) { status.Version = f.State.Sites[0].Version })
		f.Contacts.Records[0].Status.Statement.IsInDoubt = isFirstStepAcknowledged
		f.sites[0].isCut = true
		commitStep(setpoint, fleet.LapseNever)
		f.now = f.now.Add(160 * time.Millisecond)
		f.sendStatus(1, func(*wire.Status) {})
		f.setCut(cutRegionSize, true)
		f.advanceTime(10 * time.Second)
		require.Equal(t, setpoint, f.leader.dispatch.inputs[0].power, "counted power, %t", isFirstStepAcknowledged)
	}
}

// The site's last status precedes the region's by 40 ms, and follows its acknowledgement of a step by reportDelay.
// The round trip is 200 ms.
func TestStepWhoseConfirmationARegionalCutHasLostIsCountedAsLapsed(t *testing.T) {
	const lapsePower, lapseDelay = -45 * units.Kilowatt, 1500 * time.Millisecond
	for reportDelay, isLost := range map[time.Duration]bool{0: true, 120 * time.Millisecond: false} {
		f := newStaggeredFleet(t)
		f.sendStatus(0, func(status *wire.Status) { status.LeaseEnd = f.now.Add(lease.ContactDuration) })
		f.sites[0].isCut = true
		record := &f.Contacts.Records[0]
		record.ContactAt = f.now.Add(-reportDelay - record.GetRoundTrip())
		statement := &record.Status.Statement
		stepPower := statement.Power.Initial
		statement.IsInDoubt, statement.PowerAfterLapse = true, lease.Timetable{Initial: stepPower}
		statement.PowerAfterLapse.SetPowerFrom(lapseDelay, lapsePower)
		f.now = f.now.Add(40 * time.Millisecond)
		f.sendStatus(1, func(*wire.Status) {})
		f.setCut(cutRegionSize, true)
		f.advanceTime(time.Second)
		require.Equal(t, stepPower, f.leader.dispatch.inputs[0].power, "counted power before the lapse")
		f.advanceTime(time.Second)
		if !isLost {
			require.Equal(t, stepPower, f.leader.dispatch.inputs[0].power, "counted power after a confirmation")
			continue
		}
		require.Equal(t, lapsePower, f.leader.dispatch.inputs[0].power, "counted power after the lapse")
		f.advanceTime(lease.ContactDuration)
		require.Zero(t, f.leader.dispatch.inputs[0].power, "counted power after the lease")
	}
}

// On a link that is fast beside the gap between reports, the acknowledgement would have been the region's last status.
func TestEnvelopeThatFollowsTheLastStatusOfAFastRegionIsNotCounted(t *testing.T) {
	f := newStaggeredFleet(t)
	f.sites[0].roundTrip, f.sites[1].roundTrip = time.Millisecond, time.Millisecond
	f.sendStatus(0, func(status *wire.Status) { status.LeaseEnd = f.now.Add(lease.ContactDuration) })
	f.sendStatus(1, func(*wire.Status) {})
	f.setCut(cutRegionSize, true)
	expected := f.sites[0].status.Power
	f.now = f.now.Add(2 * time.Millisecond)
	command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
	command.Setpoints.Add(0, expected+units.Kilowatt)
	f.commitCommand(command)
	f.advanceTime(10 * time.Second)
	require.Equal(t, expected, f.leader.dispatch.inputs[0].power, "counted power")
}
