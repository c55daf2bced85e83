package dispatch

import (
	"math"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// CostClass is a rounded opportunity cost. Classes replace a sort, so that dispatch stays linear.
type CostClass int8

// ClassifyCost returns the class of a cost per kWh. It never falls as the cost rises, and is 0 for no cost.
// Classes are 0.002 apart near zero, and 9% apart far from it.
func ClassifyCost(costPerKWh float64) CostClass {
	return CostClass(min(max(math.Round(12*math.Asinh(costPerKWh/0.02)), math.MinInt8), math.MaxInt8))
}

// Offer is what it costs a site to depart from its plan.
type Offer struct {
	// DischargeCost applies to more power than planned, and ChargeCost to less.
	DischargeCost, ChargeCost CostClass
	// SpareMax is the highest power that leaves the energy for the site's planned peaks.
	SpareMax units.Watts
	// PeakHeadroom is the power below Available.Min that the site can reach by exceeding its demand limit.
	PeakHeadroom units.Watts
	// SustainedPeakHeadroom is the part of PeakHeadroom that is used before any site leaves its Sustained range.
	SustainedPeakHeadroom units.Watts
	// ExceedsDemandLimit is set if Available.Min already does so, for a claim that outranks that limit.
	ExceedsDemandLimit bool
}

// offerTiers replace tiers in a scope with offers. removeShortfall uses PeakHeadroom after all of them.
var offerTiers = []func(*Site) lease.PowerRange{
	(*Site).getSpare, (*Site).getSustained, (*Site).getSustainedWithPeaks, (*Site).getAvailable,
}

func (s *Site) getSustainedWithPeaks() lease.PowerRange {
	limits := s.getSustained()
	if s.Offer != nil && s.Offer.SustainedPeakHeadroom > 0 {
		limits.Min = s.Available.Min - s.Offer.SustainedPeakHeadroom
	}
	return limits
}

// getSustainedWithoutLimit returns the Sustained range without the demand limit, if nothing else bounds its charge.
func (s *Site) getSustainedWithoutLimit() lease.PowerRange {
	limits := s.getSustained()
	if limits.Min == s.Available.Min {
		limits.Min = s.getPhysical().Min
	}
	return limits
}

func (s *Site) getSpare() lease.PowerRange {
	limits := s.getSustained()
	if s.Offer != nil {
		limits.Max = limits.Clamp(s.Offer.SpareMax)
	}
	return limits
}

// getPhysical returns Available without the demand limit.
func (s *Site) getPhysical() lease.PowerRange {
	if s.Offer == nil {
		return s.Available
	}
	return lease.PowerRange{Min: s.Available.Min - s.Offer.PeakHeadroom, Max: s.Available.Max}
}

// getCostIndex returns the site's cost class for a change of power with the given sign, counted from 0.
func (s *Site) getCostIndex(sign units.Watts) uint8 {
	switch {
	case s.Offer == nil:
		return -math.MinInt8
	case sign > 0:
		return uint8(int(s.Offer.DischargeCost) - math.MinInt8)
	default:
		return uint8(int(s.Offer.ChargeCost) - math.MinInt8)
	}
}

// listCostIndexes returns the getCostIndex of each member.
func (s *scope) listCostIndexes(sign units.Watts) []uint8 {
	indexes := make([]uint8, len(s.members))
	for position, index := range s.members {
		indexes[position] = s.sites[index].getCostIndex(sign)
	}
	return indexes
}
