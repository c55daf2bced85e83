package tracking

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// siteScript changes the state of a leased site at a time in seconds. The site is rated at 10,000 W.
type siteScript func(seconds float64, state *SiteState)

// newScriptedFleet returns newFleet with the given sites, whose power changes only at whole seconds.
func newScriptedFleet(claims []Claim, scripts ...siteScript) *Fleet {
	fleet := newFleet(claims)
	fleet.Sites = nil
	for _, script := range scripts {
		fleet.Sites = append(fleet.Sites, Site{Region: "north", GetState: func(t units.Instant) SiteState {
			state := SiteState{Range: PowerRange{-10_000, 10_000}, IsLeased: true}
			script(t.Sub(0).Seconds(), &state)
			return state
		}})
	}
	for seconds := range 21 {
		step := Step{Time: getInstant(float64(seconds))}
		for _, site := range fleet.Sites {
			step.Power += site.GetState(step.Time).Power
		}
		fleet.Scopes[0].Power = append(fleet.Scopes[0].Power, step)
	}
	return fleet
}

// holdPower returns a site that has before until changeSeconds, and after from then on.
func holdPower(before units.Watts, changeSeconds float64, after units.Watts) siteScript {
	return func(seconds float64, state *SiteState) {
		state.Power = before
		if seconds >= changeSeconds {
			state.Power = after
		}
		state.Setpoint = state.Power
	}
}

// changeFrom returns script, with change applied from startSeconds on.
func (script siteScript) changeFrom(startSeconds float64, change func(*SiteState)) siteScript {
	return func(seconds float64, state *SiteState) {
		script(seconds, state)
		if seconds >= startSeconds {
			change(state)
		}
	}
}

func (script siteScript) cutFrom(seconds float64) siteScript {
	return script.changeFrom(seconds, func(state *SiteState) { state.SilentSince = getInstant(seconds) })
}

func TestExcusesBoundTheErrorOfSilentSites(t *testing.T) {
	held := []Claim{newOrder(1, 3000)}
	stepped := []Claim{held[0], newClaim("", Signal, 1000, 8, 30)}
	stopWithError := func(bound units.Watts) siteScript {
		return holdPower(1000, 10, 0).cutFrom(5).changeFrom(10, func(state *SiteState) {
			state.UnobservedError = PowerRange{-bound, 0}
		})
	}
	reachFloor := holdPower(1000, 30, 0).changeFrom(12, func(state *SiteState) { state.Power, state.Range.High = 0, 0 })
	stopWithRange := func(high units.Watts) siteScript {
		return holdPower(1000, 10, 0).cutFrom(5).changeFrom(10, func(state *SiteState) { state.Range.High = high })
	}
	rechargeThenHold := func(power units.Watts) siteScript {
		return holdPower(-1000, 6, power).cutFrom(5).changeFrom(0, func(state *SiteState) {
			state.MustCharge, state.Setpoint = state.Power == -1000, 0
		})
	}
	atLimit := holdPower(3000, 30, 0).changeFrom(0, func(state *SiteState) { state.Range.High = 3000 })
	for name, c := range map[string]struct {
		isViolation bool
		claims      []Claim
		sites       []siteScript
	}{
		"an unobserved stop":            {false, held, []siteScript{holdPower(2000, 30, 0), stopWithError(1000)}},
		"more than the unobserved stop": {true, held, []siteScript{holdPower(2000, 10, 1900), stopWithError(1000)}},
		"a stop that the site stated":   {true, held, []siteScript{holdPower(2000, 30, 0), stopWithError(0)}},
		"a site rests near its floor":   {false, held, []siteScript{holdPower(2000, 30, 0).cutFrom(5), stopWithRange(90)}},
		"a site rests far from its floor": {
			true, held, []siteScript{holdPower(2000, 30, 0).cutFrom(5), stopWithRange(999)},
		},
		"a site rests after a recharge":      {false, stepped, []siteScript{atLimit, rechargeThenHold(0)}},
		"a site charges on after a recharge": {true, stepped, []siteScript{atLimit, rechargeThenHold(-2500)}},
		"a timetable lacks another silent site's floor": {
			false, stepped, []siteScript{holdPower(2000, 8, 3000).cutFrom(5), reachFloor.cutFrom(10)},
		},
		"a timetable lacks the floor of a site in contact": {
			false, stepped, []siteScript{holdPower(2000, 8, 3000).cutFrom(5), reachFloor},
		},
		"a timetable lacks its own step": {
			true, stepped, []siteScript{holdPower(2000, 30, 0).cutFrom(5), reachFloor.cutFrom(5)},
		},
		"a site in contact could make up for the floor": {
			true, stepped,
			[]siteScript{holdPower(2000, 8, 3000).cutFrom(5), reachFloor.cutFrom(10), holdPower(0, 30, 0)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			violations := newScriptedFleet(c.claims, c.sites...).Evaluate().Violations
			assert.Equal(t, c.isViolation, len(violations) > 0, "violations: %v", violations)
		})
	}
}

func TestSizeOfAnUnavoidableImportHasMaxOffTarget(t *testing.T) {
	recharge := holdPower(-5000, 30, 0).changeFrom(0, func(state *SiteState) {
		state.MustCharge, state.Range.High = true, 0
	})
	for excessEndSeconds, violationCount := range map[float64]int{12: 0, 14: 1} {
		excess := holdPower(0, 10, -1000).changeFrom(excessEndSeconds, func(state *SiteState) { state.Power = 0 }).
			changeFrom(0, func(state *SiteState) { state.Range.High = 0 })
		violations := newScriptedFleet([]Claim{newOrder(1, 3000)}, recharge, excess).Evaluate().Violations
		assert.Len(t, violations, violationCount, "with an excess until %v s", excessEndSeconds)
	}
}

func TestChargeOrderMustEndUnlessTheReserveNeedsCharge(t *testing.T) {
	for needsCharge, violationCount := range map[bool]int{true: 0, false: 1} {
		fleet := newFleet([]Claim{newClaim("", Order, -1000, 1, 5)}, [2]float64{1, -1000})
		fleet.NeedsCharge = func(units.Instant) bool { return needsCharge }
		assert.Len(t, fleet.Evaluate().Violations, violationCount)
	}
}

func TestCallRunsOnOnlyForEnergyThatNoCenterCouldObserve(t *testing.T) {
	// The silent site delivers 1000 W of the call, of which the center can know nothing, or most.
	for unobserved, violationCount := range map[units.Watts]int{1000: 0, 100: 1} {
		silent := holdPower(1000, 11, 0).cutFrom(1).changeFrom(1, func(state *SiteState) {
			state.UnobservedError.High = min(state.Power, unobserved)
		})
		other := holdPower(2000, 11, 2400).changeFrom(15, func(state *SiteState) { state.Power = 0 })
		violations := newScriptedFleet([]Claim{newClaim("", Call, 3000, 1, 11)}, silent, other).Evaluate().Violations
		assert.Len(t, violations, violationCount, "with %d W unobserved", unobserved)
	}
}

// evaluateWithNorth returns the violations of region north, which holds all of the scripted sites.
func evaluateWithNorth(claims []Claim, scripts ...siteScript) (violations []Violation) {
	fleet := newScriptedFleet(nil, scripts...)
	fleet.Scopes = append(fleet.Scopes, &Scope{Region: "north", RatedPower: 10_000, Power: fleet.Scopes[0].Power})
	fleet.SetClaims(claims)
	for _, violation := range fleet.Evaluate().Violations {
		if strings.HasPrefix(violation.Detail, "region north") {
			violations = append(violations, violation)
		}
	}
	return violations
}

func TestSilentRegionMayFollowAFleetOrderOnlyIfItMissedTheCancellation(t *testing.T) {
	for cancelSeconds, violationCount := range map[float64]int{7: 0, 3: 1} {
		order := newClaim("", Order, 3000, 10, 30)
		order.Cancellation = Interval{getInstant(cancelSeconds), getInstant(cancelSeconds)}
		claims := []Claim{newClaim("north", Order, 1000, 1, 10), order}
		assert.Len(t, evaluateWithNorth(claims, holdPower(1000, 10, 3000).cutFrom(5)), violationCount,
			"with a cancellation at %v s", cancelSeconds)
	}
}

func TestCallThatRunsOnSuspendsARegionsChargingOnlyDownToItsRecharge(t *testing.T) {
	claims := []Claim{newClaim("", Call, 3000, 1, 10), newClaim("north", Order, -100, 1, 30)}
	recharge := holdPower(-2000, 14, 0).changeFrom(0, func(state *SiteState) {
		state.MustCharge, state.DeliverableWh = state.Power < 0, 1000
	})
	for otherPower, violationCount := range map[units.Watts]int{0: 0, -500: 1} {
		assert.Len(t, evaluateWithNorth(claims, recharge, holdPower(otherPower, 14, -100)), violationCount,
			"with %d W at the other site", otherPower)
	}
}

// A site in contact recharges with 2,000 W, which the silent one offsets until 6 s.
func TestSilentSiteNeedNotOffsetARechargeThatStartsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		pauses      bool
		laterPower  units.Watts
		isViolation bool
	}{
		"the recharge ends at 6 s, and starts again": {true, 3000, false},
		"it goes on":                   {false, 3000, true},
		"the order lacks more besides": {true, 1000, true},
	} {
		recharging := func(seconds float64, state *SiteState) {
			if !test.pauses || seconds < 6 || seconds >= 8 {
				state.Power, state.MustCharge = -2000, true
			}
			state.Range.High = 0
		}
		silent := holdPower(5000, 6, test.laterPower).cutFrom(3)
		result := newScriptedFleet([]Claim{newOrder(1, 3000)}, silent, recharging).Evaluate()
		assert.Equal(t, test.isViolation, len(result.Violations) > 0, name)
	}
}
