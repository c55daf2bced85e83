package dst

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const saleDuration = 30 * time.Second

// startSaleRun starts siteCount sites of 1 MWh and 1 MW, each in its own region. configure completes each.
func startSaleRun(s *simulation, siteCount int, configure func(*siteHost, *siteconfig.Battery)) *marketRun {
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
	return &marketRun{simulation: s}
}

// runSaleScript runs script on the result of startSaleRun.
func runSaleScript(
	t *testing.T, siteCount int, configure func(*siteHost, *siteconfig.Battery), script func(*marketRun),
) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		script(startSaleRun(s, siteCount, configure))
	})
	require.NoError(t, err)
}

// sellUpTo sells as much of power as fits, for saleDuration from delay on.
func (r *marketRun) sellUpTo(power units.Watts, delay time.Duration) fleet.ScheduleInterval {
	start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(delay)
	request := fleet.ScheduleRequest{
		Reference: "sale",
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

// raiseFirstSite makes the first site recharge from now until the given time.
func (r *marketRun) raiseFirstSite(until fleet.UnixMilli) {
	r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
		Region: "site-0", Reserve: fleet.Amount{Percent: 90}, ReadyBy: until.Add(-time.Second), Until: until,
	}})
}

// measureSalesBesideRecharge is measureSalePartsBesideRecharge for all but the first and the last second of the sale.
func measureSalesBesideRecharge(t *testing.T, voterLatency time.Duration) (fractions []float64) {
	t.Helper()
	return measureSalePartsBesideRecharge(t, time.Second, saleDuration-time.Second, voterLatency)
}

// measureSalePartsBesideRecharge returns the delivered fraction of a sale between the offsets start and end, in each of
// 16 seeds. For the sale's first 10 s, the second site offsets a recharge of 10 times its power. A voterLatency other
// than 0 replaces the seed's, and removes the jitter of all links.
func measureSalePartsBesideRecharge(t *testing.T, start, end, voterLatency time.Duration) (fractions []float64) {
	t.Helper()
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-1" {
			h.definition.RatedPower *= 2
		}
	}
	for seed := range uint64(16) {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, seed, nil, func(s *simulation) {
			for _, v := range s.voters {
				v.latency, v.hasFixedLatency = cmp.Or(voterLatency, v.latency), voterLatency != 0
			}
			r := startSaleRun(s, 2, configure)
			sale := r.sellUpTo(100*units.Kilowatt, 10*time.Second)
			r.raiseFirstSite(sale.Start.Add(10 * time.Second))
			sale.Start, sale.End = sale.Start.Add(start), sale.Start.Add(end)
			fraction, _ := r.measureSale(sale)
			fractions = append(fractions, fraction)
		})
		require.NoError(t, err, "seed %d", seed)
	}
	return fractions
}

// A dispatch that does not predict the end adds over 4% to each seed.
func TestSaleIsExactWhenTheReleaseOfARaiseEndsARecharge(t *testing.T) {
	for _, voterLatency := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond} {
		for seed, fraction := range measureSalesBesideRecharge(t, voterLatency) {
			require.InDelta(t, 1, fraction, 0.01, "seed %d with a voter latency of %v", seed, voterLatency)
		}
	}
}

// Jitter delays the two sites' envelopes differently, which moves each seed by up to 2% in either direction.
func TestSalesBesideARechargeAreExactOnAverageDespiteJitter(t *testing.T) {
	var sum float64
	fractions := measureSalesBesideRecharge(t, 0)
	for _, fraction := range fractions {
		sum += fraction
	}
	require.InDelta(t, 1, sum/float64(len(fractions)), 0.01)
}

// An offset that follows the release by a round trip between the voters adds up to 1.8%.
func TestEndOfALargeRechargeIsOffsetInTheSameCommit(t *testing.T) {
	for seed, fraction := range measureSalesBesideRecharge(t, 15*time.Millisecond) {
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction in seed %d", seed)
	}
}

// The registers show more import at the call's start than the samples did. The call does not owe that energy.
func TestCallDoesNotRunOnForARechargeAtItsStart(t *testing.T) {
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-0" {
			h.definition.Capacity, h.definition.RatedPower = 20*units.MegawattHour, 20*units.Megawatt
		}
	}
	var violations []error
	for delay := time.Duration(0); delay < time.Second; delay += 125 * time.Millisecond {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
			recorder, r := s.startTracking(), startSaleRun(s, 2, configure)
			r.raiseFirstSite(r.getTime().Add(12 * time.Second))
			r.runFor(10*time.Second + delay)
			r.submitChange(
				fleet.Change{PlaceCall: &fleet.CallRequest{Power: 20 * units.Kilowatt, Duration: saleDuration}},
			)
			r.submitChange(fleet.Change{EndRaise: 1})
			r.runFor(2 * saleDuration)
			recorder.checkTracking()
		})
		violations = append(violations, err)
	}
	require.NoError(t, errors.Join(violations...))
}

func TestSaleWithLittleSpareChargeIsDeliveredOrNamed(t *testing.T) {
	forbidImport := func(h *siteHost, _ *siteconfig.Battery) {
		h.load, h.definition.Terms.Import = 0, &lease.MeterLimit{IsSet: true}
	}
	for percent := units.WattHours(97); percent <= 103; percent += 2 {
		runSaleScript(t, 1, forbidImport, func(r *marketRun) {
			sale := r.sellUpTo(900*units.Kilowatt, 20*time.Second)
			charge := r.findLeader().control.GetPresentView().Records[0].Status.RestLevel + sale.GetEnergy()*percent/100
			r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charge})
			fraction, alarmTime := r.measureSale(sale)
			require.Equal(t, fraction < 0.995, alarmTime == saleDuration,
				"with %d%% of its energy, the fraction is %.3f and the alarm lasts %v", percent, fraction, alarmTime)
		})
	}
}

// The sites behind a cut become unreachable one by one, and the last of them alone is no split.
func TestSaleThatIsOfferedEarlyInACutIsDelivered(t *testing.T) {
	runSaleScript(t, 12, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
		for _, affected := range [][]*siteHost{r.sites[:3], r.sites[3:4]} {
			delivery := deliveryRun{simulation: r.simulation, affected: affected}
			delivery.cutAffectedSites(2*time.Minute, 2*time.Minute)
			r.runFor(1500 * time.Millisecond)
		}
		fraction, _ := r.measureSale(r.sellUpTo(12*units.Megawatt, 20*time.Second))
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
	})
}

func TestSaleThatIsOfferedEarlyInASmallCutIsDelivered(t *testing.T) {
	runSaleScript(t, 12, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
		delivery := deliveryRun{simulation: r.simulation, affected: r.sites[:1]}
		delivery.cutAffectedSites(2*time.Minute, 2*time.Minute)
		fraction, _ := r.measureSale(r.sellUpTo(12*units.Megawatt, 20*time.Second))
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
	})
}
