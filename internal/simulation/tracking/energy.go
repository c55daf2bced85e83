package tracking

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
)

const (
	// SellableFraction is the least part of the batteries' deliverable energy and power that the center must offer. The
	// rest may be its margin.
	SellableFraction = 0.9
	// A call that is behind its energy may run on for maxCallOverrun plus targetTolerance of its duration.
	maxCallOverrun = 5 * time.Second
)

// GetMaxCallOverrun returns the longest time for which a call may run on in order to make up for missing energy.
func GetMaxCallOverrun(duration time.Duration) time.Duration {
	return maxCallOverrun + time.Duration(targetTolerance*float64(duration))
}

// direction is 1 for discharge and -1 for charge.
type direction units.Watts

// block is a constant power that claims need for a duration.
type block struct {
	power    units.Watts
	duration time.Duration
}

// listFutureBlocks returns the power in one direction that the claims known at t, of lowestKind and above, still need
// within scope. The highest power comes first.
func (f *Fleet) listFutureBlocks(scope *Scope, t units.Instant, sign direction, lowestKind ClaimKind) []block {
	var changes []Step
	for index := range f.claims {
		claim := &f.claims[index]
		power, end := units.Watts(sign)*claim.Power, min(claim.End.End, max(claim.End.Start, t).Add(leaseDuration))
		if claim.Kind == Call && t >= claim.End.Start && f.hasCallBehind(t) {
			end = end.Add(GetMaxCallOverrun(claim.End.Start.Sub(claim.Start.Start)))
		}
		isOpen := claim.Request.Start <= t && !claim.isVoid(t) && !claim.isCancelledBy(t) && end > t
		if claim.Kind >= lowestKind && isOpen && power > 0 && scope.includes(claim.Region) {
			changes = append(changes, Step{max(claim.Start.Start, t), power}, Step{end, -power})
		}
	}
	slices.SortFunc(changes, func(x, y Step) int { return cmp.Compare(x.Time, y.Time) })
	var blocks []block
	var power units.Watts
	for index := 1; index < len(changes); index++ {
		power += changes[index-1].Power
		if duration := changes[index].Time.Sub(changes[index-1].Time); power > 0 && duration > 0 {
			blocks = append(blocks, block{power, duration})
		}
	}
	slices.SortFunc(blocks, func(x, y block) int { return cmp.Compare(y.power, x.power) })
	return blocks
}

// lacksEnergy reports whether the claims of lowestKind and above need all the energy, or all the empty capacity, that
// the sites of scope in contact have at t. Within any duration a site supplies at most its power for that long.
func (f *Fleet) lacksEnergy(scope *Scope, t units.Instant, sign direction, lowestKind ClaimKind) bool {
	blocks := f.listFutureBlocks(scope, t, sign, lowestKind)
	if len(blocks) == 0 {
		return false
	}
	suppliesWh := make([]float64, len(blocks))
	sumPart := func(sites []Site) []float64 { return sumSupplies(sites, scope, t, sign, blocks) }
	for _, partWh := range parallel.MapParts(f.Sites, sumPart) {
		for index := range blocks {
			suppliesWh[index] += partWh[index]
		}
	}
	var neededWh float64
	spareWh := math.Inf(1)
	if sign > 0 {
		spareWh = f.GetSpareEnergy(t)
	}
	for index, next := range blocks {
		neededWh += float64(next.power) * next.duration.Hours()
		if neededWh >= SellableFraction*min(suppliesWh[index], spareWh) {
			return true
		}
	}
	return false
}

// sumSupplies returns, for each block, what those of sites that are in scope and in contact can supply up to its end.
func sumSupplies(sites []Site, scope *Scope, t units.Instant, sign direction, blocks []block) []float64 {
	suppliesWh := make([]float64, len(blocks))
	for _, site := range sites {
		if !scope.includes(site.Region) {
			continue
		}
		state := site.GetState(t)
		if !state.IsLeased || state.SilentSince != 0 {
			continue
		}
		power, energyWh := state.Range.High, state.DeliverableWh
		if sign < 0 {
			power, energyWh = -state.Range.Low, state.FreeCapacityWh
		}
		var hours float64
		for index, next := range blocks {
			hours += next.duration.Hours()
			// A site below its floor takes the missing energy from the others.
			suppliesWh[index] += min(float64(power)*hours, energyWh)
		}
	}
	return suppliesWh
}

// isClaimed is lacksEnergy for any scope that shares sites with scope.
func (f *Fleet) isClaimed(scope *Scope, t units.Instant, sign direction, lowestKind ClaimKind) bool {
	return slices.ContainsFunc(f.Scopes, func(other *Scope) bool {
		overlaps := scope.includes(other.Region) || other.includes(scope.Region)
		return overlaps && f.lacksEnergy(other, t, sign, lowestKind)
	})
}

// isPreparingForSale reports whether s is off a target of orders and signals alone, toward the energy or the empty
// capacity that a sale lacks. The time for that is sold too (D1).
func (f *Fleet) isPreparingForSale(scope *Scope, s *span) bool {
	p := f.getRequested(s.Start)
	hasFirmClaim := func(d *scopeDemands) bool { return !d[Call].mayBeIdle || !d[Sale].mayBeIdle && d[Order].mayBeIdle }
	return s.period.target.Kind == Active && !hasFirmClaim(&p[fleetIndex]) && !hasFirmClaim(&p[scope.index]) &&
		f.isClaimed(scope, s.Start, direction(cmp.Compare(s.getShortfall(), 0)), Sale)
}

// boundFirmPower returns target, extended to the power that is left once lower claims have yielded their energy at t
// (D1). A sale keeps its energy from orders and signals, and a call from all three. Neither offsets recharge.
func (f *Fleet) boundFirmPower(scope *Scope, t units.Instant, target PowerRange, recharge units.Watts) PowerRange {
	sums := f.getRequested(t).sumByKind(scope.index)
	unsold := sums[Order].add(sums[Signal])
	firm := newPoint(sums[Call].High + sums[Sale].Low + sums[Sale].High).add(scope.FindTarget(t).addition)
	lowest, highest := firm.Low+unsold.Low+recharge, firm.High+unsold.High
	switch {
	case f.isClaimed(scope, t, 1, Call):
		target = target.include(min(lowest-sums[Sale].High, target.Low+recharge))
	case f.isClaimed(scope, t, 1, Sale):
		target = target.include(min(lowest, target.Low+recharge))
	}
	if highest > target.High && f.isClaimed(scope, t, -1, Sale) {
		target = target.include(highest)
	}
	return target
}

// isNeededByFleet reports whether s, of a region, is off target toward a call or a sale of the fleet that outranks the
// region's claims (D1), and that the other sites cannot meet.
func (f *Fleet) isNeededByFleet(scope *Scope, s *span) bool {
	t, fleet, p := s.Start, f.Scopes[fleetIndex], f.getRequested(s.Start)
	hasSale := !p[fleetIndex][Sale].mayBeIdle && p[fleetIndex][Order].mayBeIdle
	if scope == fleet || p[fleetIndex][Call].mayBeIdle && (!hasSale || p.sumByKind(scope.index)[Sale] != PowerRange{}) {
		return false
	}
	target, l := fleet.FindTarget(t).Power, f.computeLimits(fleet, t, f.findTargetAge(fleet, t, t))
	missing := newPoint(target - l.reachable.clamp(target)).include(0)
	return missing.getDistance(-s.getShortfall()) <= fleet.getTolerance(target)
}

// hasCallBehind reports whether a call has had less than its energy up to t, and may still make up for that.
func (f *Fleet) hasCallBehind(t units.Instant) bool {
	return slices.ContainsFunc(f.listOpenCalls(t), func(call *Claim) bool {
		run := Interval{call.Start.Start, call.End.Start}
		// The center learns of the delivered energy only with the sites' next reports.
		dueWh := float64(call.Power) * (min(run.End, t).Sub(run.Start) + f.ResponseTime).Hours()
		return f.MeasureCallEnergy(call.Power, run, t) < dueWh
	})
}

// listOpenCalls returns the calls that run at t, or that may run on.
func (f *Fleet) listOpenCalls(t units.Instant) (calls []*Claim) {
	for index := range f.claims {
		if call := &f.claims[index]; call.Kind == Call && call.Start.Start <= t && !call.isCancelledBy(t) &&
			!call.isVoid(t) && t <= call.End.End.Add(GetMaxCallOverrun(call.End.Start.Sub(call.Start.Start))) {
			calls = append(calls, call)
		}
	}
	return calls
}

// MeasureCallEnergy returns the energy that a call of the given power and run has had up to t. The running calls get
// the fleet's discharge first, in proportion to their power. What exceeds the fleet's target goes to those that may run
// on, and else to the running ones.
func (f *Fleet) MeasureCallEnergy(power units.Watts, run Interval, t units.Instant) (energyWh float64) {
	fleet := f.Scopes[fleetIndex]
	for start := run.Start; start < t; {
		window := Interval{start, min(t, fleet.findNextChange(start))}
		var ownPower, openPower, overrunPower units.Watts
		if start < run.End {
			window.End, ownPower = min(window.End, run.End), power
		}
		for _, call := range f.listOpenCalls(start) {
			openPower += call.Power
			if start >= call.End.Start {
				overrunPower += call.Power
			}
		}
		surplusFraction := float64(power) / float64(max(cmp.Or(overrunPower, openPower), power))
		if ownPower > 0 && overrunPower > 0 {
			surplusFraction = 0
		}
		runningPower := max(f.getRequested(start)[fleetIndex][Call].getHull().High, ownPower, 1)
		target := max(fleet.FindTarget(start).Power, ownPower)
		for part, actual := range fleet.IteratePower(window) {
			credit := float64(ownPower)*float64(PowerRange{0, runningPower}.clamp(actual))/float64(runningPower) +
				surplusFraction*float64(max(actual-target, 0))
			energyWh += credit * part.getDuration().Hours()
		}
		start = window.End
	}
	return energyWh
}
