package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// raiseIntoShare starts a run with a commitment, and requests a reserve that fits into the charge of the affected site,
// but not beside its share. It returns that reserve.
func raiseIntoShare(t *testing.T, s *simulation) (*stepRun, units.WattHours) {
	t.Helper()
	s.regionCount = 1
	r := startStepRun(s)
	var capacity units.WattHours
	for _, h := range s.sites {
		capacity += h.definition.Capacity
	}
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(capacity / 10)}})
	s.runFor(10 * time.Second)
	h := r.affected[0]
	r.affected = []*siteHost{h}
	share := s.findLeader().control.State.GetFloors(h.index).Share
	require.Greater(t, share, h.definition.Capacity/20)
	reserve := s.findLeader().control.Contacts.Records[h.index].Status.Charge - share/2
	s.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{
		{Site: h.definition.ID, ClientReserve: &fleet.Amount{Energy: reserve}},
	}})
	return r, reserve
}

func TestRaiseThatDisplacesAShareStartsNoRecharge(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		r, reserve := raiseIntoShare(t, s)
		h := r.affected[0]
		for deadline := s.now.Add(5 * time.Second); s.now < deadline; s.runFor(10 * time.Millisecond) {
			require.GreaterOrEqual(t, h.battery.ComputeState().Power, units.Watts(0))
		}
		require.Equal(t, reserve, s.findLeader().control.State.Ledger.Rows[h.index].ActiveBase)
	})
	require.NoError(t, err)
}

func TestOrderIsMetAfterTheLeaseIfACutHidesTheMoveOfADisplacedShare(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		r, _ := raiseIntoShare(t, s)
		row := &s.findLeader().control.State.Ledger.Rows[r.affected[0].index]
		for share, deadline := row.Granted, s.now.Add(10*time.Second); row.Granted >= share; s.runFor(time.Millisecond) {
			require.Less(t, s.now, deadline, "the share is not lowered")
		}
		r.scheduleCut(0, 0, true, false)
		r.scheduleCut(100*time.Millisecond, 0, false, true)
		s.runFor(lease.Duration)
		require.InEpsilon(t, r.order.KW(), r.sumPower().KW(), 0.01, "power after the lease")
	})
	require.NoError(t, err)
}
