package api

import (
	"context"
	"math"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func (s *Server) getSitePlan(_ context.Context, input *SitePath) (client.SitePlan, error) {
	return readAppliedView(s.backend, func(view *round.View) (client.SitePlan, error) {
		site, exists := view.State.FindSite(input.SiteID)
		if !exists {
			return client.SitePlan{}, newFinalRefusal(client.CodeNotFound, "site %q does not exist", input.SiteID)
		}
		outlook := view.GetOutlook(site)
		if outlook == nil {
			return client.SitePlan{}, newFinalRefusal(client.CodeNotFound,
				"site %q has no plan yet; a plan needs a tariff or prices, and a reading", input.SiteID)
		}
		return client.SitePlan{
			SiteID: input.SiteID, PlannedAt: outlook.PlannedAt.Time(),
			Intervals: convertOutlook(outlook, view.GetReservation(), site),
		}, nil
	})
}

func convertOutlook(
	outlook *capability.Outlook, reservation *capability.Reservation, site units.SiteIndex,
) []client.PlanInterval {
	first := fleet.UnixMilli(outlook.PlannedAt.Time().Truncate(capability.OutlookStep).UnixMilli())
	intervals := make([]client.PlanInterval, capability.OutlookSlotCount)
	for index := range intervals {
		start := first.Add(time.Duration(index) * capability.OutlookStep)
		slot := outlook.GetSlot(capability.FindOutlookSlot(start))
		intervals[index] = client.PlanInterval{
			Start: start.Time(), Load: units.ConvertKW(float64(slot.LoadKW)),
			Power:  units.ConvertKW(float64(slot.PowerKW)),
			Charge: units.WattHours(float64(slot.ChargeKWh) * float64(units.KilowattHour)),
		}
		if limitKW := float64(slot.DemandLimitKW); !math.IsInf(limitKW, 1) {
			intervals[index].DemandLimit = new(units.ConvertKW(limitKW))
		}
	}
	for index, duty := range reservation.ListDuties(site, first, capability.OutlookStep, len(intervals)) {
		intervals[index].MinCharge, intervals[index].IsSold = duty.MinCharge, duty.IsSold
	}
	return intervals
}
