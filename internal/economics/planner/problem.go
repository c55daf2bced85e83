package planner

import (
	"math"

	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// tolerance is the amount of power, energy or slope that counts as rounding error.
	tolerance = 1e-9
	// noCharge is the index of an absent demand charge.
	noCharge = -1
	// importPenaltyPerKW prices a slot's excess over the import limit above any demand charge. The limit
	// is not a hard constraint, because a load may exceed it by more than the battery can supply.
	importPenaltyPerKW = 1000
)

// problem is one site's optimization. Its variables are the battery's draw in each slot, which is the
// negated power, and a limit for each demand charge.
type problem struct {
	battery   Battery
	slotHours float64
	slots     []slotCost
	charges   []demandCharge
	// finalValuePerKWh is the value of the charge that remains after the last slot.
	finalValuePerKWh float64
	// holdingValuePerKWhHour is the value of charge while it is stored.
	holdingValuePerKWhHour float64
}

// demandCharge bills the highest import of its slots in one month, where that exceeds peakKW.
type demandCharge struct {
	key       chargeKey
	tiers     tariff.Tiers
	ratePerKW float64
	peakKW    float64
}

// energyRates are one slot's prices per kWh of AC energy.
type energyRates struct {
	// imported and surplus are the costs of charging from the grid and from the site's own generation.
	imported, surplus float64
	// consumed and exported are the values of discharging into the site's load and into the grid.
	consumed, exported float64
}

// slotCost is one slot's cost as a function of the draw.
type slotCost struct {
	// peakLoadKW is the load that must fit under the demand limits.
	peakLoadKW float64
	// minDrawKW follows from the rated power and the export limit, and maxDrawKW from the import limit.
	minDrawKW, maxDrawKW float64
	// floorKWh is below the battery's floor only until a recharge can reach that.
	floorKWh float64
	// penaltyPerKW applies to the draw above getDrawLimit. It exceeds the summed rates of charges, so
	// an optimum raises the limits instead of paying it.
	penaltyPerKW float64
	charges      [chargeKindCount]int
	pieces       [3]costPiece
	pieceCount   int
}

// costPiece is a range of draw, from the end of the previous piece, in which cost and stored energy are linear.
type costPiece struct {
	endKW, costPerKW, storedPerKW float64
}

func (c costPiece) getCostPerStoredKWh() float64 { return c.costPerKW / c.storedPerKW }

func (p *problem) reset(battery Battery, slotHours float64) {
	battery.FloorKWh = min(battery.FloorKWh, battery.CapacityKWh)
	battery.ChargeKWh = min(battery.ChargeKWh, battery.CapacityKWh)
	*p = problem{
		battery:          battery,
		slotHours:        slotHours,
		slots:            p.slots[:0],
		charges:          p.charges[:0],
		finalValuePerKWh: math.Inf(1),
	}
}

func (p *problem) addSlot(loadKW, peakLoadKW float64, rates energyRates, charges [chargeKindCount]int) {
	battery, hours := &p.battery, p.slotHours
	reachableKWh := battery.ChargeKWh
	if len(p.slots) > 0 {
		reachableKWh = p.slots[len(p.slots)-1].floorKWh
	}
	p.slots = append(p.slots, slotCost{
		peakLoadKW: peakLoadKW, charges: charges,
		minDrawKW: -min(battery.PowerKW, max(loadKW+convertLimitToKW(battery.Export), 0)),
		maxDrawKW: convertLimitToKW(battery.Import) - peakLoadKW,
	})
	slot := &p.slots[len(p.slots)-1]
	slot.floorKWh = min(battery.FloorKWh, reachableKWh+p.convertToStored(min(max(slot.maxDrawKW, 0), battery.PowerKW)))
	if battery.Import.IsSet {
		slot.penaltyPerKW = importPenaltyPerKW
	}
	slot.addPiece(costPiece{min(-loadKW, 0), (rates.exported - battery.WearPerKWh) * hours, hours / battery.Efficiency})
	slot.addPiece(costPiece{0, (rates.consumed - battery.WearPerKWh) * hours, hours / battery.Efficiency})
	slot.addPiece(costPiece{min(-loadKW, battery.PowerKW), rates.surplus * hours, hours * battery.Efficiency})
	slot.addPiece(costPiece{battery.PowerKW, rates.imported * hours, hours * battery.Efficiency})
	slot.makeConvex()
	p.finalValuePerKWh = min(p.finalValuePerKWh, max(min(rates.imported, rates.consumed), 0)/battery.Efficiency)
}

func convertLimitToKW(limit lease.MeterLimit) float64 {
	if !limit.IsSet {
		return math.Inf(1)
	}
	return limit.Power.KW()
}

func (p *problem) convertToStored(drawKW float64) float64 {
	if drawKW > 0 {
		return drawKW * p.slotHours * p.battery.Efficiency
	}
	return drawKW * p.slotHours / p.battery.Efficiency
}

func (p *problem) convertToDraw(storedKWh float64) float64 {
	if storedKWh > 0 {
		return storedKWh / (p.slotHours * p.battery.Efficiency)
	}
	return storedKWh * p.battery.Efficiency / p.slotHours
}

func (p *problem) getHoldingOffset(slot int) float64 {
	return (tieBreakPerKWhHour + p.holdingValuePerKWhHour) * p.slotHours * float64(slot)
}

func (s *slotCost) getPieces() []costPiece { return s.pieces[:s.pieceCount] }

// addPiece appends piece unless it is empty.
func (s *slotCost) addPiece(piece costPiece) {
	startKW := s.minDrawKW
	if s.pieceCount > 0 {
		startKW = s.pieces[s.pieceCount-1].endKW
	}
	if piece.endKW > startKW {
		s.pieces[s.pieceCount] = piece
		s.pieceCount++
	}
}

// makeConvex removes any profit from charging and discharging within the slot. It keeps the true price of
// the profitable direction: discharge in a price spike, and charge at a negative price.
func (s *slotCost) makeConvex() {
	pieces := s.getPieces()
	for index := 1; index < len(pieces); index++ {
		if piece := &pieces[index]; piece.costPerKW >= 0 {
			piece.costPerKW = max(piece.costPerKW, pieces[index-1].getCostPerStoredKWh()*piece.storedPerKW)
		}
	}
	for index := len(pieces) - 2; index >= 0; index-- {
		if piece, next := &pieces[index], pieces[index+1]; next.costPerKW < 0 {
			piece.costPerKW = min(piece.costPerKW, next.getCostPerStoredKWh()*piece.storedPerKW)
		}
	}
}

// getPieceAbove returns the piece that applies to a draw slightly above drawKW, or else the last.
func (s *slotCost) getPieceAbove(drawKW float64) costPiece {
	for _, piece := range s.getPieces() {
		if piece.endKW > drawKW {
			return piece
		}
	}
	return s.pieces[s.pieceCount-1]
}

// computeCost returns the energy and wear cost of drawKW, relative to that of minDrawKW.
func (s *slotCost) computeCost(drawKW float64) float64 {
	cost, startKW := 0.0, s.minDrawKW
	for _, piece := range s.getPieces() {
		if drawKW <= piece.endKW {
			return cost + piece.costPerKW*(drawKW-startKW)
		}
		cost, startKW = cost+piece.costPerKW*(piece.endKW-startKW), piece.endKW
	}
	return cost
}

// getDemandLimit returns the lowest of the slot's demand limits, and its index.
func (s *slotCost) getDemandLimit(limitsKW []float64) (limitKW float64, binding int) {
	limitKW, binding = math.Inf(1), noCharge
	for _, charge := range s.charges {
		if charge != noCharge && limitsKW[charge] < limitKW {
			limitKW, binding = limitsKW[charge], charge
		}
	}
	return limitKW, binding
}

// getDrawLimit returns the highest draw without a penalty, and the index of the demand limit that sets it.
func (s *slotCost) getDrawLimit(limitsKW []float64) (drawKW float64, binding int) {
	limitKW, binding := s.getDemandLimit(limitsKW)
	if limitKW-s.peakLoadKW >= s.maxDrawKW {
		return s.maxDrawKW, noCharge
	}
	return limitKW - s.peakLoadKW, binding
}
