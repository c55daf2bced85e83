package round

import (
	"cmp"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// restMarginDivisor is the ratio of capacity to the charge above a floor at which a site without a measurement error
// does not recharge (S2).
const restMarginDivisor = 1000

// GetErrorMargin returns the charge that a site keeps above its floors for its measurement error, which is part of each
// of its two guard bands. No share, trade or plan can use that charge, or the capacity that holds it.
func (v *View) GetErrorMargin(site units.SiteIndex) units.WattHours {
	return 2 * v.Records[site].Status.MeasurementError
}

// getRestMargin returns an upper bound of the distance from a site's floors to its rest level.
func (v *View) getRestMargin(site units.SiteIndex) units.WattHours {
	return v.State.Ledger.Rows[site].Capacity/restMarginDivisor + v.GetErrorMargin(site)
}

// getGuardMargin returns an upper bound of one guard band. A site confirms that much less than its charge.
func (v *View) getGuardMargin(site units.SiteIndex) units.WattHours {
	return v.getRestMargin(site) - v.Records[site].Status.MeasurementError
}

// getMaxBase returns the highest base that a site's battery can confirm when it is full.
func (v *View) getMaxBase(site units.SiteIndex) units.WattHours {
	capacity := v.GetCapacity(site)
	installed := cmp.Or(v.Records[site].Status.Capacity, capacity)
	guardBand := capacity/restMarginDivisor + v.Records[site].Status.MeasurementError
	return units.LimitAmount(installed-guardBand, escrow.GetUsableCapacity(capacity))
}

// subtractErrorMargin returns what GetErrorMargin leaves of a share limit that is computed for capacity.
func (v *View) subtractErrorMargin(site units.SiteIndex, limit, capacity units.WattHours) units.WattHours {
	margin := escrow.GetUsableCapacity(capacity) - escrow.GetUsableCapacity(capacity-v.GetErrorMargin(site))
	return limit - units.LimitAmount(limit, margin)
}

// GetPlannedFloor returns the charge below which a site's plan must not count on a discharge.
func (v *View) GetPlannedFloor(site units.SiteIndex) units.WattHours {
	floor := v.State.GetFloors(site).Total()
	return floor + units.LimitAmount(v.GetCapacity(site)-floor, v.GetErrorMargin(site))
}
