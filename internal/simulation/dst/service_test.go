package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
)

// Each read checks the shown state against the battery, and checkStop each later command.
func TestChargingSiteStopsBeforeItIsShownOutOfService(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		s.regionCount = 1
		r := startStepRun(s)
		h := r.affected[0]
		s.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{
			{Site: h.definition.ID, ClientReserve: &fleet.Amount{Percent: 95}},
		}})
		s.runFor(3 * time.Second)
		require.Negative(t, h.battery.ComputeState().Power)
		getService := func() escrow.ServiceState {
			leader := s.findLeader()
			view := leader.control.GetView(leader.ReadClocks())
			s.checkShownService(view)
			return view.GetService(h.index)
		}
		s.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: h.definition.ID}})
		for deadline := s.now.Add(30 * time.Second); getService() != escrow.OutOfService; s.runFor(time.Millisecond) {
			require.Less(t, s.now, deadline, "the site is still draining")
		}
		s.runFor(5 * time.Second)
		require.InEpsilon(t, r.order.KW(), r.sumPower().KW(), 0.01, "power of the order")

		h.controller.killProcess()
		s.cutLinks("site cut", []*host{&h.host}, s.drawVoterHosts(), s.now.Add(time.Minute))
		h.startController()
		s.runFor(2 * time.Minute)
		require.Equal(t, escrow.OutOfService, getService())
		s.submitChange(fleet.Change{SetService: &fleet.ServiceUpdate{Site: h.definition.ID, IsInService: true}})
		s.runFor(5 * time.Second)
		require.Negative(t, h.battery.ComputeState().Power)
	})
	require.NoError(t, err)
}
