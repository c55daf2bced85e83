package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// meterFor runs for duration, and returns the net energy that the batteries discharge.
func (s *simulation) meterFor(duration time.Duration) units.WattHours {
	var powerSum units.Watts // Watts.For would drop up to 1 Wh of each sample.
	for range duration / trackingInterval {
		for _, h := range s.sites {
			powerSum += h.battery.ComputeState().Power
		}
		s.runFor(trackingInterval)
	}
	return powerSum.For(trackingInterval)
}

func TestCallGetsItsEnergyDespiteOrderAndLeaderCrash(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		s.regionCount = 2
		s.addSites(8)
		s.runFor(10 * time.Second)
		commitment, duration := s.sumCapacity()/10, 2*time.Minute
		for _, h := range s.sites {
			battery := h.battery.GetNameplate()
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: battery.Capacity})
			terms := &commercial.TermsUpdate{Sites: []string{h.definition.ID}, Efficiency: &battery.Efficiency}
			s.submitChange(fleet.Change{Economics: &commercial.Update{SetTerms: terms}})
		}
		s.runFor(10 * time.Second)
		s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: &commitment}})
		s.runFor(10 * time.Second)
		s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: s.sumCapacity().Over(time.Minute)}})
		s.runFor(s.profile.MaxChargeTime)
		require.Less(t, s.meterFor(10*time.Second), commitment/1000, "the order has taken all free energy")

		enforced := s.reserve.published.Enforced
		call := &fleet.CallRequest{Power: commitment.Over(duration), Duration: duration}
		s.submitChange(fleet.Change{PlaceCall: call})
		metered := s.meterFor(duration / 2)
		require.InEpsilon(t, commitment.KWh()/2, metered.KWh(), 0.02, "energy in the first half")
		released := enforced - s.reserve.published.Enforced
		require.InDelta(t, commitment.KWh(), released.KWh(), call.Power.For(time.Second/2).KWh(), "released share")
		leader := s.findLeader()
		s.stopNode(leader, false)
		s.startNode(leader.voter)
		metered += s.meterFor(duration/2 + 10*time.Second)
		require.GreaterOrEqual(t, metered, commitment)
		require.Less(t, metered, commitment*102/100)
		require.Equal(t, commitment, s.reserve.published.ActiveCommitment, "the contingency covers the refill")
	})
	require.NoError(t, err)
}

// Call 1, of 1,000 Wh, begins in a deficit and spends 100 Wh. A later entry lowers the commitment by 300 Wh.
func TestCheckLetsACallInADeficitSpendOnlyItsReleasesWhileItIsActive(t *testing.T) {
	newLedger := func(commitment, share units.WattHours) escrow.Ledger {
		return escrow.Ledger{
			Policy: escrow.Policy{Commitment: 5000}, ActiveCommitment: commitment,
			Rows: []escrow.Row{{Granted: share, Confirmed: share}},
		}
	}
	for _, test := range []struct {
		state             fleet.CallState
		release, expected units.WattHours
	}{{fleet.CallActive, 300, 300}, {fleet.CallActive, 200, 200}, {fleet.CallEndedEarly, 300, 0}} {
		s, calls := &simulation{counts: map[string]int{}}, make(fleet.CallLog, 2)
		for index := range calls {
			call := &calls[index]
			call.ID, call.State, call.HasSpent = fleet.CallID(index+1), fleet.CallActive, index == 0
			call.Power, call.Duration = units.Kilowatt, time.Hour
		}
		s.reserve.published = newLedger(5000, 2000)
		s.checkCall(&fleet.State{Calls: calls, Ledger: newLedger(4900, 1900)}, &contactEvidence{})
		s.reserve.published, calls[0].State = newLedger(4900, 1900), test.state
		state := &fleet.State{Calls: calls, Ledger: newLedger(4600, 1900-test.release)}
		spent, _ := s.checkCall(state, &contactEvidence{})
		require.Equal(t, test.expected, spent, "%+v", test)
	}
}
