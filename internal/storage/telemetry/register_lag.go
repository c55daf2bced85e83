package telemetry

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minLaggingPower exceeds the idle consumption that an inverter may report as power and leave out of its registers.
	minLaggingPower = units.Kilowatt
	// minMeasuredPower yields about registerResolution in lagSearchMargin. A lower power counts as a sensor's offset.
	minMeasuredPower units.Watts = 10
	// lagSearchMargin is the time around a TotalInterval in which the updates of a slow register are searched.
	lagSearchMargin = 15 * time.Minute
	// lagErrorDivisor is the ratio of an integral of measured power to the bound on its error.
	lagErrorDivisor = 10
	// maxRegisterResolution is the coarsest resolution for which a register's remainder is estimated in full.
	maxRegisterResolution = units.KilowattHour
)

// registerDirection is the sign of the power that a register counts.
type registerDirection units.Watts

var registerDirections = [...]registerDirection{-1, 1}

func (d registerDirection) selectRegister(energy *Energy) *units.WattHours {
	if d < 0 {
		return &energy.Charged
	}
	return &energy.Discharged
}

// getPower omits a charging power that may be idle consumption.
func (d registerDirection) getPower(point *curvePoint) units.Watts {
	if power := point.batteryPower * units.Watts(d); power >= minLaggingPower || d > 0 && power >= minMeasuredPower {
		return power
	}
	return 0
}

// countUnchanged returns the number of leading points that have one value of the register. A pending update
// outlasts a reboot, which starts a new epoch.
func (p meterPass) countUnchanged(direction registerDirection) int {
	value, count := *direction.selectRegister(&p[0].registers), 1
	for count < len(p) && *direction.selectRegister(&p[count].registers) == value {
		count++
	}
	return count
}

// getUpdate returns the register's change at the point with the given index, and false if there is no such change.
func (p meterPass) getUpdate(direction registerDirection, index int) (_ units.WattHours, exists bool) {
	if index == len(p) || p[index].epoch != p[index-1].epoch {
		return 0, false
	}
	return *direction.selectRegister(&p[index].registers) - *direction.selectRegister(&p[index-1].registers), true
}

// getDuration returns the time from the previous point to the one at index, or lease.ReportInterval across a step back.
func (p meterPass) getDuration(index int) time.Duration {
	if p[index].time < p[index-1].time {
		return lease.ReportInterval
	}
	return time.Duration(p[index].time-p[index-1].time) * time.Millisecond
}

// getSampledDuration is getDuration, but 0 across a gap.
func (p meterPass) getSampledDuration(index int) time.Duration {
	if duration := p.getDuration(index); duration <= MaxMeterGap {
		return duration
	}
	return 0
}

// hasUnregisteredPower takes points with one value of the register. It reports whether the battery ran in direction from
// one of them to the next, or at one between two others.
func (p meterPass) hasUnregisteredPower(direction registerDirection) bool {
	var energyWh float64
	for index := 1; index < len(p); index++ {
		if direction.getPower(&p[index]) == 0 { // Both terms are zero.
			continue
		}
		energyWh += p.integrateLeastPower(direction, index)
		if index+1 < len(p) && direction.getPower(&p[index-1]) == 0 && direction.getPower(&p[index+1]) == 0 {
			energyWh += min(p.integratePower(direction, index), p.integratePower(direction, index+1))
		}
	}
	return energyWh > float64(registerResolution)
}

// hasSlowRegister reports whether a register kept its value while the measured power was in its direction.
func (p meterPass) hasSlowRegister() bool {
	for _, direction := range registerDirections {
		var count int
		for remaining := p; len(remaining) > 0; remaining = remaining[count:] {
			if count = remaining.countUnchanged(direction); remaining[:count].hasUnregisteredPower(direction) {
				return true
			}
		}
	}
	return false
}

// mayHaveLag reports whether a register is slow, or its first update exceeds what the highest power of p explains.
func (p meterPass) mayHaveLag() bool {
	peakPower := minLaggingPower
	for index := range p {
		peakPower = max(peakPower, p[index].batteryPower.Abs())
	}
	for _, direction := range registerDirections {
		count := p.countUnchanged(direction)
		update, exists := p.getUpdate(direction, count)
		if exists && p.getSampledDuration(count) > 0 && update > peakPower.For(MaxMeterGap)+registerResolution {
			return true
		}
	}
	return p.hasSlowRegister()
}

// integratePower returns the energy in direction, in Wh, from the previous point to the one at index.
func (p meterPass) integratePower(direction registerDirection, index int) float64 {
	powerSum := direction.getPower(&p[index-1]) + direction.getPower(&p[index])
	return float64(powerSum) / 2 * p.getSampledDuration(index).Hours()
}

// integrateLeastPower is integratePower for the lower power of the two points.
func (p meterPass) integrateLeastPower(direction registerDirection, index int) float64 {
	power := min(direction.getPower(&p[index-1]), direction.getPower(&p[index]))
	return float64(power) * p.getSampledDuration(index).Hours()
}

// inferResolution returns the highest power of ten, up to maxRegisterResolution, that divides all updates in p.
func (p meterPass) inferResolution(direction registerDirection) units.WattHours {
	resolution := maxRegisterResolution
	for index := 1; index < len(p); index++ {
		for update, _ := p.getUpdate(direction, index); update%resolution != 0; {
			resolution /= 10
		}
	}
	return resolution
}

// estimateRemainder returns the energy below the register's resolution at the first point, in Wh: the part of the first
// update that the power does not explain. It is 0 if that update follows a gap, or is not before searchEnd.
func (p meterPass) estimateRemainder(direction registerDirection, searchEnd int64) float64 {
	unexplainedWh, _ := p.computeUnexplained(direction, searchEnd)
	return min(max(unexplainedWh, 0), float64(p.inferResolution(direction)-1))
}

// computeUnexplained returns the first update less the integral of the power until then. It returns 0 and false
// unless that update is before searchEnd and follows no gap.
func (p meterPass) computeUnexplained(direction registerDirection, searchEnd int64) (energyWh float64, exists bool) {
	count := p.countUnchanged(direction)
	update, exists := p.getUpdate(direction, count)
	if !exists || p[count].time >= searchEnd || p.getSampledDuration(count) == 0 {
		return 0, false
	}
	energyWh = float64(update)
	for index := 1; index <= count; index++ {
		energyWh -= p.integratePower(direction, index)
	}
	return energyWh, true
}

// estimateLags sets each point's lag to the integral of the power that the register's updates have not shown. Apart from
// the remainder of a register of whole kWh, it is at most the next update, so it only moves metered energy to an earlier time.
// The lags start at estimateRemainder(searchEnd).
func (p meterPass) estimateLags(searchEnd int64) {
	for _, direction := range registerDirections {
		var count int
		var maxExcess units.WattHours
		// A few updates often suggest a finer resolution by chance.
		if p.countUnchanged(direction) < len(p) && p.inferResolution(direction) == maxRegisterResolution {
			maxExcess = maxRegisterResolution - 1
		}
		energyWh := p.estimateRemainder(direction, searchEnd)
		for remaining := p; len(remaining) > 0; remaining = remaining[count:] {
			count = remaining.countUnchanged(direction)
			update, hasUpdate := remaining.getUpdate(direction, count)
			for index := range count {
				if index > 0 {
					energyWh += remaining.integratePower(direction, index)
				}
				if hasUpdate {
					energyWh = min(energyWh, float64(max(update, 0)+maxExcess))
				}
				*direction.selectRegister(&remaining[index].lag) = units.WattHours(energyWh)
			}
			if !hasUpdate || update < 0 {
				energyWh = 0
				continue
			}
			// An update omits the remainder, and the energy from its own time until the reading that shows it.
			energyWh += remaining.integratePower(direction, count) - float64(update)
			energyWh = min(max(energyWh, 0), float64(maxExcess)+remaining.integrateLeastPower(direction, count))
		}
	}
}
