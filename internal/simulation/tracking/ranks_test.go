package tracking

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// newLimitedFleet is newRegionalFleet with sites of 1,000 W under a fleet limit of 1,000 W. Each has its power as its
// allowance.
func newLimitedFleet(claims []Claim, northPower, southPower units.Watts) *Fleet {
	fleet := newRegionalFleet(claims, northPower, southPower)
	fleet.Limits = []PowerLimit{{Interval: Interval{End: Never}, Range: PowerRange{-1000, 1000}}}
	for index, site := range fleet.Sites {
		state := site.GetState(0)
		state.Range, state.UnlimitedRange = state.Range.include(0), PowerRange{-1000, 1000}
		state.DeliverableWh, state.FreeCapacityWh = 1000, 1000
		fleet.Sites[index].GetState = func(units.Instant) SiteState { return state }
	}
	return fleet
}

func TestLowerClaimMayNotKeepTheAllowanceThatAHigherOneLacks(t *testing.T) {
	for name, test := range map[string]struct {
		north, south           ClaimKind
		northPower, southPower units.Watts
		isInverted             bool
	}{
		"a sale goes before an order":         {Sale, Order, 800, 200, false},
		"an order takes a part of a sale":     {Sale, Order, 500, 500, true},
		"two sales share the limit":           {Sale, Sale, 500, 500, false},
		"two sales leave a part of it unused": {Sale, Sale, 400, 400, true},
		"an order and a signal have one rank": {Signal, Order, 300, 700, false},
	} {
		claims := []Claim{newClaim("north", test.north, 800, 1, 11), newClaim("south", test.south, 801, 1, 11)}
		fleet := newLimitedFleet(claims, test.northPower, test.southPower)
		result := fleet.Evaluate()
		assert.Empty(t, result.Violations, "%s: each site uses all of its allowance", name)
		assert.Equal(t, test.isInverted, len(fleet.CheckRanks(result)) > 0, name)
	}
}

func TestPlanMayNotKeepTheAllowanceThatAnOrderLacks(t *testing.T) {
	fleet := newLimitedFleet([]Claim{newClaim("north", Order, 800, 1, 11)}, 500, 500)
	assert.NotEmpty(t, fleet.CheckRanks(fleet.Evaluate()))
}

func TestInfeasibleTargetNeedsTheBestPower(t *testing.T) {
	for power, isUnused := range map[float64]bool{10_000: false, 5000: true} {
		fleet := newFleet([]Claim{newOrder(1, 20_000)}, [2]float64{1, power})
		assert.Equal(t, isUnused, len(fleet.CheckRanks(fleet.Evaluate())) > 0, "at %.0f W", power)
	}
}

func TestMomentsOnTargetDoNotHideALastingError(t *testing.T) {
	var steps [][2]float64
	for seconds := 1.0; seconds < 21; seconds += 2.5 {
		steps = append(steps, [2]float64{seconds, 0}, [2]float64{seconds + 2.3, 1000})
	}
	fleet := newFleet([]Claim{newOrder(1, 1000)}, steps...)
	assert.NotEmpty(t, fleet.CheckRanks(fleet.Evaluate()))
}

func TestIdleAwardYieldsOnlyToTheDemandLimitsThatCannotBeOffset(t *testing.T) {
	for name, test := range map[string]struct {
		power             units.Watts
		hasValue, isValid bool
	}{
		"the site holds its limit": {300, false, true},
		"it discharges more":       {500, false, false},
		"it charges":               {-300, false, false},
		"a value is in force":      {300, true, false},
	} {
		base := newClaim("", Award, 0, 1, 21)
		award := &CapacityAward{ID: 1, Request: base.Request, Start: base.Start, End: base.End, Bases: []Claim{base}}
		if test.hasValue {
			award.Values = []Claim{base}
		}
		fleet := newFleet(award.ListClaims(), [2]float64{0, float64(test.power)})
		fleet.Awards = []*CapacityAward{award}
		result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.DemandLimitRise = 10_300 })
		outcome := fleet.MeasureAward(result, award, Interval{End: Never})
		assert.Equal(t, test.isValid, len(result.Violations) == 0, name)
		assert.Equal(t, test.isValid, outcome.CheckDelivery(false, true) == nil, name)
	}
}

// The north has sold 90 kW for 10 s and rests, beside a purchase of the fleet.
func TestSaleIsCreditedOnlyIfItsBatteriesCouldDeliver(t *testing.T) {
	credits := []Credit{{Interval{getInstant(1), getInstant(11)}, 250}}
	for name, test := range map[string]struct {
		reach, purchase units.Watts
		isJustified     bool
	}{
		"it carries the purchase":   {100_000, -90_000, true},
		"it is stopped":             {0, -90_000, false},
		"it can deliver half of it": {45_000, -90_000, false},
		"the purchase is smaller":   {100_000, -45_000, false},
	} {
		claims := []Claim{newClaim("north", Sale, 90_000, 1, 11), newClaim("", Sale, test.purchase, 1, 11)}
		fleet := newRegionalFleet(claims, 0, 0)
		fleet.Sites[0].GetState = func(units.Instant) SiteState {
			return SiteState{Range: PowerRange{0, test.reach}, IsLeased: true}
		}
		assert.Equal(t, test.isJustified, fleet.CheckCredits("north", credits) == nil, name)
	}
}

func TestSilentSiteKeepsItsAllowance(t *testing.T) {
	fleet := newLimitedFleet([]Claim{newClaim("south", Sale, 800, 1, 11)}, 0, 500)
	result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.SilentSince = 1 })
	assert.Empty(t, fleet.CheckRanks(result))
}
