package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// lateNode holds every site of a fleet of 8,000. The leader gets its records after a delay, and each is overdue.
type lateNode struct {
	*testFleet
	areAnswersInTime              bool
	setpointCount, statementCount int
	renewalCounts                 map[units.SiteIndex]int
}

func newLateNode(t *testing.T) *lateNode {
	n := &lateNode{testFleet: newScaledFleet(t, 200)}
	n.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 400 * units.Megawatt}}, "")
	n.advanceTime(lease.ReportInterval)
	return n
}

// runWithDelay counts the commands from zero.
func (n *lateNode) runWithDelay(duration, delay time.Duration) {
	const step = contact.FlushInterval
	n.setpointCount, n.statementCount, n.renewalCounts = 0, 0, map[units.SiteIndex]int{}
	for range duration / step {
		n.now = n.now.Add(step)
		n.storeLateReports(n.now.Add(-delay))
		n.Contacts.SetWatermark(n.now.Add(-delay))
		n.Contacts.Publish(0, n.getTime())
		for _, command := range n.Plan(n.getTime()).Commands {
			n.setpointCount += len(command.Setpoints)
			n.statementCount += len(command.Statements)
			for _, renewal := range command.Renewals {
				n.renewalCounts[renewal.Site]++
			}
			n.index++
			n.Apply(n.index, n.term, command, n.now)
		}
	}
}

func (n *lateNode) storeLateReports(sentAt units.Instant) {
	var records []contact.StatusRecord
	for index := range n.sites {
		site := &n.sites[index]
		if site.isCut || sentAt.Sub(site.reportedAt) < lease.ReportInterval {
			continue
		}
		status := &site.status
		status.Sequence++
		status.Anchor.Sequence++
		site.reportedAt, status.SampledAt, status.LeaseEnd = sentAt, sentAt, sentAt.Add(lease.ContactDuration)
		status.Mode, status.Statement = wire.ModeLeased, newLeaseStatement(status)
		records = append(records, contact.StatusRecord{
			Site: units.SiteIndex(index), Status: *status, Node: 1, IsOverdue: !n.areAnswersInTime,
			SampledAt: sentAt, ContactAt: sentAt.Add(-lease.ReportInterval), ReceivedAt: sentAt,
		})
	}
	n.Contacts.Store(records)
}

func TestCongestedCenterRenewsEverySiteAndSendsNoCorrections(t *testing.T) {
	const delay = 7 * time.Second
	n := newLateNode(t)
	n.runWithDelay(delay+3*lease.ReportInterval, delay)
	n.runWithDelay(2*lease.RenewalInterval, delay)
	require.Len(t, n.renewalCounts, len(n.sites), "renewed sites")
	require.Zero(t, n.setpointCount+n.statementCount, "setpoints and statements")

	n.assertOrderIsDivided(t, delay)
}

func (n *lateNode) assertOrderIsDivided(t *testing.T, delay time.Duration) {
	const power = 500 * units.Megawatt
	n.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
	n.runWithDelay(time.Second, delay)
	var sum units.Watts
	for index := range n.sites {
		sum += n.State.Sites[index].Setpoint
	}
	require.InEpsilon(t, float64(power), float64(sum), 0.001)
}

func TestCongestedCenterStillFindsTheSitesThatStopReporting(t *testing.T) {
	const delay, cutCount = 2 * time.Second, 100
	n := newLateNode(t)
	n.runWithDelay(delay+3*lease.ReportInterval, delay)
	n.setCut(cutCount, true)
	n.runWithDelay(statementSaveDelay+2*delayedStatusRetryInterval, delay)
	require.Equal(t, cutCount, n.statementCount)
	n.runWithDelay(2*lease.RenewalInterval, delay)
	require.Len(t, n.renewalCounts, len(n.sites)-cutCount, "renewed sites")
	for index := range units.SiteIndex(len(n.sites)) {
		require.Equal(t, index >= cutCount, n.leader.dispatch.isResponsive(index), "site %d", index)
	}
}

func TestOverdueSitesAreSilentAgainAfterACongestion(t *testing.T) {
	n := newLateNode(t)
	n.runWithDelay(5*lease.ReportInterval, 2*time.Second)
	require.True(t, n.leader.dispatch.isResponsive(0))
	n.runWithDelay(2*contact.Timeout, 0)
	require.False(t, n.leader.dispatch.isResponsive(0))
}

func TestOrdersShareARoundInACongestionButNoStopOrCancellationWaits(t *testing.T) {
	const delay = 2 * time.Second
	n := newLateNode(t)
	n.runWithDelay(5*lease.ReportInterval, delay)
	placeOrder := func(power units.Watts) string {
		key := n.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
		n.runWithDelay(time.Second, delay)
		return key
	}
	fleetPower := testRatedPower * units.Watts(len(n.sites))
	require.NotNil(t, n.State.Results.Find(placeOrder(fleetPower)))
	second, third := placeOrder(-fleetPower), placeOrder(fleetPower/2)
	require.Nil(t, n.State.Results.Find(second))
	require.Contains(t, n.GetView(n.getTime()).DescribeLateness(), "cannot carry its load")
	n.runWithDelay(maxCongestionPause-2*time.Second, delay)
	require.NotNil(t, n.State.Results.Find(second))
	require.NotNil(t, n.State.Results.Find(third))

	cancellation := fleet.Change{CancelOrder: n.State.Orders.Open[0].ID}
	for _, change := range []fleet.Change{{Stop: &fleet.StopRequest{}}, cancellation} {
		require.True(t, n.leader.congestionPause.isActive(n.GetView(n.getTime()), nil))
		key := n.submitChange(change)
		n.runWithDelay(contact.FlushInterval, delay)
		require.NotNil(t, n.State.Results.Find(key))
	}
}

func TestLateNodeWhoseSitesAnswerInTimeIsNoCongestion(t *testing.T) {
	n := newLateNode(t)
	n.areAnswersInTime = true
	n.runWithDelay(5*lease.ReportInterval, time.Second)
	view := n.GetView(n.getTime())
	require.True(t, view.Watermarks.AreMostNodesLate(n.now))
	require.False(t, view.Watermarks.IsCongested())
}
