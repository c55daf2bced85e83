package dst

import (
	"maps"
	"slices"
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

// The node answers none of its sites, which suspend their sessions, but the voters still hear it.
func TestWatchersCallTheSuspendedSitesOfALateNode(t *testing.T) {
	const noticeDelay, moveTime = 5500 * time.Millisecond, 1500 * time.Millisecond
	for name, silence := range map[string]time.Duration{"silent": time.Minute, "answers again": noticeDelay} {
		runWatchedFleet(t, func(r *deliveryRun, sessions map[*siteHost]*connection) {
			index := slices.IndexFunc(r.sites, func(h *siteHost) bool { return sessions[h] != nil })
			late := sessions[r.sites[index]].node
			maps.DeleteFunc(sessions, func(_ *siteHost, session *connection) bool { return session.node != late })
			for h := range sessions {
				late.cutUntil[h.address] = r.now.Add(silence)
			}
			r.runFor(noticeDelay - 1100*time.Millisecond)
			for _, machine := range r.machines {
				machine.node.load.Capacity = 1000
			}
			late.load.Lag = time.Second
			r.runFor(1100*time.Millisecond + moveTime)
			for h := range sessions {
				session := h.controller.getSession()
				require.True(t, session != nil && session.node != late, "%s: site %s", name, h.definition.ID)
			}
			late.load.Lag = 0
		})
	}
}
