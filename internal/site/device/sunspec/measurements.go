package sunspec

import (
	"errors"
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
)

const (
	// latencyAllowance is the time at rated power that counts as measurement error: 3 s for one command that the
	// device executes after its request timed out, and 5 s for the age of the SoC register. It also keeps every
	// command toward a level longer than minTimeout. See journal/sunspec-driver.md.
	latencyAllowance = 8 * time.Second
	// maxQuantity, in watts or watt-hours, keeps conversions from float64 exact.
	maxQuantity = 1 << 53
)

// identity holds the values that must be the same after a reconnection.
type identity struct {
	serialNumber            [serialNumberEnd - serialNumberOffset]uint16
	ratedEnergy, ratedPower float64
	// percentResolution is that of SoC, and meterResolution is in watt-hours.
	percentResolution, meterResolution float64
}

type ratings struct {
	identity
	// capacity is ratedEnergy × SoH, in watt-hours.
	capacity          float64
	hasMinimumReserve bool
}

func (c *connection) readRatings() (found ratings, err error) {
	blocks := map[uint16]block{}
	for _, id := range []uint16{modelCommon, modelMeasurement, modelRatings, modelControls, modelStorage, modelBattery} {
		if blocks[id], err = c.readBlock(id); err != nil && (id != modelBattery || c.hasModel(id)) {
			return found, err
		}
	}
	storage, measurement := blocks[modelStorage], blocks[modelMeasurement]
	if err := errors.Join(
		measurement.requirePoints(pointPower, pointCharged, pointDischarged), blocks[modelRatings].requirePoints(pointRatedPower),
		blocks[modelControls].requirePoints(listControlPoints()...), storage.requirePoints(pointRatedEnergy, pointStateOfCharge),
	); err != nil {
		return found, err
	}
	common := blocks[modelCommon]
	copy(found.serialNumber[:], common[min(serialNumberOffset, len(common)):])
	found.ratedEnergy, _ = storage.getValue(pointRatedEnergy)
	found.ratedPower = maxQuantity
	for _, p := range []point{pointRatedPower, pointRatedCharge, pointRatedDischarge} {
		if power, isImplemented := blocks[modelRatings].getValue(p); isImplemented {
			found.ratedPower = min(found.ratedPower, power)
		}
	}
	found.percentResolution, found.meterResolution = storage.getResolution(pointStateOfCharge), measurement.getResolution(pointCharged)
	found.capacity = computeCapacity(storage)
	_, found.hasMinimumReserve = blocks[modelBattery].getValue(pointMinimumReserve)
	if found.capacity < 1 || found.ratedPower < 1 {
		return found, fmt.Errorf("capacity is %g Wh and rated power is %g W, expected at least 1 for both", found.capacity, found.ratedPower)
	}
	return found, nil
}

// computeCapacity returns the watt-hours at an SoC of 100%, or zero if they are unknown.
func computeCapacity(storage block) float64 {
	energy, _ := storage.getValue(pointRatedEnergy)
	if health, isImplemented := storage.getValue(pointStateOfHealth); isImplemented {
		return energy * min(health, 100) / 100
	}
	return energy
}

func (r ratings) computeNameplate(efficiency, errorPercent float64) device.Nameplate {
	chargeError := r.capacity*(r.percentResolution+errorPercent)/100 + r.ratedPower*latencyAllowance.Hours()/efficiency
	return device.Nameplate{
		Capacity: units.WattHours(r.capacity), RatedPower: units.Watts(r.ratedPower), Efficiency: efficiency,
		// The controller applies the same tolerance to the meter, whose every step would otherwise start an epoch.
		MeasurementError: units.WattHours(math.Ceil(max(chargeError, r.meterResolution))),
		MinTimeout:       minTimeout,
	}
}

// decodeSample limits the charge to maxCharge, because SoH can rise after the nameplate was read.
func decodeSample(measurement, storage block, maxCharge units.WattHours) device.Sample {
	power, _ := measurement.getValue(pointPower)
	sample := device.Sample{Power: units.Watts(power)}
	capacity := computeCapacity(storage)
	if percent, isImplemented := storage.getValue(pointStateOfCharge); isImplemented && percent <= 100 && capacity > 0 {
		sample.HasCharge, sample.Charge = true, units.WattHours(min(capacity, float64(maxCharge))*percent/100)
	}
	charged, hasCharged := measurement.getValue(pointCharged)
	discharged, hasDischarged := measurement.getValue(pointDischarged)
	if hasCharged && hasDischarged && max(charged, discharged) < maxQuantity {
		sample.HasMeter, sample.Meter = true, device.Meter{Charged: units.WattHours(charged), Discharged: units.WattHours(discharged)}
	}
	return sample
}
