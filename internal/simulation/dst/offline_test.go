package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	offlineOutage   = 10 * time.Minute
	offlineDuration = 15 * time.Minute
	// offlineInterval is the length of each of a sale's three intervals.
	offlineInterval = 4 * time.Minute
)

// offlineRun is a fleet with tariffs, whose affected sites are one region. power is a fifth of its rated power.
type offlineRun struct {
	*deliveryRun
	power units.Watts
}

func runOffline(t *testing.T, seed uint64, script func(*offlineRun)) {
	t.Helper()
	runOfflineProfile(t, Profile{MaxChargeTime: 3 * time.Hour}, seed, script)
}

func runOfflineProfile(t *testing.T, profile Profile, seed uint64, script func(*offlineRun)) {
	t.Helper()
	_, err := runScript(profile, seed, nil, func(s *simulation) {
		r := &offlineRun{deliveryRun: &deliveryRun{simulation: s}}
		var definitions []fleet.SiteDefinition
		s.regionCount = 3
		for index := range 12 {
			h, efficiency := s.drawSiteHost(), s.drawFloat(0.85, 1)
			h.definition.Region = []string{"north", "south", "east"}[index%3]
			h.load, h.definition.Terms = h.definition.RatedPower/2, &commercial.TermsUpdate{Efficiency: &efficiency}
			s.startSite(h, siteconfig.Battery{
				Load: h.load, InitialCharge: h.definition.Capacity * 8 / 10, Efficiency: efficiency,
			})
			definitions, r.power = append(definitions, h.definition), r.power+h.definition.RatedPower/5
			if index%3 == 0 {
				r.affected = append(r.affected, h)
			}
		}
		s.submitChange(fleet.Change{AddSites: definitions})
		s.runFor(10 * time.Second)
		r.setDemandLimits()
		script(r)
	})
	require.NoError(t, err, "seed %d", seed)
}

// setDemandLimits makes every other site shave a peak, and lets the rest charge only a little.
func (r *offlineRun) setDemandLimits() {
	leader, plans := r.findLeader(), make([]round.SitePlan, len(r.sites))
	for index, h := range r.registered {
		limit := lease.MeterLimit{IsSet: true, Power: h.load * units.Watts(9+2*(index%2)) / 10}
		plans[index].Steps = []round.Step{{
			End: r.getCalendar().Add(time.Hour), Plan: commercial.SavedPlan{Demand: limit, FallbackDemand: limit},
		}}
	}
	leader.control.SetSitePlans(leader.status.Term, plans)
}

func (r *offlineRun) removePlans() {
	r.findLeader().control.SetSitePlans(r.findLeader().status.Term, make([]round.SitePlan, len(r.sites)))
}

func (r *offlineRun) getView() *round.View { return r.findLeader().control.GetPresentView() }

func (r *offlineRun) getCalendar() fleet.UnixMilli {
	return fleet.UnixMilli(r.getView().Time.UnixMilli())
}

// saveChange runs until change is saved.
func (r *offlineRun) saveChange(t *testing.T, change fleet.Change) {
	r.submitChange(change)
	request := r.requests[len(r.requests)-1]
	for deadline := r.now.Add(5 * time.Second); request.result == nil && r.now < deadline; {
		r.runFor(10 * time.Millisecond)
	}
	require.NotNil(t, request.result)
	require.Nil(t, request.result.Refusal)
}

// startSale sells an interval for each of powers, and runs until its start.
func (r *offlineRun) startSale(t *testing.T, region string, duration time.Duration, powers ...units.Watts) {
	sale := &fleet.ScheduleRequest{Reference: "sale " + region, Region: region, OfflineDuration: &duration}
	startsAt, start := r.now.Add(10*time.Second), r.getCalendar().Add(10*time.Second)
	for _, power := range powers {
		sale.Intervals = append(
			sale.Intervals,
			fleet.ScheduleInterval{Start: start, End: start.Add(offlineInterval), Power: power},
		)
		start = start.Add(offlineInterval)
	}
	r.saveChange(t, fleet.Change{SetSchedule: sale})
	r.runUntil(startsAt)
}

func (r *offlineRun) scheduleOutage(delay time.Duration) {
	r.scheduleAfter(nil, delay, func() {
		for _, v := range r.voters {
			r.stopNode(v.node, true)
			r.scheduleAfter(nil, offlineOutage, func() { r.startNode(v) })
		}
	})
}

func (r *offlineRun) scheduleRegionalCut(delay time.Duration) {
	r.scheduleAfter(nil, delay, func() { r.cutAffectedSites(offlineOutage, offlineOutage) })
}

// requireIntervals requires 98% to 102% of the energy of each interval, on top of the error of a step that the clocks'
// drift moves. It returns the ratio of all delivered to all sold energy.
func (r *offlineRun) requireIntervals(t *testing.T, powers ...units.Watts) float64 {
	var delivered, sold float64
	for index, power := range powers {
		ratio := float64(r.meterFor(offlineInterval)) / float64(power.For(offlineInterval))
		require.InDelta(t, 1, ratio, 0.04, "delivered part of interval %d", index)
		delivered, sold = delivered+ratio*float64(power.Abs()), sold+float64(power.Abs())
	}
	require.InDelta(t, 1, delivered/sold, 0.02, "delivered part of the sale")
	return delivered / sold
}

var offlineFaults = map[string]func(*offlineRun){
	"outage": func(r *offlineRun) { r.scheduleOutage(time.Minute) },
	"cut":    func(r *offlineRun) { r.scheduleRegionalCut(time.Minute) },
	"outage in a cut": func(r *offlineRun) {
		r.scheduleRegionalCut(30 * time.Second)
		r.scheduleOutage(90 * time.Second)
	},
	"election in a cut": func(r *offlineRun) {
		r.scheduleRegionalCut(time.Minute)
		r.scheduleAfter(nil, 3*time.Minute, func() { r.stopVoters(r.voters, true) })
	},
}

func forEachOfflineFault(t *testing.T, script func(t *testing.T, r *offlineRun, injectFault func(*offlineRun))) {
	for name, injectFault := range offlineFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *deliverySeedCount {
				runOffline(t, seed, func(r *offlineRun) { script(t, r, injectFault) })
				if testing.Short() {
					break
				}
			}
		})
	}
}

func TestOfflineSaleIsDeliveredOnce(t *testing.T) {
	forEachOfflineFault(t, func(t *testing.T, r *offlineRun, injectFault func(*offlineRun)) {
		powers := []units.Watts{r.power, r.power / 2, -r.power}
		r.startSale(t, "", offlineDuration, powers...)
		injectFault(r)
		t.Logf("delivered %.4f", r.requireIntervals(t, powers...))
		r.runFor(time.Minute)
		require.Zero(t, r.getView().State.Offline, "parts after the sale")
	})
}

// The sites have no free charge for the call, so their parts rest on the released shares.
func TestOfflineCallIsDeliveredOnce(t *testing.T) {
	forEachOfflineFault(t, func(t *testing.T, r *offlineRun, injectFault func(*offlineRun)) {
		call := &fleet.CallRequest{Power: r.power, Duration: 3 * offlineInterval, OfflineDuration: offlineDuration}
		called := call.Power.For(call.Duration)
		for _, h := range r.sites {
			base := max(h.definition.MakerMinimum, h.definition.ClientReserve)
			h.injectBatteryEvent(siteconfig.BatteryEvent{
				Action: siteconfig.ActionSetCharge, Charge: base + h.definition.RatedPower.For(call.Duration)/2,
			})
		}
		r.removePlans()
		r.runFor(10 * time.Second)
		r.saveChange(t, fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: new(2 * called), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		r.runFor(20 * time.Second)
		r.saveChange(t, fleet.Change{PlaceCall: call})
		injectFault(r)
		metered := r.meterFor(call.Duration + time.Second)
		for range 15 { // The refill follows the call.
			metered += max(r.meterFor(time.Second), 0)
		}
		saved := r.getView().State.Calls.Find(1)
		t.Logf("delivered %.4f, counted %.4f, released %.4f", float64(metered)/float64(called),
			float64(saved.Run.GetEnergy())/float64(called), float64(saved.Released)/float64(called))
		require.InEpsilon(t, called.KWh(), metered.KWh(), 0.02, "delivered energy")
		require.InEpsilon(t, metered.KWh(), saved.Run.GetEnergy().KWh(), 0.02, "counted energy")
		require.InEpsilon(t, called.KWh(), saved.Released.KWh(), 0.02, "released energy")
	})
}

// startConstantSale runs a sale of three intervals of r.power for a minute, and returns the affected sites' part of it.
func (r *offlineRun) startConstantSale(t *testing.T, duration time.Duration) (affectedPower units.Watts) {
	r.startSale(t, "", duration, r.power, r.power, r.power)
	r.runFor(time.Minute)
	for _, h := range r.affected {
		affectedPower += h.controller.envelope.Offline.Setpoints.GetPower(leaseDuration)
	}
	require.Positive(t, affectedPower)
	return affectedPower
}

// requireMeanPower compares the power of the next 20 s with expected, and the leader's range with the true power.
func (r *offlineRun) requireMeanPower(t *testing.T, name string, expected units.Watts) {
	t.Helper()
	const duration = 20 * time.Second
	require.InDelta(t, expected.KW(), r.meterFor(duration).Over(duration).KW(), r.power.KW()/100, name)
	for _, h := range r.sites {
		if unconfirmed, exists := r.getView().FindUnconfirmedPower(h.index); exists {
			power := h.battery.ComputeState().Power
			require.Equal(t, power, unconfirmed.Range.Clamp(power), "%s: range of %s", name, h.definition.ID)
		}
	}
}

// Nothing tells this from a cut, so the sale lacks the part until the site returns or its timetable ends.
func TestSiteThatDiesInACutCostsItsOfflinePart(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		affectedPower := r.startConstantSale(t, 3*time.Minute)
		r.scheduleRegionalCut(0)
		r.runFor(time.Minute)
		r.killControllers()
		r.runFor(5 * time.Second)
		r.requireMeanPower(t, "within the offline duration", r.power-affectedPower)
		r.runFor(100 * time.Second)
		r.requireMeanPower(t, "after the offline duration", r.power)
	})
}

func TestOfflinePartMovesAtEvidenceOfAStop(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.startConstantSale(t, offlineDuration)
		r.killControllers()
		r.runFor(5 * time.Second)
		r.requireMeanPower(t, "in contact", r.power)
		r.scheduleOutage(0)
		r.runFor(30 * time.Second)
		require.InEpsilon(t, r.power.KW(), r.meterFor(time.Minute).Over(time.Minute).KW(), 0.01, "in the outage")
	})
}

func TestRetiredSiteStaysCountedAtItsOfflinePart(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.startConstantSale(t, offlineDuration)
		r.scheduleRegionalCut(0)
		r.runFor(time.Minute)
		for _, h := range r.affected {
			r.saveChange(t, fleet.Change{RetireSite: h.definition.ID})
		}
		r.requireMeanPower(t, "after the retirement", r.power)
	})
}

func TestWithdrawalEndsOnlyTheOfflinePartsThatItReaches(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		affectedPower := r.startConstantSale(t, 3*time.Minute)
		r.scheduleRegionalCut(0)
		r.runFor(30 * time.Second)
		r.saveChange(t, fleet.Change{WithdrawSchedule: 1})
		r.runFor(time.Second)
		listed, now := r.getView().ListOfflineSites(), r.getCalendar()
		require.Len(t, listed, len(r.affected))
		var latestEnd units.Instant
		for _, site := range listed {
			latestEnd = max(latestEnd, r.now.Add((site.LatestEnd - now).GetOffset()))
		}
		require.Less(t, latestEnd.Sub(r.now), 160*time.Second)
		r.requireMeanPower(t, "after the withdrawal", affectedPower)
		r.scheduleOutage(0)
		r.runFor(30 * time.Second)
		require.InEpsilon(t, affectedPower.KW(), r.meterFor(time.Minute).Over(time.Minute).KW(), 0.01, "in an outage")
		r.runUntil(latestEnd)
		require.Zero(t, r.meterFor(10*time.Second), "energy after the latest end")
	})
}

// A raise takes the free charge of the affected sites, and their downlink loses the lower parts.
func TestOutageDuringAMoveOfOfflinePartsDeliversNoExcess(t *testing.T) {
	for seed := range uint64(4) {
		runOffline(t, seed, func(r *offlineRun) {
			r.removePlans()
			r.startConstantSale(t, offlineDuration)
			r.cutAffectedSites(0, offlineOutage)
			r.raiseReserves(-time.Minute)
			r.scheduleOutage(time.Duration(seed+1) * 300 * time.Millisecond)
			r.runFor(30 * time.Second)
			require.InEpsilon(
				t,
				r.power.KW(),
				r.meterFor(20*time.Second).Over(20*time.Second).KW(),
				0.01,
				"seed %d",
				seed,
			)
		})
	}
}

// The 40 s call is within round.maxShortCallDuration, so it would replace silent sites that have no offline part.
func TestAnnouncedOfflineCallCountsARegionThatWasCutOffBeforeIt(t *testing.T) {
	for _, duration := range []time.Duration{40 * time.Second, 5 * time.Minute} {
		runOffline(t, 0, func(r *offlineRun) {
			r.saveChange(t, fleet.Change{PlaceCall: &fleet.CallRequest{
				Power:           r.power,
				Start:           r.getCalendar().Add(time.Minute),
				Duration:        duration,
				OfflineDuration: offlineDuration,
			}})
			r.scheduleRegionalCut(5 * time.Second)
			r.runFor(70 * time.Second)
			r.requireMeanPower(t, "during the call of "+duration.String(), r.power)
		})
	}
}

func TestOfflineSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about 40 s of CPU time")
	}
	counts := runSeeds(t, Offline, 0, 24)
	for _, name := range []string{"offline part", "long regional cut", "long outage", "offline power", "saved stop"} {
		require.Positive(t, counts[name], "the seeds must reach the state %q", name)
	}
}

func TestOfflineSaleOfACutRegionIsAtRiskOnlyFromTheEndOfItsTimetables(t *testing.T) {
	for duration, isAtRisk := range map[time.Duration]bool{offlineDuration: false, 5 * time.Minute: true} {
		runOffline(t, 0, func(r *offlineRun) {
			r.startSale(t, "north", duration, r.power/10, r.power/20)
			cutAt := r.getCalendar()
			r.scheduleRegionalCut(0)
			r.runFor(time.Minute)
			risks := r.getView().State.Schedules.Risks
			require.Equal(t, isAtRisk, len(risks) > 0, "risks %+v", risks)
			if isAtRisk {
				require.InDelta(t, 4.5*60, (risks[0].At - cutAt).GetOffset().Seconds(), 45)
			}
		})
	}
}

func TestStopEndsTheOfflinePartsThatItReachesAndListsTheOthers(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		affectedPower := r.startConstantSale(t, 3*time.Minute)
		r.scheduleRegionalCut(0)
		r.runFor(40 * time.Second)
		id := r.saveStop(t, scopetree.Scope{})
		r.runFor(time.Second)
		view := r.getView()
		stop, latestEnd := *view.State.Stops.Find(id), r.now
		require.ElementsMatch(t, r.affected, r.listRunningSites(&stop))
		require.Equal(t, len(r.affected), view.State.Offline.SiteCount, "sites with a part")
		for _, h := range r.affected {
			latestEnd = max(latestEnd, r.now.Add(view.GetLatestTradeEnd(h.index).Time().Sub(view.Time)))
		}
		r.scheduleOutage(0)
		r.runUntil(latestEnd.Add(-30 * time.Second))
		require.InEpsilon(t, affectedPower.KW(), r.meterFor(10*time.Second).Over(10*time.Second).KW(), 0.01)
		r.runUntil(latestEnd)
		require.Zero(t, r.meterFor(10*time.Second), "energy after the stated end")
	})
}

func TestOtherSitesTakeTheOfflinePartsOfAStoppedRegion(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.startConstantSale(t, offlineDuration)
		r.saveStop(t, scopetree.Scope{Path: "north"})
		r.scheduleOutage(time.Second)
		r.runFor(30 * time.Second)
		require.InEpsilon(t, r.power.KW(), r.meterFor(time.Minute).Over(time.Minute).KW(), 0.01)
		for _, h := range r.affected {
			require.Zero(t, h.battery.ComputeState().Power)
		}
	})
}

func TestStopListsARetiredSiteWithTheEndOfItsOfflineTimetable(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		affectedPower := r.startConstantSale(t, 3*time.Minute)
		r.scheduleRegionalCut(0)
		r.runFor(40 * time.Second)
		for _, h := range r.affected {
			r.saveChange(t, fleet.Change{RetireSite: h.definition.ID})
		}
		id := r.saveStop(t, scopetree.Scope{})
		r.requireMeanPower(t, "under the stop", affectedPower)
		stop := *r.getView().State.Stops.Find(id)
		require.ElementsMatch(t, r.affected, r.listRunningSites(&stop), "retired sites that run")
		mayTrade := func(h *siteHost) bool {
			return r.getView().GetLatestTradeEnd(h.index).Time().After(r.getView().Time)
		}
		deadline := r.now.Add(3 * time.Minute)
		for ; slices.ContainsFunc(r.listRunningSites(&stop), mayTrade); r.runFor(time.Second) {
			require.Less(t, r.now, deadline)
		}
		require.Zero(t, r.meterFor(10*time.Second), "energy after the stated ends")
		require.ElementsMatch(t, r.affected, r.listRunningSites(&stop), "retired sites that may shave peaks")
	})
}

func TestSiteKeepsItsRegionUntilItsOfflineTimetableEnds(t *testing.T) {
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.startSale(t, "north", 3*time.Minute, r.power/10, r.power/10)
		r.scheduleRegionalCut(0)
		r.runFor(40 * time.Second)
		id := r.affected[0].definition.ID
		r.saveChange(t, fleet.Change{SetService: &fleet.ServiceUpdate{Site: id}})
		r.runFor(time.Second)
		move := fleet.Change{EditSite: &fleet.SiteEdit{Site: id, Region: "south"}}
		r.submitChange(move)
		request := r.requests[len(r.requests)-1]
		r.runFor(time.Second)
		require.NotNil(t, request.result.Refusal, "a move with an offline part")
		require.Contains(t, request.result.Refusal.Reason, "offline timetable")
		r.runFor(150 * time.Second)
		r.saveChange(t, move)
	})
}
