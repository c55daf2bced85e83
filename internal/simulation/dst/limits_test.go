package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

func TestLimitSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 60 s of CPU time")
	}
	counts := runSeeds(t, Limits, 0, 32)
	for _, name := range []string{"limit enforced", "limit pending", "limit reached", "saved set_groups", "offline power"} {
		require.Positive(t, counts[name], "the seeds must reach the state %q", name)
	}
}

func newFleetLimit(power, fallback units.Watts) *allowance.Limit {
	return &allowance.Limit{
		Name:    "feeder",
		Base:    allowance.Powers{power, power},
		Default: allowance.Powers{fallback, fallback},
	}
}

// runLimited passes script a fleet under an order for its rated power, and a limit of a fifth of that.
func runLimited(t *testing.T, script func(r *stepRun, limit units.Watts)) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		s.regionCount = 2
		r := startStepRun(s)
		limit := r.ratedPower / 5
		r.setOrder(0)
		r.submitChange(fleet.Change{SetLimit: newFleetLimit(limit, limit/4)})
		r.runFor(3 * time.Second)
		r.setOrder(r.ratedPower)
		r.runFor(2 * time.Second)
		require.Contains(t, r.limits.enforced, "feeder")
		require.InEpsilon(t, limit.KW(), r.sumPower().KW(), 0.05, "power 2 s after the order")
		script(r, limit)
	})
	require.NoError(t, err)
}

func TestAllowancesOfEmptySitesMoveToTheOthers(t *testing.T) {
	runLimited(t, func(r *stepRun, limit units.Watts) {
		for _, h := range r.affected {
			r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{
				{Site: h.definition.ID, ClientReserve: &fleet.Amount{Percent: 70}},
			}})
		}
		r.runFor(3 * time.Second)
		var discharge units.Watts
		for _, h := range r.sites {
			discharge += max(h.battery.ComputeState().Power, 0)
		}
		require.InEpsilon(t, limit.KW(), discharge.KW(), 0.05)
	})
}

// checkLimits compares the true power with the limit throughout.
func TestLimitHoldsAcrossItsStepsDuringFaults(t *testing.T) {
	for name, injectFault := range map[string]func(*deliveryRun){
		"cut": (*deliveryRun).cutBothWays, "pause": (*deliveryRun).pauseControllers,
		"kill": (*deliveryRun).killControllers, "restart in a cut": (*deliveryRun).restartDuringCut,
		"new leader": (*deliveryRun).killLeaderAfterPause,
		"outage":     func(r *deliveryRun) { r.stopVoters(r.voters, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runLimited(t, func(r *stepRun, limit units.Watts) {
				stepped, dropAt := newFleetLimit(
					limit,
					limit/4,
				), r.findLeader().control.State.Calendar.Time.Add(
					25*time.Second,
				)
				stepped.Steps = []allowance.Step{
					{Start: dropAt, End: dropAt.Add(time.Hour), Power: allowance.Powers{limit / 3, limit / 3}},
				}
				r.submitChange(fleet.Change{SetLimit: stepped})
				r.runFor(3 * time.Second)
				require.Contains(t, r.limits.enforced, "feeder")
				injectFault(r.deliveryRun)
				r.runFor(2 * deliveryPeriod)
				// Sites that stay silent keep their 30% of the default.
				require.Greater(t, r.sumPower().KW(), 0.95*(limit.KW()/3-0.3*limit.KW()/4), "power after the fault")
			})
		})
	}
}

func TestCutBeforeALoweringKeepsTheLimitPending(t *testing.T) {
	runLimited(t, func(r *stepRun, limit units.Watts) {
		r.cutAffectedSites(0, time.Minute) // The sites still report, and confirm only their earlier allowances.
		r.submitChange(fleet.Change{SetLimit: newFleetLimit(limit/8, limit/8)})
		r.runFor(15 * time.Second)
		require.Empty(t, r.limits.enforced)
		r.runFor(30 * time.Second)
		require.Contains(t, r.limits.enforced, "feeder")
	})
}

func TestCallGetsItsEnergyBesideALimitThatBlocksShares(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		commitment, ledger := s.startCommittedFleet(), &s.reserve.published
		limit := newFleetLimit(1, 0)
		limit.Scope = scopetree.Scope{Path: s.registered[0].definition.Region}
		blocked := ledger.RegionConfirmed[0]
		s.submitChange(fleet.Change{SetLimit: limit})
		s.runFor(40 * time.Second)
		require.InDelta(t, blocked.KWh(), ledger.Blocked.Enforced.KWh(), 0.01)
		require.GreaterOrEqual(t, ledger.Confirmed-blocked, commitment-10, "the reserve outside the limit")
		const duration = 10 * time.Minute
		s.submitChange(
			fleet.Change{PlaceCall: &fleet.CallRequest{Power: commitment.Over(duration), Duration: duration}},
		)
		require.InEpsilon(t, commitment.KWh(), s.meterFor(duration+time.Second).KWh(), 0.02)
	})
	require.NoError(t, err)
}
