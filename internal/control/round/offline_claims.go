package round

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// offlineEndStep is the step to which the ends of silent sites' timetables are rounded down, which bounds their number.
	offlineEndStep = time.Minute
	// offlineRoundingDivisor is the ratio of a sale to what its parts may lack by rounding.
	offlineRoundingDivisor = 500
)

// SubtractOfflineParts returns claims less what silent sites deliver of the schedules, so that the sites in contact
// neither keep that energy nor seem to lack it (F1). read is that of VisitSites.
func SubtractOfflineParts(read func(func(*View)), claims position.Position) position.Position {
	var hasParts bool
	read(func(view *View) { hasParts = view.State.Offline.SiteCount > 0 })
	if !hasParts {
		return claims
	}
	isReduced := func(claim position.Claim) bool { return claim.IsSale() && claim.OfflineDuration > 0 }
	offlineSales := claims.Remove(func(claim position.Claim) bool { return !isReduced(claim) })
	zones := scopetree.Partition{RegionCount: claims.RegionCount}.Add(offlineSales.ListScopes()...)
	sums := make([]powerSum, zones.Len())
	VisitSites(read, func(view *View, index units.SiteIndex) {
		part, region := view.State.Offline.FindPart(index), view.State.Ledger.Rows[index].Region
		if part != nil && zones.Has(region) && !view.staysInContact(index) && view.getLatestOfflineEnd(index) != 0 {
			anchor := view.State.Sites[index].AnchorTime.GetOffset().Truncate(offlineEndStep)
			setpoints := part.Current.LimitSetpoints(anchor)
			sums[zones.FindZone(view.State.GetSiteScope(index))].add(
				new(setpoints.MoveOrigin(claims.Time.GetOffset())),
				1,
			)
		}
	})
	var times []units.UnixMilli
	for region := range sums {
		for _, step := range sums[region].steps {
			times = append(times, claims.Time.Add(step.offset))
		}
	}
	if len(times) == 0 {
		return claims
	}
	var reduced []position.Claim
	for _, interval := range claims.ListIntervals(times...) {
		sales := position.Position{
			Claims: interval.Claims,
		}.Remove(
			func(claim position.Claim) bool { return !isReduced(claim) },
		)
		var silentPower units.Watts
		for region := range sums {
			power := sums[region].getPower((interval.Start - claims.Time).GetOffset())
			silentPower += reduceSales(sales.Claims, zones.GetScope(region), power)
		}
		reduceSales(sales.Claims, dispatch.FleetRegion, silentPower)
		for _, sale := range sales.Claims {
			sale.Start, sale.End = interval.Start, interval.End
			reduced = append(reduced, sale)
		}
	}
	return claims.Remove(isReduced).Add(reduced...)
}

// reduceSales takes power from those of sales that are for scope and have its sign. It returns the rest of power.
func reduceSales(sales []position.Claim, scope int, power units.Watts) units.Watts {
	for index := range sales {
		if sale := &sales[index]; sale.Scope == scope {
			amount := units.LimitAmount(power, sale.Power)
			if (sale.Power - amount).Abs() <= sale.Power.Abs()/offlineRoundingDivisor {
				sale.Power = amount
			}
			sale.Power, power = sale.Power-amount, power-amount
		}
	}
	return power
}
