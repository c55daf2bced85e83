package round

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// chargeProjection predicts the range of an empty or full battery after the earlier steps of its timetable. A status
// merges all limits into one range, so the others are taken from the site's equipment and terms.
type chargeProjection struct {
	// equipment is the range without the limits of the charge and without the demand limit.
	equipment lease.PowerRange
	// demandMin is the lowest power within the demand limit.
	demandMin units.Watts
	// stored is the charge above the rest level, and space that below the capacity.
	stored, space units.WattHours
	efficiency    float64
}

// newChargeProjection returns nil if the charge of a responsive site limits neither end of available.
func (l *leader) newChargeProjection(view *View, index units.SiteIndex, available lease.PowerRange) *chargeProjection {
	status := &view.Records[index].Status
	stored := status.Charge - max(status.RestLevel, l.State.GetFloors(index).Total())
	space, rated := view.GetCapacity(index)-status.Charge, view.getRatedPower(index)
	isEmpty, isFull := stored.Over(commandHorizon) < rated, space.Over(commandHorizon) < rated
	if !isEmpty && !isFull || available.Max < 0 || isHeldAtZero(status) ||
		status.Flags&wire.FlagLoadUnknown != 0 || l.State.Ledger.DefersAccounting(index) {
		return nil
	}
	terms := l.State.Economics.GetTerms(index)
	projection := &chargeProjection{
		equipment: available, demandMin: -rated, stored: stored, space: space, efficiency: terms.Efficiency,
	}
	if isEmpty {
		projection.equipment.Max = view.getDischargePower(index)
		if terms.Export.IsSet {
			projection.equipment.Max = min(projection.equipment.Max, status.Load+terms.Export.Power)
		}
	}
	if isFull {
		projection.equipment.Min = view.getRechargePower(index)
	}
	if demand := l.State.GetPlan(index).Demand; demand.IsSet {
		projection.demandMin = status.Load - demand.Power
	}
	return projection
}

// extendRanges extends site to what it will report at the offset at, if it follows timetable from the offset now.
func (p *chargeProjection) extendRanges(timetable *lease.Timetable, now, at time.Duration, site *dispatch.Site) {
	var gain units.WattHours
	for ; now < at; now = timetable.GetNextChange(now) {
		gain -= timetable.GetPower(now).For(min(timetable.GetNextChange(now), at) - now)
	}
	if gain > 0 {
		stored := p.stored + units.WattHours(float64(gain)*p.efficiency)
		site.Available.Max = max(site.Available.Max, min(stored.Over(commandHorizon), p.equipment.Max))
	} else if gain < 0 {
		lowest := max(-(p.space - gain).Over(commandHorizon), p.equipment.Min)
		site.Available.Min = min(site.Available.Min, max(lowest, p.demandMin))
		if site.Offer != nil && lowest < site.Available.Min {
			site.Offer = new(*site.Offer) // The site's input shares it.
			site.Offer.PeakHeadroom = max(site.Offer.PeakHeadroom, site.Available.Min-lowest)
		}
	}
}
