package tracking

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// SaleOutcome compares one schedule with what the batteries delivered of it. Its energies add charge and discharge.
type SaleOutcome struct {
	// Interval lasts from the request until the end of the last interval.
	Interval
	ID     uint64
	Region string
	// SoldWh leaves out what was withdrawn. NetWh is its discharge less its charge, without what opposite schedules
	// cancel while the batteries cannot run.
	SoldWh, NetWh float64
	// UncertainWh is the part of SoldWh in intervals that may have been withdrawn before they began, or near the
	// start or end of such a time.
	UncertainWh float64
	// OverrunWh is the part of SoldWh that a call may have displaced while it ran on for energy that it owed.
	OverrunWh float64
	// DisplacedWh is what an order of its scope or a call replaced, and MissingWh what is lacking of the rest.
	DisplacedWh, MissingWh float64
	// TimingWh is the part of MissingWh that steps of power explain, whose times are uncertain by half a round trip.
	TimingWh float64
	// EvidentTime is the time for which the center could see that the sale was displaced or short.
	EvidentTime time.Duration
	// HasHigherClaim is true if a call came after the sale, or a trade that it could rely on was displaced or
	// withdrawn.
	HasHigherClaim bool
}

// IsShort reports whether the sale lacks more than the tolerance, besides what was displaced.
func (o *SaleOutcome) IsShort() bool { return o.MissingWh > targetTolerance*o.SoldWh+o.TimingWh }

// NeedsAlarm reports whether the center saw for over MaxOffTarget that the sale would not be delivered.
func (o *SaleOutcome) NeedsAlarm() bool {
	return o.MissingWh+o.DisplacedWh > targetTolerance*o.SoldWh && o.EvidentTime > MaxOffTarget
}

// measureSales returns the outcome of each schedule, by ID. spans holds those of each scope.
func (f *Fleet) measureSales(spans [][]span) (outcomes []SaleOutcome) {
	byID := map[uint64]*SaleOutcome{}
	// disruptions are the times at which a higher claim changed what a sale could rely on.
	var disruptions []units.Instant
	for _, claim := range f.claims {
		if claim.Kind == Call {
			disruptions = append(disruptions, claim.Request.End)
		}
		if claim.Kind != Sale || claim.IsUnknown {
			continue
		}
		if byID[claim.ID] == nil {
			byID[claim.ID] = &SaleOutcome{Interval: claim.Request, ID: claim.ID, Region: claim.Region}
		}
		outcome, end := byID[claim.ID], min(claim.getEnd(), f.End)
		outcome.Start, outcome.End = min(outcome.Start, claim.Request.Start), max(outcome.End, end)
		if claim.isCancelledBy(claim.End.Start) {
			disruptions = append(disruptions, claim.Cancellation.End)
		}
		if claim.isCancelledBy(claim.Start.End.Add(f.ResponseTime)) {
			outcome.UncertainWh += float64(claim.Power.Abs()) * max(end.Sub(claim.Start.Start), 0).Hours()
		}
		scope := f.findScope(claim.Region)
		for t := claim.Start.Start; t < end; t = t.Add(limitsInterval) {
			if f.addSaleSample(outcome, scope, spans, claim.Power, Interval{t, min(end, t.Add(limitsInterval))}) {
				disruptions = append(disruptions, t)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		outcome := byID[id]
		outcome.HasHigherClaim = slices.ContainsFunc(disruptions, func(t units.Instant) bool {
			return outcome.Start <= t && t <= outcome.End
		})
		outcomes = append(outcomes, *outcome)
	}
	return outcomes
}

// addSaleSample adds window, in which power is sold, to outcome. A shortfall of the scope comes first out of its orders
// and signals (D1), and then out of its sales in that direction, in proportion to their power.
func (f *Fleet) addSaleSample(
	outcome *SaleOutcome, scope *Scope, spans [][]span, power units.Watts, window Interval,
) (hasHigherClaim bool) {
	t, hours := window.Start, window.getDuration().Hours()
	p := f.getRequested(t)
	own, soldWh := &p[scope.index], float64(power.Abs())*hours
	outcome.SoldWh, outcome.NetWh = outcome.SoldWh+soldWh, outcome.NetWh+float64(power)*hours
	isCharging := own.getBase().add(own[Signal]).getHull().Low < 0 && own.getBase().getHull().Low < 0
	if !own[Order].mayBeIdle || !p[fleetIndex][Call].mayBeIdle && isCharging {
		outcome.DisplacedWh += soldWh
		if !f.LacksQuorum(t) {
			outcome.EvidentTime += window.getDuration()
		}
		return true
	}
	if isCharging && f.sumCallOverruns(t) > 0 {
		outcome.OverrunWh += soldWh
	}
	s, sold := findSpan(spans[scope.index], t), scope.sumSales(t, power)
	f.addUncreditedCancellation(outcome, scope, power, window)
	if s == nil || t.Sub(s.period.Start) < f.ResponseTime || sold == 0 {
		return false
	}
	shortfall, excess, offScope := s.getShortfall(), f.computeCarriedExcess(scope, spans, t), scope
	switch {
	case scope.index == fleetIndex && s.isOff:
		shortfall += excess
	case excess != 0:
		offScope, s, shortfall = f.Scopes[fleetIndex], findSpan(spans[fleetIndex], t), -excess
	case !s.isOff:
		return false
	}
	hasOverrun := slices.ContainsFunc(f.listOpenCalls(t), func(call *Claim) bool { return t >= call.End.Start })
	for _, inner := range scope.listActiveInner(t) {
		// A region that is off its target carries none of the fleet's power, which the regions share only once.
		regional := findSpan(spans[inner.index], t)
		if regional == nil || regional.period.target.Kind != Active {
			continue
		}
		if lacking := regional.period.target.Power - regional.power; regional.getShortfall() != 0 {
			shortfall -= newPoint(0).include(shortfall).clamp(lacking)
		} else if hasOverrun && !isCharging { // The call displaces the region's sold charge.
			displaced := PowerRange{p.sumByKind(inner)[Sale].Low, 0}.clamp(max(lacking, regional.period.target.Power))
			shortfall -= newPoint(0).include(shortfall).clamp(displaced)
		}
	}
	sums := p.sumByKind(scope)
	shortfall -= sums[Order].add(sums[Signal]).clamp(shortfall)
	for _, call := range f.listOpenCalls(t) {
		if t >= call.End.Start && !isCharging { // The excess is that of a call that runs on.
			shortfall -= PowerRange{-call.Power, 0}.clamp(shortfall)
		}
	}
	if fraction := min(float64(shortfall)/float64(sold), 1); fraction > 0 {
		outcome.MissingWh += fraction * soldWh
		step := f.measureNearStep(offScope, s.period, t)
		outcome.TimingWh += min(fraction, float64(step)/float64(sold.Abs())) * soldWh
		if s.isEvident() && !f.LacksQuorum(t) {
			outcome.EvidentTime += window.getDuration()
		}
	}
	return sold < 0 && f.hasCallBehind(t) // A call that runs on displaces a sold charge, like any call.
}

// addUncreditedCancellation counts as missing the part of power that the opposite schedules of scope cancel in window,
// if its batteries cannot run (G1). Otherwise it is due in full, because admission accepts schedules by their sum.
func (f *Fleet) addUncreditedCancellation(outcome *SaleOutcome, scope *Scope, power units.Watts, window Interval) {
	t, sold := window.Start, scope.sumSales(window.Start, power)
	canceled := min(sold.Abs(), scope.sumSales(t, -power).Abs())
	if canceled == 0 {
		return
	}
	canRun := func(at units.Instant) bool {
		feasible := f.sumSiteLimits(scope, limitsQuery{time: at}, nil).active.feasible
		return max(feasible.High, -feasible.Low) > scope.getTolerance(0)
	}
	canceledWh := float64(power) * float64(canceled) / float64(sold.Abs()) * window.getDuration().Hours()
	// The center sees a change of the batteries' reach within ResponseTime.
	switch before, after := canRun(t.Add(-f.ResponseTime)), canRun(t.Add(f.ResponseTime)); {
	case before != after:
		outcome.NetWh, outcome.UncertainWh = outcome.NetWh-canceledWh/2, outcome.UncertainWh+math.Abs(canceledWh)/2
	case !before:
		outcome.NetWh, outcome.MissingWh = outcome.NetWh-canceledWh, outcome.MissingWh+math.Abs(canceledWh)
		if !f.LacksQuorum(t) && canceled == sold.Abs() { // addSaleSample counts the time of an uncanceled rest.
			outcome.EvidentTime += window.getDuration()
		}
	}
}

// measureNearStep returns the size of the steps within half a round trip of t that sites must time alike: the end of p,
// and the start or end of a recharge. No one can measure a one-way delay, so each site may be off by that time.
func (f *Fleet) measureNearStep(scope *Scope, p *period, t units.Instant) units.Watts {
	before, after := t.Add(-f.RoundTrip/2), t.Add(f.RoundTrip/2)
	getRecharge := func(at units.Instant) units.Watts {
		return f.sumSiteLimits(scope, limitsQuery{time: at}, nil).active.recharge
	}
	step := (getRecharge(after) - getRecharge(before)).Abs()
	if after > p.End {
		step += (scope.getPower(p.End.Add(f.RoundTrip/2)) - p.target.Power).Abs()
	}
	return step
}

// computeCarriedExcess returns the part of the fleet's error at t that the regions within scope deliver beyond their own
// trades, although they are within the ranges of their targets. As in settlement, the fleet's claims get such power only
// as far as they lack it, and the rest is those regions' error. An order or a call of the fleet takes that rest instead.
// What a region's batteries cannot reach of its own trades is its error alone, and carries nothing (G1).
// Settlement divides energies, so an error within ResponseTime, of sites that move their power, reaches no region.
func (f *Fleet) computeCarriedExcess(scope *Scope, spans [][]span, t units.Instant) units.Watts {
	fleet, earlier := findSpan(spans[fleetIndex], t), findSpan(spans[fleetIndex], t.Add(-f.ResponseTime))
	if fleet == nil || earlier == nil || !fleet.isOff || !earlier.isOff || earlier.period != fleet.period ||
		!f.getRequested(t)[fleetIndex][Order].mayBeIdle || len(f.listOpenCalls(t)) > 0 {
		return 0
	}
	var carried, carriedInScope, unreachableInScope units.Watts
	excess := -fleet.getShortfall()
	direction := excess
	for _, region := range f.Scopes[fleetIndex].listActiveInner(t) {
		s := findSpan(spans[region.index], t)
		if s == nil || s.period.target.Kind != Active {
			continue
		}
		if surplus := s.power - s.period.target.Power; s.getShortfall() != 0 {
			excess -= units.LimitAmount(surplus, excess)
		} else if units.LimitAmount(surplus, direction) != 0 {
			target := s.period.target.Power
			feasible := f.sumSiteLimits(region, limitsQuery{time: t}, nil).active.feasible
			unreachable := units.LimitAmount(units.LimitAmount(feasible.clamp(target)-target, surplus), excess)
			excess, carried = excess-unreachable, carried+surplus-unreachable
			if scope.includes(region.Region) {
				unreachableInScope, carriedInScope = unreachableInScope+unreachable, carriedInScope+surplus-unreachable
			}
		}
	}
	if carriedInScope == 0 {
		return unreachableInScope
	}
	return unreachableInScope +
		units.Watts(float64(units.LimitAmount(excess, carried))*float64(carriedInScope)/float64(carried))
}

// sumSales returns the summed power of the scope's own sales at t that have the sign of power.
func (s *Scope) sumSales(t units.Instant, power units.Watts) (sum units.Watts) {
	for _, source := range s.sources {
		claim := source.findActive(t)
		if claim != nil && claim.Kind == Sale && units.LimitAmount(claim.Power, power) != 0 {
			sum += claim.Power
		}
	}
	return sum
}

// findSpan returns the element of spans that contains t, or nil.
func findSpan(spans []span, t units.Instant) *span {
	index := sort.Search(len(spans), func(index int) bool { return spans[index].End > t })
	if index == len(spans) || spans[index].Start > t {
		return nil
	}
	return &spans[index]
}

func (s *span) getShortfall() units.Watts { return s.period.target.getRange().clamp(s.power) - s.power }

// isEvident reports whether the center could know that s is off target.
func (s *span) isEvident() bool {
	return !s.hasHiddenStop &&
		!slices.Contains([]Reason{NoQuorum, LapsedLease, ReceiptInTransit, UnknownOutcome}, s.excuse)
}
