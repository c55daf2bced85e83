package dst

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// marketOpeningTime lets the first shares be confirmed before the first trade.
	marketOpeningTime = 10 * time.Second
	// minSoldInterval keeps the time that a step takes well below 1% of an interval.
	minSoldInterval = 20 * time.Second
)

// marketActions are the requests that compete for the same energy.
var marketActions = []action{
	{6, (*simulation).sellAtTheEdge},
	{1, (*simulation).changeSchedule},
	{2, (*simulation).placeTradeOrder},
	{1, (*simulation).cancelOrder},
	{2, (*simulation).sendSignal},
	{1, (*simulation).announceCall},
	{1, (*simulation).startRaise},
	{1, (*simulation).startMaintenance},
	{1, (*simulation).stopScope},
}

var marketFaults = []func(*simulation){
	(*simulation).cutSites, (*simulation).cutVoters, (*simulation).degradeLinks, (*simulation).crashVoter,
	(*simulation).crashAllVoters, (*simulation).pauseVoter, (*simulation).crashSite, (*simulation).pauseSite,
	(*simulation).failBattery, (*simulation).startBlackout,
}

// runMarket mixes every kind of claim across scopes. Half of the seeds also have faults.
func (s *simulation) runMarket() {
	recorder := s.startTracking()
	s.createMarketFleet()
	s.runUntil(s.now.Add(marketOpeningTime))
	sales := s.startSaleObserver()
	enabled := s.drawActions(marketActions, (*simulation).sellAtTheEdge)
	if s.profile.HasAwards {
		s.sellCapacity()
		enabled = s.drawActions(awardActions, enabled...)
	}
	if s.drawBool(0.5) {
		for range 1 + len(enabled)/4 {
			enabled = append(enabled, func(s *simulation) { sales.injectFault(drawElement(s.random, marketFaults...)) })
		}
	}
	s.scheduleBurst(enabled)
	s.runUntil(s.faultsEnd)
	s.waitUntil(s.profile.FaultPeriod*3, compareOpenSales)
	s.waitForConvergence()
	fleet, result := recorder.checkTracking()
	sales.checkAwards(fleet, result)
	sales.checkSales(result.Sales)
	sales.checkSettlement(recorder, fleet, result.Sales)
	recorder.reportViolations("rank", fleet.CheckRanks(result))
}

func compareOpenSales(state *fleet.State) error {
	if count := len(state.Schedules.Open) + len(state.Awards.Open); count > 0 {
		return fmt.Errorf("%d schedules and awards are open", count)
	}
	return nil
}

// createMarketFleet states each battery's true efficiency. Some sites can export so little that it limits their share.
func (s *simulation) createMarketFleet() {
	s.regionCount = 2 + s.random.IntN(3)
	var definitions []fleet.SiteDefinition
	for range s.profile.AddedSiteCount + s.profile.MaxSiteCount/2 + s.random.IntN(s.profile.MaxSiteCount/2) {
		h, efficiency := s.drawSiteHost(), s.drawFloat(0.85, 1)
		h.load, h.definition.Terms = h.definition.RatedPower/2, &commercial.TermsUpdate{Efficiency: &efficiency}
		if s.drawBool(0.1) {
			limit := s.drawEnergy(h.definition.Capacity, 0, 0.1).Over(fleet.DefaultCallDuration)
			h.definition.Terms.Export = &lease.MeterLimit{IsSet: true, Power: limit}
		}
		s.startSite(h, siteconfig.Battery{
			Load: h.load, InitialCharge: s.drawEnergy(h.definition.Capacity, 0.4, 1), Efficiency: efficiency,
		})
		definitions = append(definitions, h.definition)
	}
	s.submitChange(fleet.Change{AddSites: definitions})
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
		Commitment: new(s.drawEnergy(s.sumCapacity(), 0.05, 0.2)), Contingency: s.drawContingency(),
		SplitFleetPercent: new(drawElement(s.random, 10.0, 35, 60)),
	}})
}

// sellAtTheEdge submits a schedule that may be too large, and then as much of it as the refusal says would fit.
func (s *simulation) sellAtTheEdge() {
	region, power := s.drawTradeScope()
	power *= drawElement[units.Watts](s.random, 1, 3)
	sale := fleet.ScheduleRequest{Reference: strconv.Itoa(len(s.requests)), Region: region}
	sale.OfflineDuration = s.drawScheduleOfflineDuration()
	start := s.drawFutureTime(s.profile.FaultPeriod / 4).Add(marketOpeningTime)
	for range 1 + s.random.IntN(3) {
		end := start.Add(minSoldInterval + s.drawDuration(minSoldInterval))
		sale.Intervals = append(sale.Intervals,
			fleet.ScheduleInterval{Start: start, End: end, Power: units.Watts(float64(power) * s.drawFloat(-0.5, 1))})
		start = end
	}
	s.submitChange(fleet.Change{SetSchedule: &sale})
	first := s.requests[len(s.requests)-1]
	s.scheduleAfter(nil, time.Second, func() {
		if first.result == nil || first.result.Refusal == nil || first.result.Refusal.Fit == nil {
			return
		}
		// This stays 1% below what fitted a second ago.
		reduced, percent := sale, first.result.Refusal.Fit.Percent
		reduced.Intervals = slices.Clone(sale.Intervals)
		for index, interval := range sale.Intervals {
			reduced.Intervals[index].Power = units.Watts(float64(interval.Power) * percent / 101)
		}
		s.recordEvent("sale at the edge", "%.1f%% of request %s", percent, first.change.Key)
		s.submitChange(fleet.Change{SetSchedule: &reduced})
	})
}

func (s *simulation) placeTradeOrder() {
	region, power := s.drawTradeScope()
	order := &fleet.OrderRequest{
		Region: region, Power: units.Watts(float64(power) * s.drawFloat(-0.6, 1)),
		Duration: 5*time.Second + s.drawDuration(s.profile.FaultPeriod/3),
	}
	if s.drawBool(0.3) {
		order.Start = s.drawFutureTime(s.profile.FaultPeriod / 4)
	}
	s.submitChange(fleet.Change{PlaceOrder: order})
}

// announceCall places a call that starts at once or later.
func (s *simulation) announceCall() {
	duration := 10*time.Second + s.drawDuration(s.profile.FaultPeriod/3)
	s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{
		Power: s.drawEnergy(s.sumCapacity(), 0.05, 0.8).Over(s.profile.MaxChargeTime), Duration: duration,
		Start: drawElement(s.random, 0, s.drawFutureTime(s.profile.FaultPeriod/3).Add(marketOpeningTime)),

		OfflineDuration: s.drawOfflineDuration(),
	}})
}
