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

const cutRegionSize = 20 * testRegionSize

// newStaggeredFleet returns a fleet under an order, whose reports are spread over their interval.
func newStaggeredFleet(t *testing.T) *testFleet {
	f := newScaledFleet(t, cutRegionSize/testRegionSize)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 40 * units.Megawatt}}, "")
	for index := range f.sites {
		phase := lease.ReportInterval * time.Duration(index%cutRegionSize) / cutRegionSize
		f.sites[index].reportedAt, f.sites[index].roundTrip = f.now.Add(-phase), 200*time.Millisecond
	}
	f.advanceTime(2 * lease.ReportInterval)
	for index := range f.sites {
		record := &f.Contacts.Records[index]
		record.Status.AnchorAge = record.ReceivedAt.Sub(f.sites[index].reportedAt)
	}
	return f
}

func (f *testFleet) countResponsiveSites() (count int) {
	for index := range units.SiteIndex(len(f.sites)) {
		if f.leader.dispatch.isResponsive(index) {
			count++
		}
	}
	return count
}

func TestCutRegionIsSilentBeforeItsSitesAreOverdue(t *testing.T) {
	f := newStaggeredFleet(t)
	f.setCut(cutRegionSize, true)
	f.advanceTime(500 * time.Millisecond)
	require.Equal(t, len(f.sites)-cutRegionSize, f.countResponsiveSites(), "in the cut")
	f.setCut(cutRegionSize, false)
	f.advanceTime(100 * time.Millisecond)
	require.Equal(t, len(f.sites), f.countResponsiveSites(), "after the cut")
}

func TestSilenceOfAllRegionsIsNoRegionalCut(t *testing.T) {
	f := newStaggeredFleet(t)
	f.setCut(len(f.sites), true)
	f.advanceTime(500 * time.Millisecond)
	require.Equal(t, len(f.sites), f.countResponsiveSites())
}

// sendLastStatus states the lease that the status's Receipt would give, holds the end that applies without it, and cuts
// the site off.
func (f *testFleet) sendLastStatus(index units.SiteIndex) {
	f.sendStatus(index, func(status *wire.Status) { status.LeaseEnd = f.now.Add(lease.ContactDuration) })
	f.Contacts.Records[index].Status.LeaseEnd = f.now.Add(lease.ContactDuration - lease.ReportInterval)
	f.sites[index].isCut = true
}

func TestLastReceiptIsCountedIfTheRoundTripIsShorterThanTheGapBetweenReports(t *testing.T) {
	const site = 0
	f := newStaggeredFleet(t)
	f.sites[site].roundTrip = 2 * time.Millisecond
	f.sendLastStatus(site)
	f.setCut(cutRegionSize, true)
	f.advanceTime(lease.ContactDuration - lease.ReportInterval/2)
	require.Positive(t, f.leader.dispatch.inputs[site].power)
}

func TestOnlyTheLastReceiptsBeforeARegionalCutAreCountedAsLost(t *testing.T) {
	f := newStaggeredFleet(t)
	const early, late, alone = 0, 1, cutRegionSize
	f.sendLastStatus(early)
	f.advanceTime(200 * time.Millisecond)
	f.sendLastStatus(late)
	f.sendLastStatus(alone)
	f.setCut(cutRegionSize, true)
	f.advanceTime(lease.ContactDuration - lease.ReportInterval/2 - 100*time.Millisecond)
	require.Positive(t, f.leader.dispatch.inputs[early].power, "a report 200 ms before the cut")
	require.Zero(t, f.leader.dispatch.inputs[late].power, "a report at the cut")
	require.Positive(t, f.leader.dispatch.inputs[alone].power, "a site that was cut off alone")
}

func TestLostReceiptKeepsTheStatedEndOfARecharge(t *testing.T) {
	const site, rechargeDuration = 0, 40 * time.Second
	f := newStaggeredFleet(t)
	f.sendStatus(site, func(*wire.Status) {})
	status, rechargeEnd := &f.Contacts.Records[site].Status, f.now.Add(rechargeDuration)
	status.LeaseEnd = f.now.Add(lease.ContactDuration - lease.ReportInterval)
	status.Statement.Power = lease.Timetable{Initial: -testRatedPower}
	status.Statement.Power.SetPowerFrom(rechargeDuration, 0)
	f.setCut(cutRegionSize, true)
	for _, remaining := range []time.Duration{rechargeDuration - time.Second, time.Second} {
		f.advanceTime(rechargeEnd.Sub(f.now) - remaining)
		state := &f.leader.dispatch
		counted := state.inputs[site].timetable.MoveOrigin(state.getNow())
		require.Equal(t, -testRatedPower, counted.Initial, "power %v before the end", remaining)
		require.Zero(t, counted.GetPower(remaining+time.Second), "power after the end, counted %v before it", remaining)
	}
}
