package telemetry

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minLaggingPower exceeds the idle consumption that an inverter may report as power and leave out of its registers.
	minLaggingPower = units.Kilowatt
	// lagSearchMargin is the time around a TotalInterval in which the updates of a slow register are searched.
	lagSearchMargin = 15 * time.Minute
	// lagErrorDivisor is the ratio of an integral of measured power to the bound on its error.
	lagErrorDivisor = 10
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

func (d registerDirection) getPower(point *curvePoint) units.Watts {
	if power := point.power * units.Watts(d); power >= minLaggingPower {
		return power
	}
	return 0
}

// countUnchanged returns the number of leading points that have one epoch and one value of the register.
func (p meterPass) countUnchanged(direction registerDirection) int {
	value, count := *direction.selectRegister(&p[0].registers), 1
	for count < len(p) && p[count].epoch == p[0].epoch && *direction.selectRegister(&p[count].registers) == value {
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

// getSampledDuration returns the time from the previous point to the one at index, or 0 across a gap.
func (p meterPass) getSampledDuration(index int) time.Duration {
	if duration := time.Duration(p[index].time-p[index-1].time) * time.Millisecond; duration <= MaxMeterGap {
		return duration
	}
	return 0
}

// hasLastingPower reports whether the battery ran in direction for over MaxMeterGap in total.
func (p meterPass) hasLastingPower(direction registerDirection) bool {
	var duration time.Duration
	for index := 1; index < len(p) && duration <= MaxMeterGap; index++ {
		if direction.getPower(&p[index-1]) > 0 && direction.getPower(&p[index]) > 0 {
			duration += p.getSampledDuration(index)
		}
	}
	return duration > MaxMeterGap
}

// hasSlowRegister reports whether a register kept its value under lasting power.
func (p meterPass) hasSlowRegister() bool {
	for _, direction := range registerDirections {
		var count int
		for remaining := p; len(remaining) > 0; remaining = remaining[count:] {
			if count = remaining.countUnchanged(direction); remaining[:count].hasLastingPower(direction) {
				return true
			}
		}
	}
	return false
}

// mayHaveLag reports whether a register is slow, or its first update exceeds what the power at that time explains.
func (p meterPass) mayHaveLag() bool {
	for _, direction := range registerDirections {
		count := p.countUnchanged(direction)
		if update, exists := p.getUpdate(direction, count); exists && p.getSampledDuration(count) > 0 {
			power := max(direction.getPower(&p[count-1]), direction.getPower(&p[count]), minLaggingPower)
			if p[count].time-p[0].time > MaxMeterGap.Milliseconds() &&
				update > power.For(MaxMeterGap)+registerResolution {
				return true
			}
		}
	}
	return p.hasSlowRegister()
}

// estimateLags sets each point's lag to the integral of the power since the register's last update. It is at most the
// next update, so it only moves metered energy to an earlier time.
func (p meterPass) estimateLags() {
	for _, direction := range registerDirections {
		var count int
		for remaining := p; len(remaining) > 0; remaining = remaining[count:] {
			count = remaining.countUnchanged(direction)
			update, hasUpdate := remaining.getUpdate(direction, count)
			var energyWh float64
			for index := 1; index < count; index++ {
				powerSum := direction.getPower(&remaining[index-1]) + direction.getPower(&remaining[index])
				energyWh += float64(powerSum) / 2 * remaining.getSampledDuration(index).Hours()
				if hasUpdate {
					energyWh = min(energyWh, float64(max(update, 0)))
				}
				*direction.selectRegister(&remaining[index].lag) = units.WattHours(energyWh)
			}
		}
	}
}

// boundLagError returns the uncertainty that lags give a time just before the point at index. Besides the error of the
// power, a step may lie anywhere between two readings.
func (p meterPass) boundLagError(index int) units.WattHours {
	lag := p[index-1].lag.computeMax(p[index].lag)
	if lag == (Energy{}) {
		return 0
	}
	peakPower := p[index].power.Abs()
	for index--; index >= 0 && p[index].lag != (Energy{}); index-- {
		peakPower = max(peakPower, p[index].power.Abs())
	}
	return (lag.Charged+lag.Discharged)/lagErrorDivisor + peakPower.For(lease.ReportInterval) + 1
}
