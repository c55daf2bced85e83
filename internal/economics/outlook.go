package economics

import (
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/planner"
)

// buildOutlook returns plan in quarter hours. It averages the slots of a finer calendar.
func buildOutlook(plan *planner.Plan, calendar planner.Calendar, site *Site, inputs *Inputs) *capability.Outlook {
	var slots capability.OutlookSlots
	efficiency := inputs.Saved.GetTerms(site.Index).Efficiency
	var counts [capability.OutlookSlotCount]float32
	var priced planner.Offer
	for index, interval := range calendar.Intervals {
		planned, offer := &plan.Slots[index], plan.GetOffer(index)
		// The planner rests in a slot without any price because of a penalty, which nobody pays.
		// The costs of the last slot with a price apply instead.
		if calendar.Tariff != nil || interval.HasPrice {
			priced = offer
		}
		position := capability.FindOutlookSlot(fleet.UnixMilli(interval.Start.UnixMilli()))
		slot := &slots[position]
		counts[position]++
		updateMean := func(mean *float32, value float64) { *mean += (float32(value) - *mean) / counts[position] }
		updateMean(&slot.LoadKW, planned.LoadKW)
		updateMean(&slot.PowerKW, planned.PowerKW)
		updateMean(&slot.DischargeCostPerKWh, priced.DischargeCostPerKWh)
		updateMean(&slot.ChargeCostPerKWh, priced.ChargeCostPerKWh)
		updateMean(&slot.PeakCostPerKW, offer.PeakCostPerKW)
		slot.ChargeKWh, slot.DemandLimitKW = float32(planned.ChargeKWh), float32(planned.DemandLimitKW)
		slot.PeakKWh = float32(max(planned.ChargeKWh-site.Floor.KWh()-offer.SpareKWh/efficiency, 0))
	}
	return capability.NewOutlook(fleet.UnixMilli(inputs.Time.UnixMilli()), &slots)
}

// listDuties returns a site's part of the fleet's sales in each slot of calendar, or nil if it has none.
func listDuties(reservation *capability.Reservation, site *Site, calendar planner.Calendar) (duties []planner.Duty) {
	start := fleet.UnixMilli(calendar.Intervals[0].Start.UnixMilli())
	for _, duty := range reservation.ListDuties(site.Index, start, calendar.Step, len(calendar.Intervals)) {
		duties = append(duties,
			planner.Duty{MinChargeKWh: duty.MinCharge.KWh(), IsSold: duty.IsSold, PowerKW: duty.Power.KW()})
	}
	return duties
}
