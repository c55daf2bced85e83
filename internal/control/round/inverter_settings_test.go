package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestInverterWithoutASerialNumberYieldsItsAllowanceEarly(t *testing.T) {
	f := newLimitedGroups(t)
	for index := range f.sites {
		f.sites[index].status.PowerUpdateSeconds = 5 // Its InverterID is 0.
	}
	f.placeScopeOrder(groupPathB, testLimit)
	f.startScopeSale(groupPathA, 220*units.Kilowatt, 20*time.Second)
	f.advanceTime(20*time.Second - inverterMoveTime/2)
	f.requireGroupPowers(t, 0, 280)
}

func TestPurchaseMustFitTheChargeSettingsOfTheInverters(t *testing.T) {
	const setting = 10 * units.Kilowatt
	for percent, isAccepted := range map[units.Watts]bool{80: true, 110: false} {
		f := newTestFleet(t)
		for index := range testRegionSize {
			site := &f.sites[index]
			site.maxChargePower, site.status.RatedPower = setting, testRatedPower
			site.status.ChargeDerating = testRatedPower - setting
		}
		f.advanceTime(3 * time.Second)
		power := -testRegionSize * setting * percent / 100
		purchase := newBlockSale("purchase", f.getTime().Wall.Add(time.Minute), time.Minute, power)
		purchase.SetSchedule.Region = "region-0"
		key := f.submitChange(purchase)
		f.advanceTime(3 * time.Second)
		require.Equal(t, isAccepted, f.State.Results.Find(key).Refusal == nil, "%d%% of the settings", percent)
	}
}
