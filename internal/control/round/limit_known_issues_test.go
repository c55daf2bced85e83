package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

func TestKnownIssueAllowanceOfASilentSiteIsSubtractedOnlyAtItsExpiry(t *testing.T) {
	f, limit := newTightlyLimitedFleet(t)
	f.placeScopeOrder("region-0", limit)
	f.setCut(testRegionSize, true)
	f.advanceTime(15 * time.Second)
	others := f.State.Ledger.GetDeliverable() - f.State.Ledger.GetRegionDeliverable(0)
	expectedfailure.Run(t, "is not less", func(t require.TestingT) {
		require.Less(t, others, testCommitment/100)
	})
}
