package escrow

import (
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const partsPerMillion = 1_000_000

// Delivery says how much of a site's stored energy reaches the grid in a standby call. Only that is reserve (E8).
// The zero value delivers everything. The arithmetic is in integers, so that every replica gets the same totals.
type Delivery struct {
	// LossPPM is the discharge loss in parts per million. It is below one million.
	LossPPM int64
	// MaxEnergy, if HasMaxEnergy, is the most that the site can export within the call duration.
	HasMaxEnergy bool
	MaxEnergy    units.WattHours
}

// NewDelivery returns the delivery of a site with a one-way efficiency that exports up to power for duration.
func NewDelivery(efficiency float64, power units.Watts, duration time.Duration) Delivery {
	return Delivery{
		LossPPM:      partsPerMillion - int64(math.Round(efficiency*partsPerMillion)),
		HasMaxEnergy: true,
		MaxEnergy:    power.For(duration),
	}
}

// TruncateEfficiency rounds efficiency down to the whole parts per million in which a Delivery counts.
func TruncateEfficiency(efficiency float64) float64 {
	nearest := math.Round(efficiency * partsPerMillion)
	if nearest/partsPerMillion > efficiency {
		nearest--
	}
	return nearest / partsPerMillion
}

// SubtractLoss returns the energy that discharging stored yields, rounded toward zero.
func (d Delivery) SubtractLoss(stored units.WattHours) units.WattHours {
	return stored * units.WattHours(partsPerMillion-d.LossPPM) / partsPerMillion
}

// AddLoss returns the least stored energy for which SubtractLoss returns delivered, which is not negative.
func (d Delivery) AddLoss(delivered units.WattHours) units.WattHours {
	efficiencyPPM := units.WattHours(partsPerMillion - d.LossPPM)
	return (delivered*partsPerMillion + efficiencyPPM - 1) / efficiencyPPM
}

// ComputeReserve returns the part of share that reaches the grid within the call duration.
func (d Delivery) ComputeReserve(share units.WattHours) units.WattHours {
	if d.HasMaxEnergy {
		return min(d.SubtractLoss(share), d.MaxEnergy)
	}
	return d.SubtractLoss(share)
}

// GetReserve returns what the row's confirmed share adds to the ledger's totals.
func (r *Row) GetReserve() units.WattHours { return r.Delivery.ComputeReserve(r.Confirmed) }

// GetReserveLimit returns the reserve that the largest share of the row delivers.
func (r *Row) GetReserveLimit(accounting lease.Accounting) units.WattHours {
	return r.Delivery.ComputeReserve(r.GetShareLimit(accounting))
}

// ValidateDelivery returns ErrCommitment if counting a site's share by delivery would take confirmed reserve that the
// commitment needs (E3).
func (l *Ledger) ValidateDelivery(site units.SiteIndex, delivery Delivery) error {
	row := &l.Rows[site]
	if decrease := row.GetReserve() - delivery.ComputeReserve(row.Confirmed); row.Counted && decrease > 0 {
		return l.checkDecrease(decrease)
	}
	return nil
}

// SetDelivery counts a site's share by delivery from now on. Like any physical loss, a decrease counts at once (E2).
func (l *Ledger) SetDelivery(site units.SiteIndex, delivery Delivery) {
	l.updateLimit(site, func(row *Row) { row.Delivery = delivery })
}

// IsCoveredBy reports whether next, which counts the same shares by other deliveries, keeps what l holds of the
// commitment, and of each bound of the contingency that fits into the share capacity of next (E3, E6).
func (l *Ledger) IsCoveredBy(next *Ledger) bool {
	total, outsideRegion := l.Policy.GetRequirement()
	if next.ShareCapacity < total {
		total = l.Policy.GetCommitment()
	}
	if next.Enforced < min(l.Enforced, total) || next.Confirmed < min(l.Confirmed, total) ||
		next.GetDeliverable() < min(l.GetDeliverable(), total) {
		return false
	}
	capacities := make([]units.WattHours, len(next.RegionConfirmed))
	for site := range next.Rows {
		if row := &next.Rows[site]; row.State != Retired {
			capacities[row.Region] += row.GetReserveLimit(next.Policy.Accounting)
		}
	}
	for region, capacity := range capacities {
		isMet := l.Confirmed-l.RegionConfirmed[region] >= outsideRegion
		staysMet := next.Confirmed-next.RegionConfirmed[region] >= outsideRegion
		if isMet && !staysMet && next.ShareCapacity-capacity >= outsideRegion {
			return false
		}
	}
	return true
}
