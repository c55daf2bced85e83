package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// stallGateways lets every gateway run for only a fifth of each period.
func (s *simulation) stallGateways(period time.Duration, periodCount int) {
	for index := range periodCount {
		for _, machine := range s.gateways {
			start := time.Duration(index) * period
			s.scheduleAfter(nil, start, func() { machine.node.isPaused = true })
			s.scheduleAfter(nil, start+period*4/5, machine.node.resumeEvents)
		}
	}
}

// submitLowerings lowers the client reserve of each site in turn, and returns the requests.
func (s *simulation) submitLowerings(sites []*siteHost, interval time.Duration) []*request {
	for _, h := range sites {
		reserve := &fleet.Amount{Energy: s.reserve.published.Rows[h.index].ClientReserve / 2}
		update := fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: reserve}
		s.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{update}})
		s.runFor(interval)
	}
	return s.requests[len(s.requests)-len(sites):]
}

func TestSlowGatewaysCauseNoRefusal(t *testing.T) {
	for seed := range uint64(4) {
		_, err := runScript(Hour, seed, nil, func(s *simulation) {
			s.addGateways()
			startDeliveryRun(s)
			s.runFor(time.Minute) // The sites move to the gateways.
			s.stallGateways(3*time.Second, 10)
			requests := s.submitLowerings(s.sites, 1300*time.Millisecond)
			s.runFor(20 * time.Second)
			for _, r := range requests {
				require.NotNil(t, r.result, "seed %d: request %s has no result", seed, r.change.Key)
				require.Nil(t, r.result.Refusal, "seed %d: request %s is refused", seed, r.change.Key)
			}
		})
		require.NoError(t, err)
	}
}

// Nothing tells a stalled node from a lost one. Stalls of 0.6 s keep every session, and those of 4 s do not.
func TestStarvedGatewayLosesItsSessionsOnlyInLongStalls(t *testing.T) {
	for period, expectsLoss := range map[time.Duration]bool{750 * time.Millisecond: false, 5 * time.Second: true} {
		_, err := runScript(Hour, 0, nil, func(s *simulation) {
			s.addGateways()
			startDeliveryRun(s)
			s.runFor(time.Minute) // The sites move to the gateways.
			sessions := map[*siteHost]*connection{}
			for _, h := range s.sites {
				if session := h.controller.getSession(); session.node.isGateway {
					sessions[h] = session
				}
				for _, v := range s.voters { // They stand for voters that have no capacity for these sites.
					h.cutUntil[v.address] = s.now.Add(time.Minute)
				}
			}
			require.NotEmpty(t, sessions)
			s.stallGateways(period, 4)
			s.runFor(4 * period)
			lostCount := 0
			for h, session := range sessions {
				if h.controller.getSession() != session {
					lostCount++
				}
			}
			require.Equal(t, expectsLoss, lostCount > 0, "period %v: %d lost sessions", period, lostCount)
			s.runFor(15 * time.Second)
			for _, h := range s.sites {
				require.NotNil(t, h.controller.getSession(), "period %v: site %d", period, h.index)
			}
		})
		require.NoError(t, err)
	}
}

func TestOrderReachesTheFleetIfAllGatewaysAreLate(t *testing.T) {
	for seed := range uint64(4) {
		_, err := runScript(Hour, seed, nil, func(s *simulation) {
			s.addGateways()
			r := startDeliveryRun(s)
			s.runFor(time.Minute)
			for _, machine := range s.gateways {
				machine.latency = 450 * time.Millisecond
			}
			s.runFor(10 * time.Second)
			r.setOrder(-r.order)
			s.runFor(10 * time.Second)
			var power units.Watts
			for _, h := range s.sites {
				power += h.battery.ComputeState().Power
			}
			require.InEpsilon(t, int64(r.order), int64(power), 0.02, "seed %d: the fleet's power", seed)
		})
		require.NoError(t, err)
	}
}

func TestSlowGatewaysHideNoSplit(t *testing.T) {
	for seed := range uint64(4) {
		_, err := runScript(Hour, seed, nil, func(s *simulation) {
			s.addGateways()
			startDeliveryRun(s)
			s.runFor(time.Minute)
			s.stallGateways(3*time.Second, 20)
			cutHosts := []*host{&s.sites[0].host, &s.sites[1].host, &s.sites[2].host}
			s.cutLinks("site cut", cutHosts, s.drawNodeHosts(), s.now.Add(time.Minute))
			requests := s.submitLowerings(s.sites[4:], 1300*time.Millisecond)
			s.runFor(20 * time.Second)
			for _, r := range requests {
				require.NotNil(t, r.result, "seed %d: request %s has no result", seed, r.change.Key)
				require.NotNil(t, r.result.Refusal, "seed %d: request %s is saved", seed, r.change.Key)
				require.Equal(t, fleet.RefusedSplit, r.result.Refusal.Code)
			}
		})
		require.NoError(t, err)
	}
}
