package sunspec

import (
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// toleranceDivisor is the ratio of rated power to the tolerated difference between W and WSet.
	toleranceDivisor = 20
	// settlingTime is the time for which a larger difference is attributed to a ramp. It spans three ticks.
	settlingTime = 3 * time.Second
)

// checkTracking compares each measured power once with the setpoint in effect. A site reports its commanded
// power unless it has a device fault, so an inverter that retains commands and ignores them must raise one.
func (d *Driver) checkTracking(setpoint units.Watts) {
	if d.measuredPower == nil {
		return
	}
	measured, tolerance := *d.measuredPower, d.nameplate.RatedPower/toleranceDivisor
	d.measuredPower = nil
	switch {
	case max(measured-setpoint, setpoint-measured) <= tolerance:
		d.deviatesSince = 0
	case d.deviatesSince == 0:
		d.deviatesSince = d.now()
	case d.now().Sub(d.deviatesSince) >= settlingTime:
		d.holdFault("inverter does not follow its setpoint", fmt.Errorf("measured power is %d W, expected %d W", measured, setpoint))
		// Model 704 does not define the sign of WSet. With the opposite sign, a recharge would empty the battery.
		if sum := measured + setpoint; max(sum, -sum) <= max(setpoint, -setpoint)/2 {
			d.signError = fmt.Errorf("WSet of %d W gave %d W: only zero is commanded until the controller restarts", setpoint, measured)
			d.logger.Error("inverter has the opposite sign convention", "error", d.signError)
		}
	}
}
