package capability

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/protocol/units"
)

// Half of the sites share a limit that leaves each 50 kW of discharge, and 10 kW in the third hour.
func TestOffersAndAdmissionFollowTheStepsOfALimit(t *testing.T) {
	for _, siteCount := range []int{4, 2 * maxUngroupedSiteCount} {
		half := units.Watts(siteCount / 2)
		limit := &SharedLimit{Held: allowance.Powers{7000, 0}, Limit: allowance.Limit{
			Base: allowance.Powers{half*50_000 + 7000, allowance.Unlimited},
			Steps: []allowance.Step{
				{Start: getHour(2), End: getHour(3), Power: allowance.Powers{half*10_000 + 7000, 0}},
			},
		}}
		sites, ceiling := slices.Repeat([]Site{newSite(300)}, siteCount), &Ceiling{Limits: []*SharedLimit{limit}}
		for index := range half {
			sites[index].Ceiling = ceiling
		}
		limit.RatedPower = half * 100_000
		PrepareCeilings([]*Ceiling{ceiling}, testTime)
		f := newTestFleet(sites...)
		intervals, _ := f.ComputeOffers(newWindow(1, 3, time.Hour))
		for index, expectedKW := range [][2]float64{{150, -200}, {110, -100}} {
			offers := intervals[index]
			require.InEpsilon(t, expectedKW[0]*float64(half)/marginFactor, offers.Up.Power.KW(), 1e-3)
			require.InEpsilon(t, expectedKW[1]*float64(half)/marginFactor, offers.Down.Power.KW(), 1e-3)
			require.Equal(t, LimitScope, offers.Up.Limit)
		}
		require.Nil(t, f.AdmitSchedule(newRequest(1, 1, 130*float64(half))).Refusal)
		require.NotNil(t, f.AdmitSchedule(newRequest(1.5, 0.75, 130*float64(half))).Refusal)
	}
}
