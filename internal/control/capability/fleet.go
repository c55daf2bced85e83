// Package capability decides what power a fleet can sell ahead, and what each site must keep for the power that it
// has sold (D4). It performs no I/O and reads no clock. docs/trading.md describes its model.
//
// Unexported quantities are float64 watts and watt-hours. Energy is stored energy above a site's floor.
package capability

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MarginPercent is the part of the reachable fleet that accepted schedules can do without.
	MarginPercent = 3
	// marginFactor scales every target, which is the same as removing MarginPercent of every site.
	marginFactor = 100.0 / (100 - MarginPercent)
	// adverseChargeFraction is the part of their charging power on which a sale counts while floors rise. The rest covers
	// shares that the allocator places otherwise than the plan. See journal/plan-answers.md.
	adverseChargeFraction = 0.9
	// loadMargin is the error of every forecast load under which accepted schedules still fit the meter limits.
	loadMargin = 0.1
	// loadPersistence is the time within which a slot must start for a site without a forecast to keep its load in it.
	loadPersistence = 15 * time.Minute

	// OutlookStep is the length of an OutlookSlot.
	OutlookStep = 15 * time.Minute
	// OutlookSlotCount is the number of slots in a day.
	OutlookSlotCount = int(24 * time.Hour / OutlookStep)
)

// Fleet is the input of every computation. It is not safe for concurrent use.
type Fleet struct {
	*Supply
	Position position.Position
	// SilentScopes holds the innermost scopes of the sites that Supply lacks only for a silence within their leases.
	SilentScopes []int
	// SkipsAllowances saves ComputeReservation most of its time, for a caller that has no sold energy to protect.
	SkipsAllowances bool
	// PreviousWithholdings are those that dispatch follows until ComputeReservation returns.
	PreviousWithholdings position.Withholdings

	// keepsCharge lets a site without a target discharge only as its plan does, and makes it charge as that does.
	keepsCharge bool
	// work is the sum of energyplan.Plan.Work over all solutions.
	work int
	// skipsNetworks gives every solution energyplan.CoverNone.
	skipsNetworks bool
	// tradedEnergy is nil, or holds by cohort the stored energy that the division of the awards leaves to the targets.
	tradedEnergy []sides
}

// Site is the present state of one battery.
type Site struct {
	Index units.SiteIndex
	// Region is the index of the site's innermost scope. In a cohort it is that of the cohort's zone.
	Region int
	// Floor is the total floor without Raises. Charge may be below it.
	Floor, Charge, Capacity units.WattHours
	// Share is the part of Floor that a standby call can release, and ShareHeadroom the most by which it can rise
	// beside what the Raises hold.
	Share, ShareHeadroom units.WattHours
	// UnshareableCapacity is the capacity that no share can use, because the site's power cannot deliver it (E8).
	UnshareableCapacity units.WattHours
	Raises              []Raise
	// NearTarget is the energy above Floor that a pending commitment leaves to a raise before the floor gets there, and
	// NearCapacity the capacity.
	NearTarget, NearCapacity units.WattHours
	Power                    lease.PowerRange
	// ChargeDerating is the part of -Power.Min that the inverter's settings exclude. It is zero in a cohort.
	ChargeDerating units.Watts
	// Efficiency applies to each direction.
	Efficiency     float64
	Import, Export lease.MeterLimit
	Load           units.Watts
	// Ceiling is nil for a site without a limit.
	Ceiling *Ceiling
	// Outlook is nil for a site without a plan.
	Outlook *Outlook
	// OnlyRecharges is set for a site below its floor that is draining or out of service. It has no part in any claim,
	// but the other sites must offset its recharge. Its Share, ShareHeadroom and Power.Max are zero.
	OnlyRecharges bool
	// IsRefilling is set while the site replaces the reserve that it used in a blackout. It limits the power for that
	// unless a setpoint asks for more (S4).
	IsRefilling bool
}

// limits bound one site in one slot, whatever its charge.
type limits struct {
	// minPower is positive if the load exceeds an import limit.
	minPower, maxPower float64
	// Under the demand limits, safeMinPower replaces minPower, and peakEnergy may not be sold.
	safeMinPower, peakEnergy float64
}

// addLimits adds the site's limits in each of outlookSlots to the element of sums with the same index.
// It ignores the demand limits unless variant.keepsPeaks.
func (s *Site) addLimits(outlookSlots []int, variant assumptions, sums []limits) {
	minPower, maxPower := float64(s.getMinPower()), float64(s.Power.Max)
	importLimit, exportLimit := math.Inf(1), math.Inf(1)
	if s.Import.IsSet {
		importLimit = float64(s.Import.Power)
	}
	if s.Export.IsSet {
		exportLimit = float64(s.Export.Power)
	}
	// Without a forecast, the present load may end, or last with the error of a forecast.
	least, most := 0.0, float64(s.Load)*(1+variant.loadMargin)
	if variant.keepsLoad {
		least, most = float64(s.Load)*(1-variant.loadMargin), float64(s.Load)
	}
	lowLoad, highLoad := min(least, most), max(least, most)
	usesOutlook := s.Outlook != nil && (s.Import.IsSet || s.Export.IsSet || variant.keepsPeaks)
	if variant.measuresLoad {
		lowLoad, highLoad, usesOutlook = float64(s.Load), float64(s.Load), false
	}
	for index, outlookSlot := range outlookSlots {
		sum, safePower := &sums[index], minPower
		if usesOutlook {
			load := convertKilo(s.Outlook.getValue(fieldLoad, outlookSlot))
			lowLoad, highLoad = load-variant.loadMargin*math.Abs(load), load+variant.loadMargin*math.Abs(load)
			if variant.keepsPeaks {
				safePower = load - convertKilo(s.Outlook.getValue(fieldDemandLimit, outlookSlot))
				sum.peakEnergy += convertKilo(s.Outlook.getValue(fieldPeakEnergy, outlookSlot))
			}
		}
		highest := clamp(lowLoad+exportLimit, minPower, maxPower)
		lowest := clamp(highLoad-importLimit, minPower, highest)
		sum.minPower += lowest
		sum.safeMinPower += clamp(safePower, lowest, highest)
		sum.maxPower += highest
	}
}

func (s *Site) getMinPower() units.Watts {
	return max(s.Power.Min, min(s.Power.Min+s.ChargeDerating, 0))
}

// getLimits returns the site's limits in a quarter hour.
func (s *Site) getLimits(outlookSlot int, variant assumptions) limits {
	var result [1]limits
	s.addLimits([]int{outlookSlot}, variant, result[:])
	return result[0]
}

func (s *Site) getEnergy() float64 {
	return float64(min(s.Charge, s.Capacity) - min(s.Floor, s.Capacity))
}

func (s *Site) getUsableCapacity() float64 { return float64(max(s.Capacity-s.Floor, 0)) }

func (s *Site) getBattery() energyplan.Battery {
	return energyplan.Battery{
		Energy: s.getEnergy(), Capacity: s.getUsableCapacity(), Efficiency: s.Efficiency,
		Share: float64(s.Share), IsPassive: s.OnlyRecharges, RechargesSlowly: s.IsRefilling,
	}
}

func convertKilo(value float32) float64 { return float64(value) * 1000 }

func clamp(value, lower, upper float64) float64 { return energyplan.Clamp(value, lower, upper) }
