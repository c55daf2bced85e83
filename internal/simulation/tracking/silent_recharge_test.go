package tracking

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// The sale needs 11.1 Wh with the margin, and the site in contact has 20 Wh. The other is silent, and below its floor.
func TestOrderYieldsToTheOffsetOfASilentSitesRecharge(t *testing.T) {
	for name, test := range map[string]struct {
		missingWh               float64
		mustCharge, isViolation bool
	}{
		"recharge that takes sold energy":    {10, true, false},
		"recharge that takes unsold energy":  {8, true, true},
		"silent site that does not recharge": {10, false, true},
	} {
		claims := []Claim{newClaim("", Order, 1000, 1, 11), newClaim("", Sale, 3600, 11, 21)}
		fleet := newFleet(claims, [][2]float64{{1, 0}, {11, 3600}}...)
		fleet.Sites = append(fleet.Sites, Site{Region: "north", GetState: func(units.Instant) SiteState {
			return SiteState{
				Range: PowerRange{-10_000, 0}, DeliverableWh: -test.missingWh, IsLeased: true, SilentSince: 1,
				MustCharge: test.mustCharge,
			}
		}})
		result := editStates(fleet, func(_ units.Instant, state *SiteState) { state.DeliverableWh = 20 })
		assert.Equal(t, test.isViolation, len(result.Violations) > 0, name)
	}
}
