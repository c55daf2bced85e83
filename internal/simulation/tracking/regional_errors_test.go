package tracking

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// removeSiteLimits lets the site at index of a newRegionalFleet deliver 10,000 W in either direction.
func removeSiteLimits(fleet *Fleet, index int) {
	fleet.Sites[index].GetState = func(t units.Instant) SiteState {
		return SiteState{
			Power: fleet.Scopes[index+1].getPower(t), Range: PowerRange{-10_000, 10_000}, IsLeased: true,
			DeliverableWh: 1000, FreeCapacityWh: 1000,
		}
	}
}

// The north stops without evidence at 3 s. That explains its own 4,600 W, and none of the fleet's sale.
func TestHiddenStopOfARegionCountsOnce(t *testing.T) {
	for southPower, isViolation := range map[units.Watts]bool{3000: false, 0: true} {
		claims := []Claim{newClaim("", Sale, 3000, 1, 30), newClaim("north", Order, 4600, 1, 30)}
		fleet, stoppedAt := newRegionalFleet(claims, 4600, 3000), getInstant(3)
		fleet.RoundTrip, fleet.OnsetError = 20*time.Millisecond, 20*time.Millisecond
		for index, power := range []units.Watts{southPower, 0, southPower} {
			fleet.Scopes[index].Power = append(fleet.Scopes[index].Power, Step{stoppedAt, power})
		}
		removeSiteLimits(fleet, 0)
		removeSiteLimits(fleet, 1)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			if t >= stoppedAt {
				state.IsStopped, state.SilentSince, state.HiddenStopAt = true, stoppedAt, stoppedAt
			}
		})
		assert.Equal(t, isViolation, len(result.Violations) > 0, "southPower %d W", southPower)
	}
}

// The regions omit their feasible sales alternately, for 2 s each. The fleet lacks 2,000 W throughout.
func TestAlternatingRegionalErrorsViolateTheFleetTarget(t *testing.T) {
	fleet := newRegionalFleet([]Claim{
		newClaim("", Sale, 500, 1, 30), newClaim("north", Sale, 2000, 1, 30), newClaim("south", Sale, 2001, 1, 30),
	}, 0, 2500)
	for index := range 6 {
		start, northPower := getInstant(float64(1+2*index)), units.Watts(index%2*2500)
		fleet.Scopes[1].Power = append(fleet.Scopes[1].Power, Step{start, northPower})
		fleet.Scopes[2].Power = append(fleet.Scopes[2].Power, Step{start, 2500 - northPower})
	}
	removeSiteLimits(fleet, 0)
	removeSiteLimits(fleet, 1)
	assert.NotEmpty(t, fleet.Evaluate().Violations)
}

// The north can deliver 1,000 of its 4,600 W. The fleet's order is 5,100 or 5,200 W, and both include that shortfall.
func TestUnknownFleetOrderStillIncludesARegionalShortfall(t *testing.T) {
	for southPower, isViolation := range map[units.Watts]bool{4100: false, 4200: false, 500: true} {
		unknown := newOrder(2, 5200)
		unknown.IsUnknown = true
		claims := []Claim{newOrder(1, 5100), newClaim("north", Order, 4600, 1, 30), unknown}
		fleet := newRegionalFleet(claims, 1000, southPower)
		removeSiteLimits(fleet, 1)
		assert.Equal(t, isViolation, len(fleet.Evaluate().Violations) > 0, "southPower %d W", southPower)
	}
}

// The north charges 64,000 W for its order, with a tolerance of 640 W. The fleet's order is out of reach unless the south
// can discharge.
func TestFleetThatCannotReachItsOrderHasTheToleranceOfItsRegions(t *testing.T) {
	for _, test := range []struct {
		northPower, southPower, southLimit units.Watts
		isViolation                        bool
	}{
		{-64_400, 0, 0, false},
		{-64_400, -400, 0, true},
		{-65_000, 0, 0, true},
		{-64_400, 67_000, 70_000, true},
	} {
		claims := []Claim{newOrder(1, 3000), newClaim("north", Order, -64_000, 1, 30)}
		fleet := newRegionalFleet(claims, test.northPower, test.southPower)
		for index, limits := range []PowerRange{{-70_000, 70_000}, {-70_000, test.southLimit}} {
			getState := fleet.Sites[index].GetState
			fleet.Sites[index].GetState = func(t units.Instant) SiteState {
				state := getState(t)
				state.Range, state.DeliverableWh, state.FreeCapacityWh = limits, 1000, 1000
				return state
			}
		}
		violations := fleet.Evaluate().Violations
		isOfFleet := func(v Violation) bool { return strings.HasPrefix(v.Detail, "the fleet") }
		assert.Equal(t, test.isViolation, slices.ContainsFunc(violations, isOfFleet), "%+v", test)
	}
}

// The north delivers 4,600 W of the fleet's 7,600 W until it stops without evidence. Its offline part is 1,000 W.
func TestHiddenStopExplainsOnlyTheOfflinePartAfterTheLease(t *testing.T) {
	for southPower, isViolation := range map[units.Watts]bool{6600: false, 3000: true} {
		fleet := newRegionalFleet([]Claim{newClaim("", Sale, 7600, 1, 90)}, 4600, 3000)
		stoppedAt, leaseEnd := getInstant(10), getInstant(30)
		fleet.End = getInstant(60)
		fleet.Scopes[0].Power = append(fleet.Scopes[0].Power, Step{stoppedAt, 3000}, Step{leaseEnd, southPower})
		fleet.Scopes[1].Power = append(fleet.Scopes[1].Power, Step{stoppedAt, 0})
		fleet.Scopes[2].Power = append(fleet.Scopes[2].Power, Step{leaseEnd, southPower})
		removeSiteLimits(fleet, 0)
		removeSiteLimits(fleet, 1)
		result := editStates(fleet, func(t units.Instant, state *SiteState) {
			if t >= stoppedAt {
				state.IsStopped, state.SilentSince, state.HiddenStopAt = true, stoppedAt, stoppedAt
				state.OfflinePower, state.IsLeased = PowerRange{High: 1000}, t < leaseEnd
			}
		})
		assert.Equal(t, isViolation, len(result.Violations) > 0, "southPower %d W", southPower)
	}
}

// The north can charge with 1,000 of its 2,500 W. From there it may carry what the south lacks of a trade of the fleet.
func TestRegionCarriesASaleFromTheReachablePartOfItsTarget(t *testing.T) {
	for _, test := range []struct {
		outerKind, innerKind   ClaimKind
		northPower, southLimit units.Watts
		isViolation            bool
	}{
		{Sale, Order, -1000, 10_000, false},
		{Sale, Order, 1000, 0, false},
		{Sale, Order, 500, 500, false},
		{Sale, Order, 1000, 500, true},
		{Sale, Order, 1000, 10_000, true},
		{Sale, Order, 1500, 0, true},
		{Sale, Sale, 1000, 0, true},
		{Signal, Order, 1000, 0, false},
		{Signal, Order, 1000, 500, true},
		{Signal, Order, 1500, 0, true},
	} {
		claims := []Claim{newClaim("", test.outerKind, 2000, 1, 30), newClaim("north", test.innerKind, -2500, 1, 30)}
		powers := []units.Watts{test.northPower, 1000 - test.northPower}
		fleet := newRegionalFleet(claims, powers[0], powers[1])
		for index, limits := range []PowerRange{{-1000, 10_000}, {-10_000, test.southLimit}} {
			fleet.Sites[index].GetState = func(units.Instant) SiteState {
				return SiteState{
					Power: powers[index], Range: limits, IsLeased: true, DeliverableWh: 1000, FreeCapacityWh: 1000,
				}
			}
		}
		assert.Equal(t, test.isViolation, len(fleet.Evaluate().Violations) > 0, "%+v", test)
	}
}

// The fleet's order of 500 W and its signal of 1,000 W ask 2,500 W of the south, because the north charges with 1,000 W.
func TestRegionCarriesASignalBesideAnOrderOfTheFleet(t *testing.T) {
	for _, test := range []struct {
		northPower, southLimit units.Watts
		southWh                float64
		isViolation            bool
	}{
		{-1000, 10_000, 10_000, false}, {0, 1500, 10_000, false}, {0, 2000, 10_000, true}, {500, 1000, 10_000, true},
		{0, 10_000, 1500, false}, {0, 10_000, 2000, true},
	} {
		claims := []Claim{
			newClaim("", Order, 500, 1, 30), newClaim("", Signal, 1000, 1, 30), newClaim("north", Order, -1800, 1, 30),
		}
		powers := []units.Watts{test.northPower, 1500 - test.northPower}
		fleet := newRegionalFleet(claims, powers[0], powers[1])
		for index, limits := range []PowerRange{{-1000, 10_000}, {-10_000, test.southLimit}} {
			fleet.Sites[index].GetState = func(units.Instant) SiteState {
				return SiteState{
					Power:          powers[index],
					Range:          limits,
					IsLeased:       true,
					DeliverableWh:  test.southWh,
					FreeCapacityWh: 1000,
				}
			}
		}
		assert.Equal(t, test.isViolation, len(fleet.Evaluate().Violations) > 0, "%+v", test)
	}
}

// The north's only site delivers its group's sale, so no site can offset that for the north's order.
func TestFleetSaleNeedNotReplaceWhatAnOrderCannotOffset(t *testing.T) {
	for southPower, isViolation := range map[units.Watts]bool{-3000: false, -2000: true, -5000: true} {
		fleet := newRegionalFleet(nil, 2000, southPower)
		removeSiteLimits(fleet, 0)
		removeSiteLimits(fleet, 1)
		fleet.Sites[0].Region = "north/a"
		fleet.Scopes = append(fleet.Scopes, &Scope{Region: "north/a", Power: fleet.Scopes[1].Power})
		fleet.SetClaims([]Claim{
			newClaim("", Sale, -3000, 1, 30), newClaim("north", Order, -500, 1, 30),
			newClaim("north/a", Sale, 2000, 1, 30),
		})
		assert.Equal(t, isViolation, len(fleet.Evaluate().Violations) > 0, "southPower %d W", southPower)
	}
}
