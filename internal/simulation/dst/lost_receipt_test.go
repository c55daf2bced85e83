package dst

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// A statement counts on the Receipt of its own report, which extends the lease by a report interval.
func TestKnownIssueCutThatLosesTheLastReceiptCausesNoErrorAtTheEndOfTheLease(t *testing.T) {
	_, maxMiss := runSteps(t, 0, func(r *stepRun) {
		largest := slices.MaxFunc(r.affected, func(a, b *siteHost) int {
			return cmp.Compare(a.definition.RatedPower, b.definition.RatedPower)
		})
		r.affected = []*siteHost{largest}
		waitForReport := func() {
			anchor := &r.findLeader().control.Contacts.Records[largest.index].Status.Anchor
			for previous := *anchor; *anchor == previous; {
				r.runFor(deliverySampleInterval)
			}
		}
		waitForReport()
		r.runFor(1500 * time.Millisecond)
		r.cutAffectedSites(0, deliveryPeriod)
		waitForReport()
		r.cutBothWays()
	})
	expectedfailure.Run(t, "time off target", func(t require.TestingT) {
		require.Less(t, maxMiss, time.Second, "time off target")
	})
}
