package tracking

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// In each case one site recharges at 4,000 W for 100 Wh from the start, and the other gives its rated 10,000 W.
func TestRechargeIsExcusedOnlyIfItsShareCouldNotMove(t *testing.T) {
	for name, test := range map[string]struct {
		editStates func(recharging, other *SiteState)
		commitment units.WattHours
		hasSale    bool
		// excusedSeconds is 0 if the whole recharge is excused.
		excusedSeconds float64
	}{
		"free charge":            {commitment: 1000, excusedSeconds: 6},
		"contingency":            {commitment: 800, excusedSeconds: 16, editStates: removeFreeCharge},
		"no free charge":         {commitment: 1000, editStates: removeFreeCharge},
		"no capacity":            {commitment: 1000, editStates: func(_, other *SiteState) { other.ShareLimitWh = 500 }},
		"charge below the base":  {commitment: 1000, editStates: func(site, _ *SiteState) { site.DeliverableWh = -600 }},
		"split":                  {commitment: 1000, editStates: func(_, other *SiteState) { other.IsLeased = false }},
		"sale that needs charge": {commitment: 1000, hasSale: true},
	} {
		t.Run(name, func(t *testing.T) {
			claims := []Claim{newOrder(1, 9000)}
			if test.hasSale {
				sale := newOrder(100, 1000)
				sale.Kind, sale.Request = Sale, Interval{}
				claims = append(claims, sale)
			}
			recharging := SiteState{
				Power: -4000, Range: PowerRange{-4000, 0}, IsLeased: true, MustCharge: true,
				DeliverableWh: -100, ShareWh: 500, ShareLimitWh: 5000,
			}
			other := SiteState{
				Power: 10_000, Range: PowerRange{-10_000, 10_000}, IsLeased: true,
				DeliverableWh: 2000, ShareWh: 500, ShareLimitWh: 5000,
			}
			if test.editStates != nil {
				test.editStates(&recharging, &other)
			}
			fleet := newFleet(nil, [2]float64{0.5, 6000})
			fleet.Sites = []Site{
				{Region: "north", GetState: func(units.Instant) SiteState { return recharging }},
				{Region: "north", GetState: func(units.Instant) SiteState { return other }},
			}
			fleet.GetCommitment = func(units.Instant) units.WattHours { return test.commitment }
			fleet.SetClaims(claims)
			result := fleet.Evaluate()
			if test.excusedSeconds == 0 {
				assert.Empty(t, result.Violations)
			} else if assert.Len(t, result.Violations, 1) {
				assert.InDelta(t, float64(getInstant(test.excusedSeconds)), float64(result.Violations[0].Start), 1e9)
			}
		})
	}
}

func removeFreeCharge(_, other *SiteState) { other.DeliverableWh = 200 }

// The fleet's only region imports against the fleet's order, while one site recharges for a share that could move.
func TestAvoidableRechargeCountsOnlyAsFarAsItsRegionLacksPower(t *testing.T) {
	for regionalPower, expectedSum := range map[units.Watts]units.Watts{-2000: 0, -500: 1500, 9000: 4000} {
		recharging := SiteState{
			Power: -4000, Range: PowerRange{-4000, 0}, IsLeased: true, MustCharge: true,
			DeliverableWh: -100, ShareWh: 500, ShareLimitWh: 5000,
		}
		other := SiteState{
			Power: 2000, Range: PowerRange{-10_000, 2000}, IsLeased: true,
			DeliverableWh: 2000, ShareWh: 500, ShareLimitWh: 5000,
		}
		fleet := newFleet(nil, [2]float64{0.5, -2000})
		fleet.Scopes = append(fleet.Scopes[:1], &Scope{Region: "north", Power: fleet.Scopes[0].Power})
		fleet.Sites = []Site{
			{Region: "north", GetState: func(units.Instant) SiteState { return recharging }},
			{Region: "north", GetState: func(units.Instant) SiteState { return other }},
		}
		fleet.GetCommitment = func(units.Instant) units.WattHours { return 1000 }
		regional := newOrder(1, regionalPower)
		regional.Region = "north"
		fleet.SetClaims([]Claim{newOrder(1, 9000), regional})
		assert.Equal(
			t,
			expectedSum,
			fleet.sumAvoidableRecharge(fleet.Scopes[0], getInstant(8)),
			"order of %d W",
			regionalPower,
		)
	}
}
