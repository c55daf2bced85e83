package round

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Each seed has two regions of two groups, nested limits, one accepted sale, and orders in scopes that do not contain it.
func TestSaleUnderRandomLimitsIsDeliveredAndAllowancesSettle(t *testing.T) {
	paths := []string{"", "region-0", "region-1", groupPathA, groupPathB, "region-1/a", "region-1/b"}
	// In the listed seeds, allowances once moved back and forth without end.
	acceptedCount, seeds := 0, []uint64{102, 117, 157, 180, 215, 233, 285, 296, 310, 358, 587, 1245}
	for seed := range uint64(25) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random, f := rand.New(rand.NewPCG(seed, 0)), newTestFleet(t)
		drawPower := func(low, high int) units.Watts { return units.Watts(low+random.IntN(high-low)) * units.Kilowatt }
		var updates []fleet.GroupUpdate
		for index := range 2 * testRegionSize {
			group := []string{"a", "b"}[index/testGroupSize%2]
			updates = append(updates, fleet.GroupUpdate{Site: fmt.Sprint("site-", index), Group: group})
		}
		f.assertOutcome(fleet.Change{SetGroups: updates}, "")
		f.advanceTime(lease.RenewalInterval + time.Second)
		var steps []string
		for index, path := range paths {
			if random.IntN(2) == 0 {
				power := drawPower(200, 1200)
				change := newLimit(power, power)
				change.SetLimit.Name, change.SetLimit.Scope.Path = fmt.Sprint("limit-", index), path
				f.assertOutcome(change, "")
				steps = append(steps, fmt.Sprintf("limit %q %d", path, power))
			}
		}
		f.advanceTime(time.Second)
		salePath, sold := paths[random.IntN(len(paths))], drawPower(20, 400)*units.Watts(1-2*random.IntN(2))
		sale := newBlockSale("sale", f.getTime().Wall.Add(time.Second), time.Minute, sold)
		sale.SetSchedule.Region = salePath
		key := f.submitChange(sale)
		f.advanceTime(time.Second)
		if f.State.Results.Find(key).Refusal != nil {
			continue
		}
		acceptedCount++
		steps = append(steps, fmt.Sprintf("sale %q %d", salePath, sold))
		hasOrderInside, hasOppositeOrder := false, false
		for _, path := range paths {
			if !scopetree.ContainsPath(path, salePath) && random.IntN(2) == 0 {
				power := drawPower(-1000, 1000)
				f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: path, Power: power}}, "")
				steps = append(steps, fmt.Sprintf("order %q %d", path, power))
				if scopetree.ContainsPath(salePath, path) {
					hasOrderInside, hasOppositeOrder = true, hasOppositeOrder || (power < 0) != (sold < 0)
				}
			}
		}
		f.advanceTime(6 * time.Second)
		grantCount := 0
		f.beforeCommit = func(command *fleet.Command) { grantCount += len(command.Allowances.Grants) }
		f.advanceTime(3 * time.Second)
		assert.Zero(t, grantCount, "late grants in seed %d: %q", seed, steps)
		direction := allowance.Discharge
		if sold < 0 {
			direction = allowance.Charge
		}
		var power, reach units.Watts
		for index := range units.SiteIndex(len(f.sites)) {
			if scopetree.ContainsPath(salePath, f.State.GetPath(index)) {
				allowed := f.GetView(f.getTime()).RestrictToAllowance(index, f.sites[index].status.Available)
				power += f.sites[index].status.Power
				reach += allowance.ConvertRange(allowed)[direction]
			}
		}
		if !hasOrderInside {
			assert.InEpsilon(t, sold.KW(), power.KW(), 0.01, "power of the sale in seed %d: %q", seed, steps)
		} else if !hasOppositeOrder {
			assert.GreaterOrEqual(t, reach, sold.Abs()*99/100, "allowances of the sale in seed %d: %q", seed, steps)
		}
	}
	require.Greater(t, acceptedCount, len(seeds)/2)
}
