package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
)

func TestSitesOfLateGatewaysKeepTheirLeases(t *testing.T) {
	for seed := range uint64(4) {
		_, err := runScript(Hour, seed, nil, func(s *simulation) {
			s.addGateways()
			s.regionCount = 1
			s.addSites(16)
			s.runFor(time.Minute) // The sites move to the gateways.
			for _, machine := range s.gateways {
				machine.latency = 450 * time.Millisecond
			}
			for range 60 {
				s.runFor(time.Second)
				for _, h := range s.sites {
					require.Equal(t, escrow.Leased, h.getRow().State, "seed %d: site %s", seed, h.definition.ID)
				}
			}
		})
		require.NoError(t, err)
	}
}
