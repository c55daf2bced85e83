package round

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/wire"
)

// RaiseForecast says what a temporary raise asks of its sites.
type RaiseForecast struct {
	// RaisedCount is the number of sites whose own floors are below the raise. LateCount of them lack more charge than
	// their full power gives by Raise.ReadyBy, even without their shares.
	RaisedCount, LateCount int
	// LongestTime is the longest charging time of any site.
	LongestTime time.Duration
}

// ForecastRaise judges each site of raise by its newest valid charge.
func (v *View) ForecastRaise(raise *fleet.Raise) (forecast RaiseForecast) {
	for _, site := range raise.Sites {
		row, record, target := &v.State.Ledger.Rows[site], &v.Records[site], v.getRaiseTarget(raise, site)
		if target <= max(row.MakerMinimum, v.State.GetRegularReserve(site)) {
			continue
		}
		forecast.RaisedCount++
		held := record.Status.Charge - record.Status.MeasurementError
		if !record.IsKnown() || record.Status.Flags&wire.FlagChargeInvalid != 0 || held >= target {
			continue
		}
		missing := row.Delivery.AddLoss(target - held)
		hours := min(float64(missing)/float64(max(v.getMaxChargePower(site), 1)), fleet.ScheduleHorizon.Hours())
		chargeTime := time.Duration(hours * float64(time.Hour))
		forecast.LongestTime = max(forecast.LongestTime, chargeTime)
		if chargeTime > raise.ReadyBy.Time().Sub(v.Time) {
			forecast.LateCount++
		}
	}
	return forecast
}
