package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
)

// The leader has the contact checks of a fleet above 66,000 sites. The simulation checks E5 at each proposal.
func TestUnprobedFleetLowersReservesOnlyOutsideASplit(t *testing.T) {
	for seed := range uint64(6) {
		profile := Hour
		profile.scanLimits = round.ScanLimits{SiteCount: 2, RoutineInterval: time.Second}
		_, err := runScript(profile, seed, nil, func(s *simulation) {
			startDeliveryRun(s)
			for _, v := range s.voters {
				v.node.control.MinProbeInterval = 7 * time.Second
				v.node.extraTaskTime = []time.Duration{100 * time.Millisecond, 600 * time.Millisecond}[seed%2]
			}
			cutSites, otherSites := s.sites[:len(s.sites)/2], s.sites[len(s.sites)/2:]
			requireSaved := func(period string) {
				requests := s.submitLowerings(otherSites, 300*time.Millisecond)
				s.runFor(25 * time.Second)
				for _, r := range requests {
					require.NotNil(t, r.result, "seed %d: a request %s has no result", seed, period)
					require.Nil(t, r.result.Refusal, "seed %d: a request %s is refused", seed, period)
				}
			}
			requireSaved("before the cut")
			s.submitLowerings(otherSites, 300*time.Millisecond) // The cut falls into their checks.
			for _, h := range cutSites {
				for _, v := range s.voters {
					h.cutUntil[v.address] = s.now.Add(20 * time.Second)
				}
			}
			requests := s.submitLowerings(otherSites, 100*time.Millisecond)
			s.runFor(15 * time.Second)
			for _, r := range requests {
				require.NotNil(t, r.result, "seed %d: a request in the split has no result", seed)
				require.NotNil(t, r.result.Refusal, "seed %d: a request in the split is saved", seed)
			}
			s.runFor(time.Minute)
			requireSaved("after the cut")
		})
		require.NoError(t, err, "seed %d", seed)
	}
}
