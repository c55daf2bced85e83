package round

import (
	"maps"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// supplyPageSize bounds the sites that VisitSites reads while it holds the replica's lock.
	supplyPageSize = 1024
	// supplyAgePerSite gives the time for which readers share a supply, so that reading the fleet takes a bounded part
	// of a core: 40 ms for 4,000 sites, and 5 s for 500,000.
	supplyAgePerSite = 10 * time.Microsecond
)

// supplyReading is a supply with the time and the Engine.supplyRevision at which its reading began.
type supplyReading struct {
	supply   *capability.Supply
	readAt   units.Instant
	revision uint64
	// needsSilentShares is set if the commitment is not covered without the shares of silent sites.
	needsSilentShares bool
	// silentScopes is the capability.Fleet.SilentScopes of supply.
	silentScopes []int
}

// VisitSites calls visit for every site. read must call its argument with a view under the replica's lock. No call
// reads more than a page of sites, so no order waits for a pass over the fleet.
func VisitSites(read func(func(*View)), visit func(*View, units.SiteIndex)) {
	for next, isDone := 0, false; !isDone; {
		read(func(view *View) {
			for end := min(next+supplyPageSize, len(view.Records)); next < end; next++ {
				visit(view, units.SiteIndex(next))
			}
			isDone = next >= len(view.Records)
		})
	}
}

// ReadCapability returns the position, and the supply of the sites that can be dispatched. read is that of VisitSites.
// The shares of silent sites may expire at any time, so the supply lacks the charge that would replace them (D1).
func ReadCapability(read func(func(*View))) *capability.Fleet {
	inputs, _ := readCapability(read, false, nil)
	return inputs
}

// readCapability reuses the supply of the leader's newest escrow while that is recent. The ascending sites in
// unanswered count as silent.
func readCapability(
	read func(func(*View)),
	countsSilentShares bool,
	unanswered []units.SiteIndex,
) (*capability.Fleet, supplyReading) {
	var reading supplyReading
	var reserve capability.Reserve
	var siteCount int
	var yield raiseYield
	var surplus units.WattHours
	var zones scopetree.Partition
	read(func(view *View) {
		zones = view.State.GetTradedZones()
		siteCount, yield = len(view.Records), view.getRaiseYield()
		surplus = max(view.State.Ledger.GetDeliverable()-view.getUrgentCommitment(), 0)
		if l := view.leader; l != nil {
			reading = supplyReading{readAt: view.Now, revision: l.supplyRevision}
			maxAge := supplyAgePerSite * time.Duration(siteCount)
			if newest := l.sales.reading; newest.revision == l.supplyRevision && view.Now.Sub(newest.readAt) < maxAge &&
				!newest.needsSilentShares && len(unanswered) == 0 {
				reading = newest
			}
		}
		reserve.Pending = view.State.Ledger.Policy.Commitment
		reserve.Released = sumReleasedEnergy(view.State)
		if l := view.leader; l != nil && slices.Contains(l.allocation.charging.effects, allocator.ReducesDeficit) {
			reserve.MissingContingency = view.State.Ledger.GetRequirementShortfall()
		}
	})
	if reading.supply == nil {
		sites := make([]capability.Site, 0, siteCount)
		var silentReserve units.WattHours
		var ceilings ceilingBuilder
		silentScopes := map[int]bool{}
		VisitSites(read, func(view *View, index units.SiteIndex) {
			_, isUnanswered := slices.BinarySearch(unanswered, index)
			previousCount := len(sites)
			if !isUnanswered {
				sites = view.appendSupply(sites, index, yield)
			}
			if len(sites) == previousCount && view.mayReturnToSupply(index, isUnanswered) {
				silentScopes[view.State.GetNextScope(index)] = true
			}
			if len(view.State.Limits.Limits) > 0 {
				ceilings.addSite(view, index, isUnanswered, sites[previousCount:])
			}
			if row := &view.State.Ledger.Rows[index]; row.Counted && !isUnanswered &&
				view.staysInContact(index) {
				// A grant that its site has lost or cannot keep is placed anew, on sold charge too.
				site := view.describeShare(index, yieldNothing, lease.ReportInterval)
				reserve.Pending -= min(site.Granted, site.GetCoverage()) + site.GetRetainedShare()
				if view.State.Ledger.Policy.IsCalled && site.CanIncrease && site.State == allocator.Active {
					// The shares that a call defers will first fill the overlap, which takes no free charge.
					reserve.Pending -= max(min(site.Overlap, site.Present, site.Limit)-site.Granted, 0)
				}
			} else if row.Counted && !row.IsBlocked {
				silentReserve += row.LimitReserve(row.Delivery.ComputeReserve(row.Granted))
			}
		})
		ceilings.finishCeilings()
		reading.needsSilentShares = silentReserve > 0 && reserve.Pending > 0
		if countsSilentShares {
			reserve.Pending -= silentReserve
		} else if silentReserve > surplus { // Their expiry leaves a deficit, which takes what near raises do not claim.
			for index := range sites {
				sites[index].NearTarget, sites[index].NearCapacity = 0, 0
			}
		}
		reading.supply = capability.NewZonedSupply(sites, reserve, zones)
		reading.silentScopes = slices.Sorted(maps.Keys(silentScopes))
	}
	inputs := ReadPosition(read, reading.supply.Share())
	inputs.SilentScopes = reading.silentScopes
	return inputs, reading
}

// ReadPosition is ReadCapability with the supply of an earlier call, whose result is no longer in use.
func ReadPosition(read func(func(*View)), supply *capability.Supply) *capability.Fleet {
	inputs := &capability.Fleet{Supply: supply}
	read(func(view *View) { inputs.Position = view.State.GetPosition(fleet.UnixMilli(view.Time.UnixMilli())) })
	return inputs
}

// appendSupply appends a site if it can be dispatched now, or if it recharges although it is not in service.
func (v *View) appendSupply(sites []capability.Site, index units.SiteIndex, yield raiseYield) []capability.Site {
	row, record := &v.State.Ledger.Rows[index], &v.Records[index]
	status, accounting := &record.Status, v.State.Ledger.Policy.Accounting
	if row.State != escrow.Leased || row.IsBlocked || !status.CanDeliver() || !v.staysInContact(index) {
		return sites
	}
	// The reserve of an active raise is a claim with an end. That of an ended one stays until it is released.
	reserve := v.State.GetRegularReserve(index) + v.State.GetExcessReserve(index)
	floor, present := v.computeRaisedFloor(index, reserve), v.computeRaisedFloor(index, row.ClientReserve)
	guard := max(v.predictRestLevel(index)-v.State.GetFloors(index).Total(), 0)
	terms, rated := v.State.Economics.GetTerms(index), v.getRatedPower(index)
	delivery, shareLimit := v.getInstalledDelivery(index), v.getShareLimit(index, row, accounting)
	site := capability.Site{
		Index:          index,
		Region:         v.State.GetNextScope(index), // In contact, a move takes only seconds.
		Charge:         v.estimateCharge(index),
		Capacity:       v.GetCapacity(index),
		Floor:          floor + guard,
		Share:          max(row.Granted-accounting.GetOverlap(row.GetBase()), 0),
		Efficiency:     terms.Efficiency,
		ShareHeadroom:  max(delivery.AddLoss(delivery.ComputeReserve(shareLimit))-row.Granted, 0),
		Power:          lease.PowerRange{Min: -rated, Max: v.getDischargePower(index)},
		ChargeDerating: rated - v.getChargePower(index),
		Load:           status.Load,
		Outlook:        v.GetOutlook(index),
		IsRefilling:    status.Flags&wire.FlagRefilling != 0,
	}
	site.Import, site.Export = v.getConnectionLimits(index)
	if !v.canHoldShare(index) {
		site.ShareHeadroom = 0
	} else if row.IsLimited { // Only a share that can pass the limit is raised (G3).
		site.ShareHeadroom = min(site.ShareHeadroom, max(delivery.AddLoss(row.MaxDeliverable)-row.Granted, 0))
	}
	maxShare := max(site.Capacity-site.Floor, 0) + max(row.Granted, accounting.GetOverlap(site.Floor))
	site.UnshareableCapacity = max(maxShare-delivery.AddLoss(delivery.ComputeReserve(maxShare)), 0)
	if row.Service != escrow.InService {
		if status.Charge >= present-site.Share {
			return sites
		}
		site.Floor -= site.Share
		site.OnlyRecharges, site.Share, site.ShareHeadroom, site.Power.Max = true, 0, 0, 0
	}
	for raise := range v.State.Raises.ListActive(index) {
		target := max(v.computeRaisedFloor(index, v.getRaiseTarget(raise, index))-floor, 0)
		if site.OnlyRecharges { // It keeps the floor that it has until the release, whatever its target.
			target = max(present-floor, 0)
		}
		held := min(present-floor, target)
		if claimed := v.State.GetClaimedReserve(raise, index); claimed < v.State.GetHighestClaimedReserve(index) {
			held = min(held, max(v.computeRaisedFloor(index, claimed)-floor, 0)) // The rest ends with another raise.
		}
		if yield >= yieldCapacity && v.hasNearRaise(index) {
			site.NearCapacity = max(site.NearCapacity, target)
		}
		if yield == yieldCapacityAndCharge {
			site.NearTarget = site.NearCapacity
		}
		room := escrow.GetUsableCapacity(site.Capacity-v.GetErrorMargin(index)) -
			accounting.GetShareOffset(v.getRaiseTarget(raise, index))
		site.Raises = append(site.Raises, capability.Raise{
			ID: raise.ID, ReadyBy: raise.ReadyBy, Until: raise.Until, Held: held, Target: target,
			Displaced: units.LimitAmount(row.Granted-room, site.Share),
		})
	}
	return append(sites, site)
}

// mayReturnToSupply reports whether a site is silent within its lease, and could be dispatched otherwise.
func (v *View) mayReturnToSupply(index units.SiteIndex, isUnanswered bool) bool {
	row := &v.State.Ledger.Rows[index]
	return (isUnanswered || !v.Records[index].IsReachable(v.Now)) && row.State == escrow.Leased && !row.IsBlocked &&
		row.Service == escrow.InService
}

// staysInContact is false for a silent site, and for a revoked one whose connection has yet to close.
func (v *View) staysInContact(index units.SiteIndex) bool {
	return v.Records[index].IsReachable(v.Now) && !v.State.Credentials.Get(index).IsRevoked
}

// estimateCharge returns the charge of a site that has kept its reported power since its status. A discharge ends at
// the rest level, and a charge at the capacity.
func (v *View) estimateCharge(index units.SiteIndex) units.WattHours {
	status, age := &v.Records[index].Status, v.Now.Sub(v.Records[index].SampledAt)
	charge := max(status.Charge-status.Power.For(age), min(status.Charge, status.RestLevel))
	return min(charge, max(status.Charge, v.GetCapacity(index)))
}

// predictRestLevel returns the charge at which a site stops discharging once it has its saved floors.
func (v *View) predictRestLevel(index units.SiteIndex) units.WattHours {
	row, status := &v.State.Ledger.Rows[index], &v.Records[index].Status
	if !status.Version.Before(row.FloorsVersion) {
		return status.RestLevel
	}
	floors := v.State.GetFloors(index)
	restLevel := floors.Total() + v.getRestMargin(index)
	if status.KeepsFloors {
		return max(restLevel+v.getKeptBaseExcess(index, row, floors.Accounting), status.RestLevel)
	}
	return restLevel
}

// GetOutlook returns a site's plan for the next 24 hours. It is nil without a plan, and on every node but the leader.
func (v *View) GetOutlook(site units.SiteIndex) *capability.Outlook {
	if v.leader == nil || int(site) >= len(v.leader.sitePlans.bySite) {
		return nil
	}
	return v.leader.sitePlans.bySite[site].Outlook
}

// GetReservation returns what each site must keep for sold energy.
// It is nil without any, and on every node but the leader.
func (v *View) GetReservation() *capability.Reservation {
	if v.leader == nil || !v.State.HasSoldEnergy() {
		return nil
	}
	return v.leader.sales.reservation
}

// KeepsSoldEnergy reports whether the escrow shows that the present floors of sites leave them their sold energy.
func (v *View) KeepsSoldEnergy(sites []units.SiteIndex) bool {
	sold := v.GetReservation()
	if sold == nil || sold.Revision != v.State.Schedules.Revision {
		return false
	}
	return !slices.ContainsFunc(sites, func(site units.SiteIndex) bool {
		holding, floor := sold.FindHolding(site), v.State.GetFloors(site).Total()
		free := v.State.GetDelivery(site).SubtractLoss(v.Records[site].Status.Charge - floor - v.GetErrorMargin(site))
		return floor > holding.MaxFloor || free < holding.Sold
	})
}

// ListSalesAtRisk returns the open schedules that are displaced or at risk, by ID. An alarm names each of them.
func (v *View) ListSalesAtRisk() (ids []fleet.ScheduleID) {
	for _, displacement := range v.State.GetPosition(fleet.UnixMilli(v.Time.UnixMilli())).ListDisplacements() {
		ids = append(ids, fleet.ScheduleID(displacement.Schedule))
	}
	for _, risk := range v.State.Schedules.Risks {
		ids = append(ids, risk.Schedule)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
