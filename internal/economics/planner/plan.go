package planner

import (
	"math"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// fallbackHours is the length of a loss of contact for which the fallback demand limit is right.
const fallbackHours = 1

// Plan is a site's power in each slot.
type Plan struct {
	Slots []Slot
	// ReserveCostPerKWhDay is the saving that one more kWh of floor would lose, averaged over the horizon.
	ReserveCostPerKWhDay float64

	battery   Battery
	slotHours float64
}

// Slot is one step of a Plan.
type Slot struct {
	// LoadKW is the forecast.
	LoadKW float64
	// PowerKW is the battery's power. Positive is discharge.
	PowerKW float64
	// ChargeKWh is the charge at the end of the slot.
	ChargeKWh float64
	// DemandLimitKW is the import to stay under. It is +Inf if no demand charge applies.
	DemandLimitKW float64

	setpointKW float64
	offer      Offer
}

// Offer is the opportunity cost of leaving the plan in one slot, for example to serve an order.
type Offer struct {
	// DischargeCostPerKWh and ChargeCostPerKWh are the marginal costs of more and of less power than planned.
	DischargeCostPerKWh, ChargeCostPerKWh float64
	// MinPowerKW is the power below which the forecast load exceeds a demand or import limit.
	MinPowerKW float64
	// SpareKWh is the AC energy that can be discharged beyond the plan without raising a planned peak.
	SpareKWh float64
	// PeakCostPerKW is the demand charge for an import above the demand limit.
	PeakCostPerKW float64
}

// GetOffer returns the costs of leaving the plan in slot.
func (p *Plan) GetOffer(slot int) Offer { return p.Slots[slot].offer }

// GetSetpoint returns the setpoint that goes with GetMeterLimits. It omits the power that only serves
// those limits, because the site computes that from its actual load.
func (p *Plan) GetSetpoint(slot int) units.Watts { return units.ConvertKW(p.Slots[slot].setpointKW) }

// GetMeterLimits returns the limits that the site holds during slot.
func (p *Plan) GetMeterLimits(slot int) lease.MeterLimits {
	fallbackKW := math.Inf(1)
	for _, later := range p.Slots[slot:min(slot+int(fallbackHours/p.slotHours)+1, len(p.Slots))] {
		fallbackKW = min(fallbackKW, later.DemandLimitKW)
	}
	return lease.MeterLimits{
		Import: p.battery.Import, Export: p.battery.Export,
		Demand: convertToLimit(p.Slots[slot].DemandLimitKW), FallbackDemand: convertToLimit(fallbackKW),
	}
}

func convertToLimit(powerKW float64) lease.MeterLimit {
	if math.IsInf(powerKW, 1) {
		return lease.MeterLimit{}
	}
	return lease.MeterLimit{IsSet: true, Power: units.ConvertKW(powerKW)}
}

// setSlots fills the plan from a solution of source.
func (p *Plan) setSlots(source *problem, loadKW, limitsKW, storedKWh []float64) {
	*p = Plan{Slots: resize(p.Slots, len(loadKW)), battery: source.battery, slotHours: source.slotHours}
	chargeKWh := source.battery.ChargeKWh
	for index := range p.Slots {
		chargeKWh += storedKWh[index]
		limitKW, _ := source.slots[index].getDemandLimit(limitsKW)
		p.Slots[index] = Slot{
			LoadKW:        loadKW[index],
			PowerKW:       -source.convertToDraw(storedKWh[index]),
			ChargeKWh:     chargeKWh,
			DemandLimitKW: limitKW,
		}
	}
}

// setMarginalCosts derives setpoints, offers and the reserve cost from the value of a stored kWh in each slot.
func (p *Plan) setMarginalCosts(source *problem, limitsKW, energyValues []float64) {
	var requiredKWh float64
	for index := len(p.Slots) - 1; index >= 0; index-- {
		slot, cost, value := &p.Slots[index], &source.slots[index], energyValues[index]-source.getHoldingOffset(index)
		maxDrawKW, _ := cost.getDrawLimit(limitsKW)
		maxDrawKW = min(max(maxDrawKW, cost.minDrawKW), p.battery.PowerKW)
		below, above := cost.getPieceAbove(-slot.PowerKW-tolerance), cost.getPieceAbove(-slot.PowerKW+tolerance)
		requiredKWh = max(requiredKWh, p.battery.FloorKWh)
		slot.offer = Offer{
			DischargeCostPerKWh: max(value*below.storedPerKW-below.costPerKW, 0) / p.slotHours,
			ChargeCostPerKWh:    max(above.costPerKW-value*above.storedPerKW, 0) / p.slotHours,
			MinPowerKW:          -maxDrawKW,
			SpareKWh:            max(slot.ChargeKWh-requiredKWh, 0) * p.battery.Efficiency,
		}
		for _, charge := range cost.charges {
			if charge != noCharge {
				slot.offer.PeakCostPerKW += source.charges[charge].ratePerKW
			}
		}
		requiredKWh -= source.convertToStored(maxDrawKW)

		slot.setpointKW = slot.PowerKW
		if -slot.PowerKW >= maxDrawKW-1e-6 {
			for _, piece := range cost.getPieces() {
				if piece.getCostPerStoredKWh() < value-tolerance {
					slot.setpointKW = min(slot.setpointKW, -piece.endKW)
				}
			}
		}
		valueLoss := max(energyValues[index]-energyValues[index+1], 0)
		p.ReserveCostPerKWhDay += valueLoss * 24 / (p.slotHours * float64(len(p.Slots)))
	}
}
