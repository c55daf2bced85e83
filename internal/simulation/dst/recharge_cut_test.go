package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
)

// The cut loses the acknowledgement of a lowering that ends a recharge, so the leader counts the stated recharge.
func TestKnownIssueEndedRechargeIsCountedBeyondTheLease(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		s.regionCount = 1
		r := startStepRun(s)
		h := r.affected[0]
		setReserve := func(percent float64) {
			s.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{
				{Site: h.definition.ID, ClientReserve: &fleet.Amount{Percent: percent}},
			}})
		}
		setReserve(95)
		s.runFor(3 * time.Second)
		require.Negative(t, h.battery.ComputeState().Power)
		setReserve(20)
		row := &s.findLeader().control.State.Ledger.Rows[h.index]
		for deadline := s.now.Add(5 * time.Second); row.ClientReserve > row.Capacity/2; s.runFor(time.Millisecond) {
			require.Less(t, s.now, deadline, "the lowering is not saved")
		}
		r.affected = []*siteHost{h}
		r.scheduleCut(0, 0, true, false)
		r.scheduleCut(100*time.Millisecond, 0, false, true)
		s.runFor(lease.Duration)
		require.Zero(t, h.battery.ComputeState().Power)
		expectedfailure.Run(t, "power after the lease", func(t require.TestingT) {
			require.InEpsilon(t, r.order.KW(), r.sumPower().KW(), 0.01, "power after the lease")
		})
	})
	require.NoError(t, err)
}
