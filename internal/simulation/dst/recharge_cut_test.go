package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
)

// The cut loses the acknowledgement of a lowering that ends a recharge, so the leader counts the stated recharge.
func TestRangeCoversARechargeThatAnUnacknowledgedLoweringEnds(t *testing.T) {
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
		r.cutAffectedSites(time.Hour, 0)
		s.scheduleAfter(nil, 100*time.Millisecond+sweepDelay, func() { r.cutAffectedSites(time.Hour, time.Hour) })
		s.scheduleAfter(nil, lease.Duration, func() { require.Zero(t, h.battery.ComputeState().Power) })
		statedEnd := s.findLeader().control.GetPresentView().GetStatedPower(h.index, 0).ChangesIn
		r.requireTrueRanges(t, statedEnd*101/100+2*lease.ReportInterval, getRechargeRange)
	})
	require.NoError(t, err)
}
