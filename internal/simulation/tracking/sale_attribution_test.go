package tracking

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// The call runs on and displaces the north's sold charge. With 6,100 W in the south both sales of the fleet are
// delivered, and with 6,600 W its sold charge is not.
func TestDisplacedRegionalChargeIsNoShortfallOfAFleetSale(t *testing.T) {
	for southPower, isShort := range map[units.Watts]bool{6100: false, 6600: true} {
		claims := []Claim{
			newClaim("", Call, 3600, 1, 7), newClaim("north", Sale, -1000, 7, 11),
			newClaim("", Sale, 5000, 7, 11), newClaim("", Sale, -500, 7, 11),
		}
		sale := newRegionalFleet(claims, 2000, southPower).Evaluate().Sales[0]
		require.EqualValues(t, 500, sale.ID)
		require.Equal(t, isShort, sale.MissingWh > 0, "southPower %d W", southPower)
	}
}

// The fleet's sales charge 1,000 W together, and the north sells 100 W. The north may carry that charge, but only as far
// as the south leaves it. A charge that the north does not explain is a shortfall of the fleet's sale.
func TestRegionCarriesTheFleetsChargeOnlyAsFarAsTheFleetLacksIt(t *testing.T) {
	for name, c := range map[string]struct {
		northPower, southPower      units.Watts
		isFleetShort, isRegionShort bool
	}{
		"the north carries what the fleet lacks": {-400, -500, false, false},
		"the north charges beyond that":          {-700, -500, false, true},
		"the south charges too much":             {100, -1300, true, false},
		"both charge too much":                   {-100, -1300, true, true},
	} {
		claims := []Claim{
			newClaim("north", Sale, 100, 1, 11), newClaim("", Sale, 500, 1, 11), newClaim("", Sale, -1500, 1, 11),
		}
		sales := newRegionalFleet(claims, c.northPower, c.southPower).Evaluate().Sales
		require.Equal(t, c.isRegionShort, sales[0].IsShort(), "%s: the north's sale", name)
		require.Equal(t, c.isFleetShort, sales[1].IsShort(), "%s: the fleet's sale", name)
	}
}

func TestOppositeSchedulesAreCreditedOnlyIfTheirBatteriesCanRun(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		purchase := newClaim("", Sale, -3600, 1, 11)
		purchase.ID++
		fleet := newFleet(nil)
		if isStopped {
			fleet.Sites[0].GetState = func(units.Instant) SiteState { return SiteState{IsLeased: true} }
		}
		fleet.SetClaims([]Claim{newClaim("", Sale, 3600, 1, 11), purchase})
		sale := fleet.Evaluate().Sales[0]
		require.Equal(t, isStopped, sale.CheckSettlement(10, 0) != nil, "error for the whole energy")
		require.Equal(t, !isStopped, sale.CheckSettlement(0, 0) != nil, "error for no energy")
		require.Equal(t, isStopped, sale.CheckDelivery(false, true) != nil, "error without a later cause")
		require.Equal(t, isStopped, sale.CheckDelivery(true, false) != nil, "error without an alarm")
		require.NoError(t, sale.CheckDelivery(true, true))
	}
}

func TestOppositeSchedulesUnderALimitAreDueInFull(t *testing.T) {
	purchase := newClaim("", Sale, -3600, 1, 11)
	purchase.ID++
	fleet := newFleet(nil)
	fleet.Scopes[fleetIndex].RatedPower = 10_000
	fleet.Sites[0].GetState = func(units.Instant) SiteState {
		return SiteState{Range: PowerRange{-1800, 1800}, IsLeased: true}
	}
	fleet.SetClaims([]Claim{newClaim("", Sale, 3600, 1, 11), purchase})
	sale := fleet.Evaluate().Sales[0]
	require.NoError(t, sale.CheckSettlement(10, 0))
	require.Error(t, sale.CheckSettlement(5, 0))
}
