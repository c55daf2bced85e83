package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// runWithSlowSites runs script for a fleet with a commitment, whose affected sites have a round trip of 2.4 s.
// Half of the runs have the rules of a large fleet, whose renewals give a site no further message to echo.
func runWithSlowSites(t *testing.T, script func(*deliveryRun)) {
	for seed := range uint64(8) {
		profile := Profile{MaxChargeTime: 2 * time.Hour, HasLargeFleetRules: seed >= 4}
		_, err := runScript(profile, seed, nil, func(s *simulation) {
			r := startDeliveryRun(s)
			s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
				Commitment: new(
					r.order.For(time.Hour / 4),
				),
				SplitFleetPercent: new(10.0),
				AllowsCallInSplit: new(false),
			}})
			s.runFor(15 * time.Second)
			for _, h := range r.affected {
				h.latency, h.hasFixedLatency = 1200*time.Millisecond, true
			}
			s.runFor(20 * time.Second)
			script(r)
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestSlowSitesPassTheContactCheckOfACall(t *testing.T) {
	var hasSpent []bool
	runWithSlowSites(t, func(r *deliveryRun) {
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: r.order, Duration: 10 * time.Minute}})
		r.runFor(15 * time.Second)
		hasSpent = append(hasSpent, r.findLeader().control.State.Calls.GetActive().HasSpent)
	})
	require.NotContains(t, hasSpent, false, "whether the call has released shares, by seed")
}

func TestSlowSitesPassTheContactCheckOfALowering(t *testing.T) {
	var refusals []string
	runWithSlowSites(t, func(r *deliveryRun) {
		update := fleet.ReserveUpdate{Site: r.affected[0].definition.ID, ClientReserve: &fleet.Amount{Percent: 60}}
		r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{update}})
		r.runFor(5 * time.Second)
		update.ClientReserve = &fleet.Amount{Energy: units.KilowattHour}
		r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{update}})
		r.runFor(10 * time.Second)
		if refusal := r.requests[len(r.requests)-1].result.Refusal; refusal != nil {
			refusals = append(refusals, refusal.Reason)
		}
	})
	require.Empty(t, refusals)
}

// A Receipt reaches such a site after its next report, so its contact is three report intervals old before each report.
func TestSlowSitesNeverSplitTheFleet(t *testing.T) {
	splitCount := 0
	runWithSlowSites(t, func(r *deliveryRun) {
		for range 1000 {
			r.runFor(10 * time.Millisecond)
			if r.findLeader().control.GetPresentView().FindSplit() != "" {
				splitCount++
			}
		}
	})
	require.Zero(t, splitCount, "samples with a split")
}
