package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const newSiteLoadKW = 190

// planNewSite plans for a site whose only reading is from 19:00. From readySlot on, the charge must be at least 85%.
func planNewSite(t *testing.T, readySlot int) *Plan {
	calendar := createCalendar(t, testStart.Add(19*time.Hour), 15*time.Minute, 2, nil)
	var history History
	history.Observe(calendar, 0, newSiteLoadKW, newSiteLoadKW)
	battery := testBattery
	battery.ChargeKWh, battery.Duties = battery.CapacityKWh/2, make([]Duty, len(calendar.Intervals))
	for slot := min(readySlot, len(battery.Duties)); slot < len(battery.Duties); slot++ {
		battery.Duties[slot].MinChargeKWh = 0.85 * battery.CapacityKWh
	}
	return new(Planner).PlanSite(calendar, &history, battery)
}

func TestNewSiteTakesItsPresentLoadAsItsDemandLimit(t *testing.T) {
	assertNear(t, "demand limit", planNewSite(t, 1000).Slots[0].DemandLimitKW, newSiteLoadKW, 0.01)
}

func TestNewSiteChargesForARaiseAtNightWithoutAPeak(t *testing.T) {
	const readySlot = 12 * 4
	plan := planNewSite(t, readySlot)
	require.GreaterOrEqual(t, plan.Slots[readySlot].ChargeKWh, 0.85*testBattery.CapacityKWh-0.01)
	// A site holds its limit, so the part of a planned charge above the limit does not happen.
	chargeKWh := testBattery.CapacityKWh / 2
	for _, slot := range plan.Slots[:readySlot] {
		drawKWh := min(-slot.PowerKW, newSiteLoadKW-slot.LoadKW) / 4
		chargeKWh += min(drawKWh*testBattery.Efficiency, drawKWh/testBattery.Efficiency)
	}
	require.GreaterOrEqual(t, chargeKWh, 0.85*testBattery.CapacityKWh, "charge without an import above the first load")
	for index, slot := range plan.Slots {
		require.LessOrEqual(t, slot.DemandLimitKW, newSiteLoadKW+0.01, "demand limit of slot %d", index)
	}
}
