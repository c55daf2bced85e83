package capability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// newShortIntervals returns count intervals of 1 W, each of which adds two slots.
func newShortIntervals(count int) Sale {
	request := newRequest(0, 0)
	for start := testTime; len(request.Intervals) < count; {
		start = start.Add(2 * time.Second)
		request.Intervals = append(request.Intervals,
			fleet.ScheduleInterval{Start: start, End: start.Add(time.Second), Power: 1})
	}
	return request
}

func newFullSites(count int) []Site {
	sites := slices.Repeat([]Site{newSite(500)}, count)
	for index := range sites {
		sites[index].Region = index % 2
	}
	return sites
}

// The fleet's sale must leave region 0 the energy of its later one, which the initial flow does not.
func TestScheduleCannotMoveAnAcceptedOneBeyondTheNetwork(t *testing.T) {
	sites := newFullSites(maxUngroupedSiteCount)
	f := newTestFleet(sites...)
	slotLimit := energyplan.GetNetworkSlotLimit(len(sites))
	require.Nil(t, f.submitSchedule(newRegionalRequest(0, 6, 4, 20_000)).Refusal)
	require.Nil(t, f.AdmitSchedule(newShortIntervals(slotLimit/2)).Refusal, "the initial flow delivers one sale")
	require.Nil(t, f.submitSchedule(newRequest(2, 4, 20_000)).Refusal)
	require.Nil(t, f.AdmitSchedule(newShortIntervals(slotLimit/4)).Refusal, "the network covers both sales")
	require.Nil(t, f.AdmitSchedule(newRequest(13*24, 1, 1_000)).Refusal, "only later slots are beyond the network")

	refusal := f.submitSchedule(newShortIntervals(slotLimit / 2)).Refusal
	require.Empty(t, f.ListRisks())
	require.Equal(t, fleet.RefusedCapacity, refusal.Code)
	require.Contains(t, refusal.Reason, "optimizes only the first 1200")
}

func TestNetworkGrowsToCoverAnAcceptedSale(t *testing.T) {
	const siteCount = maxUngroupedSiteCount / 2
	intervalCount := energyplan.GetNetworkSlotLimit(2*siteCount) / 2
	for name, exceedLimit := range map[string]func(*testFleet){
		"orders": func(f *testFleet) {
			var orders []position.Claim
			for index, interval := range newShortIntervals(intervalCount).Intervals {
				orders = append(orders, position.Claim{
					Kind: position.KindOrder, ID: uint64(index + 1), Power: interval.Power,
					Start: interval.Start.Add(time.Hour), End: interval.End.Add(time.Hour),
				})
			}
			f.Position = f.Position.Add(orders...)
		},
		"further sites": func(f *testFleet) {
			small := newSite(100)
			small.Power.Min, small.Power.Max = -1, 1
			f.Supply = newTestFleet(append(f.Sites, slices.Repeat([]Site{small}, siteCount)...)...).Supply
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(newFullSites(siteCount)...)
			require.Nil(t, f.submitSchedule(newRegionalRequest(0, 6, 4, 10_000)).Refusal)
			require.Nil(t, f.submitSchedule(newRequest(2, 4, 10_000)).Refusal)
			require.Nil(t, f.submitSchedule(newShortIntervals(intervalCount)).Refusal)

			exceedLimit(f)
			reservation := f.ComputeReservation(nil)
			require.Empty(t, reservation.Risks)
			require.Zero(t, reservation.sold.sumMissedPromises())
			require.Greater(t, reservation.sold.plan.NetworkSlotCount, energyplan.GetNetworkSlotLimit(len(f.Sites)))
		})
	}
}
