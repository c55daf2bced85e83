package sunspec

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

const (
	// latencyAllowance is the time at rated power that counts as measurement error: 3 s for one command that the
	// device executes after its request timed out, and 5 s for the age of the SoC register. It also keeps every
	// command toward a level longer than minTimeout. See journal/sunspec-driver.md.
	latencyAllowance = 8 * time.Second
	// responseDelay covers an inverter that updates its measurements once a second.
	responseDelay = time.Second
	// maxUpdateInterval is the longest time between two updates of W or SoC.
	maxUpdateInterval = 5 * time.Second
	// maxQuantity, in watts or watt-hours, keeps conversions from float64 exact.
	maxQuantity = 1 << 53
)

// identity holds the values that must be the same after a reconnection.
type identity struct {
	versionAndSerialNumber  [serialNumberEnd - versionOffset]uint16
	ratedEnergy, ratedPower float64
	// percentResolution is that of SoC, and meterResolution is in watt-hours.
	percentResolution, meterResolution float64
}

type ratings struct {
	identity
	// capacity is ratedEnergy × SoH, in watt-hours.
	capacity float64
	// powerResolution is the coarser of those of W and WSet. rampPercent is WRmp, or zero.
	powerResolution, rampPercent float64
}

func (c *connection) readRatings() (modelBlocks, ratings, error) {
	blocks := modelBlocks{}
	err := c.readBlocks(blocks, modelCommon, modelMeasurement, modelRatings, modelControls, modelStorage, modelBattery)
	if err != nil {
		return nil, ratings{}, err
	}
	found, err := decodeRatings(blocks)
	return blocks, found, err
}

func decodeRatings(blocks modelBlocks) (found ratings, err error) {
	storage, measurement := blocks[modelStorage], blocks[modelMeasurement]
	if err := errors.Join(
		measurement.requirePoints(pointPower, pointCharged, pointDischarged),
		blocks[modelRatings].requirePoints(pointRatedPower),
		blocks[modelControls].requirePoints(listControlPoints()...),
		storage.requirePoints(pointRatedEnergy, pointStateOfCharge),
	); err != nil {
		return found, err
	}
	common := blocks[modelCommon]
	copy(found.versionAndSerialNumber[:], common[min(versionOffset, len(common)):])
	found.ratedEnergy, _ = storage.getValue(pointRatedEnergy)
	found.ratedPower = maxQuantity
	for _, p := range []point{pointRatedPower, pointRatedCharge, pointRatedDischarge} {
		if power, isImplemented := blocks[modelRatings].getValue(p); isImplemented {
			found.ratedPower = min(found.ratedPower, power)
		}
	}
	found.percentResolution = storage.getResolution(pointStateOfCharge)
	found.meterResolution = measurement.getResolution(pointCharged)
	found.powerResolution = max(
		measurement.getResolution(pointPower),
		blocks[modelControls].getResolution(pointSetpoint),
	)
	found.rampPercent, _ = blocks[modelControls].getValue(pointRamp)
	found.capacity = computeCapacity(storage)
	if found.capacity < 1 || found.ratedPower < 1 {
		return found, fmt.Errorf(
			"capacity is %g Wh and rated power is %g W, expected at least 1 for both",
			found.capacity,
			found.ratedPower,
		)
	}
	return found, nil
}

// computeInverterID hashes Mn, Md and SN of modelCommon. It returns zero if SN is absent, blank or unimplemented.
func computeInverterID(common block) int64 {
	const spaces = 0x2020
	hasText := func(register uint16) bool { return register != 0 && register != spaces && register != math.MaxUint16 }
	if len(common) < serialNumberEnd || !slices.ContainsFunc(common[serialNumberOffset:serialNumberEnd], hasText) {
		return 0
	}
	hash := fnv.New64a()
	for _, register := range slices.Concat(common[headerSize:optionsOffset], common[serialNumberOffset:serialNumberEnd]) {
		_, _ = hash.Write([]byte{byte(register >> 8), byte(register)})
	}
	return int64(hash.Sum64())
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
	allowance := latencyAllowance
	if r.rampPercent > 0 {
		// A device may also ramp down. From rated power that takes 100/rampPercent seconds, at half the power on
		// average.
		allowance += time.Duration(50 / r.rampPercent * float64(time.Second))
	}
	chargeError := r.capacity*(r.percentResolution+errorPercent)/100 + r.ratedPower*allowance.Hours()/efficiency
	return device.Nameplate{
		Capacity: units.WattHours(r.capacity), RatedPower: units.Watts(r.ratedPower), Efficiency: efficiency,
		MeasurementError: units.WattHours(math.Ceil(chargeError)),
		SystematicError:  units.WattHours(r.capacity * errorPercent / 100),
		MeterError:       units.WattHours(math.Ceil(r.meterResolution + r.ratedPower*maxUpdateInterval.Hours())),
		MinTimeout:       minTimeout, ResponseDelay: responseDelay, PowerUpdateInterval: maxUpdateInterval,
		IsRampless: r.rampPercent == 0, RampPercent: r.rampPercent,
	}
}

// decodeSample computes the charge from at most the nameplate's capacity, which can rise after it was read.
func decodeSample(blocks modelBlocks, nameplate device.Nameplate) device.Sample {
	measurement, storage := blocks[modelMeasurement], blocks[modelStorage]
	power, hasPower := measurement.getValue(pointPower)
	sample := device.Sample{Power: units.Watts(power), PowerLimits: decodePowerLimits(blocks, nameplate.RatedPower)}
	if !hasPower {
		sample.Faults = wire.FaultPowerUnknown
	}
	capacity := min(computeCapacity(storage), maxQuantity)
	if percent, isImplemented := storage.getValue(pointStateOfCharge); isImplemented && percent <= 100 && capacity > 0 {
		sample.HasCharge, sample.Capacity = true, units.WattHours(capacity)
		sample.Charge = units.WattHours(min(capacity, float64(nameplate.Capacity)) * percent / 100)
	}
	charged, hasCharged := measurement.getValue(pointCharged)
	discharged, hasDischarged := measurement.getValue(pointDischarged)
	if hasCharged && hasDischarged && max(charged, discharged) < maxQuantity {
		sample.HasMeter, sample.Meter = true, device.Meter{
			Charged:    units.WattHours(charged),
			Discharged: units.WattHours(discharged),
		}
	}
	return sample
}
