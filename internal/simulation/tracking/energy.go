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
	// rechargeFraction is the least part of a site's power on which the center must count for a later recharge. The
	// rest covers the losses in both directions and its margin.
	rechargeFraction = 0.5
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

// isOpen reports whether the claim has been sent by t, and neither refused nor cancelled.
func (c *Claim) isOpen(t units.Instant) bool {
	return c.Request.Start <= t && !c.isVoid(t) && !c.isCancelledBy(t)
}

// listFutureBlocks returns the power in one direction that the claims known at t, of lowestKind and above, still need
// within scope. The highest power comes first. A sold charge or rest needs a discharge of zero, beside which the sites
// must offset any recharge to a floor. lowestKind is Sale or above.
func (f *Fleet) listFutureBlocks(scope *Scope, t units.Instant, sign direction, lowestKind ClaimKind) []block {
	var changes []Step
	var rest block
	for _, claim := range f.firmClaims {
		power, end := units.Watts(sign)*claim.Power, min(claim.End.End, max(claim.End.Start, t).Add(leaseDuration))
		if claim.Kind == Call {
			end = end.Add(f.computeCallOverrun(claim, t))
		}
		switch start := max(claim.Start.Start, t); {
		case claim.Kind < lowestKind || claim.Kind == Award && !claim.isBase() || !claim.isOpen(t) || end <= t || !scope.includes(claim.Region):
		case power > 0:
			changes = append(changes, Step{start, power}, Step{end, -power})
		case sign > 0:
			rest.duration += end.Sub(start)
		}
	}
	slices.SortFunc(changes, func(x, y Step) int { return cmp.Compare(x.Time, y.Time) })
	blocks := f.listHeldBlocks(scope, t, sign)
	var power units.Watts
	for index := 1; index < len(changes); index++ {
		power += changes[index-1].Power
		if duration := changes[index].Time.Sub(changes[index-1].Time); power > 0 && duration > 0 {
			blocks = append(blocks, block{power, duration})
		}
	}
	slices.SortFunc(blocks, func(x, y block) int { return cmp.Compare(y.power, x.power) })
	if rest.duration > 0 {
		blocks = append(blocks, rest)
	}
	return blocks
}

// supply is the energy in one direction that sites can give to claims, up to the end of one block.
type supply struct {
	// presentWh needs no recharge. rechargedWh includes that in the time which no claim needs, and fullWh any.
	presentWh, rechargedWh, fullWh float64
	// totalWh is presentWh without the limit of power.
	totalWh float64
	// unreturnableWh is the part of totalWh that no share could take.
	unreturnableWh float64
}

// balance compares the claims in one direction with the supply. Both sides include the center's margin.
type balance struct {
	// isClaimed is true if the claims need all the energy, or all the empty capacity, that the sites have.
	isClaimed bool
	// lackingWh is what they need beyond that, as far as only a recharge against other claims can add it.
	lackingWh float64
}

// computeBalance returns the balance at t of the claims of lowestKind and above, and of the sites of scope in contact.
// Within any duration a site supplies at most its power for that long.
func (f *Fleet) computeBalance(scope *Scope, t units.Instant, sign direction, lowestKind ClaimKind) (result balance) {
	blocks := f.listFutureBlocks(scope, t, sign, lowestKind)
	if len(blocks) == 0 {
		return result
	}
	freeTimes, before := map[string]time.Duration{}, Interval{t, f.findFirstSale(scope, t, sign)}
	opposedWh := rechargeFraction * f.sumOpposedSales(scope, before, sign)
	for _, part := range f.Scopes {
		freeTimes[part.Region] = f.measureFreeTime(part.Region, before)
	}
	sumPart := func(sites []Site) []supply { return sumSupplies(sites, scope, t, sign, blocks, freeTimes) }
	parts := parallel.MapParts(f.Sites, sumPart)
	neededWh, spareWh := 0.0, math.Inf(1)
	if sign > 0 {
		spareWh = f.GetSpareEnergy(t) - f.sumRefills(scope, t, lowestKind)
	}
	// Trades beside a call may stop once the rest would serve them for less than MaxOffTarget.
	var tradedWh float64
	if sign > 0 && len(f.listOpenCalls(t)) > 0 {
		sums := f.getRequested(t).sumByKind(scope)
		tradedWh = float64(sums[Order].High+sums[Signal].High+sums[Sale].High+sums[Award].High) * MaxOffTarget.Hours()
	}
	for index, next := range blocks {
		var sum supply
		for _, part := range parts {
			sum.presentWh += part[index].presentWh
			sum.rechargedWh += part[index].rechargedWh
			sum.fullWh += part[index].fullWh
			sum.totalWh += part[index].totalWh
			sum.unreturnableWh += part[index].unreturnableWh
		}
		sum.rechargedWh = max(min(sum.rechargedWh+opposedWh, sum.fullWh), sum.rechargedWh)
		neededWh += float64(next.power) * next.duration.Hours() / SellableFraction
		result.isClaimed = result.isClaimed || neededWh > min(sum.presentWh, spareWh) ||
			index == len(blocks)-1 && SellableFraction*neededWh+tradedWh > min(sum.totalWh, spareWh)
		if index == 0 && sign > 0 && sum.unreturnableWh > 0 && scope.index == fleetIndex {
			// Trades also stop before they take released energy that the rest could not return to the shares (D5).
			releasedWh := f.sumUndeliveredRelease(t) / SellableFraction
			result.isClaimed = result.isClaimed ||
				releasedWh > 0 && releasedWh+tradedWh > sum.totalWh-sum.unreturnableWh
		}
		result.lackingWh = max(result.lackingWh, min(neededWh, sum.fullWh)-sum.rechargedWh,
			neededWh-spareWh-(sum.rechargedWh-sum.presentWh))
	}
	return result
}

// sumUndeliveredRelease bounds the commitment that the calls open at t have released and not delivered.
func (f *Fleet) sumUndeliveredRelease(t units.Instant) (energyWh float64) {
	if f.GetCommitment == nil {
		return 0
	}
	for _, call := range f.listOpenCalls(t) {
		run := Interval{call.Start.Start, call.End.Start}
		calledWh := float64(call.Power) * (run.getDuration() + callExtension).Hours()
		energyWh += max(min(calledWh, float64(f.GetCommitment(t)))-f.getCallEnergy(call, run, t), 0)
	}
	return energyWh
}

// sumRefills returns the energy of the calls that run at t, and after which a sale of scope discharges. The commitment
// takes that energy back before the sale (D1, D5). It is zero unless lowestKind includes sales.
func (f *Fleet) sumRefills(scope *Scope, t units.Instant, lowestKind ClaimKind) (energyWh float64) {
	firstStart := Never
	for _, call := range f.listOpenCalls(t) {
		if lowestKind <= Sale && slices.ContainsFunc(f.claims, func(sale Claim) bool {
			return sale.Kind == Sale && sale.Power > 0 && sale.isOpen(t) && scope.includes(sale.Region) &&
				sale.End.Start > max(call.End.Start, t)
		}) {
			firstStart = min(firstStart, call.Start.Start)
		}
	}
	// The commitment returns only after the last of the calls that overlap, so the earlier ones count too.
	for _, call := range slices.Backward(f.claims) {
		duration := call.End.Start.Sub(call.Start.Start)
		if call.Kind == Call && call.Start.Start <= t && !call.isVoid(t) && !call.isCancelledBy(t) &&
			call.End.End.Add(GetMaxCallOverrun(duration)) >= firstStart {
			energyWh, firstStart = energyWh+float64(call.Power)*duration.Hours(), min(firstStart, call.Start.Start)
		}
	}
	if energyWh > 0 && f.GetCommitment != nil {
		return min(energyWh, float64(f.GetCommitment(t)))
	}
	return energyWh
}

// findFirstSale returns the start of the first sale or call of scope in one direction that is open at t, or Never.
func (f *Fleet) findFirstSale(scope *Scope, t units.Instant, sign direction) units.Instant {
	for index := range f.claims { // The claims ascend by their starts.
		claim := &f.claims[index]
		if claim.Kind >= Sale && units.Watts(sign)*claim.Power > 0 && scope.includes(claim.Region) &&
			claim.isOpen(t) && claim.End.End > t {
			return claim.Start.Start
		}
	}
	return Never
}

// sumOpposedSales returns the energy in window of the sales of scope against one direction that are open at its start.
// It leaves out each that an order or a call could displace.
func (f *Fleet) sumOpposedSales(scope *Scope, window Interval, sign direction) (energyWh float64) {
	for _, sale := range f.claims {
		run := Interval{sale.Start.End, sale.End.Start}
		canDisplace := func(other Claim) bool {
			return (other.Kind == Call || other.Kind == Order && other.Region == sale.Region) &&
				other.isOpen(window.Start) && run.getOverlap(Interval{other.Start.Start, other.End.End}) > 0
		}
		if sale.Kind == Sale && units.Watts(sign)*sale.Power < 0 && scope.includes(sale.Region) &&
			sale.isOpen(window.Start) && !slices.ContainsFunc(f.claims, canDisplace) {
			energyWh += float64(sale.Power.Abs()) * run.getOverlap(window).Hours()
		}
	}
	return energyWh
}

// measureFreeTime returns the time in window in which no claim known at its start steers the sites of region. A signal
// may go on for all of it.
func (f *Fleet) measureFreeTime(region string, window Interval) (free time.Duration) {
	var claimed []Interval
	t, end := window.Start, window.End
	for index := range f.claims {
		claim := &f.claims[index]
		if claim.isOpen(t) && claim.End.End > t && ContainsPath(claim.Region, region) {
			claimed = append(claimed, Interval{claim.Start.Start, claim.End.End})
			if claim.Kind == Signal {
				return 0
			}
		}
	}
	for _, next := range claimed { // The claims ascend by their starts.
		free += max(min(next.Start, end).Sub(t), 0)
		t = max(t, next.End)
	}
	return free + max(end.Sub(t), 0)
}

// sumSupplies returns the supply for each block of those of sites that are in scope and in contact. freeTimes holds the
// results of measureFreeTime by the path of each scope.
func sumSupplies(
	sites []Site, scope *Scope, t units.Instant, sign direction, blocks []block, freeTimes map[string]time.Duration,
) []supply {
	supplies := make([]supply, len(blocks))
	for _, site := range sites {
		if !scope.includes(site.Region) {
			continue
		}
		state := site.GetState(t)
		// A silent site supplies nothing, but the others go on offsetting the recharge that it has stated (D3).
		isSilent := state.SilentSince != 0
		if !state.IsLeased || isSilent && (sign < 0 || !state.MustCharge) {
			continue
		}
		power, rechargePower, energyWh := state.Range.High, -state.Range.Low, state.DeliverableWh
		if sign < 0 {
			power, rechargePower, energyWh = rechargePower, power, state.FreeCapacityWh
		} else if state.MustCharge { // A site that takes no setpoint has an empty range, and still recharges.
			rechargePower = max(rechargePower, -state.Power)
		}
		freeTime := findByPath(freeTimes, site.Region)
		fullWh := state.DeliverableWh + state.FreeCapacityWh
		rechargedWh := min(energyWh+rechargeFraction*float64(rechargePower)*freeTime.Hours(), fullWh)
		// A site that is nearly empty, or nearly full, has its whole power again after a recharge.
		fullPower := max(power, rechargePower)
		if isSilent {
			power, fullPower, energyWh = 0, 0, min(energyWh, 0)
		}
		var hours float64
		for index, next := range blocks {
			hours += next.duration.Hours()
			// A site below its floor takes the missing energy from the others.
			lowestWh, highestWh := -float64(rechargePower)*hours, float64(power)*hours
			supplies[index].presentWh += min(max(energyWh, lowestWh), highestWh)
			supplies[index].rechargedWh += min(max(rechargedWh, lowestWh), highestWh)
			supplies[index].totalWh += max(energyWh, lowestWh)
			supplies[index].unreturnableWh += state.UnreturnableWh
			supplies[index].fullWh += min(float64(fullPower)*hours, fullWh)
		}
	}
	return supplies
}

// findTightestBalance combines computeBalance for every scope that shares sites with scope.
func (f *Fleet) findTightestBalance(scope *Scope, t units.Instant, sign direction, kind ClaimKind) (result balance) {
	for _, other := range f.Scopes {
		if scope.overlaps(other.Region) {
			next := f.computeBalance(other, t, sign, kind)
			result = balance{result.isClaimed || next.isClaimed, max(result.lackingWh, next.lackingWh)}
		}
	}
	return result
}

// boundRecharge returns the magnitude of the power at which scope may run against a target of orders and signals alone,
// toward the energy or the empty capacity that a sale lacks. The time for that is sold too (D1). Within MaxOffTarget,
// which a controller has to end it, that power adds no more than the sale has lacked.
func (f *Fleet) boundRecharge(scope *Scope, t units.Instant, sign direction, present balance) units.Watts {
	p := f.getRequested(t)
	hasFirmClaim := func(s *Scope) bool {
		d := &p[s.index]
		return !d[Call].mayBeIdle || !d[Sale].mayBeIdle && d[Order].mayBeIdle
	}
	if scope.FindTarget(t).Kind != Active || hasFirmClaim(scope) || slices.ContainsFunc(scope.ancestors, hasFirmClaim) {
		return 0
	}
	earlier := f.findTightestBalance(scope, max(t.Add(-MaxOffTarget), 0), sign, Sale)
	return units.Watts(max(present.lackingWh, earlier.lackingWh) / MaxOffTarget.Hours())
}

// sumUncoveredSales returns the power that regions within scope lack of their own sales at t, and for which other sites
// would have to give sold energy. It is in Low for a discharge, and in High for a charge. The regions' own checks judge
// that they lack it.
func (f *Fleet) sumUncoveredSales(scope *Scope, t units.Instant) (missing PowerRange) {
	for _, region := range scope.listActiveInner(t) {
		target := region.FindTarget(t)
		shortfall := f.getRequested(t).sumByKind(region)[Sale].clamp(target.Power - region.getPower(t))
		if shortfall != 0 && slices.ContainsFunc(f.Scopes, func(other *Scope) bool {
			return other != region && f.computeBalance(other, t, direction(cmp.Compare(shortfall, 0)), Sale).isClaimed
		}) {
			missing = missing.add(newPoint(-shortfall).include(0))
		}
	}
	return missing
}

// boundFirmPower returns target, extended to the power that is left once lower claims have yielded their energy at t
// (D1). A sale keeps its energy from orders and signals, and a call from all three. Neither offsets recharge, nor gives
// its energy for what a region lacks.
func (f *Fleet) boundFirmPower(scope *Scope, t units.Instant, target PowerRange, recharge units.Watts) PowerRange {
	sums := f.getRequested(t).sumByKind(scope)
	unsold := sums[Order].add(sums[Signal])
	firmPower := sums[Call].High + sums[Sale].Low + sums[Sale].High + sums[Award].Low + sums[Award].High
	firm := newPoint(firmPower).add(scope.FindTarget(t).addition).add(f.sumUncoveredSales(scope, t))
	lowest, highest := firm.Low+unsold.Low+recharge, firm.High+unsold.High
	if energy := f.findTightestBalance(scope, t, 1, Sale); energy.isClaimed {
		if f.findTightestBalance(scope, t, 1, Call).isClaimed {
			lowest -= sums[Sale].High + sums[Award].High
		}
		target = target.include(min(lowest, target.Low+recharge) - f.boundRecharge(scope, t, 1, energy))
	}
	if headroom := f.findTightestBalance(scope, t, -1, Sale); headroom.isClaimed {
		target = target.include(max(highest, target.High) + f.boundRecharge(scope, t, -1, headroom))
	}
	return target
}

// isNeededByFleet reports whether s is off target toward a call or a sale of a scope around it, which outranks the
// claims of scope (D1), and which the other sites cannot meet.
func (f *Fleet) isNeededByFleet(scope *Scope, s *span) bool {
	t, p := s.Start, f.getRequested(s.Start)
	return slices.ContainsFunc(scope.ancestors, func(outer *Scope) bool {
		own := &p[outer.index]
		hasSale := !own[Sale].mayBeIdle && own[Order].mayBeIdle
		if own[Call].mayBeIdle && (!hasSale || p.sumByKind(scope)[Sale] != PowerRange{}) {
			return false
		}
		target, l := outer.FindTarget(t).Power, f.computeLimits(outer, t, f.findTargetAge(outer, t, t))
		missing := newPoint(target - l.reachable.clamp(target)).include(0)
		return missing.getDistance(-s.getShortfall()) <= outer.getTolerance(target)
	})
}

// computeCallOverrun returns the time for which call may have to run on, by what it has missed up to t.
func (f *Fleet) computeCallOverrun(call *Claim, t units.Instant) time.Duration {
	run := Interval{call.Start.Start, call.End.Start}
	maxOverrun := callExtension + GetMaxCallOverrun(run.getDuration())
	switch {
	case t <= run.Start || t > call.End.End.Add(maxOverrun):
		return 0
	case t < run.End:
		servedHours := f.getCallEnergy(call, run, t) / float64(call.Power)
		return min(max(t.Sub(run.Start)-time.Duration(servedHours*float64(time.Hour)), 0), maxOverrun)
	case f.hasCallBehind(t):
		return maxOverrun
	}
	return 0
}

// hasCallBehind reports whether a call has had less than its energy up to t, and may still make up for that.
func (f *Fleet) hasCallBehind(t units.Instant) bool {
	return slices.ContainsFunc(f.listOpenCalls(t), func(call *Claim) bool { return f.isCallBehind(call, t) })
}

func (f *Fleet) isCallBehind(call *Claim, t units.Instant) bool {
	run := Interval{call.Start.Start, call.End.Start}
	// The center learns of the delivered energy only with the sites' next reports.
	dueWh := float64(call.Power) * (min(run.End, t).Sub(run.Start) + f.ResponseTime).Hours()
	return f.getCallEnergy(call, run, t) < dueWh
}

// callCheckpointInterval bounds the time that getCallEnergy integrates anew.
const callCheckpointInterval = time.Second

// getCallEnergy is MeasureCallEnergy, continued from the last checkpoint before t. A surplus makes up for no
// later shortfall.
func (f *Fleet) getCallEnergy(call *Claim, run Interval, t units.Instant) float64 {
	f.callEnergiesMutex.Lock()
	defer f.callEnergiesMutex.Unlock()
	getTime := func(index int) units.Instant { return run.Start.Add(time.Duration(index) * callCheckpointInterval) }
	energiesWh, last := f.callEnergies[call], int(t.Sub(run.Start)/callCheckpointInterval)
	if energiesWh == nil {
		energiesWh = []float64{0}
	}
	for index := len(energiesWh) - 1; index < last; index++ {
		addedWh := f.MeasureCallEnergy(call.Power, Interval{getTime(index), run.End}, getTime(index+1))
		energyWh, stepWh := energiesWh[index], float64(call.Power)*callCheckpointInterval.Hours()
		if getTime(index+1) <= run.End && addedWh < (1-targetTolerance)*stepWh {
			energyWh = min(energyWh, float64(index)*stepWh)
		}
		energiesWh = append(energiesWh, energyWh+addedWh)
	}
	f.callEnergies[call] = energiesWh
	return energiesWh[last] + f.MeasureCallEnergy(call.Power, Interval{getTime(last), run.End}, t)
}

// listOpenCalls returns the calls that run at t, or that may run on.
func (f *Fleet) listOpenCalls(t units.Instant) (calls []*Claim) {
	for _, call := range f.firmClaims {
		if call.Kind == Call && call.Start.Start <= t && !call.isCancelledBy(t) &&
			!call.isVoid(t) && t <= call.End.End.Add(GetMaxCallOverrun(call.End.Start.Sub(call.Start.Start))) {
			calls = append(calls, call)
		}
	}
	return calls
}

// getDischargeBesideCall returns the fleet's target at t if a call that runs on displaces the trades that charge.
func (f *Fleet) getDischargeBesideCall(t units.Instant) units.Watts {
	p := f.getRequested(t)
	p[fleetIndex][Call] = p[fleetIndex][Call].add(newDemand(0))
	target, _ := p.resolveTarget(f.Scopes[fleetIndex])
	return target.getHull().Low
}

// MeasureCallEnergy returns the energy that a call of the given power and run has had up to t. The running calls get
// the fleet's discharge first, in proportion to their power. What exceeds both the fleet's target and the sum of the
// regions' goes to those that may run on, and else to the running ones. Settlement gives the rest to the trades (P6).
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
		target := max(fleet.FindTarget(start).Power, ownPower, f.getDischargeBesideCall(start))
		var regionalDischarge units.Watts
		for _, region := range fleet.listActiveInner(start) {
			regionalDischarge += max(region.FindTarget(start).Power, 0)
		}
		for _, region := range f.Scopes[fleetIndex+1:] {
			window.End = min(window.End, region.findNextChange(start))
		}
		target = max(target, regionalDischarge)
		for part, actual := range fleet.IteratePower(window) {
			credit := float64(ownPower)*float64(PowerRange{0, runningPower}.clamp(actual))/float64(runningPower) +
				surplusFraction*float64(max(actual-target, 0))
			energyWh += credit * part.getDuration().Hours()
		}
		start = window.End
	}
	return energyWh
}

// FindSuspensionEnd returns the time up to which a call of the given power, whose duration ends at the start of window,
// still has the fleet to itself: the fleet has not stopped, has no power left for a trade, and no other call is open.
// A discharge that meets the trades' target, or that outlasts the call's longest overrun, is that of the trades.
func (f *Fleet) FindSuspensionEnd(power units.Watts, window Interval) units.Instant {
	if !f.stopsDuringCall(power, window.Start) {
		return window.Start
	}
	for part, actual := range f.Scopes[fleetIndex].IteratePower(Interval{window.Start - 1, window.End}) {
		traded := f.getDischargeBesideCall(max(part.Start, window.Start))
		meetsTrades := part.End > window.Start && actual >= traded-f.Scopes[fleetIndex].getTolerance(traded)
		if meetsTrades || actual <= 0 || float64(actual) > (1+targetTolerance)*float64(power) ||
			len(f.listOpenCalls(part.Start)) != 1 || len(f.listOpenCalls(part.End)) != 1 {
			return max(part.Start, window.Start)
		}
	}
	return window.End
}

// stopsDuringCall reports whether the fleet's discharge ends, within the tolerance of power, between start and the last
// time at which a call may run on.
func (f *Fleet) stopsDuringCall(power units.Watts, start units.Instant) bool {
	fleet := f.Scopes[fleetIndex]
	for part, actual := range fleet.IteratePower(Interval{start, Never}) {
		if actual <= fleet.getTolerance(power) {
			return slices.ContainsFunc(
				f.listOpenCalls(part.Start),
				func(call *Claim) bool { return call.Start.Start < start },
			)
		}
	}
	return false
}
