package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// minOutageDuration is the time without any renewal that counts as an outage of the center or of all sites.
	// After a shorter one, sites have half a lease left in which to return.
	minOutageDuration = lease.Duration / 2
)

// outageClock notes the outages in which no site was renewed. The start of a replica ends one.
type outageClock struct{ renewedAt, endedAt units.Instant }

func (c *outageClock) recordRenewal(now units.Instant) {
	if c.isInOutage(now) {
		c.endedAt = now
	}
	c.renewedAt = now
}

func (c *outageClock) isInOutage(now units.Instant) bool {
	return c.renewedAt == 0 || now.Sub(c.renewedAt) > minOutageDuration
}

// awaitsSites reports whether expired sites still have time, one lease period, to return from an outage (D1).
func (c *outageClock) awaitsSites(now units.Instant) bool {
	return c.isInOutage(now) || now.Sub(c.endedAt) < lease.Duration
}

// describeShares returns the allocator's input, in the buffer of the last call but one. Dispatch reads the other.
func (l *leader) describeShares(view *View, isSplit bool) []allocator.Site {
	sites, awaitsSites := slices.Grow(l.tasks.shareBuffer[:0], len(view.Records))[:len(view.Records)],
		l.outages.awaitsSites(view.Now)
	yield, rampTime := view.getRaiseYield(), view.getRampTime()
	describeSite := func(index units.SiteIndex) allocator.Site {
		site := view.describeShare(index, yield, rampTime)
		site.Cost = l.getReserveCost(int(index), site.Weight)
		if isSplit {
			// The excess cannot be lowered (E5), so it needs no replacement yet.
			site.Limit = max(site.Limit, site.Confirmed)
		} else if site.State == allocator.Active {
			site.Displaced = min(view.computeDisplacedShare(index), site.Confirmed)
		}
		if site.State == allocator.Excluded && awaitsSites {
			// The site still enforces its share, so the first sites to return need not replace it.
			site.State, site.Granted, site.Confirmed = allocator.Frozen, view.getAwaitedShare(index, &site), 0
		}
		return site
	}
	runViewParts(len(sites), func(first, end int) {
		for index := first; index < end; index++ {
			sites[index] = describeSite(units.SiteIndex(index))
		}
	})
	l.allocation.sites, l.tasks.shareBuffer = sites, l.allocation.sites
	l.addClaims(view, sites, isSplit)
	return sites
}

// getAwaitedShare returns the share that an uncounted site is taken to enforce until it returns. A recovery discards
// every confirmation and acknowledgement, so only the grant shows that share.
func (v *View) getAwaitedShare(index units.SiteIndex, site *allocator.Site) units.WattHours {
	row := &v.State.Ledger.Rows[index]
	isRecovered := v.State.Version.Epoch > lease.FirstEpoch && row.Acknowledged == escrow.Acknowledgement{}
	if isRecovered && row.State != escrow.Retired && !row.IsBlocked {
		return min(site.Granted, site.Limit)
	}
	return site.Confirmed
}

// getRequirement returns the policy's bounds for the allocator, without IsSplit.
func (v *View) getRequirement() allocator.Requirement {
	ledger := &v.State.Ledger
	requirement := allocator.Requirement{
		RegionCount: len(v.State.Regions), Commitment: ledger.Policy.GetCommitment(),
		ActiveCommitment: ledger.ActiveCommitment,
	}
	requirement.Total, requirement.OutsideRegion = ledger.Policy.GetRequirement()
	return requirement
}

// computeDisplacedShare returns the part of a site's confirmed share, after losses, that its present charge cannot hold
// beside a pending base. Moving it spares the site from charging against an order (D1).
func (v *View) computeDisplacedShare(site units.SiteIndex) units.WattHours {
	row, status := &v.State.Ledger.Rows[site], &v.Records[site].Status
	offset := v.State.Ledger.Policy.Accounting.GetShareOffset(row.GetBase())
	if !row.HasPendingBase() || row.Deferral.IsActive || offset == 0 || !v.canHoldShare(site) ||
		status.Flags&wire.FlagChargeInvalid != 0 {
		return 0
	}
	missing := offset + row.Confirmed + 2*row.Capacity/restMarginDivisor + v.GetErrorMargin(site) - status.Charge
	return row.Delivery.SubtractLoss(min(max(missing, 0), row.GetBase()-row.ActiveBase))
}

// raiseYield says what shares leave to a near temporary raise before the floor gets there.
type raiseYield uint8

const (
	yieldNothing raiseYield = iota
	// yieldClaimedCapacity leaves room for what the raise claims by now, and yieldCapacity for its target. Both let the
	// commitment take any charge above the present floor.
	yieldClaimedCapacity
	yieldCapacity
	yieldCapacityAndCharge
)

// getRaiseYield returns yieldNothing unless the commitment fits beside the targets of the temporary raises. A later
// change can take that capacity. The ledger then refuses the last steps of a raise, so shares must not leave room for
// them. A deficit or a pending floor needs the charge at once, whereas the raise has the time to charge again (D1).
// A deficit also takes the unclaimed capacity if the charge that fits beside the targets is too little, but can be
// completed before the raises are due. No share leaves without its replacement (E3), so a raise would otherwise be late.
func (v *View) getRaiseYield() raiseYield {
	ledger := &v.State.Ledger
	if len(v.State.Raises.Open) == 0 || v.State.ComputeRaisedShareCapacity() < ledger.Policy.Commitment {
		return yieldNothing
	}
	deficit := v.getUrgentCommitment()
	if ledger.Confirmed >= deficit {
		if v.hasFloorBlockedByShare() {
			return yieldCapacity
		}
		return yieldCapacityAndCharge
	}
	rampTime, chargingTime := v.getRampTime(), v.getTimeUntilNextRaise()
	var chargeable units.WattHours
	for index := range units.SiteIndex(len(v.Records)) {
		site := v.describeShare(index, yieldCapacity, rampTime)
		deficit -= site.GetCoverage()
		if site.State == allocator.Active && v.canHoldShare(index) {
			chargeable += max(min(v.predictChargedShare(index, chargingTime), site.Limit)-site.GetCoverage(), 0)
		}
	}
	if 0 < deficit && deficit <= chargeable {
		return yieldClaimedCapacity
	}
	return yieldCapacity
}

// getTimeUntilNextRaise returns the time until the next temporary raise forces its floors.
func (v *View) getTimeUntilNextRaise() time.Duration {
	remaining := fleet.ScheduleHorizon
	for _, raise := range v.State.Raises.Open {
		if until := raise.ReadyBy.Time().Sub(v.Time); !raise.HasEnded && until > 0 {
			remaining = min(remaining, max(until-fleet.ForcedChargeMargin, 0))
		}
	}
	return remaining
}

// predictChargedShare returns the share, after losses, that a site's charge holds beside the target of its raises once
// it has charged at full power for duration.
func (v *View) predictChargedShare(index units.SiteIndex, duration time.Duration) units.WattHours {
	row, delivery := &v.State.Ledger.Rows[index], v.State.GetDelivery(index)
	offset := v.State.Ledger.Policy.Accounting.GetShareOffset(max(row.GetBase(), v.State.Sites[index].RaiseTarget))
	charge := v.Records[index].Status.Charge + delivery.SubtractLoss(v.getMaxChargePower(index).For(duration))
	return delivery.SubtractLoss(max(charge-offset-v.GetErrorMargin(index), 0))
}

// describeShare returns a site for the allocator, which works in energy that reaches the grid (E8).
// rampTime is the result of getRampTime.
func (v *View) describeShare(index units.SiteIndex, yield raiseYield, rampTime time.Duration) allocator.Site {
	row, saved, record := v.State.Ledger.Rows[index], &v.State.Sites[index], &v.Records[index]
	row.Capacity = v.GetCapacity(index)
	canIncrease := (!row.HasPendingBase() || row.Deferral.IsActive) && v.canHoldShare(index) &&
		!v.mayKeepUnreportedFloors(index)
	exceedsCapacity := row.FloorsExceedCapacity(v.State.Ledger.Policy.Accounting)
	unraisedRow := row
	if yield != yieldNothing && saved.RaiseTarget > row.ClientReserve && v.hasNearRaise(index) {
		target := saved.RaiseTarget
		if yield == yieldClaimedCapacity {
			target = v.getDueReserve(index)
		}
		row.ClientReserve = max(row.ClientReserve, min(target, v.getMaxBase(index)))
	}
	accounting, delivery := v.State.Ledger.Policy.Accounting, v.getInstalledDelivery(index)
	computeShares := func(row *escrow.Row) (present, confirmable units.WattHours) {
		if row.Deferral.IsActive {
			return v.computeDeferredShares(index, *row, rampTime)
		}
		return v.computePresentShares(index, row, accounting, rampTime)
	}
	present, confirmable := computeShares(&row)
	if yield != yieldCapacityAndCharge && row.ClientReserve > unraisedRow.ClientReserve {
		_, unraised := computeShares(&unraisedRow)
		confirmable = max(confirmable, min(unraised, v.getShareLimit(index, &row, accounting)))
	}
	site := allocator.Site{
		Region: row.Region, State: allocator.Active, Weight: saved.Weight,
		CanIncrease: canIncrease, FloorsExceedCapacity: exceedsCapacity,
		Granted:   delivery.SubtractLoss(row.Granted), // A grant above Limit is visible, so that it is withdrawn.
		Confirmed: delivery.ComputeReserve(row.Confirmed),
		Limit:     delivery.ComputeReserve(v.getShareLimit(index, &row, accounting)),
		Present:   delivery.SubtractLoss(present),
		Buffer:    delivery.SubtractLoss(confirmable) - delivery.SubtractLoss(present),
		Overlap:   delivery.SubtractLoss(accounting.GetOverlap(row.GetBase())),
		Goal:      delivery.SubtractLoss(saved.Goal),
	}
	if row.IsLimited {
		site.Granted = v.getAllocatedShare(index)
		site.Confirmed, site.Limit = row.LimitReserve(site.Confirmed), row.LimitReserve(site.Limit)
		site.Goal, site.Present = row.LimitReserve(site.Goal), row.LimitReserve(site.Present)
		site.Buffer = row.LimitReserve(site.Present+site.Buffer) - site.Present
	}
	if row.Service == escrow.OutOfService && !record.IsReachable(v.Now) {
		row.Counted = false // It will not confirm the share that it has kept.
	}
	if !row.Counted || row.IsBlocked {
		site.State = allocator.Excluded
	} else if !record.IsReachable(v.Now) {
		site.State, site.Granted = allocator.Frozen, row.LimitReserve(delivery.ComputeReserve(row.Granted))
		if v.State.Ledger.GetPossibleDeficit() > 0 { // A raise that may never arrive covers no deficit (E1).
			site.Granted = site.Confirmed
		}
	}
	return site
}

// getRampTime returns the time of its power that a discharging site keeps above a raised share. Nothing is ramped down
// during a standby call, so a site then keeps only what it may have discharged since its status. Trades
// that all end sooner need no more than their remaining time, and an urgent refill ends every discharge one
// overrideRampTime before it needs full power.
func (v *View) getRampTime() time.Duration {
	if v.State.Calls.GetActive() != nil {
		return lease.ReportInterval
	}
	claims, remaining := v.State.GetPosition(fleet.UnixMilli(v.Time.UnixMilli())), time.Duration(0)
	maxTime := overrideRampTime
	if _, fullPowerAt := v.State.GetUrgentRefill(claims.Time); fullPowerAt != 0 { // See planCharging.
		maxTime = min(max((fullPowerAt-claims.Time).GetOffset()-overrideRampTime, lease.ReportInterval), maxTime)
	}
	for _, claim := range claims.Claims {
		if claim.Kind == position.KindSignal || claim.Kind == position.KindAward { // Its next value is unknown.
			return maxTime
		}
		if claim.Kind.HasPower() && claim.Start < claims.Time.Add(overrideRampTime) {
			remaining = max(remaining, (claim.End - claims.Time).GetOffset())
		}
	}
	return min(cmp.Or(remaining, maxTime), maxTime)
}

// computePresentShares returns the stored energy that a site can hold as a share without charging: present leaves
// the buffer that floors never occupy in a full battery, and confirmable only what the site needs to come to rest.
func (v *View) computePresentShares(
	index units.SiteIndex, row *escrow.Row, accounting lease.Accounting, rampTime time.Duration,
) (present, confirmable units.WattHours) {
	status, statusAge := &v.Records[index].Status, v.Now.Sub(v.Records[index].SampledAt)
	limit, buffer := v.getShareLimit(index, row, accounting), row.Capacity-escrow.GetUsableCapacity(row.Capacity)
	if status.Flags&wire.FlagChargeInvalid != 0 { // The reported charge is the last one that the site trusted.
		return min(row.Granted, limit), min(row.Granted, limit)
	}
	present = limit
	// The discharge goes on from the status until the envelope arrives.
	discharged := max(status.Power, 0).For(min(statusAge, lease.Duration) + lease.ReportInterval)
	missing := row.Capacity - status.Charge + discharged
	if missing > buffer/2 { // A battery stops charging just short of full.
		present = max(limit-missing, min(row.Confirmed, limit))
	}
	restMargin := status.RestLevel - status.Held
	if status.Power >= 0 { // A site that charges anyway may recharge to its floor.
		restMargin = max(restMargin, row.Capacity/restMarginDivisor+v.GetErrorMargin(index))
	}
	rampEnergy := max(max(status.Power, 0).For(rampTime), discharged)
	offset := max(accounting.GetShareOffset(row.GetBase()), status.KeptShareOffset)
	confirmable = status.Charge - offset - restMargin - rampEnergy
	return present, max(present, confirmable)
}

// convertToShare returns the stored energy for a result of the allocator.
func (v *View) convertToShare(index units.SiteIndex, delivered units.WattHours) units.WattHours {
	delivery, granted := v.State.GetDelivery(index), v.State.Ledger.Rows[index].Granted
	if delivered == v.getAllocatedShare(index) {
		return granted
	}
	return delivery.AddLoss(delivered)
}

// getAllocatedShare returns a site's granted share after losses. It hides the part that a limit keeps from the grid, so
// that the allocator replaces that part without releasing it (G3), unless a drain or a floor needs its capacity.
func (v *View) getAllocatedShare(index units.SiteIndex) units.WattHours {
	row := &v.State.Ledger.Rows[index]
	granted := v.State.GetDelivery(index).SubtractLoss(row.Granted)
	if !row.IsLimited || row.Granted > row.GetShareLimit(v.State.Ledger.Policy.Accounting) {
		return granted
	}
	return row.LimitReserve(granted)
}
