package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// A raise forces sites 0 and 1 to charge at 1 MW each, and site 2 offsets 300 kW. The schedules sum to -990 kW. The
// forecast gives the whole error to the sale of site 0, and the sale check gives it to the sale of the fleet.
func TestKnownIssueNoAlarmNamesAFleetSaleBesideARegionThatRecharges(t *testing.T) {
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		if h.definition.ID == "site-2" {
			battery.InitialCharge, h.definition.RatedPower = 950*units.KilowattHour, 300*units.Kilowatt
		}
	}
	var atRisk []fleet.ScheduleID
	runSaleScript(t, 3, configure, func(r *marketRun) {
		now := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli())
		start := now.Add(10 * time.Second)
		submitSale := func(reference, region string, power units.Watts) {
			intervals := []fleet.ScheduleInterval{{Start: start, End: start.Add(time.Minute), Power: power}}
			require.Nil(
				t,
				r.submitSchedule(fleet.ScheduleRequest{Reference: reference, Region: region, Intervals: intervals}),
			)
		}
		submitSale("purchase", "", -1100*units.Kilowatt)
		submitSale("fleet sale", "", 100*units.Kilowatt)
		submitSale("regional sale", "site-0", 10*units.Kilowatt)
		r.readMeters(start.Add(5 * time.Second))
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Reserve: fleet.Amount{Percent: 75}, ReadyBy: now, Until: start.Add(20 * time.Second),
		}})
		r.runFor(8 * time.Second)
		var power units.Watts
		for _, h := range r.sites {
			power += h.battery.ComputeState().Power
		}
		require.InEpsilon(t, -1700, power.KW(), 0.01, "power of the fleet")
		atRisk = r.findLeader().control.GetPresentView().ListSalesAtRisk()
	})
	require.Contains(t, atRisk, fleet.ScheduleID(3))
	expectedfailure.Run(t, "sales at risk", func(t require.TestingT) {
		require.Contains(t, atRisk, fleet.ScheduleID(2), "sales at risk")
	})
}
