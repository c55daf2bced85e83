package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// setConnectionLimit gives a site an export limit if direction is positive, or else an import limit. It never binds.
func (f *testFleet) setConnectionLimit(site string, direction units.Watts) {
	limit := &lease.MeterLimit{IsSet: true, Power: 2 * testRatedPower}
	update := commercial.TermsUpdate{Sites: []string{site}, Import: limit}
	if direction > 0 {
		update.Import, update.Export = nil, limit
	}
	f.assertOutcome(newTermsChange(update), "")
}

func TestScheduleIsNotAcceptedOnASiteThatAFaultKeepsFromItsDirection(t *testing.T) {
	for name, test := range map[string]struct {
		faults                    wire.Faults
		limitDirection, direction units.Watts
		isAccepted                bool
	}{
		"sale without a fault":           {0, 1, 1, true},
		"sale under an export limit":     {wire.FaultMeterLost, 1, 1, false},
		"sale under an import limit":     {wire.FaultMeterLost, -1, 1, true},
		"purchase under an import limit": {wire.FaultMeterLost, -1, -1, false},
		"purchase under an export limit": {wire.FaultMeterLost, 1, -1, true},
		"sale before the timer's test":   {wire.FaultTimerUntested, -1, 1, false},
	} {
		f := newTestFleet(t)
		f.setConnectionLimit("site-0", test.limitDirection)
		f.sites[0].status.Faults = test.faults
		f.advanceTime(3 * time.Second)
		power := test.direction * (testRegionSize*testRatedPower - testRatedPower/2)
		schedule := newBlockSale("block", f.getTime().Wall.Add(time.Minute), time.Minute, power)
		schedule.SetSchedule.Region = "region-0"
		key := f.submitChange(schedule)
		f.advanceTime(3 * time.Second)
		require.Equal(t, test.isAccepted, f.State.Results.Find(key).Refusal == nil, "%s is accepted", name)
	}
}

func TestSiteWithAnExportLimitAndALostMeterYieldsItsAllowance(t *testing.T) {
	f := newLimitedGroups(t)
	f.setConnectionLimit("site-0", 1)
	f.sites[0].status.Faults, f.sites[0].isEmpty = wire.FaultMeterLost, true
	f.placeScopeOrder(groupPathA, testLimit)
	f.requireGroupPowers(t, testLimit.KW(), 0)
	require.Zero(t, f.getAllowance(0)[allowance.Discharge])
}
