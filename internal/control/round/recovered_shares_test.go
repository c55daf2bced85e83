package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

// recoverWithoutARegion restores a fleet whose first region has yet to reconnect.
func recoverWithoutARegion(t *testing.T) *testFleet {
	f := newTestFleet(t)
	f.setCut(testRegionSize, true)
	f.outages = outageClock{} // A recovered voter is a new process.
	f.recoverFrom(f.State.EncodeSnapshot())
	return f
}

func TestFirstSitesAfterARestoreKeepTheirShares(t *testing.T) {
	expected := newTestFleet(t).sumGranted()
	f := recoverWithoutARegion(t)
	f.setCut(testRegionSize, false)
	f.advanceTime(2 * lease.Duration)
	require.Equal(t, expected, f.sumGranted())
	require.GreaterOrEqual(t, f.State.Ledger.Confirmed, testCommitment)
}

func TestSitesThatStayAwayAfterARestoreAreReplaced(t *testing.T) {
	f := recoverWithoutARegion(t)
	f.advanceTime(lease.Duration + 5*time.Second)
	require.GreaterOrEqual(t, f.State.Ledger.Confirmed, testCommitment)
}
