package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The acknowledgements of a release arrive one by one. The first sites to answer must not get the whole call.
func TestCallStartsAtEverySiteThatReleasesAShare(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		s.regionCount = 2
		s.addSites(16)
		s.runFor(10 * time.Second)
		var ratedPower units.Watts
		for _, h := range s.sites {
			battery := h.battery.GetNameplate()
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: battery.Capacity})
			ratedPower += battery.RatedPower
		}
		request := &fleet.CallRequest{Power: ratedPower / 10, Duration: time.Minute}
		s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(ratedPower.For(time.Minute))}})
		s.runFor(20 * time.Second)
		control := s.findLeader().control
		for index, h := range s.sites {
			restLevel := control.Contacts.Records[index].Status.RestLevel
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: restLevel})
		}
		s.runFor(10 * time.Second)
		shares := make([]units.WattHours, len(s.sites))
		for index := range shares {
			shares[index] = control.State.Ledger.Rows[index].Confirmed
		}
		s.submitChange(fleet.Change{PlaceCall: request})
		s.runFor(time.Second)
		for index, h := range s.sites {
			released := shares[index] - control.State.Ledger.Rows[index].Confirmed
			require.InDelta(t, released.Over(request.Duration).KW(), h.battery.ComputeState().Power.KW(),
				request.Power.KW()/50, "power of site %d", index)
		}
		s.runFor(70 * time.Second)
	})
	require.NoError(t, err)
}
