package presenter

import (
	"slices"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// scopeSummary aggregates the sites of one scope.
type scopeSummary struct {
	client.Totals
	// unconfirmedPower is the power of the sites without a valid measurement, and unconfirmedRange what it may really be.
	unconfirmedPower units.Watts
	unconfirmedRange lease.PowerRange
	// lostRange sums round.UnconfirmedPower.LostRange.
	lostRange lease.PowerRange
	// measuredCount counts the other sites, whose power is a valid measurement.
	measuredCount int
	// releasableReserve is the part of the confirmed reserve that lies above the sites' own floors.
	releasableReserve units.WattHours
	// The remaining fields cover reachable sites only.
	oldestAge           time.Duration
	dispatchedPower     units.Watts
	available           lease.PowerRange
	unacknowledgedCount int
	countByLimit        [len(limitNames)]int
}

// fleetSummary is the result of one pass over all sites.
type fleetSummary struct {
	fleet scopeSummary
	// zones has the groups with an active claim. scopes is indexed like them, and each element includes the zones inside.
	zones  scopetree.Partition
	scopes []scopeSummary
	// ownPowers is the result of position.ComputeSettledPowers for the dispatched power.
	ownPowers position.Powers
	// claims are those that apply now, and targets follow from them.
	claims  []position.Claim
	targets []dispatch.Target
	// restrictedClaims is claims after fleet.State.RestrictOffsets.
	restrictedClaims []position.Claim
	// scheduleScopes holds the scope of each open schedule, and the fleet's if a call is announced.
	scheduleScopes []int
	// missingReserve is the share capacity that the installed batteries lack.
	missingReserve units.WattHours
	// chargesForReserve is set while the commitment or its refill takes the charge that orders would discharge.
	chargesForReserve bool
	names             fleet.ScopeNames
	// tradableFraction is the part of the free charge that the calls leave.
	tradableFraction float64
}

// summarizeFleet returns a summary that other readers of view may share.
func summarizeFleet(view *round.View) *fleetSummary { return round.Memoize(view, computeSummary) }

func computeSummary(view *round.View) *fleetSummary {
	summary := &fleetSummary{names: view.State.GetScopeNames()}
	now := fleet.UnixMilli(view.Time.UnixMilli())
	summary.claims = view.State.ListActiveClaims(now)
	summary.scheduleScopes = ConvertAll(view.State.Schedules.Open, func(open fleet.Schedule) int { return open.Scope })
	if view.State.Calls.HasScheduled() {
		summary.scheduleScopes = append(summary.scheduleScopes, dispatch.FleetRegion)
	}
	summary.targets = position.ComputeTargets(summary.claims)
	summary.restrictedClaims = slices.Clone(summary.claims)
	view.State.RestrictOffsets(summary.restrictedClaims, now)
	summary.zones = scopetree.Partition{RegionCount: len(view.State.Regions)}.
		Add(position.Position{Claims: summary.claims}.ListScopes()...)
	summary.scopes = make([]scopeSummary, summary.zones.Len())
	summary.chargesForReserve = view.State.GetCalledEnergy() > 0 || view.GetUncoveredCommitment() > 0
	summary.addSites(view)
	for index := range summary.zones.RegionCount {
		summary.fleet.addRegion(&summary.scopes[index])
	}
	free := summary.fleet.Tradable
	summary.fleet.Tradable = max(free-view.State.GetEnergyReservedForCalls(now), 0)
	summary.tradableFraction = float64(summary.fleet.Tradable) / float64(max(free, 1))
	summary.fleet.setCoverage(view.Time)
	for index := range summary.zones.RegionCount {
		summary.finishScope(view, &summary.scopes[index])
	}
	for index, scope := range summary.zones.Groups {
		summary.scopes[summary.zones.RegionCount+index] = summary.summarizeGroup(view, scope)
	}
	powers := scopetree.NewAmounts[units.Watts](summary.zones)
	for zone := range summary.scopes {
		power, scope := summary.scopes[zone].getCountedPower(), summary.zones.GetScope(zone)
		if powers.ByZone[zone] += power; scopetree.IsGroup(scope) {
			powers.ByZone[summary.zones.FindZone(scopetree.GetParent(scope))] -= power
		}
	}
	summary.ownPowers = position.ComputeSettledPowers(summary.claims, powers)
	return summary
}

// addSites sums the regions and missingReserve.
func (f *fleetSummary) addSites(view *round.View) {
	for _, part := range round.MapSites(view, func(first, end units.SiteIndex) *fleetSummary {
		part := &fleetSummary{scopes: make([]scopeSummary, f.zones.RegionCount)}
		for index := first; index < end; index++ {
			if row := &view.State.Ledger.Rows[index]; row.State != escrow.Retired {
				part.missingReserve += view.GetMissingReserve(index, view.State.Ledger.Policy.Accounting)
				part.scopes[row.Region].addSite(view, index)
				part.scopes[row.Region].addLiveDetails(view, index)
			}
		}
		return part
	}) {
		f.missingReserve += part.missingReserve
		for region := range part.scopes {
			f.scopes[region].addRegion(&part.scopes[region])
		}
	}
}

// getCountedPower includes a net recharge that floors force. Against a discharge target that has no setpoint.
func (s *scopeSummary) getCountedPower() units.Watts {
	if s.available.Max < 0 {
		return min(s.dispatchedPower, s.available.Max) + s.unconfirmedPower
	}
	return s.dispatchedPower + s.unconfirmedPower
}

// finishScope follows the last addSite of a region or a group.
func (f *fleetSummary) finishScope(view *round.View, sum *scopeSummary) {
	sum.Tradable = units.WattHours(float64(sum.Tradable) * f.tradableFraction)
	sum.setCoverage(view.Time)
}

// summarizeGroup visits only the sites of the group.
func (f *fleetSummary) summarizeGroup(view *round.View, scope int) (sum scopeSummary) {
	for site := range view.State.ListScopeSites(scope) {
		if view.State.Ledger.Rows[site].State != escrow.Retired {
			sum.addSite(view, site)
			sum.addLiveDetails(view, site)
		}
	}
	f.finishScope(view, &sum)
	return sum
}

// getScope returns the summary of the fleet, a region, or a group with an active claim.
func (f *fleetSummary) getScope(scope int) *scopeSummary {
	if scope == dispatch.FleetRegion {
		return &f.fleet
	}
	return &f.scopes[f.zones.FindZone(scope)]
}

// summarizeScope is getScope for any scope.
func (f *fleetSummary) summarizeScope(view *round.View, scope int) *scopeSummary {
	if f.zones.Has(scope) {
		return f.getScope(scope)
	}
	return new(f.summarizeGroup(view, scope))
}

// sumTargets returns the power that the fleet's targets add up to, or nil without any.
func (f *fleetSummary) sumTargets() *units.Watts {
	if len(f.targets) == 0 {
		return nil
	}
	if target := dispatch.FindTarget(f.targets, dispatch.FleetRegion); target != nil {
		return &target.Power
	}
	return new(dispatch.SumPower(dispatch.ListChildren(f.targets, dispatch.FleetRegion)))
}

// getOwnSummary returns the summary of scope without the power that it delivers for the claims around it.
func (f *fleetSummary) getOwnSummary(scope int) *scopeSummary {
	if scope == dispatch.FleetRegion {
		return &f.fleet
	}
	own := *f.getScope(scope)
	own.subtractPower(own.getCountedPower() - f.ownPowers.Sum(scope))
	return &own
}

// subtractPower removes the power that serves another claim.
func (s *scopeSummary) subtractPower(power units.Watts) {
	s.Power, s.dispatchedPower, s.available.Max = s.Power-power, s.dispatchedPower-power, s.available.Max-power
}

func (s *scopeSummary) addSite(view *round.View, index units.SiteIndex) {
	site, row, record := &view.State.Sites[index], &view.State.Ledger.Rows[index], &view.Records[index]
	status, hasLease := &record.Status, record.HasLease(view.Now)
	s.SiteCount++
	s.Capacity += view.GetCapacity(index)
	s.RatedPower += site.RatedPower
	s.GrantedReserve += row.Delivery.ComputeReserve(row.Granted)
	s.EnforcedReserve += row.GetReserve()
	s.Undeliverable += row.GetUndeliverable()
	if row.Counted {
		s.ConfirmedReserve += row.GetReserve()
		s.releasableReserve += view.GetCallableReserve(index)
		s.LeasedReserve += view.GetLeasedShare(index)
	}
	if hasLease {
		s.LeasedCount++
	}
	if row.State == escrow.Expired {
		s.ExpiredCount++
	}
	if row.HasPendingBase() {
		s.PendingCount++
	}
	unconfirmed, isUnconfirmed := view.FindUnconfirmedPower(index)
	s.unconfirmedPower += unconfirmed.Expected
	s.unconfirmedRange.Min += unconfirmed.Range.Min
	s.unconfirmedRange.Max += unconfirmed.Range.Max
	s.lostRange = s.lostRange.Add(unconfirmed.LostRange)
	if !record.IsReachable(view.Now) {
		return
	}
	s.ReachableCount++
	s.oldestAge = max(s.oldestAge, view.Now.Sub(record.SampledAt))
	if status.Flags&wire.FlagChargeInvalid == 0 {
		s.Charge += status.Charge
		if view.CanDischarge(index) && row.Service != escrow.OutOfService && !row.IsBlocked {
			s.Tradable += max(status.Charge-view.State.GetFloors(index).Total()-view.GetErrorMargin(index), 0)
		}
	}
	if isUnconfirmed {
		return
	}
	s.measuredCount++
	s.Power += status.Power
	s.dispatchedPower += view.GetSetpoint(index)
	s.available.Min += status.Available.Min
	s.available.Max += status.Available.Max
	if status.Setpoint != view.GetSetpoint(index) {
		s.unacknowledgedCount++
	}
	s.countByLimit[getLimitIndex(status.Limit)]++
}

func (s *scopeSummary) setCoverage(now time.Time) {
	s.Coverage = client.Coverage{ReportingCount: s.measuredCount, SiteCount: s.SiteCount}
	if s.ReachableCount > 0 {
		s.LastContact = nil
		s.Coverage.OldestTimestamp, s.Coverage.StalenessMS = describeAge(now, s.oldestAge)
	}
}

// compareWithTarget returns the least difference from target that the range of the scope's silent sites allows.
func (s *scopeSummary) compareWithTarget(target units.Watts) (difference units.Watts, isMissed bool) {
	difference = (target - s.Power - s.unconfirmedRange.Clamp(target-s.Power)).Abs()
	return difference, difference > s.getTolerance(target)
}

// addLiveDetails adds what only the fleet status shows: what a site can still do, and what the sums leave out, so that
// an unknown sum is not taken for zero.
func (s *scopeSummary) addLiveDetails(view *round.View, site units.SiteIndex) {
	switch record := &view.Records[site]; {
	case view.State.Ledger.Rows[site].Service == escrow.OutOfService || !record.IsKnown():
	case record.IsReachable(view.Now):
		addOffer(&s.Totals, view, site)
	case s.ReachableCount == 0:
		addLastContact(&s.Totals, view, record)
	}
}

// addRegion adds the sums of addSite and addLiveDetails.
func (s *scopeSummary) addRegion(region *scopeSummary) {
	s.SiteCount += region.SiteCount
	s.ReachableCount += region.ReachableCount
	s.LeasedCount += region.LeasedCount
	s.ExpiredCount += region.ExpiredCount
	s.PendingCount += region.PendingCount
	s.UnknownChargeCount += region.UnknownChargeCount
	s.Capacity += region.Capacity
	s.FreeCapacity += region.FreeCapacity
	s.Charge += region.Charge
	s.Tradable += region.Tradable
	s.GrantedReserve += region.GrantedReserve
	s.EnforcedReserve += region.EnforcedReserve
	s.ConfirmedReserve += region.ConfirmedReserve
	s.LeasedReserve += region.LeasedReserve
	s.Undeliverable += region.Undeliverable
	s.releasableReserve += region.releasableReserve
	s.RatedPower += region.RatedPower
	s.Power += region.Power
	s.MinPower += region.MinPower
	s.MaxPower += region.MaxPower
	s.dispatchedPower += region.dispatchedPower
	s.unconfirmedPower += region.unconfirmedPower
	s.unconfirmedRange.Min += region.unconfirmedRange.Min
	s.unconfirmedRange.Max += region.unconfirmedRange.Max
	s.lostRange = s.lostRange.Add(region.lostRange)
	s.available.Min += region.available.Min
	s.available.Max += region.available.Max
	s.measuredCount += region.measuredCount
	s.unacknowledgedCount += region.unacknowledgedCount
	for limit, count := range region.countByLimit {
		s.countByLimit[limit] += count
	}
	s.oldestAge = max(s.oldestAge, region.oldestAge)
	if last := region.LastContact; last != nil &&
		(s.LastContact == nil || last.StalenessMS < s.LastContact.StalenessMS) {
		s.LastContact = last
	}
}

func addOffer(totals *client.Totals, view *round.View, site units.SiteIndex) {
	status := &view.Records[site].Status
	totals.MinPower += view.GetLowestPower(site)
	totals.MaxPower += status.Available.Max
	if status.Flags&wire.FlagChargeInvalid != 0 {
		totals.UnknownChargeCount++
	} else {
		totals.FreeCapacity += max(view.GetCapacity(site)-status.Charge, 0)
	}
}

func addLastContact(totals *client.Totals, view *round.View, record *contact.StatusRecord) {
	timestamp, stalenessMS := describeAge(view.Time, view.Now.Sub(record.ContactAt))
	if totals.LastContact == nil || stalenessMS < totals.LastContact.StalenessMS {
		totals.LastContact = &client.Contact{Timestamp: timestamp, StalenessMS: stalenessMS}
	}
}

// GetFleetCoverage returns the coverage of the fleet's totals.
func GetFleetCoverage(view *round.View) client.Coverage { return summarizeFleet(view).fleet.Coverage }

// ReadCoverage returns the coverage of scope. It calls readView for a page of sites at a time.
func ReadCoverage(readView func(read func(*round.View)), scope int) client.Coverage {
	var summary scopeSummary
	round.VisitSites(readView, func(view *round.View, site units.SiteIndex) {
		row := &view.State.Ledger.Rows[site]
		if row.State != escrow.Retired && scopetree.Contains(scope, view.State.GetSiteScope(site)) {
			summary.addSite(view, site)
		}
	})
	readView(func(view *round.View) { summary.setCoverage(view.Time) })
	return summary.Coverage
}

// CompareWithTarget returns the least difference from target that the ranges of its scope's silent sites allow, and
// whether that exceeds the tolerance of an order.
func CompareWithTarget(view *round.View, target dispatch.Target) (difference units.Watts, isMissed bool) {
	return summarizeFleet(view).getOwnSummary(target.Region).compareWithTarget(target.Power)
}
