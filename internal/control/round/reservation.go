package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// allowanceToleranceDivisor is the ratio of rated power to the power beyond allowances that causes a new split.
	allowanceToleranceDivisor = 2000
	// bandHorizon is the time in which a site may reach its band. It covers the second for which the site's range
	// holds, and the way of the next one. A longer time would make an order yield while unsold energy is left.
	bandHorizon = 2 * time.Second
)

// knowsClaimedCharge reports whether the reservation says what each site must keep. One from before a call's release
// would leave the released energy to the contingency (D1).
func (l *leader) knowsClaimedCharge(view *View) bool {
	claims, reservation := l.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli())), l.sales.reservation
	return !claims.Has(powerKinds...) || reservation != nil && reservation.Revision == l.State.Schedules.Revision &&
		reservation.Released >= sumReleasedEnergy(l.State)
}

// addClaims sets the charge of each site that outranks restoring a contingency (D1), and the sold part of it.
// It displaces the shares whose charge a sale lacks, so that they move to unsold charge.
func (l *leader) addClaims(view *View, sites []allocator.Site, isSplit bool) {
	holdTime := position.PowerHoldTime
	if isSplit {
		holdTime = position.SplitPowerHoldTime
	}
	for index := range min(len(sites), len(l.sitePlans.bySite)) {
		sites[index].Claimed = l.sitePlans.bySite[index].PeakEnergy
	}
	holdTimes := map[int]time.Duration{} // The key is a scope.
	claims := l.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli()))
	for _, claim := range claims.Claims {
		switch claim.Kind {
		case position.KindOrder:
			remaining := (claim.End - max(claim.Start, claims.Time)).GetOffset()
			holdTimes[claim.Scope] = min(holdTimes[claim.Scope]+remaining, holdTime)
		case position.KindSignal:
			holdTimes[claim.Scope] = holdTime
		}
	}
	getInnerHoldTime := func(site units.SiteIndex) (longest time.Duration) {
		for scope := l.State.GetSiteScope(site); scope != scopetree.Fleet; scope = scopetree.GetParent(scope) {
			longest = max(longest, holdTimes[scope])
		}
		return longest
	}
	isKnown := l.knowsClaimedCharge(view) // Otherwise the claims may need all of it.
	for index := range sites {
		site := &sites[index]
		if len(holdTimes) > 0 {
			siteHoldTime := max(holdTimes[dispatch.FleetRegion], getInnerHoldTime(units.SiteIndex(index)))
			site.Claimed += l.State.Sites[index].RatedPower.For(siteHoldTime)
		}
		if !isKnown {
			site.Claimed, site.Sold = site.Present, site.Present
		}
	}
	if !isKnown || l.sales.reservation == nil {
		return
	}
	needsCapacity, ledger := l.State.HasSoldEnergy(), &l.State.Ledger
	// A share that a floor displaces needs any charge, so none then moves for a sale.
	canMoveShares := !isSplit && ledger.Confirmed >= ledger.Policy.GetCommitment() &&
		!slices.ContainsFunc(sites, func(site allocator.Site) bool {
			return site.State == allocator.Active && site.FloorsExceedCapacity
		})
	for _, holding := range l.sales.reservation.Holdings {
		site := &sites[holding.Site]
		floor := max(l.State.GetFloors(holding.Site).Total(), view.Records[holding.Site].Status.RestLevel)
		site.Sold, site.Claimed = holding.Sold, site.Claimed+holding.Claimed
		if getInnerHoldTime(holding.Site) == 0 {
			site.Ordered = max(holding.Claimed-holding.Sold, 0)
		}
		delivery := l.State.GetDelivery(holding.Site)
		maxShare := site.Overlap + delivery.SubtractLoss(holding.MaxShare)
		if needsCapacity {
			maxIncrease := min(delivery.SubtractLoss(max(holding.MaxFloor-floor, 0)), max(maxShare-site.Granted, 0))
			kept := site.Present - site.Granted - maxIncrease
			site.Sold, site.Claimed = max(site.Sold, kept), max(site.Claimed, kept)
		}
		if holding.LacksCharge && canMoveShares && site.State == allocator.Active {
			site.Displaced, site.CanIncrease = max(site.Displaced, site.Confirmed-maxShare), false
		}
	}
}

// allowanceTables holds the allowances of a round.
type allowanceTables struct {
	reservation *capability.Reservation
	// byInterval is indexed like dispatchState.intervals, and then by site. It is empty unless energy is sold.
	byInterval [][]capability.Allowance
}

// find returns the allowance of a site in the interval at position.
func (t *allowanceTables) find(site units.SiteIndex, position int) (_ *capability.Allowance, exists bool) {
	if len(t.byInterval) == 0 || int(site) >= len(t.byInterval[position]) {
		return nil, false
	}
	return &t.byInterval[position][site], t.byInterval[position][site].IsSet
}

// prepareReservation finds the allowances of the round's intervals. It reports whether the setpoints exceed those of a
// new reservation.
func (l *leader) prepareReservation(now fleet.UnixMilli) (needsSplit bool) {
	state, tables := &l.dispatch, &l.dispatch.allowances
	if l.sales.reservation == nil || !l.State.HasSoldEnergy() && !l.sales.reservation.HasPromises {
		*tables = allowanceTables{}
		return false
	}
	isNew := tables.reservation != l.sales.reservation
	*tables = allowanceTables{l.sales.reservation, tables.byInterval[:0]}
	if l.State.Calls.GetActive() != nil && l.sales.reservation.Revision != l.State.Schedules.Revision {
		return false // The reservation may lack the standby call, which outranks sold energy.
	}
	for _, interval := range state.intervals {
		tables.byInterval = append(tables.byInterval, l.sales.reservation.ListAllowances(interval.Start))
	}
	var excess, ratedPower units.Watts
	for index := 0; isNew && index < len(state.inputs); index++ {
		input := &state.inputs[index]
		if allowance, exists := tables.find(units.SiteIndex(index), 0); exists && input.isResponsive {
			setpoint := input.timetable.GetPower(now.GetOffset())
			excess += (setpoint - input.reach.Clamp(allowance.Power.Clamp(setpoint))).Abs()
			ratedPower += input.ratedPower
		}
	}
	return excess > ratedPower/allowanceToleranceDivisor
}

// exceedDemandLimitForSales lets a site charge above its demand limit for sold energy, which outranks that limit (D1).
func (l *leader) exceedDemandLimitForSales(index units.SiteIndex, site *dispatch.Site) {
	allowance, exists := l.dispatch.allowances.find(index, 0)
	// exceedDemandLimit would ignore a power of zero.
	if exists && l.sales.reservation.OverridesDemandLimits && exceedDemandLimit(site, cmp.Or(allowance.Power.Max, -1)) {
		site.Preferred = site.Available.Min
	}
}

// applyAllowance keeps a site's plan within its allowance in the interval at position, so that the site charges for
// sold energy and does not spend it (D4). A target exceeds an allowance only when all others are used up.
func (l *leader) applyAllowance(index units.SiteIndex, position int, site *dispatch.Site) {
	allowance, exists := l.dispatch.allowances.find(index, position)
	if !exists {
		return
	}
	power := allowance.Power
	site.Preferred = power.Clamp(site.Preferred)
	// A site needs to sustain its part of a target only for as long as that lasts.
	if allowance.Duty > 0 {
		site.Sustained.Max = max(site.Sustained.Max, allowance.Duty)
	} else if allowance.Duty < 0 {
		site.Sustained.Min = min(site.Sustained.Min, allowance.Duty)
	}
	site.Sustained, site.IsPreparing = power.ClampRange(site.Sustained), power.Clamp(0) != 0
	if site.Offer != nil && l.sales.reservation.OverridesDemandLimits {
		site.Offer.SustainedPeakHeadroom = min(site.Offer.PeakHeadroom, max(site.Available.Min-power.Min, 0))
	}
	if site.Offer == nil || site.Offer.PeakHeadroom == 0 || len(l.State.Awards.Open) == 0 {
		return
	}
	// The base of an idle award suspends no demand limit. The energy that the site must keep or gain still does (D1).
	if target := dispatch.FindSteeringTarget(l.dispatch.intervals[position].Targets, site.Region); target != nil &&
		target.IsIdle {
		offer := *site.Offer // The site's input shares it.
		offer.PeakHeadroom = min(offer.PeakHeadroom, max(site.Available.Min-power.Max, 0))
		offer.SustainedPeakHeadroom = min(offer.SustainedPeakHeadroom, offer.PeakHeadroom)
		site.Offer = &offer
	}
}

// competesWithSales reports whether a target of interval could spend sold energy that it has no claim on.
// Only then does a round visit every site for its band.
func (l *leader) competesWithSales(interval fleet.TargetInterval) bool {
	if l.dispatch.allowances.reservation == nil {
		return false
	}
	hasRegionalSale := slices.ContainsFunc(l.State.Schedules.Open, func(schedule fleet.Schedule) bool {
		return schedule.Scope != dispatch.FleetRegion
	})
	competes := func(target dispatch.Target) bool {
		return target.Optional != 0 || target.OnTop != 0 && hasRegionalSale
	}
	includesInner := func(parent int) bool { return parent != dispatch.NoParent && !interval.Targets[parent].CoversRegions }
	// The reservation has read each charge from a status, which was up to a report interval old.
	isNearBand := interval.Start.Add(bandHorizon+lease.ReportInterval) >= l.sales.reservation.UnlimitedUntil
	return l.sales.reservation.OverridesOrders && len(interval.Targets) > 0 ||
		isNearBand && (slices.ContainsFunc(interval.Targets, competes) || l.awards.hasBandedPower(interval.Start) ||
			slices.ContainsFunc(dispatch.ListParents(interval.Targets), includesInner))
}

// withholdSoldEnergy keeps the optional power of an interval's targets from spending sold energy, and the fleet's power
// from spending a region's (D4). It limits each site to its band, and exceeds the bands only as firm power needs.
// A site that must recharge for a sale does so against the optional power (D1).
func (l *leader) withholdSoldEnergy(view *View, interval fleet.TargetInterval) {
	state := &l.dispatch
	var bands *unsoldPowers
	if state.policy.hasLimits && interval.Start == state.intervals[0].Start {
		bands = l.limits.bands.reset(len(state.sites), view.Now)
	}
	ranges := l.listUnsoldRanges(view, l.sales.reservation, interval.Start, bands)
	l.widenForTakingSignals(view, interval, ranges)
	l.recordUnsoldPower(interval, ranges)
	optional := state.widenForFirmPower(interval.Targets, ranges, l.State.Calls.GetActive() != nil,
		l.listHeldScopes(interval.Start))
	for _, recharge := range l.sales.reservation.ListRecharges(interval.Start) {
		unsold := &ranges[recharge.Site]
		*unsold = state.sites[recharge.Site].Available.ClampRange(recharge.Power.ClampRange(*unsold))
	}
	for index, unsold := range ranges {
		site := &state.sites[index]
		if site.Offer != nil && unsold.Min > site.Available.Min {
			offer := *site.Offer
			offer.PeakHeadroom, offer.SustainedPeakHeadroom = 0, 0
			site.Offer = &offer
		}
		// A site that its band stops may need to keep less once the sales are divided anew, or once others return.
		isStopped := optional.Max > 0 && site.Current >= unsold.Max && unsold.Max < site.Available.Max ||
			optional.Min < 0 && site.Current <= unsold.Min && unsold.Min > site.Available.Min
		l.sales.isOutdated = l.sales.isOutdated || isStopped
		site.Available = unsold
	}
}

// listUnsoldRanges returns the part of each site's available range that keeps it within its band of reservation at
// the given time. No band makes a site run against an order (D1). It records the bands in bands, unless that is nil.
func (l *leader) listUnsoldRanges(
	view *View,
	reservation *capability.Reservation,
	at fleet.UnixMilli,
	bands *unsoldPowers,
) []lease.PowerRange {
	ranges := make([]lease.PowerRange, len(l.dispatch.sites))
	for index := range ranges {
		ranges[index] = l.dispatch.sites[index].Available
	}
	// Whole seconds keep the ranges, and so the setpoints, from changing in every round.
	now := view.Time.Truncate(time.Second)
	age, end := view.Time.Sub(now), fleet.UnixMilli(now.UnixMilli())
	if at.Time().After(view.Time) {
		end = at
	}
	for band := range reservation.ListBands(at, end.Add(bandHorizon)) {
		record, efficiency := &view.Records[band.Site], l.State.Economics.GetTerms(band.Site).Efficiency
		elapsed := (view.Now.Sub(record.SampledAt) - age).Round(bandHorizon / 4)
		charge := record.Status.Charge - record.Status.Power.For(elapsed)
		unsold := lease.PowerRange{
			Min: units.Watts(float64(min(charge-band.Max, 0).Over(bandHorizon)) / efficiency),
			Max: units.Watts(float64(max(charge-band.Min, 0).Over(bandHorizon)) * efficiency),
		}
		ranges[band.Site] = ranges[band.Site].ClampRange(unsold)
		if bands != nil {
			bands.setBand(band.Site, unsold)
		}
	}
	return ranges
}
