package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TCP doubles its timeout throughout a cut, so a stream with unacknowledged data stalls for about as long again.
func TestSiteOfALargeFleetStoresItsBacklogBesideAStalledStream(t *testing.T) {
	const cutDuration = 50 * time.Second
	runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
		r.faultsEnd = r.now // The telemetry log then refuses no reading.
		r.cutAffectedSites(cutDuration, cutDuration)
		for _, session := range sessions {
			session.toNode.lastArrival = r.now.Add(2 * cutDuration)
		}
		r.runFor(cutDuration + 30*time.Second)
		for h := range sessions {
			require.LessOrEqual(t, len(h.spool), 2, "unconfirmed readings of %s", h.definition.ID)
		}
		r.runFor(cutDuration)
	})
}
