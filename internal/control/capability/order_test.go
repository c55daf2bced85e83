package capability

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const estimatedID = 1

func newClaim(kind position.Kind, id uint64, scope int, startHour, endHour, powerKW float64) position.Claim {
	return position.Claim{
		Kind: kind, ID: id, Scope: scope, Start: getHour(startHour), End: getHour(endHour),
		Power: units.ConvertKW(powerKW),
	}
}

func TestOrderEstimateBesideOtherClaims(t *testing.T) {
	const all, order, sale, call = dispatch.FleetRegion, position.KindOrder, position.KindSchedule, position.KindCall
	editSite := func(chargeKWh units.WattHours, edit func(*Site)) Site {
		site := newSite(chargeKWh)
		edit(&site)
		return site
	}
	inRegion1 := func(site *Site) { site.Region = 1 }
	addRaise := func(raise Raise) func(*Site) { return func(site *Site) { site.Raises = []Raise{raise} } }
	for _, test := range []struct {
		name          string
		sites         []Site
		claims        []position.Claim
		expectedHours float64
		yieldsToSales bool
	}{
		{ // Of 180 kWh after losses, the sale keeps 155 with its margin until its start.
			"the sale that it displaces keeps its energy", []Site{newSite(300)},
			[]position.Claim{newClaim(order, estimatedID, all, 0, 3, 50), newClaim(sale, 1, all, 1, 3, 75)},
			0.507, true,
		},
		{
			"another order displaces the sale", []Site{newSite(200), editSite(200, inRegion1)},
			[]position.Claim{
				newClaim(order, estimatedID, 0, 0, 1, 80), newClaim(order, 2, all, 0, 1, 170),
				newClaim(sale, 1, all, 0, 1, 172),
			},
			1, false,
		},
		{ // The sale leaves 205 kWh for both orders.
			"two orders share the unsold energy", []Site{newSite(300), editSite(300, inRegion1)},
			[]position.Claim{
				newClaim(order, estimatedID, 0, 0, 3, 50), newClaim(order, 2, 1, 0, 3, 50),
				newClaim(sale, 1, all, 3, 5, 75),
			},
			2.054, true,
		},
		{
			"a site without a forecast keeps its load",
			[]Site{editSite(500, func(site *Site) { site.Load, site.Export = 90_000, lease.MeterLimit{IsSet: true} })},
			[]position.Claim{newClaim(order, estimatedID, all, 0, 2, 80)},
			2, false,
		},
		{
			"an order of the fleet lacks power before a region's", []Site{newSite(500), editSite(500, inRegion1)},
			[]position.Claim{
				newClaim(order, estimatedID, 0, 0, 1, 40), newClaim(order, 2, all, 0, 1, 150),
				newClaim(call, 1, all, 0, 1, 100),
			},
			1, false,
		},
		{ // The first site gives 20 kW to the order, 10 kW to the sale and 100 kW to the recharge of the second.
			"its region offsets a recharge elsewhere for a sale",
			[]Site{editSite(500, func(site *Site) { site.Power.Max = 200_000 }), editSite(0, inRegion1)},
			[]position.Claim{newClaim(order, estimatedID, 0, 0, 1, 20), newClaim(sale, 1, all, 0, 0.5, 10)},
			1, false,
		},
		{ // The call needs 90 of 180 kWh.
			"an active call keeps no margin", []Site{editSite(300, func(site *Site) { site.Power.Max = 200_000 })},
			[]position.Claim{newClaim(order, estimatedID, all, 0, 1, 88), newClaim(call, 1, all, 0, 1, 90)},
			1, false,
		},
		{
			"the floor of a raise falls at its end",
			[]Site{editSite(500, addRaise(Raise{Until: getHour(1), Held: 400_000, Target: 400_000}))},
			[]position.Claim{newClaim(order, estimatedID, all, 1, 2, 50), newClaim(position.KindRaise, 1, all, 0, 1, 0)},
			1, false,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newTestFleet(test.sites...)
			f.Position = f.Position.Add(test.claims...)
			estimate, _ := f.EstimateOrder(estimatedID)
			require.Equal(t, test.claims[0].Power, estimate.Power)
			require.InDelta(t, test.expectedHours, estimate.Duration.Hours(), 0.015)
			require.Equal(t, test.yieldsToSales, estimate.YieldsToSales)
		})
	}
}

// The charge of 60 kWh falls by the order, and the floor rises toward it. It passes 60 kWh within the first slot.
func TestOrderEstimateEndsWhereTheRisingFloorMeetsTheCharge(t *testing.T) {
	site, readyBy := newSite(160), getHour(2)
	initialSlack := fleet.ComputeRaiseSlack(2*time.Hour, 100_000)
	site.Raises = []Raise{{ID: 1, ReadyBy: readyBy, Until: getHour(3), Target: initialSlack + 45_000}}
	f := newTestFleet(site)
	f.Position = f.Position.Add(newClaim(position.KindOrder, estimatedID, dispatch.FleetRegion, 0, 0.25, 45),
		newClaim(position.KindRaise, 1, dispatch.FleetRegion, 2, 3, 0))

	estimate, _ := f.EstimateOrder(estimatedID)
	floorRate := float64(initialSlack - fleet.ComputeRaiseSlack(time.Hour, 100_000))
	require.InDelta(t, 15_000/(floorRate+45_000/0.9), estimate.Duration.Hours(), 0.01)
}

func TestOrderEstimateBesideALongScheduleHasBoundedWork(t *testing.T) {
	f := drawFleet(rand.New(rand.NewPCG(1, 4)), 100)
	f.Position = newLongRequest(f, 2_028, -30, 36).addTo(f.Position).
		Add(newClaim(position.KindOrder, estimatedID, dispatch.FleetRegion, 0, 1, 15_000))
	estimate, _ := f.EstimateOrder(estimatedID)
	require.True(t, estimate.YieldsToSales)
	require.Less(t, f.work, 3*maxSearchWork)
}

// The purchase has room enough, and no band keeps charge from an order for it.
func TestDischargeOrderYieldsToNoPurchase(t *testing.T) {
	f := newTestFleet(newSite(200))
	f.Position = f.Position.Add(newClaim(position.KindOrder, estimatedID, dispatch.FleetRegion, 0, 2, 90),
		newClaim(position.KindSchedule, 1, dispatch.FleetRegion, 0, 2, -50))
	estimate, _ := f.EstimateOrder(estimatedID)
	require.False(t, estimate.YieldsToSales)
	require.InDelta(t, 1, estimate.Duration.Hours(), 0.01)
}

// The plan stores 90 of the free 180 kWh before the order starts.
func TestFuturePurchaseCountsTheChargeThatASitePlans(t *testing.T) {
	site, slots := newSite(320), new(OutlookSlots)
	for index := range slots {
		slots[index].PowerKW = -100
	}
	site.Outlook = NewOutlook(testTime, slots)
	f := newTestFleet(site)
	estimate, _ := f.EstimateOrder(f.placeOrder(1, 3*time.Hour, -100))
	require.InDelta(t, 1, estimate.Duration.Hours(), 0.01)
	require.True(t, estimate.IsApproximate)
}

func TestEstimateIsApproximateBesideOtherClaimsOrWithoutEnoughEnergy(t *testing.T) {
	f := newTestFleet(newSite(300))
	id := f.placeOrder(0, time.Hour, 50)
	isApproximate := func() bool {
		estimate, _ := f.EstimateOrder(id)
		return estimate.IsApproximate
	}
	require.False(t, isApproximate())
	f.Supply = NewSupply(f.Sites, Reserve{Pending: 1})
	require.True(t, isApproximate(), "beside a pending commitment")
	f.Supply = NewSupply(f.Sites, Reserve{})
	require.Nil(t, f.submitSchedule(newRequest(2, 1, 10)).Refusal)
	require.True(t, isApproximate(), "beside a schedule")
	f = newTestFleet(newSite(120))
	id = f.placeOrder(0, time.Hour, 50)
	require.True(t, isApproximate(), "without the energy for the whole order")
}
