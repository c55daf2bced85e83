package tracking

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// The sale needs 11.1 Wh with the margin. A charge of 2,000 W adds 1.7 Wh within MaxOffTarget.
func TestOrderYieldsToARechargeOnlyAsFarAsASaleLacksEnergy(t *testing.T) {
	for name, test := range map[string]struct {
		orderEnd, power, deliverableWh, freeCapacityWh float64
		isViolation                                    bool
	}{
		"rest beside sold energy":              {11, 0, 11, 100, false},
		"rest beside unsold energy":            {11, 0, 12, 100, true},
		"charge for what is lacking":           {11, -2000, 9, 100, false},
		"charge for more than is lacking":      {11, -2000, 10, 100, true},
		"charge of a full battery":             {11, -2000, 9, 0, true},
		"charge that can wait for the order":   {6, -2000, 9, 100, true},
		"charge that cannot wait for that end": {6, -2000, 2, 100, false},
	} {
		claims := []Claim{newClaim("", Order, 1000, 1, test.orderEnd), newClaim("", Sale, 3600, 11, 21)}
		fleet := newFleet(claims, [][2]float64{{1, test.power}, {11, 3600}}...)
		result := editStates(fleet, func(_ units.Instant, state *SiteState) {
			state.DeliverableWh, state.FreeCapacityWh = test.deliverableWh, test.freeCapacityWh
		})
		assert.Equal(t, test.isViolation, len(result.Violations) > 0, name)
	}
}

// The call has released 10 Wh, and needs at most that. The sale needs 5 Wh.
func TestOrderYieldsToTheRefillBeforeASale(t *testing.T) {
	for spareWh, isViolation := range map[float64]bool{15: false, 30: true} {
		claims := []Claim{
			newClaim("", Call, 3600, 1, 11),
			newClaim("", Order, 1000, 1, 11),
			newClaim("", Sale, 1800, 11, 21),
		}
		fleet := newFleet(claims, [][2]float64{{1, 3600}, {11, 1800}}...)
		fleet.GetSpareEnergy = func(units.Instant) float64 { return spareWh }
		result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.DeliverableWh = 100 })
		assert.Equal(t, isViolation, len(result.Violations) > 0, "with %.0f Wh", spareWh)
	}
}

// The north cannot deliver its sale of 1,000 W. The south gives the fleet's 500 W, and its later sale needs 10 Wh.
func TestFleetSaleIncludesNoShortfallOfARegionalSale(t *testing.T) {
	for _, test := range []struct {
		power         units.Watts
		deliverableWh float64
		isViolation   bool
	}{{500, 10, false}, {500, 100, false}, {1500, 100, true}, {400, 10, true}} {
		south := &Scope{Region: "south", RatedPower: 10_000, Power: []Step{{getInstant(1), test.power}}}
		south.Power = append(south.Power, Step{getInstant(11), 3600})
		getSouth := func(t units.Instant) SiteState {
			return SiteState{
				Power:         south.getPower(t),
				Range:         PowerRange{0, 10_000},
				DeliverableWh: test.deliverableWh,
				IsLeased:      true,
			}
		}
		getNorth := func(units.Instant) SiteState { return SiteState{IsLeased: true} }
		fleet := &Fleet{
			End: getInstant(10), Scopes: []*Scope{{RatedPower: 10_000, Power: south.Power}, {Region: "north"}, south},
			Sites:          []Site{{Region: "north", GetState: getNorth}, {Region: "south", GetState: getSouth}},
			LacksQuorum:    func(units.Instant) bool { return false },
			GetSpareEnergy: func(units.Instant) float64 { return math.Inf(1) },
		}
		fleet.SetClaims([]Claim{
			newClaim("", Sale, 500, 1, 11), newClaim("north", Sale, 1000, 1, 11), newClaim("south", Sale, 3600, 11, 21),
		})
		assert.Equal(t, test.isViolation, len(fleet.Evaluate().Violations) > 0, "%+v", test)
	}
}

// The call lacks half of its power, and makes up for that while the sale should charge.
func TestCallThatRunsOnIsAHigherClaimForASoldCharge(t *testing.T) {
	for callPower, hasHigherClaim := range map[float64]bool{1000: true, 2100: false} {
		sale := newClaim("", Sale, -3600, 6, 21)
		sale.Request = Interval{getInstant(2), getInstant(2)}
		power := [][2]float64{{1, callPower}, {5, 2000}, {9, -3600}}
		sales := newFleet([]Claim{newClaim("", Call, 2000, 1, 5), sale}, power...).Evaluate().Sales
		assert.True(t, sales[0].IsShort())
		assert.Equal(t, hasHigherClaim, sales[0].HasHigherClaim, "after a call at %.0f W", callPower)
	}
}

// One site has 10 Wh. The other is below its floor, and would charge throughout the sale.
func TestOrderYieldsToTheOffsetOfARechargeDuringASoldCharge(t *testing.T) {
	for missingWh, isViolation := range map[float64]bool{11: false, 9: true} {
		claims := []Claim{newClaim("", Order, 1000, 1, 11), newClaim("", Sale, -100, 11, 21)}
		fleet := newFleet(claims, [][2]float64{{1, 0}, {11, -100}}...)
		fleet.Sites = append(fleet.Sites, Site{Region: "north", GetState: func(units.Instant) SiteState {
			return SiteState{Range: PowerRange{-10_000, 0}, DeliverableWh: -missingWh, IsLeased: true}
		}})
		result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.DeliverableWh = 10 })
		assert.Equal(t, isViolation, len(result.Violations) > 0, "with %.0f Wh missing", missingWh)
	}
}

// The call gets nothing for 2.9 s of its 15, or for none. The site's energy covers the rest of it, and 2.5 s more.
func TestOrderYieldsToTheEnergyThatACallHasMissed(t *testing.T) {
	for delay, isViolation := range map[float64]bool{2.9: false, 0: true} {
		claims := []Claim{newClaim("", Call, 3600, 1, 16), newClaim("", Order, 1000, 5, 10)}
		fleet := newFleet(claims, [][2]float64{{1 + delay, 3600}, {16 + delay, 0}}...)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			state.DeliverableWh = getInstant(18.5).Sub(t).Seconds()
		})
		assert.Equal(t, isViolation, len(result.Violations) > 0, "after a delay of %.1f s", delay)
	}
}

// The call of 1,000 W runs on for 4 s, and then still displaces the north's charge of 3,000 W.
func TestDisplacedChargeIsNoEnergyOfACallThatRunsOn(t *testing.T) {
	power := []Step{{getInstant(1), 5000}, {getInstant(5), 6000}, {getInstant(15), 2000}}
	fleet := &Fleet{End: getInstant(21), Scopes: []*Scope{{Power: power}, {Region: "north"}}}
	fleet.SetClaims([]Claim{
		newClaim("", Call, 1000, 1, 11), newClaim("", Sale, 5000, 1, 21), newClaim("north", Sale, -3000, 1, 21),
	})
	run := Interval{getInstant(1), getInstant(11)}
	overrunWh := fleet.MeasureCallEnergy(1000, run, getInstant(15)) - fleet.MeasureCallEnergy(1000, run, run.End)
	assert.InDelta(t, 4*1000.0/3600, overrunWh, 1e-6)
}

// The two sales leave 360 W, so a shortfall of that size is a tenth of the first one, and an excess a ninth of the
// other.
func TestShortfallComesOutOfTheSalesInItsDirection(t *testing.T) {
	claims := []Claim{newClaim("", Sale, 3600, 1, 21), newClaim("", Sale, -3240, 1, 21)}
	sales := newFleet(claims, [][2]float64{{1, 360}, {5, 0}, {7, 720}, {10, 360}}...).Evaluate().Sales
	assert.InDelta(t, 0.3, sales[0].MissingWh, 1e-6)
	assert.InDelta(t, 0.2, sales[1].MissingWh, 1e-6)
}

// The sales discharge 1,000 W together, so the call displaces neither while it runs on for 2 s.
func TestPowerOfACallThatRunsOnIsNoShortfallOfASoldCharge(t *testing.T) {
	for power, expectedWh := range map[float64]float64{3000: 0, 3360: 0.2} {
		claims := []Claim{
			newClaim("", Call, 2000, 1, 5),
			newClaim("", Sale, 1720, 1, 21),
			newClaim("", Sale, -720, 1, 21),
		}
		fleet := newFleet(claims, [][2]float64{{1, 3000}, {5.1, power}, {7.1, 1000}}...)
		assert.InDelta(t, expectedWh, fleet.Evaluate().Sales[0].MissingWh, 1e-6, "at %.0f W", power)
	}
}

// newRegionalFleet returns 10 s in which the north and the south each hold a power, which is their limit.
func newRegionalFleet(claims []Claim, northPower, southPower units.Watts) *Fleet {
	fleet := newFleet(nil, [2]float64{0, float64(northPower + southPower)})
	fleet.End, fleet.Sites = getInstant(11), nil
	for index, power := range []units.Watts{northPower, southPower} {
		region := []string{"north", "south"}[index]
		fleet.Scopes = append(fleet.Scopes, &Scope{Region: region, Power: []Step{{0, power}}})
		fleet.Sites = append(fleet.Sites, Site{Region: region, GetState: func(units.Instant) SiteState {
			return SiteState{Power: power, Range: newPoint(power), IsLeased: true}
		}})
	}
	fleet.SetClaims(claims)
	return fleet
}

// The fleet's sales charge 1,000 W together. A floor makes the north charge far beyond that.
func TestRechargeOfARegionIsNoShortfallOfTheFleetsSale(t *testing.T) {
	claims := []Claim{
		newClaim("", Sale, 3600, 1, 11),
		newClaim("", Sale, -4600, 1, 11),
		newClaim("north", Sale, 1, 1, 11),
	}
	for southPower, isShort := range map[units.Watts]bool{-1000: false, -1500: true} {
		sales := newRegionalFleet(claims, -5000, southPower).Evaluate().Sales
		assert.Equal(t, isShort, sales[1].IsShort(), "with the south at %d W", southPower)
	}
}

// The north lacks 3,600 W of its order, and the south makes up for that or does not.
func TestFleetsSaleMayBeSettledWithWhatTheFleetMakesUpForARegion(t *testing.T) {
	claims := []Claim{newClaim("", Sale, 500, 1, 11), newClaim("north", Order, 4600, 1, 11)}
	for southPower, expectedWh := range map[units.Watts]float64{4100: 8, 500: 0} {
		fleet, window := newRegionalFleet(claims, 1000, southPower), Interval{getInstant(2), getInstant(10)}
		const roundingWh = 1.5
		assert.InDelta(t, expectedWh+roundingWh, fleet.BoundSettlementError("", window, 8*time.Second), 1e-6)
	}
}

func TestOrderYieldsToACallOnlyIfTheRestLastsUnderMaxOffTarget(t *testing.T) {
	claims := []Claim{newClaim("", Call, 1800, 1, 11), newClaim("", Order, 7200, 1, 11)}
	// The order takes 2 Wh a second.
	for restWh, isViolation := range map[float64]bool{5.5: false, 6.5: true} {
		fleet := newFleet(claims, [][2]float64{{1, 1800}, {11, 0}}...)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			state.DeliverableWh = restWh + 1800*max(getInstant(11).Sub(t), 0).Hours()
		})
		assert.Equal(t, isViolation, len(result.Violations) > 0, "with %.1f Wh beyond the call", restWh)
	}
}

func TestCallMayMakeUpForAShortfallAfterASurplus(t *testing.T) {
	for endSeconds, isViolation := range map[float64]bool{15: false, 20: true} {
		power := [][2]float64{{1, 9000}, {3, 3000}, {7, 1000}, {9, 3000}, {11, 1100}, {endSeconds, 0}}
		result := newFleet([]Claim{newClaim("", Call, 3000, 1, 11)}, power...).Evaluate()
		assert.Equal(t, isViolation, len(result.Violations) > 0, "until %.0f s", endSeconds)
	}
}

func TestCallThatIsNotBehindMayNotExceedItsPower(t *testing.T) {
	result := newFleet([]Claim{newClaim("", Call, 3000, 1, 11)}, [][2]float64{{1, 4000}, {11, 0}}...).Evaluate()
	assert.NotEmpty(t, result.Violations)
}

// The last sale needs 5.6 Wh with the margin, and the site has none. A purchase comes between the order and that sale.
func TestOrderYieldsToNoRechargeThatAPurchaseOrTheTimeAfterItCovers(t *testing.T) {
	for name, test := range map[string]struct {
		purchase    Claim
		isViolation bool
	}{
		"a small purchase until the sale": {newClaim("", Sale, -100, 6, 16), false},
		"a large purchase until the sale": {newClaim("", Sale, -5000, 6, 16), true},
		"free time after the purchase":    {newClaim("", Sale, -100, 6, 7), true},
	} {
		claims := []Claim{newClaim("", Order, 1000, 1, 6), test.purchase, newClaim("", Sale, 3600, 16, 21)}
		purchaseEnd := test.purchase.End.Start.Sub(0).Seconds()
		power := [][2]float64{{1, -2000}, {6, float64(test.purchase.Power)}, {purchaseEnd, 0}, {16, 3600}}
		result := editStates(newFleet(claims, power...), func(_ units.Instant, state *SiteState) {
			state.FreeCapacityWh = 100
		})
		assert.Equal(t, test.isViolation, len(result.Violations) > 0, name)
	}
}

// A call of 3,600 W lacks 6 Wh of its release until 7 s, so 7 Wh stay undelivered at its end. The order takes 1 Wh in
// MaxOffTarget, and the site has 100 Wh.
func TestOrderYieldsToAReleaseOnlyIfTheSharesCouldNotTakeItBack(t *testing.T) {
	for name, c := range map[string]struct {
		commitment     units.WattHours
		unreturnableWh float64
		isViolation    bool
	}{
		"shares can take 5 Wh":  {1000, 95, false},
		"shares can take 15 Wh": {1000, 85, true},
		"nothing was released":  {0, 95, true},
	} {
		claims := []Claim{newClaim("", Call, 3600, 1, 11), newClaim("", Order, 1200, 7, 11)}
		fleet := newFleet(claims, [][2]float64{{7, 3600}, {11, 0}}...)
		fleet.GetCommitment = func(units.Instant) units.WattHours { return c.commitment }
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			if t < getInstant(7) {
				state.Range.High = 0
			}
			state.DeliverableWh, state.UnreturnableWh = 100, c.unreturnableWh
		})
		assert.Equal(t, c.isViolation, len(result.Violations) > 0, name)
	}
}

// A call of 1,800 W gets nothing until 8 s, so it runs on for 6.15 s, which takes 3.1 Wh. The order takes 6 Wh in
// MaxOffTarget.
func TestOrderYieldsToTheWholeOverrunOfACallThatIsBehind(t *testing.T) {
	claims := []Claim{newClaim("", Call, 1800, 1, 16), newClaim("", Order, 7200, 8, 16)}
	for restWh, isViolation := range map[float64]bool{8.9: false, 9.3: true} {
		fleet := newFleet(claims, [][2]float64{{8, 1800}, {16, 0}}...)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			if t < getInstant(8) {
				state.Range.High = 0
			}
			state.DeliverableWh = restWh + 1800*max(getInstant(16).Sub(t), 0).Hours()
		})
		assert.Equal(t, isViolation, len(result.Violations) > 0, "with %.1f Wh beyond the call's duration", restWh)
	}
}

// A call of 20 Wh has ended at 2 s. If it overlaps the second call, the commitment takes both back before the sale.
func TestOrderYieldsToTheRefillOfAnEarlierCallOnlyIfTheCallsOverlap(t *testing.T) {
	for secondStart, isViolation := range map[float64]bool{1.5: false, 8: true} {
		claims := []Claim{
			newClaim("", Call, 72_000, 1, 2), newClaim("", Call, 360, secondStart, 16),
			newClaim("", Order, 1000, 9, 16), newClaim("", Sale, 1800, 16, 21),
		}
		power := [][2]float64{
			{1, 72_000},
			{min(secondStart, 2), 72_360},
			{2, 0},
			{max(secondStart, 2), 360},
			{16, 1800},
		}
		fleet := newFleet(claims, power...)
		fleet.GetSpareEnergy = func(units.Instant) float64 { return 15 }
		result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.DeliverableWh = 100 })
		assert.Equal(t, isViolation, len(result.Violations) > 0, "with the second call from %v s", secondStart)
	}
}
