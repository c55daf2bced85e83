package capability

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

func newRegionalRequest(region int, startHour, hours float64, powersKW ...float64) Sale {
	request := newRequest(startHour, hours, powersKW...)
	request.Scope = region
	return request
}

func TestSalesOfTheFleetAndOfARegionAddUp(t *testing.T) {
	north, south := newSite(500), newSite(500)
	south.Region = 1
	f, window := newTestFleet(north, south), newWindow(0, 1, time.Hour)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 140)).Refusal)
	window.Scope = 0
	_, block := f.ComputeOffers(window)
	require.InEpsilon(t, 0.97*200-140, block.Up.Power.KW(), 0.01)
	require.Equal(t, &f.Position.Claims[2], block.Up.Binding)
	require.NotNil(t, f.submitSchedule(newRegionalRequest(0, 0, 1, 55)).Refusal)
	require.Nil(t, f.submitSchedule(newRegionalRequest(0, 0, 1, 53)).Refusal)
	require.NotNil(t, f.submitSchedule(newRegionalRequest(1, 0, 1, 2)).Refusal)
	require.Empty(t, f.ListRisks())
}

func TestAnnouncedCallClaimsItsPowerAndItsRefill(t *testing.T) {
	site := newSite(150)
	site.Share = 80_000
	f := newTestFleet(site)
	f.Position = f.Position.Add(position.Claim{
		Kind: position.KindCall, ID: 7, Scope: dispatch.FleetRegion, Start: getHour(1), End: getHour(2),
		Power: 60_000, Energy: 60_000,
	}, position.Claim{Kind: position.KindCommitment, Scope: dispatch.FleetRegion, End: position.NoEnd, Energy: 72_000})
	require.Nil(t, f.AdmitSchedule(newRequest(0, 1, 43)).Refusal, "the call spends the commitment, not free energy")
	require.Nil(t, f.AdmitSchedule(newRequest(1, 1, 36)).Refusal)
	require.Contains(t, f.AdmitSchedule(newRequest(1, 1, 38)).Refusal.Reason, "beside standby call 7")
	require.NotNil(t, f.AdmitSchedule(newRequest(1, 1, -10)).Refusal, "the call would displace a charge")
	require.NotNil(t, f.AdmitSchedule(newRequest(2, 1, 80)).Refusal, "the refill takes 60 of 126 kWh")
	require.Nil(t, f.AdmitSchedule(newRequest(2, 1, 60)).Refusal)
}

func TestRaiseClaimsEnergyOnlyAroundItsOwnTime(t *testing.T) {
	site := newSite(300)
	site.Raises = []Raise{{ID: 1, ReadyBy: getHour(18), Until: getHour(24), Target: 380_000}}
	f := newTestFleet(site)
	f.Position = f.Position.Add(position.Claim{Kind: position.KindRaise, ID: 1, Start: getHour(18), End: getHour(24)})
	intervals, _ := f.ComputeOffers(newWindow(0, 30, time.Hour))
	requireFirmPower(t, 100, intervals[0].Up.Power)
	requireFirmPower(t, 20*0.9, intervals[20].Up.Power)
	require.Equal(t, position.KindRaise, intervals[20].Up.Binding.Kind)
	requireFirmPower(t, 100, intervals[24].Up.Power)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 96)).Refusal)
	require.Empty(t, f.ListRisks())
}

func TestRefusalStatesSmallPowersInWatts(t *testing.T) {
	f := newTestFleet(newSite(100))
	require.Contains(t, f.AdmitSchedule(newRequest(0, 1, 0.4)).Refusal.Reason, "asks for 400 W, and ")
	f = newTestFleet(newSite(100))
	require.Nil(t, f.submitSchedule(newRequest(1, 1, 70)).Refusal)
	require.Contains(t, f.AdmitSchedule(newRequest(0, 1, 0)).Refusal.Reason, "holds the scope at rest")
}

// newUngroupedSupply returns a supply in which every site is a cohort.
func newUngroupedSupply(sites []Site) *Supply {
	supply := &Supply{Sites: sites}
	for index := range sites {
		single := NewSupply(sites[index:index+1], Reserve{})
		supply.cohorts, supply.batteries = append(
			supply.cohorts,
			single.cohorts...), append(
			supply.batteries,
			single.batteries...)
		supply.cohortIndexes = append(supply.cohortIndexes, int32(index))
	}
	return supply
}

func TestCohortsAcceptNoMoreThanAThirdOfTheMarginBeyondTheSites(t *testing.T) {
	lowest, highest := math.Inf(1), 0.0
	for seed := range uint64(2 * len(shapes)) {
		random := rand.New(rand.NewPCG(seed, 7))
		f, request := drawFleet(random, 1_500), shapes[int(seed)%len(shapes)].draw(random, 500_000)
		findEdge := func(supply *Supply) float64 {
			sites := &Fleet{Supply: supply, Position: f.Position}
			return searchFraction(0.3, func(fraction float64) bool {
				scaled := Sale{Scope: request.Scope, Intervals: scaleIntervals(request.Intervals, fraction)}
				return sites.findFailure(scaled, firm) == nil
			})
		}
		ratio := findEdge(f.Supply) / findEdge(newUngroupedSupply(f.Sites))
		t.Logf("%s: %d cohorts accept %.4f of what the sites do",
			shapes[int(seed)%len(shapes)].name, len(f.cohorts), ratio)
		lowest, highest = min(lowest, ratio), max(highest, ratio)
	}
	require.Less(t, highest, 1.0101)
	require.Greater(t, lowest, 0.95)
}

func TestOrderYieldsToTheRechargeOfASale(t *testing.T) {
	f := newTestFleet(newSite(100))
	id := f.submitSchedule(newRequest(2, 1, 60)).Schedule
	f.placeOrder(0, 2*time.Hour, -50)
	require.Empty(t, f.ListRisks())
	require.False(t, f.ComputeReservation(nil).OverridesOrders, "the order itself charges enough")

	estimate, _ := f.EstimateOrder(f.placeOrder(0, 2*time.Hour, 0))
	require.Equal(t, OrderEstimate{Duration: time.Hour, YieldsToSales: true, IsApproximate: true}, estimate)
	require.Empty(t, f.ListRisks())
	require.Zero(t, f.ComputeReservation(nil).ListRecharges(testTime)[0].Power.Max)
	f.Position.Time = getHour(1.25)
	require.Less(t, f.ComputeReservation(nil).ListRecharges(getHour(1.25))[0].Power.Max, -90*units.Kilowatt)

	order := &fleet.OrderRequest{Duration: 2 * time.Hour, TakesSoldEnergy: true}
	f.applyRequest(fleet.Request{Change: fleet.Change{PlaceOrder: order}})
	require.Equal(
		t,
		[]fleet.ScheduleRisk{{Schedule: id, At: getHour(2), Shortfall: 60 * units.Kilowatt}},
		f.ListRisks(),
	)
	require.Empty(t, f.ComputeReservation(nil).ListRecharges(testTime))
}

func TestSignalHidesNoRechargeFromASale(t *testing.T) {
	recharging, other := newSite(0), newSite(500)
	other.Region = 1
	f := newTestFleet(recharging, other)
	f.Position = f.Position.Add(position.Claim{Kind: position.KindSignal, Start: testTime, End: getHour(0.01)})
	require.NotNil(t, f.AdmitSchedule(newRequest(0.25, 0.25, 50)).Refusal)
}

func TestShareThatARaiseHasDisplacedStaysAtItsNewSite(t *testing.T) {
	for held, expectedKWh := range map[units.WattHours]float64{0: 400, 1: 320} {
		raised, other := newSite(500), newSite(500)
		raised.Share, raised.ShareHeadroom, other.ShareHeadroom, other.Region = 80_000, 395_000, 400_000, 1
		raised.Raises = []Raise{{ID: 1, Until: getHour(1), Held: held, Target: 475_000, Displaced: 80_000}}
		window := newWindow(10, 16, time.Hour)
		window.Scope = 1
		_, block := newTestFleet(raised, other).ComputeOffers(window)
		requireFirmPower(t, expectedKWh*0.9/6, block.Up.Power)
	}
}

func TestOrderBesideARechargeIsNotCountedAsSoldEnergy(t *testing.T) {
	f := newTestFleet(newSite(0), newSite(200))
	require.Nil(t, f.submitSchedule(newRequest(1.5, 1, 85)).Refusal)
	f.placeOrder(0, 90*time.Minute, 1)
	reservation := f.ComputeReservation(nil)
	require.False(t, reservation.OverridesOrders, "the second site has the sold energy unless it offsets the first")
	require.Empty(t, reservation.Risks)
}

func TestBandLimitsAnOrderOnlyInADirectionThatIsSold(t *testing.T) {
	for _, saleKW := range []float64{-50, 50} {
		for _, orderKW := range []float64{-100, 100} {
			f := newTestFleet(newSite(300))
			require.Nil(t, f.submitSchedule(newRequest(4, 1, saleKW)).Refusal)
			f.placeOrder(0, 4*time.Hour, orderKW)
			bands := slices.Collect(f.ComputeReservation(nil).ListBands(testTime, testTime.Add(5*time.Second)))
			require.Len(t, bands, 1)
			isLimited := orderKW > 0 && bands[0].Min > 0 || orderKW < 0 && bands[0].Max < math.MaxInt32
			require.Equal(t, saleKW*orderKW > 0, isLimited, "sale of %v kW, order of %v kW", saleKW, orderKW)
		}
	}
}

// A contingency may keep the share at the raised site, which then has no free charge after the raise.
func TestNoSaleCountsOnADisplacedShareBeforeItHasLeft(t *testing.T) {
	raised, other := newSite(100), newSite(500)
	raised.Share, raised.Capacity, other.ShareHeadroom, other.Region = 80_000, 100_000, 400_000, 1
	raised.Raises = []Raise{{ID: 1, Until: getHour(0.1), Held: 80_000, Target: 80_000, Displaced: 80_000}}
	sale := newRequest(0.25, 0.25, 10)
	sale.Scope = 0
	require.NotNil(t, newTestFleet(raised, other).AdmitSchedule(sale).Refusal)
}

// The call has released its 90 kWh in the south. The north's share stays, so the north cannot sell it.
func TestActiveCallReleasesNothingASecondTime(t *testing.T) {
	north, south := newSite(100), newSite(400)
	north.Share, north.ShareHeadroom, south.ShareHeadroom, south.Index, south.Region = 100_000, 400_000, 400_000, 1, 1
	for pending, expectedKWh := range map[units.WattHours]float64{-1: 180, 90_000: 90} {
		f := newTestFleet()
		f.Supply = NewSupply([]Site{north, south}, Reserve{Pending: pending, Released: 90_000})
		f.Position = f.Position.Edit(func(claim *position.Claim) { claim.Energy = 200_000 }).Add(
			position.Claim{
				Kind: position.KindCall, Scope: dispatch.FleetRegion, Start: testTime, End: getHour(1),
				Power: 87_300, Energy: 87_300,
			})
		sale := newRequest(0, 1, 1)
		sale.Scope = 0
		require.NotNil(t, f.AdmitSchedule(sale).Refusal, "sale of the north")
		// The refill takes the south's free charge only if no contingency covers the commitment.
		window := newWindow(1, 5, time.Hour)
		window.Scope = 1
		_, block := f.ComputeOffers(window)
		requireFirmPower(t, expectedKWh/4, block.Up.Power)
	}
}

// Both sites last equally long, and the north has just enough for half of the fleet's sale and for its own. The south
// can give all of the fleet's.
func TestOrderGetsEnergyThatAnotherSiteCanReplace(t *testing.T) {
	north, south := newSite(200), newSite(200)
	south.Region, south.Capacity = 1, south.Charge
	f := newTestFleet(north, south)
	regional := newRequest(1.25, 1, 67.8)
	regional.Scope = 0
	require.Nil(t, f.submitSchedule(newRequest(0.25, 1, 39)).Refusal)
	require.Nil(t, f.submitSchedule(regional).Refusal)
	order := position.Claim{Kind: position.KindOrder, Start: testTime, End: getHour(0.25), Power: 100 * units.Kilowatt}
	f.Fleet = Fleet{Supply: f.Supply, Position: f.Position.Add(order)}
	bands := slices.Collect(f.ComputeReservation(nil).ListBands(testTime, testTime))
	require.Greater(t, north.Charge-bands[0].Min, order.Power.For(10*time.Minute))
}

// The first site's recharge exceeds the purchase unless the second offsets it, which is no energy of the sale.
func TestNoSiteChargesAgainstAnOrderToOffsetAFloorLater(t *testing.T) {
	f := newTestFleet(newSite(100), newSite(100))
	require.Nil(t, f.submitSchedule(newRequest(0.25, 0.25, -10)).Refusal)
	f.Supply = newTestFleet(newSite(0), newSite(100)).Supply
	f.placeOrder(0, 15*time.Minute, 10)
	reservation := f.ComputeReservation(nil)
	require.False(t, reservation.OverridesOrders)
	require.Len(t, reservation.Risks, 1)
}

func TestBandBesideACallAndASoldChargeKeepsOnlyTheCallsEnergy(t *testing.T) {
	f := newTestFleet(newSite(300))
	require.Nil(t, f.submitSchedule(newRequest(4, 1, -10)).Refusal)
	f.placeOrder(0, 2*time.Hour, 50)
	f.Fleet = Fleet{Supply: f.Supply, Position: f.Position.Add(position.Claim{
		Kind:  position.KindCall,
		Scope: dispatch.FleetRegion,
		Start: testTime,
		End:   getHour(1),
		Power: 9 * units.Kilowatt,
	})}
	bands := slices.Collect(f.ComputeReservation(nil).ListBands(testTime, testTime))
	require.InDelta(t, 100+9/0.9/0.97, bands[0].Min.KWh(), 0.01)
}

// The raise holds its 300 kWh beside the share, which leaves the share a headroom of 95 kWh.
func TestRaiseThatFitsBesideAShareDisplacesNone(t *testing.T) {
	raised, other := newSite(500), newSite(500)
	raised.Share, raised.ShareHeadroom, other.ShareHeadroom, other.Region = 80_000, 95_000, 400_000, 1
	raised.Raises = []Raise{{ID: 1, Until: getHour(1), Held: 300_000, Target: 300_000}}
	window := newWindow(10, 16, time.Hour)
	window.Scope = 1
	_, block := newTestFleet(raised, other).ComputeOffers(window)
	requireFirmPower(t, 400*0.9/6, block.Up.Power)
}

// Both sites charge equally fast, and the commitment needs 100 kWh before losses.
func TestSiteChargesForItsRaiseBeforeAPendingCommitment(t *testing.T) {
	for held, expectedKWh := range map[units.WattHours][]float64{0: {50, 50}, 40_000: {30, 70}, 200_000: {0, 100}} {
		raised := newSite(100)
		raised.Charge, raised.ShareHeadroom = raised.Floor, 200_000
		other := raised
		raised.Raises = []Raise{{ID: 1, Until: getHour(10), Held: held, Target: held}}
		f := newTestFleet()
		f.Supply = NewSupply([]Site{raised, other}, Reserve{Pending: 90_000})
		plan := f.solveClaims(f.Position, exact, getHour(2)).plan
		var pendingKWh []float64
		for index := range f.Sites {
			steps := plan.TraceBattery(index, false, nil)
			pendingKWh = append(pendingKWh, steps[len(steps)-1].ShareChange/1000)
		}
		require.InDeltaSlice(t, expectedKWh, pendingKWh, 0.01, "a raise of %v Wh", held)
	}
}
