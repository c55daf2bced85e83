package dst

import (
	"maps"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// alarmInterval is the time between two evaluations of the alarms on sales.
const alarmInterval = time.Second

// saleObserver records what may explain a sale that is not delivered, and which sales the alarms named.
type saleObserver struct {
	sim          *simulation
	faults       []tracking.Interval
	isNamed      map[fleet.ScheduleID]bool
	isAwardNamed map[fleet.AwardID]bool
}

func (s *simulation) startSaleObserver() *saleObserver {
	o := &saleObserver{sim: s, isNamed: map[fleet.ScheduleID]bool{}}
	o.isAwardNamed = map[fleet.AwardID]bool{}
	o.takeSample()
	return o
}

func (o *saleObserver) takeSample() {
	if leader := o.sim.findLeader(); leader != nil && len(leader.control.State.Schedules.Open) > 0 {
		for _, id := range leader.control.GetPresentView().ListSalesAtRisk() {
			o.isNamed[id] = true
		}
	}
	if leader := o.sim.findLeader(); leader != nil {
		for _, award := range leader.control.State.Awards.Open {
			o.isAwardNamed[award.ID] = o.isAwardNamed[award.ID] || award.Risk.At != 0
		}
	}
	o.sim.scheduleAfter(nil, alarmInterval, o.takeSample)
}

// injectFault runs fault, and records it until the latest end that it draws.
func (o *saleObserver) injectFault(fault func(*simulation)) {
	o.sim.latestFaultEnd = o.sim.now
	fault(o.sim)
	o.faults = append(o.faults, tracking.Interval{Start: o.sim.now, End: o.sim.latestFaultEnd})
}

func (o *saleObserver) hasFault(window tracking.Interval) bool {
	return tracking.Disruptions{Faults: o.faults}.Affects(window)
}

// listDisruptions returns the faults and the saved changes.
func (o *saleObserver) listDisruptions() tracking.Disruptions {
	disruptions := tracking.Disruptions{Faults: o.faults}
	for _, r := range o.sim.requests {
		saved, service := tracking.Interval{Start: r.answeredAt, End: r.answeredAt}, r.change.SetService
		switch {
		case r.result == nil || r.result.Refusal != nil:
		case r.change.StartRaise != nil:
			until := r.answeredAt.Add((r.change.StartRaise.Until - r.result.Time).GetOffset())
			disruptions.Raises = append(disruptions.Raises, tracking.Raise{Saved: saved, Until: until})
		case r.change.Resume != 0 || service != nil && service.IsInService:
			disruptions.Returns = append(disruptions.Returns, saved)
		case r.change.Stop != nil || service != nil || r.change.SetLimit != nil || r.change.SetGroups != nil:
			disruptions.Restrictions = append(disruptions.Restrictions, saved)
		}
	}
	return disruptions
}

// checkSales requires that each accepted sale is delivered, or that its shortfall has a cause and an alarm (D4).
func (o *saleObserver) checkSales(sales []tracking.SaleOutcome) {
	for _, sale := range sales {
		o.sim.recordEvent("sale checked", "%+v", sale)
		if sale.NeedsAlarm() {
			o.sim.counts["sale displaced or short"]++
		}
		isDisrupted := o.listDisruptions().Affects(sale.Interval)
		if err := sale.CheckDelivery(isDisrupted, o.isNamed[fleet.ScheduleID(sale.ID)]); err != nil {
			reportViolation("sale", "%v", err)
		}
	}
}

// checkSettlement settles the center's record of the trades against the batteries' true energy. Each watt-hour under a
// trade must go to exactly one, and a sale that was delivered must get its energy.
func (o *saleObserver) checkSettlement(r *trackingRecorder, tracked *tracking.Fleet, sales []tracking.SaleOutcome) {
	settledWh, slackWh, credits := o.settleSales(r, tracked)
	for _, sale := range sales {
		if sale.DisplacedWh > 0 || o.hasFault(sale.Interval) {
			continue
		}
		o.sim.counts["sale settled"]++
		if err := sale.CheckSettlement(settledWh[sale.ID], slackWh[sale.ID]); err != nil {
			reportViolation("settlement", "%v", err)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(credits)) {
		if err := tracked.CheckCredits(path, credits[path]); err != nil {
			reportViolation("credit", "%v", err)
		}
	}
}

// settleSales returns each schedule's energy by ID, and what it can gain or lose by the fleet's error. credits holds
// those of each scope, in the periods that no fault has affected.
func (o *saleObserver) settleSales(
	r *trackingRecorder,
	tracked *tracking.Fleet,
) (settledWh, slackWh map[uint64]float64, credits map[string][]tracking.Credit) {
	leader := o.sim.findLeader()
	now := fleet.UnixMilli(leader.control.GetPresentView().Time.UnixMilli())
	inputs := settlement.CopyInputs(leader.control.State, now)
	times := []fleet.UnixMilli{}
	for index := range inputs.Trades {
		trade := &inputs.Trades[index]
		trade.Spans = inputs.AddReach(trade)
		for _, span := range trade.Spans {
			times = append(times, min(span.Start, now), min(span.End, now))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	var regions []*tracking.Scope
	zones := scopetree.Partition{RegionCount: len(inputs.Regions)}
	for _, trade := range inputs.Trades {
		zones = zones.Add(trade.Scope)
	}
	for zone := range zones.Len() {
		regions = append(regions, r.buildScope(leader.control.State.GetScopePath(zones.GetScope(zone))))
	}
	settledWh, slackWh = map[uint64]float64{}, map[uint64]float64{}
	credits = map[string][]tracking.Credit{}
	for index := 1; index < len(times); index++ {
		period := settlement.Period{Start: times[index-1], End: times[index]}
		window := tracking.Interval{
			Start: r.calendar.convertDeadline(period.Start, 0).Start,
			End:   r.calendar.convertDeadline(period.End, 0).Start,
		}
		trades := slices.DeleteFunc(slices.Clone(inputs.Trades), func(trade settlement.Trade) bool {
			return !slices.ContainsFunc(trade.Spans, func(span settlement.Span) bool {
				return span.Start <= period.Start && period.Start < span.End
			})
		})
		creditedWh := map[string]float64{}
		for tradeIndex, energy := range settlePeriod(trades, period, zones, regions, window) {
			if trade := trades[tradeIndex]; trade.Kind == settlement.KindSchedule {
				settledWh[trade.ID] += float64(energy)
				region := leader.control.State.Schedules.Find(fleet.ScheduleID(trade.ID)).Region
				creditedWh[region] += float64(energy)
				slackWh[trade.ID] += tracked.BoundSettlementError(
					region,
					window,
					(period.End - period.Start).GetOffset(),
				)
			}
		}
		for region, energyWh := range creditedWh {
			if !o.hasFault(tracking.Interval{Start: window.Start.Add(-leaseDuration), End: window.End}) {
				credits[region] = append(credits[region], tracking.Credit{Interval: window, EnergyWh: energyWh})
			}
		}
	}
	return settledWh, slackWh, credits
}

// settlePeriod returns the energy of each of trades, which all run throughout period. window is period in true time.
// regions has the scope of each of zones.
func settlePeriod(
	trades []settlement.Trade, period settlement.Period,
	zones scopetree.Partition, regions []*tracking.Scope, window tracking.Interval,
) []units.WattHours {
	metered := make([]units.WattHours, len(regions))
	for index, region := range regions {
		energy := units.WattHours(math.Round(region.MeasureEnergy(window)))
		if metered[index] += energy; index >= zones.RegionCount {
			metered[zones.FindZone(scopetree.GetParent(zones.GetScope(index)))] -= energy
		}
	}
	amounts := scopetree.Amounts[units.WattHours]{Partition: zones, ByZone: metered}
	energies, settled := make([]units.WattHours, len(trades)), make([]units.WattHours, len(regions))
	for index, metering := range settlement.AttributeEnergy(trades, period, amounts) {
		for region, energy := range metering.RegionEnergy {
			energies[index], settled[region] = energies[index]+energy, settled[region]+energy
		}
	}
	tradedEnergies := make([]units.WattHours, zones.RegionCount)
	isTraded := make([]bool, zones.RegionCount)
	for zone, energy := range metered {
		if scope := zones.GetScope(zone); slices.ContainsFunc(trades, func(trade settlement.Trade) bool {
			return trade.Kind != settlement.KindCall && scopetree.Contains(trade.Scope, scope)
		}) {
			tradedEnergies[scopetree.GetRegion(scope)] += energy
			isTraded[scopetree.GetRegion(scope)] = true
		}
	}
	for region, metered := range tradedEnergies {
		hasCall := slices.ContainsFunc(trades, func(trade settlement.Trade) bool {
			return trade.Kind == settlement.KindCall
		})
		if isTraded[region] && !hasCall && settled[region] != metered {
			reportViolation("settlement", "from %v, %d Wh of %s are settled, expected the metered %d Wh",
				time.Duration(window.Start), settled[region], regions[region].Region, metered)
		}
	}
	return energies
}
