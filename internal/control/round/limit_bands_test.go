package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// sumGroupPower returns the power of groupPathA for the groupIndex 0, and that of groupPathB for 1.
func (f *testFleet) sumGroupPower(groupIndex int) (sum units.Watts) {
	for index := range testGroupSize {
		sum += f.sites[groupIndex*testGroupSize+index].status.Power
	}
	return sum
}

func TestOrderWithoutUnsoldEnergyStrandsNoAllowance(t *testing.T) {
	f := newLimitedGroups(t)
	setFreeEnergy := func(energy units.WattHours) {
		for index := range testGroupSize {
			f.sites[index].freeEnergy = energy
		}
	}
	setFreeEnergy(1500)
	f.advanceTime(3 * time.Second)
	start := f.getTime().Wall.Add(time.Minute)
	sale := newBlockSale("sale", start, 220*time.Second, 100*units.Kilowatt)
	sale.SetSchedule.Region = groupPathA
	f.assertOutcome(sale, "")
	setFreeEnergy(1200) // The sale holds 1222 Wh of each site.
	f.advanceTime(6 * time.Second)
	f.placeScopeOrder(groupPathA, testLimit)
	f.placeScopeOrder(groupPathB, 400*units.Kilowatt)
	for range 20 {
		require.Less(t, f.sites[0].status.Power, units.Kilowatt)
		require.InDelta(t, 400, f.sumGroupPower(1).KW(), 2, "power of the second order")
		f.advanceTime(time.Second)
	}
	setFreeEnergy(20_000)
	f.advanceTime(10 * time.Second)
	f.requireGroupPowers(t, 278, 222)
}
