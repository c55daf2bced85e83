package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// measureSaleAfterARaise returns the delivered fraction of a sale of site-0 that is accepted 5 s before the end of that
// site's raise, and starts 20 s after it, or -1 if it is refused. The power of site-2 limits its share to 200 kWh.
func measureSaleAfterARaise(t *testing.T, commitment units.WattHours) (fraction float64) {
	t.Helper()
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-2" {
			h.definition.RatedPower = 50 * units.Kilowatt
		}
	}
	runSaleScript(t, 3, configure, func(r *marketRun) {
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: &commitment, Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		r.runFor(10 * time.Second)
		now := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli())
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Region: "site-0", Reserve: fleet.Amount{Percent: 48}, ReadyBy: now, Until: now.Add(240 * time.Second),
		}})
		r.runFor(235 * time.Second)
		start := now.Add(260 * time.Second)
		sale := fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: 900 * units.Kilowatt}
		request := fleet.ScheduleRequest{Reference: "sale", Region: "site-0", Intervals: []fleet.ScheduleInterval{sale}}
		if r.submitSchedule(request) != nil {
			fraction = -1
			return
		}
		r.readMeters(sale.Start)
		startWh := r.sites[0].battery.ComputeState().ChargeWh
		r.readMeters(sale.End)
		fraction = (startWh - r.sites[0].battery.ComputeState().ChargeWh) / float64(sale.GetEnergy())
	})
	return fraction
}

// Admission limits a site's part of a pending commitment to the room beside its raise, also after the raise's end.
func TestKnownIssuePendingCommitmentTakesSoldChargeAfterARaise(t *testing.T) {
	require.InEpsilon(t, 1, measureSaleAfterARaise(t, 1320*units.KilowattHour), 0.01, "with a small pending commitment")
	fraction := measureSaleAfterARaise(t, 1500*units.KilowattHour)
	expectedfailure.Run(t, "the sale is refused or delivered", func(t require.TestingT) {
		require.True(t, fraction == -1 || fraction > 0.99, "the sale is refused or delivered: fraction %.2f", fraction)
	})
}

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
