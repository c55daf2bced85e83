package dst

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/device/simulated"
)

// inverterErrorDivisor is the ratio of capacity to measurement error of a SunSpec battery with the default settings.
const inverterErrorDivisor = 88

// inverterDelays holds, by site in turn, the true and the stated start delay under Profile.hasSlowInverters.
var inverterDelays = [...]struct{ actual, stated time.Duration }{
	{time.Second, time.Second},
	{0, 2 * time.Second},
	{2 * time.Second, 2 * time.Second},
	{500 * time.Millisecond, 2 * time.Second},
	{time.Second, 300 * time.Millisecond},
}

// misstatedBattery is a battery whose nameplate has the start delay and the error that an installer has configured.
type misstatedBattery struct {
	*simulated.Battery
	startDelay       time.Duration
	measurementError units.WattHours
}

// GetNameplate implements device.Device like the SunSpec driver.
func (b misstatedBattery) GetNameplate() device.Nameplate {
	nameplate := b.Battery.GetNameplate()
	if b.startDelay != 0 {
		nameplate.StartDelay, nameplate.ResponseDelay = b.startDelay, max(nameplate.ResponseDelay, b.startDelay)
	}
	nameplate.MeasurementError += b.measurementError
	nameplate.SystematicError += b.measurementError * 7 / 8
	return nameplate
}

// getDevice returns the battery as the site's controller sees it.
func (h *siteHost) getDevice() device.Device {
	if h.statedStartDelay == 0 && h.statedError == 0 {
		return h.battery
	}
	return misstatedBattery{h.battery, h.statedStartDelay, h.statedError}
}

// getRestMargin returns an upper bound of the charge that the site keeps above its floor.
func (h *siteHost) getRestMargin() units.WattHours {
	return h.definition.Capacity/restLevelDivisor + 2*h.statedError
}

// scheduleRampStep makes the battery commit the next step of next at its own time. It would otherwise do so at its next
// sample, and the checks would judge that step against a later envelope.
func (h *siteHost) scheduleRampStep(next simulated.State) {
	if next.NextStepAt > h.sim.now {
		h.sim.scheduleAt(nil, next.NextStepAt, func() {
			_, err := h.battery.ReadSample()
			requireNoError(err)
		})
	}
}
