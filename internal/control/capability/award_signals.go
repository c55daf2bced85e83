package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

// signalLookahead is the time for which the signal of an award may discharge before the next reservation has an effect.
const signalLookahead = 10 * time.Second

// MovedRange bounds the Discharged less the Charged of an award's fleet.MovedEnergy.
type MovedRange struct{ Min, Max units.WattHours }

// listMovedRanges returns, for each award that holds capacity now, the range within which its signal spends held energy.
func (s *solution) listMovedRanges() map[fleet.AwardID]MovedRange {
	ranges := map[fleet.AwardID]MovedRange{}
	for index := range s.holds.awards {
		if award := &s.holds.awards[index]; award.powers[0] != (sides{}) {
			moved, energy := award.claim.Capacity.Discharged-award.claim.Capacity.Charged, award.getEnergy(0)
			ranges[fleet.AwardID(award.claim.ID)] = MovedRange{
				Min: moved - units.WattHours(energy[charge]/award.efficiency),
				Max: moved + units.WattHours(energy[discharge]*award.efficiency),
			}
		}
	}
	return ranges
}

// addNearSignals returns claims in which each award discharges its held energy at full power until signalLookahead.
func addNearSignals(claims position.Position) position.Position {
	var added []position.Claim
	spent := map[uint64]units.WattHours{}
	claims = claims.Edit(func(claim *position.Claim) {
		held := &claim.Capacity
		if claim.Kind != position.KindCapacity {
			return
		}
		held.Discharged += spent[claim.ID]
		remainingHours := held.Hours - float64(held.Discharged-held.Charged)/float64(max(held.Up, 1))
		remaining := time.Duration(clamp(remainingHours, 0, signalLookahead.Hours()) * float64(time.Hour))
		start := max(claim.Start, claims.Time)
		end := min(claim.End, start.Add(remaining), claims.Time.Add(signalLookahead))
		if held.Up == 0 || end <= start {
			return
		}
		energy := held.Up.For((end - start).GetOffset())
		held.Discharged, spent[claim.ID] = held.Discharged+energy, spent[claim.ID]+energy
		near := *claim
		near.End, near.Capacity.Up, claim.Start = end, 0, end
		added = append(added, near, position.Claim{
			Kind: position.KindAward, ID: claim.ID, Scope: claim.Scope, Start: start, End: end, Power: held.Up,
		})
	})
	return claims.Add(added...)
}

// reserveForAwards returns the reservation whose bands limit the signals that take sold energy, or nil if those are the
// bands of the whole position. Such a signal takes the energy of schedules, but not that of awards (C1).
func (f *Fleet) reserveForAwards() *Reservation {
	isSale := func(claim position.Claim) bool { return claim.IsSale() }
	isFirmSignal := func(claim position.Claim) bool { return claim.Kind == position.KindSignal && claim.IsFirm() }
	if !f.Position.Has(position.KindCapacity) || !slices.ContainsFunc(f.Position.Claims, isSale) ||
		!slices.ContainsFunc(f.Position.Claims, isFirmSignal) {
		return nil
	}
	held := &Reservation{keepsEnergy: true, keepsCapacity: true}
	held.sold = f.solveRanked(f.getFirm(f.Position.Remove(isSale)), firm, f.spareOrders)
	held.soldSteps = held.sold.traceNearSlots(false)
	return held
}
