package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
)

// The first TCP connection after a silence makes a site wait for its suspended session, whose node is still cut off.
func TestSiteOfALargeFleetKeepsItsLeaseAtTheOnlyNodeThatItCanReach(t *testing.T) {
	const nodeCount, siteCount = 8, 24
	profile := Profile{MaxChargeTime: 2 * time.Hour, HasLargeFleetRules: true}
	summary, err := runScript(profile, 0, nil, func(s *simulation) {
		for len(s.machines) < nodeCount {
			s.addGateway(maxHostCount - len(s.machines))
		}
		s.regionCount = 1
		s.addSites(siteCount)
		s.runFor(30 * time.Second)
		for _, machine := range s.machines[1:] {
			for _, site := range s.sites {
				site.cutUntil[machine.address], machine.cutUntil[site.address] = maxInstant, maxInstant
			}
		}
		s.runFor(lease.Duration)
	})
	require.NoError(t, err)
	require.Zero(t, summary.Counts["fallback"], "sites in fallback")
}
