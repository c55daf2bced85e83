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
	for seed := range uint64(4) {
		requireProportionalCallStart(t, seed, func(*simulation) {})
	}
}

// Every second site acknowledges the release only after the next allocation round. Its round trip is 242 ms without
// jitter, because dispatch gives no step to a site whose round trip exceeds twice the shortest by 250 ms.
func TestCallStartsAtSitesWhoseReleaseOutlastsAnAllocationRound(t *testing.T) {
	for seed := range uint64(4) {
		requireProportionalCallStart(t, seed, func(s *simulation) {
			for index, h := range s.sites {
				h.latency, h.hasFixedLatency = time.Millisecond+time.Duration(index%2)*120*time.Millisecond, true
			}
		})
	}
}

// requireProportionalCallStart checks that each site starts a call in proportion to the energy that it has released.
func requireProportionalCallStart(t *testing.T, seed uint64, configureSites func(*simulation)) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, seed, nil, func(s *simulation) {
		s.regionCount = 2
		s.addSites(16)
		configureSites(s)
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
		var totalReleased units.WattHours
		for index, h := range s.sites {
			delivery := control.State.GetDelivery(h.index) // A share is stored energy, of which the grid gets less.
			released := delivery.SubtractLoss(shares[index] - control.State.Ledger.Rows[index].Confirmed)
			totalReleased += released
			require.InDelta(t, released.Over(request.Duration).KW(), h.battery.ComputeState().Power.KW(),
				request.Power.KW()/50, "seed %d: power of site %d", seed, index)
		}
		require.GreaterOrEqual(t, totalReleased, request.Power.For(request.Duration), "seed %d: released energy", seed)
		require.LessOrEqual(
			t,
			totalReleased,
			request.Power.For(request.Duration+time.Second),
			"seed %d: released energy",
			seed,
		)
		s.runFor(70 * time.Second)
	})
	require.NoError(t, err)
}
