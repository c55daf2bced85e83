package tracking

import (
	"fmt"
	"math"
)

// CheckDelivery returns an error unless the sale is delivered, or its shortfall has a cause and an alarm named it (D4).
// hasSetback is true if a fault, a raise or a drain may have taken what the sale relied on.
func (o *SaleOutcome) CheckDelivery(hasSetback, isNamedByAlarm bool) error {
	switch {
	case o.IsShort() && !o.HasHigherClaim && !hasSetback:
		return fmt.Errorf("schedule %d lacks %.0f of its %.0f Wh without a higher claim or a loss of sites",
			o.ID, o.MissingWh, o.SoldWh)
	case o.NeedsAlarm() && !isNamedByAlarm:
		return fmt.Errorf("no alarm named schedule %d, although of its %.0f Wh, %.0f were displaced and %.0f missing",
			o.ID, o.SoldWh, o.DisplacedWh, o.MissingWh)
	}
	return nil
}

// CheckSettlement returns an error unless a sale that nothing displaced is settled at its energy. attributionErrorWh
// sums Fleet.BoundAttributionError over its time.
func (o *SaleOutcome) CheckSettlement(settledWh, attributionErrorWh float64) error {
	toleranceWh := targetTolerance*o.SoldWh + o.UncertainWh + attributionErrorWh
	if math.Abs(settledWh-o.NetWh) > toleranceWh {
		return fmt.Errorf("schedule %d is settled at %.0f Wh, expected %.0f Wh within %.0f Wh",
			o.ID, settledWh, o.NetWh, toleranceWh)
	}
	return nil
}

// MeasureEnergy returns the net energy of the scope's batteries in window.
func (s *Scope) MeasureEnergy(window Interval) (energyWh float64) {
	for part, power := range s.IteratePower(window) {
		energyWh += float64(power) * part.getDuration().Hours()
	}
	return energyWh
}
