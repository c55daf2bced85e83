package siteruntime

import (
	"encoding/binary"
	"os"

	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

const checkpointCopyName = "meter.v1"

// checkpointCopy is a checkpoint on disk, which tells the boot after a host's reboot that a slow register has an update
// pending. A disk may return old content, so the copy never continues a meter epoch.
type checkpointCopy struct {
	path string
	// meterError is the lag of a register that needs no copy.
	meterError units.WattHours
	// enqueueWrite runs write off the control path.
	enqueueWrite func(write func() error)
	saved        [2]registerLag
}

// registerLag is the value of a register that lags behind the power. It is zero for any other register.
type registerLag struct {
	isLagging bool
	value     units.WattHours
}

// saveIfLagging writes once for each value at which a register lags, and so never for one that follows the power.
func (c *checkpointCopy) saveIfLagging(content checkpointContent) {
	getLag := func(value units.WattHours, balance controller.RegisterBalance) registerLag {
		if balance.SinceChangeWh <= float64(c.meterError) {
			return registerLag{}
		}
		return registerLag{isLagging: true, value: value}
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
