package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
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

// The free charge of site-2 cannot cover the pending commitment, which so takes what the raise leaves at site-0.
func TestPendingCommitmentTakesNoSoldChargeAfterARaise(t *testing.T) {
	require.InEpsilon(t, 1, measureSaleAfterARaise(t, 1320*units.KilowattHour), 0.01, "with a small pending commitment")
	fraction := measureSaleAfterARaise(t, 1500*units.KilowattHour)
	require.True(t, fraction == -1 || fraction > 0.99, "the sale is refused or delivered: fraction %.2f", fraction)
}

// The raise holds 400 of the fleet's 1,500 kWh, so the sites charge for 6 minutes to complete the commitment.
func TestNoSaleCountsOnTheChargeOfARaiseForAPendingCommitment(t *testing.T) {
	for _, region := range []string{"", "site-1"} {
		runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
			now := r.getTime()
			r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
				Region: "site-0", Reserve: fleet.Amount{Percent: 40}, ReadyBy: now, Until: now.Add(time.Hour),
			}})
			r.runFor(10 * time.Second)
			r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
				Commitment:  new(1400 * units.KilowattHour),
				Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
			}})
			r.runFor(5 * time.Second)
			newRequest := func(delay time.Duration) fleet.ScheduleRequest {
				start := now.Add(delay)
				sale := fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: 900 * units.Kilowatt}
				intervals := []fleet.ScheduleInterval{sale}
				return fleet.ScheduleRequest{Reference: delay.String(), Region: region, Intervals: intervals}
			}
			require.NotNil(t, r.submitSchedule(newRequest(3*time.Minute)), "early sale of region %q", region)
			late := newRequest(8 * time.Minute)
			require.Nil(t, r.submitSchedule(late), "late sale of region %q", region)
			r.readMeters(late.Intervals[0].Start)
			startWh := r.sites[1].battery.ComputeState().ChargeWh
			fraction, alarmTime := r.measureSale(late.Intervals[0])
			if region != "" {
				fraction = (startWh - r.sites[1].battery.ComputeState().ChargeWh) / float64(
					late.Intervals[0].GetEnergy(),
				)
			}
			require.InDelta(t, 1, fraction, 0.01, "delivered fraction of region %q", region)
			require.Zero(t, alarmTime)
		})
	}
}
