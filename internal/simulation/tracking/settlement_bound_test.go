package tracking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
