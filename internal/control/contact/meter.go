package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Meter is a battery's net discharge register at the sample time of a status. Only differences within one Epoch
// have a meaning (T2).
type Meter struct {
	IsValid bool
	Epoch   uint64
	Energy  units.WattHours
}

// NewMeter returns the register of a reading.
func NewMeter(reading *wire.Reading) Meter {
	if reading.Flags&(wire.FlagMeterInvalid|wire.FlagIslanded) != 0 {
		return Meter{}
	}
	return Meter{IsValid: true, Epoch: reading.MeterEpoch, Energy: reading.Discharged - reading.Charged}
}

// EstimateMeter returns the register at a later instant on the site's clock, for a status without a reading.
func (r *StatusRecord) EstimateMeter(sampledAt units.Instant) Meter {
	meter, elapsed := r.Meter, sampledAt.Sub(r.Status.SampledAt)
	if !meter.IsValid || elapsed.Abs() > Timeout {
		return Meter{}
	}
	meter.Energy += r.Status.Power.For(elapsed)
	return meter
}

// GetStatedWattSeconds returns the register's value at an instant on the local clock, if the site has kept to its
// statement since the sample.
func (r *StatusRecord) GetStatedWattSeconds(at units.Instant) float64 {
	wattSeconds := float64(r.Meter.Energy) * time.Hour.Seconds()
	for from := r.ConvertSiteInstant(r.Status.SampledAt); from < at; {
		stated := r.GetStatedPower(from)
		duration := min(stated.ChangesIn, at.Sub(from))
		wattSeconds += float64(stated.Expected) * duration.Seconds()
		from = from.Add(duration)
	}
	return wattSeconds
}
