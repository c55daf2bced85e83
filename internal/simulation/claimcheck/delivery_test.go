package claimcheck

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSaleGetsAtMostThePowerOfItsScopeAndOfOppositeClaims(t *testing.T) {
	const fleet, north, south = dispatch.FleetRegion, 0, 1
	newSale := func(scope int, power units.Watts) position.Claim {
		return position.Claim{Kind: position.KindSchedule, Scope: scope, Power: power}
	}
	for name, test := range map[string]struct {
		claims   []position.Claim
		expected units.Watts
	}{
		"fleet":                          {[]position.Claim{newSale(fleet, 100)}, 20},
		"region":                         {[]position.Claim{newSale(north, 100)}, 30},
		"purchase":                       {[]position.Claim{newSale(south, -100)}, 10},
		"region against its sale":        {[]position.Claim{newSale(south, 100)}, 0},
		"purchase of the fleet":          {[]position.Claim{newSale(north, 100), newSale(fleet, -50)}, 80},
		"purchase of another region":     {[]position.Claim{newSale(north, 100), newSale(south, -50)}, 30},
		"fleet beside a region's errors": {[]position.Claim{newSale(fleet, 100), newSale(south, 5)}, 30},
	} {
		s := sample{regionPower: []units.Watts{north: 30, south: -10}, claims: test.claims}
		assert.Equal(t, test.expected, s.boundSalePower(&test.claims[0]), name)
	}
}
