package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// saveStop returns the ID of a new stop, one second after its request.
func (s *simulation) saveStop(t *testing.T, scope scopetree.Scope) fleet.StopID {
	t.Helper()
	s.submitChange(fleet.Change{Stop: &fleet.StopRequest{Scope: scope, Reason: "test"}})
	request := s.requests[len(s.requests)-1]
	s.runFor(time.Second)
	require.NotNil(t, request.result)
	require.Nil(t, request.result.Refusal)
	return request.result.Stop
}

func (s *simulation) listRunningSites(stop *fleet.Stop) (running []*siteHost) {
	view := s.findLeader().control.GetPresentView()
	s.checkShownStops(view)
	for site := range view.State.ListSitesIn(stop.Scope) {
		if view.GetRunningCause(site) != "" {
			running = append(running, s.registered[site])
		}
	}
	return running
}

func TestStopIsSavedInASplitAndOutlastsEveryRestart(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		s.regionCount = 2
		r := startStepRun(s)
		r.cutAffectedSites(time.Minute, time.Minute)
		s.runFor(time.Second)
		id := s.saveStop(t, scopetree.Scope{})
		s.runFor(5 * time.Second)
		view := s.findLeader().control.GetPresentView()
		stop := *view.State.Stops.Find(id)
		require.NotEmpty(t, view.FindSplit())
		require.ElementsMatch(t, r.affected, s.listRunningSites(&stop))
		require.Positive(t, r.sumPower(), "the cut-off sites follow their leases")
		var latestEnd time.Duration
		for _, h := range r.affected {
			require.Equal(t, round.RunningNoContact, view.GetRunningCause(h.index))
			latestEnd = max(latestEnd, view.GetLatestTradeEnd(h.index).Time().Sub(view.Time))
		}
		s.runFor(latestEnd)
		require.Zero(t, r.sumPower(), "power after the stated end")

		s.runFor(time.Minute)
		require.Empty(t, s.listRunningSites(&stop))
		for _, v := range s.voters {
			s.stopNode(v.node, false)
		}
		for _, h := range s.sites {
			h.controller.killProcess()
			h.startController()
		}
		s.runFor(10 * time.Second)
		for _, v := range s.voters {
			s.startNode(v)
		}
		// A restarted controller holds its charge.
		maxHeld := (r.ratedPower / selfDischargeDivisor).For(15 * time.Second)
		require.InDelta(t, 0, s.meterFor(15*time.Second).KWh(), maxHeld.KWh())
		require.Empty(t, s.listRunningSites(&stop))
		s.submitChange(fleet.Change{Resume: id})
		s.runFor(2 * time.Second)
		require.InEpsilon(t, r.order.KW(), r.sumPower().KW(), 0.01, "power of the order")
	})
	require.NoError(t, err)
}

// startCommittedFleet has full batteries in two regions, and a commitment of a tenth of their capacity.
func (s *simulation) startCommittedFleet() (commitment units.WattHours) {
	s.regionCount = 2
	s.addSites(12)
	s.runFor(10 * time.Second)
	for _, h := range s.sites {
		h.setChargePercent(100)
		terms := &commercial.TermsUpdate{
			Sites:      []string{h.definition.ID},
			Efficiency: new(h.battery.GetNameplate().Efficiency),
		}
		s.submitChange(fleet.Change{Economics: &commercial.Update{SetTerms: terms}})
	}
	s.runFor(10 * time.Second)
	commitment = s.sumCapacity() / 10
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
		Commitment: &commitment, Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
	}})
	s.runFor(20 * time.Second)
	return commitment
}

func TestOtherSitesReplaceAStoppedShareUntilTheResumption(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		commitment, ledger := s.startCommittedFleet(), &s.reserve.published
		region := s.registered[0].definition.Region
		blocked := ledger.RegionConfirmed[0]
		require.Positive(t, blocked)
		id := s.saveStop(t, scopetree.Scope{Path: region})
		s.runFor(40 * time.Second)
		require.Equal(t, blocked, ledger.Blocked.Enforced)
		require.GreaterOrEqual(t, ledger.Confirmed-blocked, commitment, "the reserve outside the stop")
		require.Zero(t, ledger.GetBlockedCommitment())
		s.submitChange(fleet.Change{Resume: id})
		s.runFor(20 * time.Second)
		require.InEpsilon(t, commitment.KWh(), ledger.Confirmed.KWh(), 0.01)
	})
	require.NoError(t, err)
}

func TestCallContinuesAfterAStopWithoutItsMissedEnergy(t *testing.T) {
	for name, stopDelay := range map[string]time.Duration{"stop before the call": 0, "stop in the call": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
				const duration, stopDuration = 2 * time.Minute, 40 * time.Second
				commitment := s.startCommittedFleet()
				s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: s.sumCapacity().Over(time.Minute)}})
				s.runFor(s.profile.MaxChargeTime) // The order takes all free energy.
				call := fleet.Change{
					PlaceCall: &fleet.CallRequest{Power: commitment.Over(duration), Duration: duration},
				}
				if stopDelay > 0 {
					s.submitChange(call)
					s.runFor(stopDelay)
				}
				id := s.saveStop(t, scopetree.Scope{})
				if stopDelay == 0 {
					s.submitChange(call)
				}
				require.InDelta(t, 0, s.meterFor(stopDuration).KWh(), commitment.KWh()/200)
				s.submitChange(fleet.Change{CancelOrder: 1})
				s.submitChange(fleet.Change{Resume: id})
				s.runFor(2 * time.Second)
				power := call.PlaceCall.Power
				require.InEpsilon(t, power.For(30*time.Second).KWh(), s.meterFor(30*time.Second).KWh(), 0.02)
				s.runFor(duration)
				ended := s.findLeader().control.State.Calls.Find(1)
				require.InDelta(
					t,
					power.For(stopDuration).KWh(),
					ended.GetMissingEnergy().KWh(),
					power.For(7*time.Second).KWh(),
				)
			})
			require.NoError(t, err)
		})
	}
}

func TestCallTakesTheSharesOutsideAStopThatBlocksPartOfTheCommitment(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		s.startCommittedFleet()
		s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: s.sumCapacity().Over(time.Minute)}})
		s.runFor(s.profile.MaxChargeTime)
		s.saveStop(t, scopetree.Scope{Path: s.registered[0].definition.Region})
		ledger := &s.reserve.published
		require.Positive(t, ledger.GetBlockedCommitment())
		energy := ledger.GetDeliverable() * 9 / 10
		s.submitChange(
			fleet.Change{PlaceCall: &fleet.CallRequest{Power: energy.Over(2 * time.Minute), Duration: 2 * time.Minute}},
		)
		require.InEpsilon(t, energy.KWh(), s.meterFor(2*time.Minute).KWh(), 0.02, "energy of the call")
	})
	require.NoError(t, err)
}
