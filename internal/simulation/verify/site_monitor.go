package verify

import (
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// SiteMonitor checks the floors of a synthetic site while it runs, and computes its part of its cohort's totals.
// It follows the rules of floorTracker for a battery without injected events.
type SiteMonitor struct {
	Capacity   units.WattHours
	RatedPower units.Watts

	current                 state
	activeFloor, activeBase float64
	isBelowFloor            bool
	belowFloorCount         int
}

// ApplyEnvelope notes an applied envelope. The next ObserveBattery makes its floors active.
func (m *SiteMonitor) ApplyEnvelope(apply *history.Apply) { m.current = newLeasedState(0, apply) }

// EndLease notes the change to the fallback envelope.
func (m *SiteMonitor) EndLease() { m.current.mode = modeFallback }

// ObserveBattery checks chargeWh against the floor that was active since the previous call. The charge must have changed
// linearly in that time.
func (m *SiteMonitor) ObserveBattery(chargeWh float64, power units.Watts) history.CohortTotals {
	wasBelowFloor := m.isBelowFloor
	m.isBelowFloor = chargeWh < m.activeFloor-floatErrorWh
	if m.isBelowFloor && !wasBelowFloor {
		m.belowFloorCount++
	}
	current, capacity := &m.current, float64(m.Capacity)
	share := float64(current.Share)
	m.activeFloor = min(current.getTotalFloor(), max(m.activeFloor, chargeWh-pendingGapFraction*capacity))
	m.activeBase = min(current.getBase(), max(m.activeBase, m.activeFloor-share))
	totals := history.CohortTotals{
		Power: power, Setpoint: current.Setpoint, MinPower: power, MaxPower: power, BelowFloorCount: m.belowFloorCount,
		Held: units.WattHours(min(max(chargeWh-current.getShareOffset(m.activeBase), 0), share)),
	}
	if current.IsOperatorStop && (power == 0 || isSlowCharge(power, m.RatedPower)) {
		totals.StoppedCount = 1
	}
	if current.mode != modeLeased {
		return totals
	}
	totals.LeasedHeld, totals.LeasedCount = totals.Held, 1
	if current.IsOperatorStop {
		return totals
	}
	if battery := current.describeBattery(m.Capacity, m.RatedPower, chargeWh); battery.HeadroomWh >= 0 || power >= 0 {
		possible := battery.ComputeRange()
		totals.MinPower, totals.MaxPower = min(possible.Low, power), max(possible.High, power)
	}
	return totals
}
