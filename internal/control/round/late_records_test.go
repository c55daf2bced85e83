package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRegionWhoseRecordsAreLateIsNotCutOff(t *testing.T) {
	f := newStaggeredFleet(t)
	f.Contacts.SetWatermark(f.now)
	f.setCut(cutRegionSize, true)
	f.advanceTime(500 * time.Millisecond)
	require.Equal(t, len(f.sites), f.countResponsiveSites(), "before the records of that time are complete")
	f.Contacts.SetWatermark(f.now)
	f.advanceTime(testStep)
	require.Equal(t, len(f.sites)-cutRegionSize, f.countResponsiveSites())
}

func TestLateStatusIsNotRestatedWhileARestatementIsInFlight(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt}}, "")
	before, status := f.State.Sites[0].Setpoint, f.sites[0].status
	f.sites[0].isCut = true
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 4 * units.Megawatt}}, "")
	ordered := f.State.Sites[0]
	// The node of these records is not serving, and has not found the site overdue.
	storeLateStatus := func(status wire.Status, isOverdue bool) {
		status.Sequence, status.Statement = f.Contacts.Records[0].Status.Sequence+1, newLeaseStatement(&status)
		f.Contacts.Store([]contact.StatusRecord{{
			Status: status, Node: 2, IsOverdue: isOverdue,
			SampledAt: status.SampledAt, ContactAt: status.SampledAt, ReceivedAt: status.SampledAt,
		}})
		f.advanceTime(2 * testStep)
	}
	storeLateStatus(status, false)
	require.Equal(t, before, f.State.Sites[0].Setpoint, "the first restatement")
	status.Version, status.Power = ordered.Version, ordered.Setpoint
	storeLateStatus(status, false)
	require.Equal(t, before, f.State.Sites[0].Setpoint, "a status from before the restatement")
	storeLateStatus(status, true)
	require.Equal(t, ordered.Setpoint, f.State.Sites[0].Setpoint, "the node has missed the acknowledgement")
}
