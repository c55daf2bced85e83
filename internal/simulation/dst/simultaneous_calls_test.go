package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The largest calls exceed the shares that remain, so their first release is partial. Each entry passes the checks of P2.
func TestSimultaneousCallsInADeficitKeepTheCommitment(t *testing.T) {
	const callCount = 20
	for seed, calledPercent := range []units.WattHours{2, 10, 40, 90, 130} {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, uint64(seed), nil, func(s *simulation) {
			startSaleRun(s, 6, func(h *siteHost, _ *siteconfig.Battery) { h.definition.Region = "north" })
			commitment := 2900 * units.KilowattHour
			s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
				Commitment: &commitment, Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
			}})
			s.runFor(20 * time.Second)
			s.sites[0].recordEnergyLoss()
			s.sites[0].injectBatteryEvent(
				siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout, Load: units.Megawatt},
			)
			s.runFor(10 * time.Second)
			start := s.findLeader().control.State.Calendar.Time.Add(8 * time.Second)
			for index := range callCount {
				duration := time.Duration(2+index%3) * 20 * time.Minute
				power := (commitment * calledPercent / 100 / callCount).Over(duration)
				s.submitChange(
					fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: duration, Start: start}},
				)
			}
			s.runFor(7 * time.Second)
			require.Positive(t, s.findLeader().control.State.Ledger.GetDeficit(), "deficit before the calls")
			s.runFor(3 * time.Second)
			for _, call := range s.findLeader().control.State.Calls {
				require.True(t, call.HasSpent, "HasSpent of call %d, with %d%% called", call.ID, calledPercent)
			}
			s.runFor(time.Minute)
		})
		require.NoError(t, err, "with %d%% called", calledPercent)
	}
}
