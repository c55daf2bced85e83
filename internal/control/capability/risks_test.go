package capability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRiskOfAScheduleIsAtMostItsPower(t *testing.T) {
	f := newTestFleet(newSite(400))
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 60)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 10)).Refusal)
	f.Supply = newTestFleet(newSite(100)).Supply
	risks := f.ListRisks()
	require.Len(t, risks, 2)
	require.Equal(t, 60*units.Kilowatt, risks[0].Shortfall)
	require.Equal(t, 10*units.Kilowatt, risks[1].Shortfall)
}

func TestNoSaleIsAddedToATargetThatFallsShort(t *testing.T) {
	f := newTestFleet(newSite(400))
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 90)).Refusal)
	f.Fleet = Fleet{Supply: newTestFleet(newSite(150)).Supply, Position: f.Position}
	require.NotNil(t, f.submitSchedule(newRequest(0, 1, 0.005)).Refusal)
	require.NotNil(t, f.submitSchedule(newRequest(0, 1, 0)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, -10)).Refusal, "a purchase reduces the shortfall")
}

// The second site charges at 100 kW for 400 s. Its mean over the quarter hour would leave 55 kW to sell.
func TestRechargeCountsAtFullPower(t *testing.T) {
	f := newTestFleet(newSite(400), newSite(90))
	require.NotNil(t, f.submitSchedule(newRequest(0, 0.25, 40)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0.125, 0.125, 90)).Refusal)
}

func TestRegionWithASaleOffsetsNoRechargeForTheFleet(t *testing.T) {
	south, regional := newSite(50), newRequest(0, 0.25, 10)
	south.Region, south.Power.Min, regional.Scope = 1, -20*units.Kilowatt, 0
	f := newTestFleet(newSite(400), south)
	require.Nil(t, f.submitSchedule(regional).Refusal)
	require.NotNil(t, f.submitSchedule(newRequest(0, 0.25, 10)).Refusal)
}

func TestNoSaleReliesOnChargingUnderASignal(t *testing.T) {
	f := newTestFleet(newSite(100))
	require.Nil(t, f.AdmitSchedule(newRequest(1, 0.25, 50)).Refusal)
	f.Position = f.Position.Add(position.Claim{
		Kind: position.KindSignal, Scope: dispatch.FleetRegion, Start: testTime, End: testTime.Add(time.Minute),
	})
	require.NotNil(t, f.AdmitSchedule(newRequest(1, 0.25, 50)).Refusal)
	require.Nil(t, f.AdmitSchedule(newRequest(2, 0.25, 50)).Refusal)
}

func TestRaisedEnergyIsSoldOnlyAfterItsRelease(t *testing.T) {
	site := newSite(500)
	site.Raises = []Raise{{ID: 1, Until: getHour(1), Held: 400_000, Target: 400_000}}
	f := newTestFleet(site)
	f.Position = f.Position.Add(position.Claim{Kind: position.KindRaise, ID: 1, Start: testTime, End: getHour(1)})
	require.NotNil(t, f.AdmitSchedule(newRequest(1, 0.25, 50)).Refusal)
	require.Nil(t, f.AdmitSchedule(newRequest(1.01, 0.25, 50)).Refusal)
}

// Region 0 can give 100 of the 300 kW of its order. Region 1 has 90 kWh, of which the two sales need 70.
func TestRegionsShortfallTakesNoSoldEnergyOfAnother(t *testing.T) {
	south, regionalSale := newSite(200), newRequest(1, 1, 60)
	south.Region, regionalSale.Scope = 1, 1
	f := newTestFleet(newSite(400), south)
	require.Nil(t, f.submitSchedule(regionalSale).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 1, 10)).Refusal)
	f.Fleet = Fleet{Supply: f.Supply, Position: f.Position.Add(position.Claim{
		Kind: position.KindOrder, Scope: 0, Power: 300 * units.Kilowatt, TakesSoldEnergy: true,
		Start: testTime, End: testTime.Add(time.Hour),
	})}
	require.Empty(t, f.ListRisks(), "sold energy")
}

// At its start the call finds 45 of its 60 kWh, and would suspend the sale until the raise ends.
func TestNoSaleBesideACallCountsOnARaiseThatEndsInIt(t *testing.T) {
	for until, isAccepted := range map[float64]bool{0.9: true, 1.25: false} {
		site := newSite(500)
		site.Raises = []Raise{{ID: 1, Until: getHour(until), Held: 350_000, Target: 350_000}}
		f := newTestFleet(site)
		f.Position = f.Position.Add(
			position.Claim{Kind: position.KindRaise, ID: 1, Start: testTime, End: getHour(until)},
			position.Claim{
				Kind: position.KindCall, Scope: dispatch.FleetRegion, Start: getHour(1), End: getHour(2),
				Power: 60 * units.Kilowatt,
			})
		refusal := f.AdmitSchedule(newRequest(1, 1, 10)).Refusal
		require.Equal(t, isAccepted, refusal == nil, "beside a raise until hour %v", until)
	}
}

// The first site recharges 2.5 kWh in the 10 s after the raise, but only if the release takes that long.
func TestNoSaleCountsOnARechargeAfterTheEndOfItsRaise(t *testing.T) {
	const second = 1.0 / 3600
	for saleKW, isAccepted := range map[float64]bool{400: true, 600: false} {
		raised := newSite(100)
		raised.Power.Min, raised.Power.Max = -units.Megawatt, units.Megawatt
		raised.Raises = []Raise{{ID: 1, Until: getHour(10 * second), Held: 300_000, Target: 300_000}}
		f := newTestFleet(raised)
		f.Position = f.Position.Add(
			position.Claim{Kind: position.KindRaise, ID: 1, Start: testTime, End: getHour(10 * second)},
			position.Claim{
				Kind: position.KindSchedule, ID: 1, Scope: dispatch.FleetRegion, Start: testTime,
				End: getHour(30 * second),
			})
		refusal := f.AdmitSchedule(newRequest(30*second, 15*second, saleKW)).Refusal
		require.Equal(t, isAccepted, refusal == nil, "sale of %v kW", saleKW)
	}
}

// Region 0 recharges at 100 kW against its own sale. Region 1 has 200 kW, and dispatch offsets the recharge with it.
func TestSaleOfTheFleetMustFitBesideARegionsRecharge(t *testing.T) {
	for saleKW, isAccepted := range map[float64]bool{80: true, 120: false} {
		south := newSite(500)
		south.Region, south.Power.Max = 1, 200*units.Kilowatt
		f := newTestFleet(newSite(0), south)
		f.Position = f.Position.Add(position.Claim{
			Kind:  position.KindSchedule,
			ID:    1,
			Scope: 0,
			Power: 50 * units.Kilowatt,
			Start: testTime,
			End:   getHour(0.5),
		})
		refusal := f.AdmitSchedule(newRequest(0, 0.5, saleKW)).Refusal
		require.Equal(t, isAccepted, refusal == nil, "sale of %v kW", saleKW)
	}
}

// The second site is out of service. It recharges at 60 kW for 55 minutes, and takes no part of a sold charge.
func TestSaleMustFitBesideTheRechargeOfASiteOutOfService(t *testing.T) {
	drained := newSite(50)
	drained.Power.Min, drained.Power.Max, drained.OnlyRecharges = -60*units.Kilowatt, 0, true
	f := newTestFleet(newSite(300), drained)
	require.NotNil(t, f.AdmitSchedule(newRequest(0, 0.5, 50)).Refusal)
	require.NotNil(t, f.AdmitSchedule(newRequest(2, 0.5, -120)).Refusal)
	require.Nil(t, f.submitSchedule(newRequest(0, 0.5, 30)).Refusal)
	reservation := f.ComputeReservation(nil)
	require.False(t, reservation.ListAllowances(testTime)[1].IsSet)
	require.Equal(t, Holding{Site: 1}, reservation.FindHolding(1))
}
