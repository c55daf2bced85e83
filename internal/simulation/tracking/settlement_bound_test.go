package tracking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// The south steps by 36 kW as the north's sale of 360 W starts, for a claim of the fleet or for one of its own.
func TestStepOfOtherRegionsCountsForASaleOnlyUnderAClaimOfTheFleet(t *testing.T) {
	for region, expectedWh := range map[string]float64{"": 1, "south": 0} {
		start := getInstant(2)
		fleet := &Fleet{
			End: getInstant(21), ResponseTime: time.Second, OnsetError: 100 * time.Millisecond,
			Scopes: []*Scope{
				{Power: []Step{{0, 360}, {start, 36_360}}},
				{Region: "north", Power: []Step{{0, 360}}},
				{Region: "south", Power: []Step{{start, 36_000}}},
			},
		}
		fleet.SetClaims([]Claim{newClaim("north", Sale, 360, 2, 12), newClaim(region, Sale, 36_000, 2, 12)})
		const roundingWh = 1.5
		actualWh := fleet.BoundSettlementError("north", Interval{start, getInstant(12)}, 10*time.Second)
		assert.InDelta(t, expectedWh+roundingWh, actualWh, 1e-6, "with a claim of %q", region)
	}
}

// getErrorBound returns the bound for a sale in region from second 2 to second 10, without that for rounding.
func getErrorBound(fleet *Fleet, region string) (energyWh float64) {
	const roundingWh = 1.5
	return fleet.BoundSettlementError(region, Interval{getInstant(2), getInstant(10)}, 8*time.Second) - roundingWh
}

// The north rests beside its sale of 900 W and the fleet's purchase of 900 W. Only batteries that cannot discharge may
// be settled short (G1).
func TestRestingRegionMayBeSettledShortOnlyIfItCannotDeliver(t *testing.T) {
	for maxPower, expectedWh := range map[units.Watts]float64{0: 2, 450: 1, 900: 0} {
		fleet := newRegionalFleet([]Claim{newClaim("", Sale, -900, 1, 11), newClaim("north", Sale, 900, 1, 11)}, 0, 0)
		fleet.Sites[0].GetState = func(units.Instant) SiteState {
			return SiteState{Range: PowerRange{0, maxPower}, IsLeased: true}
		}
		assert.InDelta(t, expectedWh, getErrorBound(fleet, "north"), 1e-6, "with at most %d W", maxPower)
	}
}

// The north delivers its order, and the south is 900 W below the fleet's sale.
func TestRegionalOrderBearsAShortfallOnlyForASaleInItsDirection(t *testing.T) {
	for salePower, expectedWh := range map[units.Watts]float64{1000: 0, -1000: 2} {
		claims := []Claim{newClaim("", Sale, salePower, 1, 11), newClaim("north", Order, 4000, 1, 11)}
		actualWh := getErrorBound(newRegionalFleet(claims, 4000, salePower-900), "")
		assert.InDelta(t, expectedWh, actualWh, 1e-6, "with a sale of %d W", salePower)
	}
}

// The fleet is 900 W below its target, which is a call and an order that includes the north's sale of 3,000 W.
func TestFleetOrderBearsAShortfallOnlyWithWhatItAddsToTheRegions(t *testing.T) {
	for orderPower, expectedWh := range map[units.Watts]float64{3900: 0, 3450: 1, 2000: 2} {
		claims := []Claim{
			newClaim(
				"",
				Call,
				5000,
				1,
				11,
			),
			newClaim("", Order, orderPower, 1, 11),
			newClaim("north", Sale, 3000, 1, 11),
		}
		actualWh := getErrorBound(newRegionalFleet(claims, 3000, 5000+orderPower-3000-900), "north")
		assert.InDelta(t, expectedWh, actualWh, 1e-6, "with an order of %d W", orderPower)
	}
}

// The north carries 900 W of the fleet's sale for 4 s. The south may charge 1,800 W too much in the 4 s before.
func TestRegionMayKeepWhatItCarriedOnlyIfTheFleetErredInTheSameWindow(t *testing.T) {
	for southError, expectedWh := range map[units.Watts]float64{0: 0, -1800: 1} {
		claims := []Claim{newClaim("", Sale, -2000, 1, 11), newClaim("north", Sale, -100, 1, 11)}
		fleet := newRegionalFleet(claims, -100, -2000)
		fleet.Scopes[fleetIndex].Power = []Step{{0, -2100 + southError}, {getInstant(6), -2100}}
		fleet.Scopes[1].Power = []Step{{0, -100}, {getInstant(6), -1000}}
		assert.InDelta(t, expectedWh, getErrorBound(fleet, "north"), 1e-6, "with an error of %d W", southError)
	}
}

// newFleetAfterCall returns a fleet whose call of 3,600 W has had calledPower until its end at second 7. A sale follows
// until second 10, and is delivered.
func newFleetAfterCall(calledPower, salePower units.Watts) *Fleet {
	claims := []Claim{newClaim("", Call, 3600, 1, 7), newClaim("", Sale, salePower, 7, 10)}
	fleet := newRegionalFleet(claims, 0, 0)
	fleet.ResponseTime, fleet.OnsetError = 0, 0
	fleet.Scopes[fleetIndex].Power = []Step{{0, calledPower}, {getInstant(7), salePower}}
	return fleet
}

func TestCallTakesTheEnergyOfASaleAfterItsEndOnlyIfItOwesEnergy(t *testing.T) {
	const roundingWh = 1.5
	for calledPower, expectedWh := range map[units.Watts]float64{3601: 0, 1000: 3} {
		window := Interval{getInstant(7), getInstant(10)}
		actualWh := newFleetAfterCall(calledPower, 7200).BoundSettlementError("", window, 3*time.Second)
		assert.InDelta(t, expectedWh+roundingWh, actualWh, 1e-6, "after %d W", calledPower)
	}
}

func TestSoldChargeMayBeSettledAsDisplacedOnlyWhileACallOwesEnergy(t *testing.T) {
	assert.NoError(t, newFleetAfterCall(1000, -7200).Evaluate().Sales[0].CheckSettlement(0, 0))
	assert.Error(t, newFleetAfterCall(3601, -7200).Evaluate().Sales[0].CheckSettlement(0, 0))
	assert.Error(t, newFleetAfterCall(1000, 7200).Evaluate().Sales[0].CheckSettlement(0, 0))
}
