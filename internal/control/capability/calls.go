package capability

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

func (s *solution) isAnnouncedCall(claim position.Claim) bool {
	return claim.Kind == position.KindCall && claim.Start > s.slots[0].start
}

// getMissedFirmEnergy returns what the fleet's firm claims lack in a shortfall. Orders and signals are the first to
// lack power.
func (s *solution) getMissedFirmEnergy(found *shortfall) float64 {
	if found.target.Region != dispatch.FleetRegion {
		return 0
	}
	return float64(max(found.missing-max(found.target.Optional, 0), 0)) * s.slots[found.slot].hours
}

// sumMissedCalls returns the energy that the announced calls lack in the shortfalls that hit no schedule.
func (s *solution) sumMissedCalls() (energy float64) {
	for _, found := range s.shortfalls {
		if slices.ContainsFunc(s.slots[found.slot].claims, s.isAnnouncedCall) && len(s.listSales(&found)) == 0 {
			energy += s.getMissedFirmEnergy(&found)
		}
	}
	return energy
}

// listCallShortfalls returns the most that each call has yet to lack, if it ends within the solution's slots.
func (s *solution) listCallShortfalls() map[fleet.CallID]units.WattHours {
	missedBySlot, byCall := make([]float64, len(s.slots)), map[fleet.CallID]units.WattHours{}
	for _, found := range s.shortfalls {
		if found.target.Region != dispatch.FleetRegion {
			continue
		}
		tradedPower := found.target.Power // Every trade lacks its power before a call does (D1).
		for _, claim := range s.slots[found.slot].claims {
			if claim.Kind == position.KindCall {
				tradedPower -= claim.Power
			}
		}
		missedBySlot[found.slot] += float64(max(found.missing-max(tradedPower, 0), 0)) * s.slots[found.slot].hours
	}
	for index, missed := range missedBySlot {
		for _, claim := range s.slots[index].claims {
			if claim.Kind == position.KindCall && claim.End <= s.slots[len(s.slots)-1].end {
				byCall[fleet.CallID(claim.ID)] += units.WattHours(missed)
			}
		}
	}
	return byCall
}
