package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader counts a cut-off site until 21.7 s after the newest report that it has seen. A node that is cut off
// together with the site must not extend that lease by answering later reports.
func TestIsolatedNodeExtendsNoLease(t *testing.T) {
	// The limit adds the time in which a node notices the cut, and the drift of the site's clock.
	const maxLeaseAfterCut = 21700*time.Millisecond + 600*time.Millisecond
	for seed := range uint64(8) {
		_, err := runScript(Hour, seed, nil, func(s *simulation) {
			r := startDeliveryRun(s)
			r.affected = s.sites
			r.isolateMinority()
			s.runFor(maxLeaseAfterCut)
			for _, h := range s.sites {
				require.False(t, h.isLeased, "seed %d: %s outlasts its stated lease end", seed, h.definition.ID)
			}
		})
		require.NoError(t, err)
	}
}
