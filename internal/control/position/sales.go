package position

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// OpenEndedHorizon is the time for which an order without a duration claims energy, and for which a signal is
	// expected to go on.
	OpenEndedHorizon = time.Hour
	// PowerHoldTime is the time for which the sites under an order or a signal claim their rated power, because the
	// next value may ask for all of it. That claim ends with the orders, and outranks only the restoring of a
	// contingency (D1).
	PowerHoldTime = 15 * time.Minute
	// SplitPowerHoldTime replaces it in a split. No share can then make room for a client's raised reserve, so that
	// charge must also cover those raises. See journal/position.md.
	SplitPowerHoldTime = 40 * time.Minute
)

// Displacement is the time from Start to End in which an order or a call keeps a schedule from being delivered.
type Displacement struct {
	Schedule   uint64
	Displacer  Claim
	Start, End units.UnixMilli
	// Energy is the sum of the magnitudes of what the schedule has sold in that time.
	Energy units.WattHours
}

// ListDisplacements returns one Displacement for each pair of a schedule and a claim that displaces it, by start.
func (p Position) ListDisplacements() (displacements []Displacement) {
	indexByPair := map[Displacement]int{}
	p.visitSchedules(func(part Claim, displacer *Claim) {
		if displacer == nil {
			return
		}
		pair := Displacement{Schedule: part.ID, Displacer: *displacer}
		index, exists := indexByPair[pair]
		if !exists {
			index, indexByPair[pair] = len(displacements), len(displacements)
			displacements = append(displacements, pair)
			displacements[index].Start = part.Start
		}
		displacements[index].End = part.End
		displacements[index].Energy += part.Power.Abs().For((part.End - part.Start).GetOffset())
	})
	return displacements
}

// RemoveDisplaced returns the position without the displaced parts of its schedules.
func (p Position) RemoveDisplaced() Position {
	var served []Claim
	p.visitSchedules(func(part Claim, displacer *Claim) {
		if displacer == nil {
			served = append(served, part)
		}
	})
	return p.Remove(isSchedule).Add(served...)
}

func isSchedule(claim Claim) bool { return claim.Kind == KindSchedule }

// visitSchedules calls visit for each part of a schedule, with the claim that displaces it or nil.
func (p Position) visitSchedules(visit func(part Claim, displacer *Claim)) {
	if !p.Has(KindOrder, KindCall) {
		for _, claim := range p.Claims {
			if isSchedule(claim) {
				visit(claim, nil)
			}
		}
		return
	}
	for _, interval := range p.ListIntervals() {
		for index := range interval.Claims {
			if claim := &interval.Claims[index]; claim.Kind == KindSchedule {
				part := *claim
				part.Start, part.End = interval.Start, interval.End
				visit(part, FindDisplacer(interval.Claims, claim))
			}
		}
	}
}

// GetPlanned returns the claims whose power is known ahead. It ends each order without a duration after
// OpenEndedHorizon. A signal holds its scope at rest for as long, because no new sale may displace it.
func (p Position) GetPlanned() Position {
	return p.Edit(func(claim *Claim) {
		if claim.Kind == KindSignal {
			claim.Power, claim.End = 0, p.Time.Add(OpenEndedHorizon)
		}
		if claim.Kind == KindOrder && claim.End == NoEnd {
			claim.End = max(claim.Start, p.Time).Add(OpenEndedHorizon)
		}
	})
}

// HasPromisedEnergy reports whether a schedule, an award or an announced call has energy that no order may take (D1).
func (p Position) HasPromisedEnergy() bool {
	return p.Has(KindSchedule, KindCapacity) || p.findNextCallEnd() != 0
}

// findNextCallEnd returns the end of the next announced call and of each that starts before the refill of one of those
// is due, or 0. An active call suspends the other claims itself, and a later one follows a refill, so neither depends
// on the present charge.
func (p Position) findNextCallEnd() (end units.UnixMilli) {
	var refilledAt units.UnixMilli
	for _, claim := range p.Claims {
		if claim.Kind == KindCall && claim.Start > p.Time && (end == 0 || claim.Start <= refilledAt) {
			end, refilledAt = max(end, claim.End), max(refilledAt, claim.End.Add(claim.RefillTime))
		}
	}
	return end
}

// GetFirm returns the position in which orders and signals take nothing that a schedule or an announced call needs,
// unless they say so (D4). Each of them becomes a schedule with the ID 0 that holds its scope at rest, because a sale
// recharges in that time only if it must. An order whose direction no firm claim has keeps its power, which can only
// help them. neededAt is zero, or a further time at which charge is needed, like that of a firm discharge.
func (p Position) GetFirm(neededAt units.UnixMilli) Position {
	end, hasDirection := max(p.Time, p.findNextCallEnd(), neededAt), map[bool]bool{true: neededAt > p.Time}
	for _, claim := range p.Claims {
		if isSchedule(claim) || claim.Kind == KindCapacity {
			end = max(end, claim.End)
		}
		if claim.Kind == KindCapacity { // An order in either direction takes its energy or its capacity.
			hasDirection[true], hasDirection[false] = true, true
		}
		if claim.Kind.HasPower() && claim.IsFirm() {
			hasDirection[claim.Power > 0] = true
		}
	}
	firmOrders := p.GetPlanned().Remove(func(claim Claim) bool { return claim.Kind != KindOrder || !claim.IsFirm() })
	return p.Edit(func(claim *Claim) {
		if claim.Kind != KindOrder && claim.Kind != KindSignal {
			return
		}
		if claim.Kind == KindSignal {
			claim.End = p.Time.Add(OpenEndedHorizon)
		}
		if claim.Kind == KindSignal || claim.IsFirm() || claim.End == NoEnd || hasDirection[claim.Power > 0] {
			claim.Power = 0
		}
		claim.Kind, claim.ID, claim.End = KindSchedule, 0, min(claim.End, end)
	}).Add(firmOrders.Claims...)
}

// RemoveOptional returns the position without the orders and signals that yield to schedules (D4).
func (p Position) RemoveOptional() Position {
	return p.Remove(func(claim Claim) bool { return claim.Kind.HasPower() && !claim.IsFirm() })
}

// IsSale reports whether the claim is a part of an accepted or a requested schedule.
func (c *Claim) IsSale() bool { return c.Kind == KindSchedule && c.ID != 0 }

// IsPlaceholder reports whether the claim stands for an order or a signal in the result of GetFirm.
func (c *Claim) IsPlaceholder() bool { return c.Kind == KindSchedule && c.ID == 0 }

// HasSoldCharge reports whether a schedule has yet to charge, or an award may.
func (p Position) HasSoldCharge() bool {
	return slices.ContainsFunc(p.Claims, func(claim Claim) bool {
		return claim.IsSale() && claim.Power < 0 || claim.Capacity.Down > 0
	})
}
