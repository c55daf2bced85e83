package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// restrictedOrderFleet has an order of 10 units for region-0, by a token of 100 units. The region's groups a, b and c
// have 600, 600 and 800 units of rated power. A unit is scale kW.
type restrictedOrderFleet struct {
	*testFleet
	t     *testing.T
	scale int
}

func newRestrictedOrderFleet(t *testing.T, scale int) restrictedOrderFleet {
	f := restrictedOrderFleet{newScaledFleet(t, scale), t, scale}
	var updates []fleet.GroupUpdate
	for index, site := range f.State.Sites {
		if f.State.Ledger.Rows[index].Region == 0 {
			group := []string{"a", "b", "c", "c"}[len(updates)/(3*scale)]
			updates = append(updates, fleet.GroupUpdate{Site: site.ID, Group: group})
		}
	}
	f.assertOutcome(fleet.Change{SetGroups: updates}, "")
	f.advanceTime(2 * lease.RenewalInterval)
	f.State.Tokens = append(f.State.Tokens, credential.Token{Name: "desk", MaxPower: f.convertToWatts(100)})
	order := &fleet.OrderRequest{Region: "region-0", Power: f.convertToWatts(10)}
	f.assertOutcome(fleet.Change{Actor: "desk", PlaceOrder: order}, "")
	return f
}

func (f restrictedOrderFleet) convertToWatts(power int) units.Watts {
	return units.Watts(power*f.scale) * units.Kilowatt
}

// requireOtherPowers compares the power of the sites without an inner trade, and that outside the region, for 10 s.
func (f restrictedOrderFleet) requireOtherPowers(innerGroupCount, expectedInside, expectedOutside int) {
	f.t.Helper()
	f.advanceTime(5 * time.Second)
	for range 10 {
		var inside, outside units.Watts
		var regionSiteCount int
		for index, site := range f.sites {
			if f.State.Ledger.Rows[index].Region != 0 {
				outside += site.status.Power
			} else if regionSiteCount++; regionSiteCount > innerGroupCount*3*f.scale {
				inside += site.status.Power
			}
		}
		tolerance := float64(f.convertToWatts(2))
		require.InDelta(f.t, float64(f.convertToWatts(expectedInside)), float64(inside), tolerance, "power inside")
		require.InDelta(f.t, float64(f.convertToWatts(expectedOutside)), float64(outside), tolerance, "power outside")
		f.advanceTime(time.Second)
	}
}

func TestRestrictedOrderReplacesInnerTradesOnlyWithinItsMaximum(t *testing.T) {
	stop := newStop(scopetree.Scope{Path: groupPathA}, "utility instruction")
	for name, run := range map[string]func(f restrictedOrderFleet){
		"stopped sale": func(f restrictedOrderFleet) {
			f.startScopeSale(groupPathA, f.convertToWatts(450), time.Second)
			f.requireOtherPowers(1, -100, 0)
			f.assertOutcome(stop, "")
			f.requireOtherPowers(1, 10, 0)
		},
		"order beyond its reach": func(f restrictedOrderFleet) {
			f.placeScopeOrder(groupPathA, f.convertToWatts(-2000))
			f.requireOtherPowers(1, 100, 0)
		},
		"one of two opposite orders stopped": func(f restrictedOrderFleet) {
			f.placeScopeOrder(groupPathA, f.convertToWatts(400))
			f.placeScopeOrder(groupPathB, f.convertToWatts(-400))
			f.requireOtherPowers(2, 10, 0)
			f.assertOutcome(stop, "")
			f.requireOtherPowers(2, 100, 0)
		},
		"inside a sale of the fleet": func(f restrictedOrderFleet) {
			f.startScopeSale("", f.convertToWatts(50), time.Second)
			f.placeScopeOrder(groupPathA, f.convertToWatts(450))
			f.requireOtherPowers(1, -100, 50)
			f.assertOutcome(stop, "")
			f.requireOtherPowers(1, 10, 50)
		},
	} {
		for _, scale := range []int{1, 10} {
			t.Run(fmt.Sprint(name, " at scale ", scale), func(t *testing.T) { run(newRestrictedOrderFleet(t, scale)) })
		}
	}
}
