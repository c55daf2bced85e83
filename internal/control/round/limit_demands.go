package round

import (
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// chargeDoubtDivisor is the ratio of rated power to the error of an estimated range, as from a changing load.
	chargeDoubtDivisor = 10
	// chargeBoundMarginDivisor is the ratio of rated power to the margin of updateChargeBound.
	chargeBoundMarginDivisor = 200
)

// convertPower returns the magnitude of power in its direction.
func convertPower(power units.Watts) allowance.Powers {
	return allowance.ConvertRange(lease.PowerRange{}.Extend(power))
}

// getForcedPower returns the magnitude that a site needs in order to stay within powers.
func getForcedPower(powers lease.PowerRange) allowance.Powers { return convertPower(powers.Clamp(0)) }

// getMagnitudes returns the most that powers permits in each direction.
func getMagnitudes(powers lease.PowerRange) allowance.Powers {
	return allowance.ConvertRange(powers.Extend(0))
}

// describeLimitedSite sets the tiers of demand. It takes the steps of describeSite from the range that the site would
// report without an allowance. What each step forces or prefers has the rank of that step.
func (l *leader) describeLimitedSite(view *View, index units.SiteIndex, demand *allowance.Demand) {
	row, status, tiers := &l.State.Ledger.Rows[index], &view.Records[index].Status, &demand.Tiers
	if row.Service == escrow.OutOfService || row.IsBlocked {
		return
	}
	if isHeldAtZero(status) {
		if awaitsTimerTest(status) {
			tiers[allowance.TierTest][allowance.Charge] = view.getTestAllowance(index)
		}
		return
	}
	// A controller of aedc7887 states no interval. Only a SunSpec inverter has an ID.
	demand.IsSlow = status.PowerUpdateSeconds != 0 || status.InverterID != 0
	usable := view.estimateUsableRange(index)
	if bound := l.updateChargeBound(view, index, -usable.Min); bound > 0 {
		usable.Min = max(usable.Min, -bound)
	}
	highest := allowance.ConvertRange(usable)
	tiers[allowance.TierUsable] = highest
	tiers[allowance.TierFloor][allowance.Charge] = min(view.estimateRechargePower(index), highest[allowance.Charge])
	connection := view.getConnectionRange(index)
	tiers[allowance.TierConnection] = getForcedPower(connection).Min(highest)

	site, now := describeResponsiveSite(view, index, usable), view.getCalendarTime()
	site.Region = l.State.GetSiteScope(index)
	var offer dispatch.Offer
	if int(index) < len(l.sitePlans.steps) && l.sitePlans.steps[index] != (Step{}) {
		plan := &l.sitePlans.steps[index].Plan
		site.Preferred, site.Offer = plan.Setpoint, &offer
		if plan.Demand.IsSet {
			site.Available.Min = site.Available.Clamp(status.Load - plan.Demand.Power)
			offer.PeakHeadroom = site.Available.Min - usable.Min
		}
	}
	tiers[allowance.TierDemandLimit] = getForcedPower(site.Available)
	planned := site.Preferred
	if !dispatch.HasTarget(l.dispatch.intervals[0].Targets, site.Region) {
		tiers[allowance.TierPlan] = convertPower(site.Available.Clamp(planned))
	}

	site.Preferred = 0
	l.preferRaiseCharging(index, &site)
	l.preferCharging(view, index, l.dispatch.policy.chargesUnderFleetOrder, &site)
	tiers[allowance.TierCommitment][allowance.Charge] = max(-site.Available.Max, 0)
	tiers[allowance.TierReserve][allowance.Charge] = max(-site.Available.Clamp(site.Preferred), 0)

	if reserved, exists := l.dispatch.allowances.find(index, 0); exists && l.sales.reservation != nil {
		l.exceedDemandLimitForSales(index, &site)
		l.applyAllowance(index, 0, &site)
		tier := allowance.TierReserve
		if l.sales.reservation.HasPromises {
			tier = allowance.TierPromise
		}
		tiers[tier] = tiers[tier].Max(getForcedPower(reserved.Power).Min(getMagnitudes(site.Available)))
		tiers[allowance.TierPlan] = tiers[allowance.TierPlan].Min(convertPower(reserved.Power.Clamp(planned)))
	}
	demand.Unsold, demand.HasBand = l.limits.bands.find(index, view.Now)
	tiers[allowance.TierAvailable] = getMagnitudes(site.Available)
	tiers[allowance.TierSustained] = getMagnitudes(site.Available.ClampRange(site.Sustained))
	// A setpoint that dispatch has yet to lower to the allowance would take that back.
	running := view.RestrictToAllowance(index, site.Available).Clamp(l.State.Sites[index].GetSetpoint(now))
	tiers[allowance.TierRunning] = convertPower(running)
}

// updateChargeBound returns the most charge allowance that a site can use, if its statuses have shown that to be less than
// expected, as for an inverter's setting. It is otherwise 0. The result has a margin, within which a status shows the
// end of that bound.
func (l *leader) updateChargeBound(view *View, index units.SiteIndex, expected units.Watts) units.Watts {
	bound, site, status := &l.limits.chargeBounds[index], &l.State.Sites[index], &view.Records[index].Status
	if status.Version.Before(site.Version) || status.Mode != wire.ModeLeased {
		return *bound
	}
	if plan := l.State.GetPlan(index); plan.Demand.IsSet {
		expected = min(expected, plan.Demand.Power-status.Load)
	}
	allowed := l.State.Limits.FindRow(index).Current.GetUsable(view.getCalendarTime())[allowance.Charge]
	reported, margin := max(-status.Available.Min, 0), site.RatedPower/chargeBoundMarginDivisor+1
	switch {
	case reported < allowed && expected-reported > site.RatedPower/chargeDoubtDivisor:
		*bound = reported + margin
	case reported < allowed, reported > *bound-margin:
		*bound = 0
	}
	return *bound
}

// awaitsTimerTest reports whether only the test of its inverter's timer keeps a site from running.
func awaitsTimerTest(status *wire.Status) bool {
	return status.Faults&wire.FaultsWithoutPower == wire.FaultTimerUntested && status.Flags&wire.FlagIslanded == 0
}

// IsTestLimited reports whether a site in service cannot run, because its allowance is too low for the test of its timer.
func (v *View) IsTestLimited(index units.SiteIndex) bool {
	row := v.State.Limits.FindRow(index)
	return row != nil && awaitsTimerTest(&v.Records[index].Status) &&
		v.State.Sites[index].GetStopKind() == lease.StopNone &&
		row.Current.GetUsable(v.getCalendarTime())[allowance.Charge] < v.getTestAllowance(index)
}

// addTestBlock adds a change of allowance.Row.IsTestBlocked for the site at position to command. A test that only waits
// for its turn is not blocked.
func (l *leader) addTestBlock(position int, demand *allowance.Demand, command *fleet.Command) {
	book := &l.State.Limits
	row, needed := &book.Rows[position], demand.Tiers[allowance.TierTest][allowance.Charge]
	isBlocked := slices.ContainsFunc(book.ListLimits(position), func(limit int) bool {
		return book.Limits[limit].GetPower(command.Time)[allowance.Charge] < needed
	})
	switch {
	case demand.State != allowance.Movable || isBlocked == row.IsTestBlocked || !l.State.SavesBlockedTests():
	case isBlocked:
		command.Allowances.TestBlocks.Add(row.Site, 1)
	default:
		command.Allowances.TestBlocks.Add(row.Site, 0)
	}
}

// getTestAllowance returns the charge allowance with which a site tests its inverter's timer.
func (v *View) getTestAllowance(index units.SiteIndex) units.Watts {
	needed := max(v.State.Sites[index].RatedPower, v.Records[index].Status.RatedPower) / lease.TimerTestDivisor
	return min(needed, v.State.Sites[index].RatedPower)
}

// estimateUsableRange returns the power that a site could deliver without its allowance and its demand limit.
func (v *View) estimateUsableRange(index units.SiteIndex) lease.PowerRange {
	usable, charge, power := v.getMeteredRange(index), v.estimateCharge(index), v.Records[index].Status.Power
	free, room := charge-v.predictRestLevel(index), v.GetCapacity(index)-charge
	// As at the site, a running power may continue up to its level.
	usable.Max = min(usable.Max, max(free.Over(commandHorizon), power, 0))
	usable.Min = max(usable.Min, min(-room.Over(commandHorizon), power, 0))
	return usable
}

// getConnectionRange returns the power that keeps a site within its import limit and its export limit.
func (v *View) getConnectionRange(index units.SiteIndex) lease.PowerRange {
	load, power := v.Records[index].Status.Load, allowance.UnlimitedPowers.GetRange()
	importLimit, exportLimit := v.getConnectionLimits(index)
	if importLimit.IsSet {
		power.Min = load - importLimit.Power
	}
	if exportLimit.IsSet {
		power.Max = max(load+exportLimit.Power, power.Min)
	}
	return power
}

// estimateRechargePower returns the magnitude of the recharge that a site would run without an allowance. After an
// island it sets no demand peak (S4).
func (v *View) estimateRechargePower(index units.SiteIndex) units.Watts {
	status, rated, limit := &v.Records[index].Status, v.getRatedPower(index), v.State.GetPlan(index).Demand
	// A site rests two guard bands above its floors, and recharges at full power from one guard band above them.
	restLevel := v.predictRestLevel(index)
	floor := max(
		restLevel-v.getGuardMargin(index),
		min((v.State.GetFloors(index).Total()+status.RestLevel)/2, restLevel),
	)
	switch charge := v.estimateCharge(index); {
	case charge >= floor+status.MeasurementError, charge >= floor && status.Available.Max >= 0:
		return 0
	case charge >= floor: // It starts only a slow recharge, but continues a fast one.
		return max(rated/lease.MaintenanceDivisor, -status.Power)
	case status.Flags&wire.FlagRefilling == 0:
		return rated
	case limit.IsSet:
		return max(limit.Power-status.Load, 0)
	default:
		return rated / lease.RefillDivisor
	}
}
