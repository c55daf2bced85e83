package siteruntime

import (
	"encoding/binary"
	"os"
	"time"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

const (
	checkpointCopyName = "meter.v1"
	// maxUnsavedDuration is the time at rated power by which the copy may trail a balance. It is well within what the
	// controller permits a register's first update beyond its balance.
	maxUnsavedDuration = time.Minute
)

// checkpointCopy is a checkpoint on disk, which tells the boot after a host's reboot that a slow register has an update
// pending. A disk may return old content, so the copy never continues a meter epoch.
type checkpointCopy struct {
	path string
	// meterError is the lag of a register that needs no copy.
	meterError units.WattHours
	ratedPower units.Watts
	// enqueueWrite runs write off the control path.
	enqueueWrite func(write func() error)
	saved        [2]registerLag
}

// registerLag is the value of a register that lags behind the power. It is zero for any other register.
type registerLag struct {
	isLagging bool
	value     units.WattHours
	// stepCount is the lag in whole units of maxUnsavedDuration at rated power.
	stepCount int64
}

// saveIfLagging writes once for each value at which a register lags and for each step of that lag, and so never for a
// register that follows the power.
func (c *checkpointCopy) saveIfLagging(content checkpointContent) {
	getLag := func(value units.WattHours, balance controller.RegisterBalance) registerLag {
		if balance.SinceChangeWh <= float64(c.meterError) {
			return registerLag{}
		}
		step := max(c.ratedPower.For(maxUnsavedDuration), 1)
		return registerLag{isLagging: true, value: value, stepCount: int64(balance.SinceChangeWh) / int64(step)}
	}
	lags := [2]registerLag{
		getLag(content.Reading.Charged, content.Balances.Charged),
		getLag(content.Reading.Discharged, content.Balances.Discharged),
	}
	if lags == c.saved || lags == [2]registerLag{} {
		return
	}
	c.saved = lags
	c.enqueueWrite(func() error {
		encoded, err := binary.Append(nil, binary.LittleEndian, &content)
		if err != nil {
			return err
		}
		return atomicfile.Replace(c.path, encoded)
	})
}

// loadContent returns the saved registers as a reading of now, because their own time is on an earlier clock. The
// reading is nil without a complete copy.
func (c *checkpointCopy) loadContent(now units.Instant) (*wire.Reading, controller.MeterBalances) {
	var content checkpointContent
	encoded, _ := os.ReadFile(c.path) // Decode fails after any error.
	if _, err := binary.Decode(encoded, binary.LittleEndian, &content); err != nil {
		return nil, controller.MeterBalances{}
	}
	content.Balances.Charged.Fall, content.Balances.Discharged.Fall = 0, 0 // They may have returned since.
	reading := wire.Reading{SampledAt: now, Charged: content.Reading.Charged, Discharged: content.Reading.Discharged,
		Charge: content.Reading.Charge}
	return &reading, content.Balances
}
