package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
)

func TestQueuedNewLimitsShareAnEntry(t *testing.T) {
	f := newTestFleet(t)
	var entryCount int
	f.beforeCommit = func(command *fleet.Command) {
		if len(command.Requests) > 0 {
			entryCount++
		}
	}
	var keys []string
	for index := range len(f.sites) + 1 { // The last one replaces the first.
		change, site := newLimit(testRatedPower/2, testRatedPower/2), fmt.Sprint("site-", index%len(f.sites))
		change.SetLimit.Name, change.SetLimit.Scope = site, scopetree.Scope{SiteID: site}
		keys = append(keys, f.submitChange(change))
	}
	f.advanceTime(time.Second)
	require.Equal(t, 1, entryCount)
	for _, key := range keys {
		require.Nil(t, f.State.Results.Find(key).Refusal)
	}
	f.assertOutcome(newFleetOrder(testRatedPower*testRegionCount*testRegionSize), "")
	f.advanceTime(time.Second)
	f.assertPower(len(f.sites), testRatedPower/2*testRegionCount*testRegionSize)
}
