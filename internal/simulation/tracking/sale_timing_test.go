package tracking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/protocol/units"
)

// A sale of 1,000 W lasts from 1 s to 6 s, and the round trip is 400 ms. A site recharges at 5,000 W until rechargeEnd.
func TestSaleToleratesAStepOnlyWithinHalfARoundTrip(t *testing.T) {
	for name, c := range map[string]struct {
		rechargeEnd float64
		power       [][2]float64
		isShort     bool
	}{
		"recharge ends 0.2 s late":          {3.2, [][2]float64{{1, 1000}, {3, -4000}, {3.2, 1000}, {6, 0}}, false},
		"recharge ends 0.4 s late":          {3.4, [][2]float64{{1, 1000}, {3, -4000}, {3.4, 1000}, {6, 0}}, true},
		"same dip without a step":           {9, [][2]float64{{1, 1000}, {3, -4000}, {3.2, 1000}, {6, -5000}}, true},
		"offset ends 0.1 s before the sale": {9, [][2]float64{{1, 1000}, {5.9, -5000}}, false},
		"offset ends 0.4 s before the sale": {9, [][2]float64{{1, 1000}, {5.6, -5000}}, true},
	} {
		fleet := newFleet([]Claim{newClaim("", Sale, 1000, 1, 6)}, c.power...)
		fleet.RoundTrip = 400 * time.Millisecond
		fleet.Sites = append(fleet.Sites, Site{GetState: func(t units.Instant) SiteState {
			if t >= getInstant(c.rechargeEnd) {
				return SiteState{IsLeased: true}
			}
			return SiteState{Power: -5000, MustCharge: true, IsLeased: true}
		}})
		sale := fleet.Evaluate().Sales[0]
		assert.Greater(t, sale.MissingWh, targetTolerance*sale.SoldWh, name)
		assert.Equal(t, c.isShort, sale.IsShort(), name)
	}
}
