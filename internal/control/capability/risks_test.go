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
	f.newest = nil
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
