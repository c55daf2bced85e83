package sunspec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/site/device"
)

// discoveryInterval is the period of the search for modelBattery, which a starting inverter may list late.
const discoveryInterval = 10 * time.Second

var (
	reserveRange = pointRange{pointMinimumReserve, pointMinimumReserve}
	errUnchanged = errors.New("point is unchanged")
)

func (d *Driver) hasMinimumReserve() bool {
	return d.blocks[modelBattery] != nil && d.blocks[modelBattery].requirePoints(pointMinimumReserve) == nil
}

func (d *Driver) readSettings() error {
	if !d.connection.hasModel(modelBattery) && d.now() >= d.discoveryAt {
		d.discoveryAt = d.now().Add(discoveryInterval)
		if err := d.connection.extendChain(); err != nil {
			d.connection.closeSocket()
			return err
		}
	}
	return d.connection.readBlocks(d.blocks, modelRatings, modelBattery)
}

// applyReserve writes the reserve only if it differs, because a device may store it in flash memory.
func (d *Driver) applyReserve(command device.Command) error {
	if err := d.readSettings(); err != nil || command.MinimumReserve == 0 || !d.hasMinimumReserve() {
		return err
	}
	actual := d.blocks[modelBattery]
	d.detectConflict(actual, d.reserve, pointMinimumReserve)
	d.reserve = nil
	expected := slices.Clone(actual)
	percent := min(100*float64(command.MinimumReserve)/d.computeReserveBase(command.IsBackup), 100)
	err := expected.setValue(pointMinimumReserve, percent, math.Ceil)
	if err != nil {
		return err
	}
	if command.AllowsHigherReserve && actual[pointMinimumReserve.offset] > expected[pointMinimumReserve.offset] {
		return d.lowerReserve(expected, command.IsBackup)
	}
	d.clampedReserve, d.reserveLowerBound = nil, 0
	if !slices.Equal(actual, expected) {
		if err := d.connection.writePoints(expected, reserveRange); err != nil {
			return err
		}
		actual, err = d.connection.verifyWrite(modelBattery, func(actual block, _ time.Duration) error {
			return actual.comparePoints(expected, pointMinimumReserve)
		})
		if err != nil {
			return fmt.Errorf("read back: %w", err)
		}
	}
	d.reserve = actual
	return nil
}

// lowerReserve makes one write toward target, for a device that may have a higher minimum of its own. After a value
// that was not retained, the next calls search by bisection. A search that ends with an exception starts again, because
// the cause may be transient and a refused write stores nothing. Only an island, which loses backup, gets that error.
func (d *Driver) lowerReserve(target block, isIslanded bool) error {
	actual, offset := d.blocks[modelBattery], pointMinimumReserve.offset
	if d.clampedReserve != nil && actual.comparePoints(d.clampedReserve, pointMinimumReserve) == nil {
		return nil
	}
	if target[offset] < d.reserveLowerBound && d.reserveLowerBound < actual[offset] {
		target[offset] = d.reserveLowerBound + (actual[offset]-d.reserveLowerBound)/2
	}
	retained, err := d.tryReserve(target)
	if d.connection.isClosed || err == nil && retained[offset] <= target[offset] {
		return err
	}
	d.reserveLowerBound = target[offset] + 1
	if err == nil && (retained[offset] < actual[offset] || retained[offset] == d.reserveLowerBound) {
		d.clampedReserve = retained
	}
	if isIslanded {
		return err
	}
	return nil
}

// tryReserve writes the reserve of target, and returns the model once that point has changed or can no longer change.
func (d *Driver) tryReserve(target block) (block, error) {
	if err := d.connection.writePoints(target, reserveRange); err != nil {
		return nil, err
	}
	previous := d.blocks[modelBattery]
	retained, err := d.connection.readBack(modelBattery, maxReadBackDelay, func(actual block, _ time.Duration) error {
		if actual.comparePoints(previous, pointMinimumReserve) == nil {
			return errUnchanged
		}
		return nil
	})
	if errors.Is(err, errUnchanged) {
		return retained, nil
	}
	return retained, err
}

// computeReserveBase returns the watt-hours at a SoCRsvMin of 100%. Model 802 defines that point and its own SoC in
// percent of WHRtg, while the SoC of model 713 is in percent of WHRtg × SoH. A device that repeats the latter in model
// 802 uses the smaller base. In doubt an island gets the smaller base, because nothing else keeps its floor.
func (d *Driver) computeReserveBase(isIslanded bool) float64 {
	storage, nominal, aged := d.blocks[modelStorage], d.ratings.ratedEnergy, d.ratings.capacity
	if capacity := computeCapacity(storage); capacity > 0 {
		aged = min(aged, capacity)
	}
	agedPercent, hasAgedPercent := storage.getValue(pointStateOfCharge)
	percent, hasPercent := d.blocks[modelBattery].getValue(pointBatteryCharge)
	// Each register may be one step off, and up to maxUpdateInterval old.
	tolerance := storage.getResolution(pointStateOfCharge) + d.blocks[modelBattery].getResolution(pointBatteryCharge) +
		100*d.ratings.ratedPower*maxUpdateInterval.Hours()/aged
	if hasPercent && hasAgedPercent && agedPercent*(1-aged/nominal) > 2*tolerance {
		d.hasKnownBase, d.hasAgedBase = true, percent >= agedPercent*(1+aged/nominal)/2
	}
	if d.hasAgedBase || !d.hasKnownBase && isIslanded {
		return aged
	}
	return nominal
}
