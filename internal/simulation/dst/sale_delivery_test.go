package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const saleDuration = 30 * time.Second

// runSaleScript runs script on siteCount sites of 1 MWh and 1 MW, each in its own region. configure completes each.
func runSaleScript(
	t *testing.T, siteCount int, configure func(*siteHost, *siteconfig.Battery), script func(*marketRun),
) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		s.regionCount = siteCount
		var definitions []fleet.SiteDefinition
		for range siteCount {
			h, battery := s.drawSiteHost(), siteconfig.Battery{InitialCharge: 500 * units.KilowattHour, Efficiency: 1}
			h.latency, h.definition = 60*time.Millisecond, fleet.SiteDefinition{
				ID: h.definition.ID, Region: h.definition.ID, Capacity: units.MegawattHour, RatedPower: units.Megawatt,
				Terms: &commercial.TermsUpdate{Efficiency: new(1.0)},
			}
			configure(h, &battery)
			s.startSite(h, battery)
			definitions = append(definitions, h.definition)
		}
		s.submitChange(fleet.Change{AddSites: definitions})
		s.runFor(10 * time.Second)
		script(&marketRun{simulation: s})
	})
	require.NoError(t, err)
}

// sellUpTo sells as much of power as fits, for saleDuration from delay on. region is empty for the fleet.
func (r *marketRun) sellUpTo(region string, power units.Watts, delay time.Duration) fleet.ScheduleInterval {
	start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(delay)
	request := fleet.ScheduleRequest{
		Reference: "sale", Region: region,
		Intervals: []fleet.ScheduleInterval{{Start: start, End: start.Add(saleDuration), Power: power}},
	}
	sale := &request.Intervals[0]
	for refusal := r.submitSchedule(request); refusal != nil; refusal = r.submitSchedule(request) {
		sale.Power = units.Watts(float64(sale.Power) * min(refusal.Fit.Percent, 99.9) / 100)
	}
	return *sale
}

// measureSale returns the delivered fraction of sale, and the time for which an alarm named it.
func (r *marketRun) measureSale(sale fleet.ScheduleInterval) (fraction float64, alarmTime time.Duration) {
	startWh := r.readMeters(sale.Start)
	for at := sale.Start; at < sale.End; at = at.Add(alarmInterval) {
		r.readMeters(at)
		if len(r.findLeader().control.GetPresentView().ListSalesAtRisk()) > 0 {
			alarmTime += alarmInterval
		}
	}
	return (r.readMeters(sale.End) - startWh) / float64(sale.GetEnergy()), alarmTime
}

// The other site offsets the recharge with 10 times the power of the sale, and must stop when that does.
func TestSaleIsExactWhenTheReleaseOfARaiseEndsARecharge(t *testing.T) {
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-1" {
			h.definition.RatedPower *= 2
		}
	}
	runSaleScript(t, 2, configure, func(r *marketRun) {
		sale := r.sellUpTo("", 100*units.Kilowatt, 10*time.Second)
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Region:  "site-0",
			Reserve: fleet.Amount{Percent: 90},
			ReadyBy: sale.Start,
			Until:   sale.Start.Add(10 * time.Second),
		}})
		sale.Start, sale.End = sale.Start.Add(time.Second), sale.End.Add(-time.Second) // This leaves out its own steps.
		fraction, _ := r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01)
	})
}

func TestSaleWithLittleSpareChargeIsDeliveredOrNamed(t *testing.T) {
	forbidImport := func(h *siteHost, _ *siteconfig.Battery) {
		h.load, h.definition.Terms.Import = 0, &lease.MeterLimit{IsSet: true}
	}
	for percent := units.WattHours(97); percent <= 103; percent += 2 {
		runSaleScript(t, 1, forbidImport, func(r *marketRun) {
			sale := r.sellUpTo("", 900*units.Kilowatt, 20*time.Second)
			charge := r.findLeader().control.GetPresentView().Records[0].Status.RestLevel + sale.GetEnergy()*percent/100
			r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charge})
			fraction, alarmTime := r.measureSale(sale)
			require.Equal(t, fraction < 0.995, alarmTime == saleDuration,
				"with %d%% of its energy, the fraction is %.3f and the alarm lasts %v", percent, fraction, alarmTime)
		})
	}
}

// The site may not export, and its load falls by 15% after the sale was accepted.
func TestKnownIssueSaleFallsShortWhenALoadLeavesItsMargin(t *testing.T) {
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		h.load, h.definition.Terms.Export = 500*units.Kilowatt, &lease.MeterLimit{IsSet: true}
		battery.LoadProfile = &siteconfig.LoadProfile{
			Start: calendarOrigin, StepSeconds: 60, Loads: []units.Watts{h.load, h.load * 85 / 100, h.load * 85 / 100},
		}
	}
	runSaleScript(t, 1, configure, func(r *marketRun) {
		fraction, alarmTime := r.measureSale(r.sellUpTo("", units.Megawatt, time.Minute))
		require.Equal(t, saleDuration, alarmTime)
		expectedfailure.Run(t, "delivered fraction", func(t require.TestingT) {
			require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
		})
	})
}
