package round

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// allowanceToleranceDivisor is the ratio of rated power to the power beyond allowances that causes a new split.
	allowanceToleranceDivisor = 2000
	// bandHorizon is the time in which a site may reach its band. It covers the age of a status and a round.
	bandHorizon = 5 * time.Second
)

// addClaims sets the charge of each site that outranks restoring a contingency (D1), and the sold part of it.
func (l *leader) addClaims(view *View, sites []allocator.Site, isSplit bool) {
	holdTime := position.PowerHoldTime
	if isSplit {
		holdTime = position.SplitPowerHoldTime
	}
	for index := range min(len(sites), len(l.sitePlans.bySite)) {
		sites[index].Claimed = l.sitePlans.bySite[index].PeakEnergy
	}
	isOrdered := map[int]bool{}
	claims := l.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli()))
	for _, claim := range claims.Claims {
		if claim.Kind == position.KindOrder || claim.Kind == position.KindSignal {
			isOrdered[claim.Scope] = true
		}
	}
	// Until the escrow says what each site must keep, the claims may need all of it.
	isKnown := !claims.Has(powerKinds...) ||
		l.sales.escrow != nil && l.sales.escrow.Revision == l.State.Schedules.Revision
	for index := range sites {
		site := &sites[index]
		if len(isOrdered) > 0 && (isOrdered[dispatch.FleetRegion] || isOrdered[site.Region]) {
			site.Claimed += l.State.Sites[index].RatedPower.For(holdTime)
		}
		if !isKnown {
			site.Claimed, site.Sold = site.Present, site.Present
		}
	}
	if !isKnown || l.sales.escrow == nil {
		return
	}
	needsCapacity := l.State.HasSoldEnergy()
	for _, holding := range l.sales.escrow.Holdings {
		site := &sites[holding.Site]
		floor := max(l.State.GetFloors(holding.Site).Total(), view.Records[holding.Site].Status.RestLevel)
		site.Sold, site.Claimed = holding.Sold, site.Claimed+holding.Claimed
		if needsCapacity {
			maxRaise := l.State.GetDelivery(holding.Site).SubtractLoss(max(holding.MaxFloor-floor, 0))
			kept := site.Present - site.Granted - maxRaise
			site.Sold, site.Claimed = max(site.Sold, kept), max(site.Claimed, kept)
		}
	}
}

// listAllowances returns the limits that sold energy puts on the sites at the given time. A standby call outranks it.
func (l *leader) listAllowances(at fleet.UnixMilli) []capability.Allowance {
	if l.sales.escrow == nil || l.State.Calls.GetActive() != nil {
		return nil
	}
	return l.sales.escrow.ListAllowances(at)
}

// prepareEscrow completes describeSites. It reports whether the setpoints exceed the allowances of a new escrow.
func (l *leader) prepareEscrow(now fleet.UnixMilli) (needsSplit bool) {
	state := &l.dispatch
	state.unrestricted = state.unrestricted[:0]
	if l.sales.escrow == nil || !l.State.HasSoldEnergy() {
		return false
	}
	var excess, ratedPower units.Watts
	for _, allowance := range l.listAllowances(now) {
		site, saved := &state.sites[allowance.Site], &l.State.Sites[allowance.Site]
		if state.isUnresponsive(allowance.Site) {
			continue
		}
		// Sold energy outranks a demand limit (D1). exceedDemandLimit would ignore a power of zero.
		if l.sales.escrow.OverridesDemandLimits && exceedDemandLimit(site, cmp.Or(allowance.Power.Max, -1)) {
			site.Preferred = site.Available.Min
		}
		setpoint := saved.GetSetpoint(now)
		excess += (setpoint - site.Available.Clamp(allowance.Power.Clamp(setpoint))).Abs()
		ratedPower += saved.RatedPower
	}
	state.unrestricted = append(state.unrestricted, state.sites...)
	needsSplit = state.hasNewAllowances && excess > ratedPower/allowanceToleranceDivisor
	state.hasNewAllowances = false
	return needsSplit
}

// applyAllowances keeps each site's plan within its allowance at the given time, so that the site charges for sold
// energy and does not spend it (D4). A target exceeds an allowance only when all others are used up.
func (l *leader) applyAllowances(at fleet.UnixMilli) {
	if len(l.dispatch.unrestricted) == 0 {
		return
	}
	copy(l.dispatch.sites, l.dispatch.unrestricted)
	for _, allowance := range l.listAllowances(at) {
		site, power := &l.dispatch.sites[allowance.Site], allowance.Power
		site.Preferred = power.Clamp(site.Preferred)
		site.Sustained = power.ClampRange(site.Sustained)
		if site.Offer != nil && l.sales.escrow.OverridesDemandLimits {
			site.Offer.SustainedPeakHeadroom = min(site.Offer.PeakHeadroom, max(site.Available.Min-power.Min, 0))
		}
	}
}

// withholdSoldEnergy keeps the optional power of an interval's targets from spending sold energy, and the fleet's power
// from spending a region's (D4). It limits each site to its band, and exceeds the bands only as firm power needs.
func (l *leader) withholdSoldEnergy(view *View, interval fleet.TargetInterval) {
	state := &l.dispatch
	hasRegionalSale := slices.ContainsFunc(l.State.Schedules.Open, func(schedule fleet.Schedule) bool {
		return schedule.Scope != dispatch.FleetRegion
	})
	competes := func(target dispatch.Target) bool {
		includesRegions := target.Region == dispatch.FleetRegion && len(interval.Targets) > 1
		return target.Optional != 0 || target.OnTop != 0 && hasRegionalSale || includesRegions && !target.CoversRegions
	}
	if len(state.unrestricted) == 0 || !slices.ContainsFunc(interval.Targets, competes) {
		return
	}
	ranges := l.listUnsoldRanges(view, interval.Start)
	var missing units.Watts // The firm power that the regions cannot deliver. Their targets precede the fleet's.
	for _, target := range interval.Targets {
		firm := target.Power - target.Optional
		if target.Region == dispatch.FleetRegion && !target.CoversRegions {
			firm -= missing
		}
		needed := lease.PowerRange{Min: min(firm, 0), Max: max(firm, 0)}.Clamp(target.Power)
		missing += widenRanges(state.sites, ranges, target.Region, needed)
	}
	for index, unsold := range ranges {
		site := &state.sites[index]
		if site.Offer != nil && unsold.Min > site.Available.Min {
			offer := *site.Offer
			offer.PeakHeadroom, offer.SustainedPeakHeadroom = 0, 0
			site.Offer = &offer
		}
		site.Available = unsold
	}
}

// widenRanges moves the ranges of the sites of scope toward their available ones, until their sum includes power.
// It returns the part of power that the available ranges lack.
func widenRanges(sites []dispatch.Site, ranges []lease.PowerRange, scope int, power units.Watts) (missing units.Watts) {
	getLimit := func(limits *lease.PowerRange) *units.Watts {
		if power < 0 {
			return &limits.Min
		}
		return &limits.Max
	}
	var sum, availableSum units.Watts
	for index := range sites {
		if scope == dispatch.FleetRegion || scope == sites[index].Region {
			sum, availableSum = sum+*getLimit(&ranges[index]), availableSum+*getLimit(&sites[index].Available)
		}
	}
	missing = lease.PowerRange{Min: min(power, 0), Max: max(power, 0)}.Clamp(power - availableSum)
	if power == 0 || sum == availableSum {
		return missing
	}
	fraction := min(max(float64(power-sum)/float64(availableSum-sum), 0), 1)
	for index := range sites {
		if limit := getLimit(&ranges[index]); scope == dispatch.FleetRegion || scope == sites[index].Region {
			*limit += units.Watts(math.Round(fraction * float64(*getLimit(&sites[index].Available)-*limit)))
		}
	}
	return missing
}

// listUnsoldRanges returns the part of each site's available range that keeps it within its band at the given time.
// No band makes a site run against an order (D1).
func (l *leader) listUnsoldRanges(view *View, at fleet.UnixMilli) []lease.PowerRange {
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
	for band := range l.sales.escrow.ListBands(at, end.Add(bandHorizon)) {
		record, efficiency := &view.Records[band.Site], l.State.Economics.GetTerms(band.Site).Efficiency
		elapsed := (view.Now.Sub(record.SampledAt) - age).Round(bandHorizon / 10)
		charge := record.Status.Charge - record.Status.Power.For(elapsed)
		unsold := lease.PowerRange{
			Min: units.Watts(float64(min(charge-band.Max, 0).Over(bandHorizon)) / efficiency),
			Max: units.Watts(float64(max(charge-band.Min, 0).Over(bandHorizon)) * efficiency),
		}
		ranges[band.Site] = ranges[band.Site].ClampRange(unsold)
	}
	return ranges
}
