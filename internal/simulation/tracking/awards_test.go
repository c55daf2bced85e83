package tracking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// judgeAward judges an award of 800 W in the north, whose site delivers power of at most 1,000 W. Its value is 800 W.
func judgeAward(power, curtailed units.Watts, others ...Claim) error {
	value := newClaim("north", Award, 800, 1, 30)
	award := &CapacityAward{
		ID: 1, Region: "north", Up: 800, Duration: time.Hour,
		Request: value.Request, Start: value.Start, End: value.End,
		Values: []Claim{value}, Curtailments: []Step{{getInstant(1), curtailed}},
	}
	fleet := newRegionalFleet(append(others, award.ListClaims()...), power, 0)
	fleet.Awards, fleet.End = []*CapacityAward{award}, getInstant(25)
	outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
	return outcome.CheckDelivery(false, true)
}

func TestCurtailmentTakesNoneOfTheAwardsSignal(t *testing.T) {
	order := newClaim("north", Order, 500, 1, 30)
	assert.NoError(t, judgeAward(1000, 300, order))
	assert.ErrorContains(t, judgeAward(0, 1300, order), "beyond their power")
}

func TestLaterCallExcusesNoEarlierMissOfAnAward(t *testing.T) {
	call := newClaim("", Call, 100, 20, 30)
	call.Request = call.Start
	assert.NoError(t, judgeAward(800, 0, call))
	assert.ErrorContains(t, judgeAward(0, 0, call), "missed its signal")
}

// judgeReport judges the report on a fleet award whose value is in force throughout, and whose sites deliver power.
func judgeReport(value, power units.Watts, reported ReportedPrecision, others ...Claim) error {
	claim := newClaim("", Award, value, 1, 3000)
	award := &CapacityAward{
		ID: 1, Up: value.Abs(), Down: value.Abs(), Duration: time.Hour,
		Request: claim.Request, Start: claim.Start, End: claim.End, Values: []Claim{claim},
	}
	fleet := newRegionalFleet(append(others, award.ListClaims()...), power, 0)
	fleet.Awards, fleet.End = []*CapacityAward{award}, getInstant(101)
	outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
	return outcome.CheckPrecision(reported, 2*time.Second)
}

func newExactReport(precision float64) ReportedPrecision {
	return ReportedPrecision{Value: precision, Low: precision, High: precision}
}

func TestPrecisionIsJudgedBesideACall(t *testing.T) {
	call := newClaim("", Call, 10_000, 1, 3000)
	for _, test := range []struct {
		name                string
		value, power        units.Watts
		expected, incorrect float64
	}{
		{"followed on top of the call", 8000, 18_000, 1, 0.8},
		{"displaced charge", -8000, 10_000, 0, 1},
		{"half delivered", 8000, 14_000, 0.5, 0.9},
	} {
		assert.NoError(t, judgeReport(test.value, test.power, newExactReport(test.expected), call), test.name)
		assert.ErrorContains(t, judgeReport(test.value, test.power, newExactReport(test.incorrect), call),
			"reported precision", test.name)
	}
}

func TestReportedRangeMustContainTheTruePrecision(t *testing.T) {
	assert.NoError(t, judgeReport(8000, 7200, ReportedPrecision{Value: 0.92, Low: 0.9, High: 0.93}))
	assert.ErrorContains(t, judgeReport(8000, 7200, newExactReport(0.92)), "excludes the true")
}

func TestRegionAtItsLimitNeedNotCarryAFleetAward(t *testing.T) {
	for southPower, isMissed := range map[units.Watts]bool{800: false, 0: true, 400: true, 2000: true, -5000: true} {
		value := newClaim("", Award, 800, 1, 30)
		award := &CapacityAward{
			ID: 1, Up: 800, Duration: time.Hour,
			Request: value.Request, Start: value.Start, End: value.End, Values: []Claim{value},
		}
		fleet := newRegionalFleet(append(award.ListClaims(), newClaim("north", Order, -5000, 1, 30)), -1000, southPower)
		fleet.Awards, fleet.End = []*CapacityAward{award}, getInstant(25)
		outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
		assert.Equal(t, isMissed, outcome.CheckDelivery(false, true) != nil, "with the south at %d W", southPower)
	}
}

// The fleet's order of 200 W includes the north's signal of 800 W, so it asks the south for -600 W.
func TestOrderYieldsNoMoreThanItAsksOfItsOwnSites(t *testing.T) {
	claims := []Claim{newClaim("", Order, 200, 1, 30), newClaim("north", Award, 800, 1, 30)}
	displacedSale := newClaim("", Sale, -5000, 1, 30)
	for curtailed, fits := range map[units.Watts]bool{200: true, -600: true, 400: false, -800: false} {
		fleet := newRegionalFleet(append(claims, displacedSale), 800, 0)
		assert.Equal(
			t,
			fits,
			fleet.fitsLowerTrades(fleet.Scopes[fleetIndex], getInstant(5), curtailed),
			"%d W",
			curtailed,
		)
	}
}

// The north has a value of 8,000 W, and may carry the fleet's sale of 2,000 W.
func TestCarriedPowerIsAnErrorOnlyOnceAndOnlyAsFarAsNoTradeNeedsIt(t *testing.T) {
	for _, test := range []struct {
		name         string
		north, south units.Watts
		southOrder   []Claim
		expected     float64
	}{
		{"needed", 10_000, 0, nil, 1},
		{"also delivered elsewhere", 10_000, 2000, nil, 0.75},
		{"beyond the sale", 11_000, 0, nil, 0.875},
		{"beside a region at its limit", 10_000, -1000, []Claim{newClaim("south", Order, -5000, 1, 30)}, 1},
	} {
		value := newClaim("north", Award, 8000, 1, 30)
		award := &CapacityAward{
			ID: 1, Region: "north", Up: 8000, Duration: time.Hour,
			Request: value.Request, Start: value.Start, End: value.End, Values: []Claim{value},
		}
		claims := append(append(award.ListClaims(), newClaim("", Sale, 2000, 1, 30)), test.southOrder...)
		fleet := newRegionalFleet(claims, test.north, test.south)
		fleet.Awards = []*CapacityAward{award}
		outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
		assert.InDelta(t, test.expected, outcome.GetPrecision(), 0.001, test.name)
	}
}

// The north's order of 3,000 W is curtailed to 1,000 W beside its value of 8,000 W. The south delivers the fleet's purchase.
func TestStatedCurtailmentIsNoCarriedPower(t *testing.T) {
	for northPower, expected := range map[units.Watts]float64{9000: 1, 8000: 0.875, 7000: 0.75} {
		value := newClaim("north", Award, 8000, 1, 30)
		award := &CapacityAward{
			ID: 1, Region: "north", Up: 8000, Duration: time.Hour,
			Request: value.Request, Start: value.Start, End: value.End,
			Values: []Claim{value}, Curtailments: []Step{{getInstant(1), 2000}},
		}
		claims := append(award.ListClaims(), newClaim("", Sale, -4000, 1, 30), newClaim("north", Order, 3000, 1, 30))
		fleet := newRegionalFleet(claims, northPower, -4000)
		fleet.Awards = []*CapacityAward{award}
		outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
		assert.InDelta(t, expected, outcome.GetPrecision(), 0.001, "with the north at %d W", northPower)
	}
}

// The group carries the fleet's sale of 2,000 W. The north's other site rests, although its order asks for -8,000 W there.
func TestOnlyAnOffsetThatAnOrderCannotReachLeavesCarriedPowerNeeded(t *testing.T) {
	for lowestPower, expected := range map[units.Watts]float64{0: 1, -1000: 0.875, -8000: 0.75} {
		value := newClaim("north/a", Award, 8000, 1, 30)
		award := &CapacityAward{
			ID: 1, Region: "north/a", Up: 8000, Duration: time.Hour,
			Request: value.Request, Start: value.Start, End: value.End, Values: []Claim{value},
		}
		fleet := newFleet(nil, [2]float64{0, 10_000})
		fleet.End, fleet.Sites, fleet.Awards = getInstant(11), nil, []*CapacityAward{award}
		addScope := func(region string, state SiteState) {
			fleet.Scopes = append(fleet.Scopes, &Scope{Region: region, Power: []Step{{0, 10_000}}})
			getState := func(units.Instant) SiteState { return state }
			fleet.Sites = append(fleet.Sites, Site{Region: region, GetState: getState})
		}
		addScope("north", SiteState{Range: PowerRange{lowestPower, 0}, IsLeased: true})
		addScope("north/a", SiteState{Power: 10_000, Range: PowerRange{0, 10_000}, IsLeased: true})
		fleet.SetClaims(append(award.ListClaims(), newClaim("", Sale, 2000, 1, 30), newClaim("north", Order, 0, 1, 30)))
		outcome := fleet.MeasureAward(fleet.Evaluate(), award, Interval{End: Never})
		assert.InDelta(t, expected, outcome.GetPrecision(), 0.001, "with a lowest power of %d W", lowestPower)
	}
}

func TestSaleYieldsAllItsPowerBesideAPurchase(t *testing.T) {
	sale, purchase := newClaim("", Sale, 500, 1, 30), newClaim("", Sale, -400, 1, 30)
	sale.ID, purchase.ID = 1, 2
	fleet := newRegionalFleet([]Claim{sale, purchase}, 0, 0)
	assert.True(t, fleet.fitsLowerTrades(fleet.Scopes[fleetIndex], getInstant(5), 500))
	assert.False(t, fleet.fitsLowerTrades(fleet.Scopes[fleetIndex], getInstant(5), 600))
}

// The north has an idle award of 800 W, and each region delivers half of what is left of the fleet's signal.
func TestOuterCurtailmentNeedsALackOfPowerAndExplainsOnlyItself(t *testing.T) {
	for _, test := range []struct {
		name                             string
		signal, curtailed, power         units.Watts
		isUnneeded, hasTrackingViolation bool
	}{
		{"needed", 1600, 400, 1200, false, false},
		{"beside enough power", 800, 400, 400, true, false},
		{"beyond the signal", 1600, 2000, 0, true, false},
		{"less power than stated", 1600, 400, 600, false, true},
		{"not stated", 1600, 0, 1200, false, true},
	} {
		held := newClaim("north", Award, 0, 1, 30)
		award := &CapacityAward{
			ID: 1, Region: "north", Up: 800, Duration: time.Second,
			Request: held.Request, Start: held.Start, End: held.End,
			OuterCurtailments: []Step{{getInstant(1), test.curtailed}},
		}
		fleet := newRegionalFleet([]Claim{newClaim("", Signal, test.signal, 1, 30)}, test.power/2, test.power/2)
		for index := range fleet.Sites {
			fleet.Sites[index].GetState = func(units.Instant) SiteState {
				return SiteState{Power: test.power / 2, Range: PowerRange{0, 1000}, DeliverableWh: 1000, IsLeased: true}
			}
		}
		fleet.Awards, fleet.End = []*CapacityAward{award}, getInstant(25)
		result := fleet.Evaluate()
		outcome := fleet.MeasureAward(result, award, Interval{End: Never})
		assert.Equal(t, test.isUnneeded, outcome.UnneededCurtailment > maxAwardDelay, test.name)
		assert.Equal(t, test.hasTrackingViolation, len(result.Violations) > 0, test.name)
	}
}

func TestCallDisplacesAPurchaseThatAnAwardsValueOutweighs(t *testing.T) {
	value := newClaim("north", Award, 800, 1, 30)
	award := &CapacityAward{
		ID: 1, Region: "north", Up: 800, Duration: time.Hour,
		Request: value.Request, Start: value.Start, End: value.End, Values: []Claim{value},
	}
	claims := append(award.ListClaims(), newClaim("", Call, 100, 1, 30), newClaim("north", Sale, -500, 1, 30))
	fleet := newRegionalFleet(claims, 800, 100)
	fleet.Awards, fleet.End = []*CapacityAward{award}, getInstant(25)
	outcome := fleet.Evaluate().Sales[0]
	assert.InEpsilon(t, outcome.SoldWh, outcome.DisplacedWh, 0.01, "displaced energy")
}

// The site has 10,000 W and ample energy, for an award of 8,000 W and an order of 5,000 W.
func TestCurtailmentTakesOnlyWhatTheAwardLacks(t *testing.T) {
	for curtailed, isNeeded := range map[units.Watts]bool{3000: true, 3900: true, 5000: false} {
		value := newClaim("", Award, 8000, 1, 30)
		award := &CapacityAward{
			ID: 1, Up: 8000, Duration: time.Minute, Request: value.Request, Start: value.Start, End: value.End,
			Values: []Claim{value}, Curtailments: []Step{{getInstant(1), curtailed}},
		}
		claims := append(award.ListClaims(), newClaim("", Order, 5000, 1, 30))
		fleet := newFleet(claims, [2]float64{1, float64(13_000 - curtailed)})
		fleet.Awards = []*CapacityAward{award}
		result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.DeliverableWh = 10_000 })
		outcome := fleet.MeasureAward(result, award, Interval{End: Never})
		assert.Equal(t, isNeeded, outcome.CheckDelivery(false, true) == nil, "curtailed by %d W", curtailed)
	}
}
