package dst

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// mixedCallDuration is short enough for a run to call all of the callable reserve.
const mixedCallDuration = time.Minute

// restrictionActions change what the batteries may do. Each explains the shortfall of an earlier claim, so most of them
// precede the first claim.
var restrictionActions = []action{
	{5, (*simulation).setLimit},
	{1, (*simulation).stopScope},
	{1, (*simulation).startRaise},
}

var mixedActions = []action{
	{4, (*simulation).placeTradeOrder},
	{2, (*simulation).placeOrder},
	{1, (*simulation).cancelOrder},
	{1, (*simulation).changeSchedule},
	{3, (*simulation).sendSignal},
	{2, (*simulation).sellCapacity},
	{1, (*simulation).changeAward},
	{1, (*simulation).setSitePlans},
	{1, (*simulation).removeLimit},
	{4, (*simulation).overlapSale},
	{1, (*simulation).stopSale},
}

// drawSale returns an accepted schedule that has not ended, or nil.
func (s *simulation) drawSale() *fleet.ScheduleRequest {
	fraction, now := s.drawFloat(0, 1), s.drawFutureTime(1)
	sales := slices.DeleteFunc(slices.Clone(s.requests), func(r *request) bool {
		sale := r.change.SetSchedule
		return sale == nil || sale.ID != 0 || r.result == nil || r.result.Refusal != nil ||
			sale.Intervals[len(sale.Intervals)-1].End <= now
	})
	if len(sales) == 0 {
		return nil
	}
	return sales[int(fraction*float64(len(sales)))].change.SetSchedule
}

// overlapSale submits a schedule or an order for the time and of the size of a sale, mostly against it.
func (s *simulation) overlapSale() {
	sale := s.drawSale()
	if sale == nil {
		return
	}
	path := drawElement(s.random, "", s.drawPath(&s.drawSite().definition))
	factor, intervals := drawElement(s.random, -1.0, -1, 1)*s.drawFloat(0.5, 1.5), slices.Clone(sale.Intervals)
	for index := range intervals {
		intervals[index].Power = units.Watts(factor * float64(intervals[index].Power))
	}
	if s.drawBool(0.6) {
		s.submitChange(fleet.Change{SetSchedule: &fleet.ScheduleRequest{
			Reference: strconv.Itoa(len(s.requests)), Region: path, Intervals: intervals,
		}})
		return
	}
	interval := drawElement(s.random, intervals...)
	s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
		Region: path, Power: 2 * interval.Power, Start: interval.Start,
		Duration: (interval.End - interval.Start).GetOffset(),
	}})
}

// stopSale stops the scope of a sale.
func (s *simulation) stopSale() {
	if sale := s.drawSale(); sale != nil && sale.Region != "" {
		s.stopTemporarily(scopetree.Scope{Path: sale.Region})
	}
}

// runMixed combines every kind of claim with limits, stops, moves and plans, and injects no fault.
func (s *simulation) runMixed() {
	recorder := s.startTracking()
	s.createMarketFleet()
	s.runUntil(s.now.Add(marketOpeningTime)) // A commitment that overtakes the sites is refused.
	s.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
		Commitment: new(s.drawEnergy(s.sumCapacity(), 0.005, 0.04)), CallDuration: new(mixedCallDuration),
		Contingency: s.drawContingency(),
	}})
	s.runUntil(s.now.Add(marketOpeningTime / 2))
	restrictions := s.drawActions(restrictionActions, (*simulation).setLimit)
	if s.profile.HasGroups && s.drawBool(0.5) {
		restrictions = append(restrictions, (*simulation).moveSites, (*simulation).moveSites)
	}
	sales, calls := s.startSaleObserver(), &callObserver{sim: s}
	enabled := s.drawActions(
		slices.Concat(mixedActions, []action{{1, calls.announceCall}, {1, calls.callReserve}}),
		(*simulation).sellAtTheEdge, (*simulation).sellAtTheEdge, (*simulation).sellAtTheEdge)
	if s.drawBool(0.5) {
		enabled = append(enabled, func(s *simulation) { drawElement(s.random, restrictions...)(s) })
	}
	for range s.random.IntN(5) {
		drawElement(s.random, restrictions...)(s)
	}
	if s.drawBool(0.3) {
		s.setSitePlans()
	}
	s.runUntil(s.now.Add(marketOpeningTime / 2))
	if s.drawBool(0.4) {
		s.sellCapacity()
	}
	s.scheduleBurst(enabled)
	s.runUntil(s.faultsEnd)
	s.waitUntil(s.profile.FaultPeriod*4, func(state *fleet.State) error {
		if count := len(state.Calls.ListOpen()); count > 0 {
			return fmt.Errorf("%d calls are open", count)
		}
		return cmp.Or(s.compareRequests(state), compareOpenSales(state))
	})
	s.runUntil(s.now.Add(time.Second))
	tracked, result := recorder.checkTracking()
	recorder.reportViolations("rank", tracked.CheckRanks(result))
	calls.checkCalls(recorder, tracked, sales.listDisruptions())
	sales.checkAwards(tracked, result)
	sales.checkSales(result.Sales)
	sales.checkSettlement(recorder, tracked, result.Sales)
}
