package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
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

func TestKnownIssueCongestedCenterRenewsNoSite(t *testing.T) {
	const delay = 7 * time.Second
	n := newLateNode(t)
	n.runWithDelay(delay+3*lease.ReportInterval, delay)
	n.runWithDelay(2*lease.RenewalInterval, delay)
	expectedfailure.Run(t, "renewed sites", func(t require.TestingT) {
		require.Len(t, n.renewalCounts, len(n.sites), "renewed sites")
	})
}
