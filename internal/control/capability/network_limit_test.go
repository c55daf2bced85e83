package capability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
)

// The fleet's sale must leave region 0 the energy of its later one, which the initial flow does not.
func TestScheduleCannotMoveAnAcceptedOneBeyondTheNetwork(t *testing.T) {
	sites := slices.Repeat([]Site{newSite(500)}, maxUngroupedSiteCount)
	for index := range sites {
		sites[index].Region = index % 2
	}
	f := newTestFleet(sites...)
	newShortIntervals := func(count int) Sale {
		request := newRequest(0, 0)
		for start := testTime; len(request.Intervals) < count; {
			start = start.Add(2 * time.Second)
			request.Intervals = append(request.Intervals,
				fleet.ScheduleInterval{Start: start, End: start.Add(time.Second), Power: 1})
		}
		return request
	}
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
