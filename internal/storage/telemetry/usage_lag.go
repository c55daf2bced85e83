package telemetry

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// getPowerSampleIndex returns the site index under which the totals hold the results of addPowerSample for site.
func getPowerSampleIndex(site units.SiteIndex) units.SiteIndex { return site | 3<<30 }

// addPowerSample counts a reading of at least minLaggingPower. The total's energy sums the powers in W, by direction.
// Its load.Count is the number of these readings, and its load.Sum the number with isUpdate, which changed a register.
func (l *totalList) addPowerSample(interval int64, power units.Watts, isUpdate bool) {
	if power.Abs() < minLaggingPower {
		return
	}
	counts := LoadSamples{Count: 1}
	if isUpdate {
		counts.Sum = 1
	}
	l.addUsage(interval, Energy{units.WattHours(max(-power, 0)), units.WattHours(max(power, 0))}, counts)
}

// sampledUsage is an interval's usage with the total of its power samples.
type sampledUsage struct {
	*IntervalUsage
	samples intervalEnergy
}

// getSampledEnergy returns the integral of the power in direction.
func (u *sampledUsage) getSampledEnergy(direction registerDirection) units.WattHours {
	return units.Watts(*direction.selectRegister(&u.samples.Energy)).For(lease.ReportInterval)
}

// getUnsampledEnergy returns the metered energy in direction that the power samples do not explain, or 0 if their error
// and the power below minLaggingPower do.
func (u *sampledUsage) getUnsampledEnergy(direction registerDirection) units.WattHours {
	sampled := u.getSampledEnergy(direction)
	excess := *direction.selectRegister(&u.Energy) - sampled
	if excess <= sampled/lagErrorDivisor+minLaggingPower.For(TotalInterval) {
		return 0
	}
	return excess
}

// isLagging reports whether the battery ran in direction, with a mean of over MaxMeterGap between register updates.
func (u *sampledUsage) isLagging(direction registerDirection) bool {
	readingCount, updateCount := u.samples.load.Count, int64(u.samples.load.Sum)
	return *direction.selectRegister(&u.samples.Energy) > 0 &&
		readingCount*lease.ReportInterval.Milliseconds() > (updateCount+1)*MaxMeterGap.Milliseconds()
}

// hasMissingReadings reports whether readings of over MaxMeterGap are missing from the start of before to the end of
// after. If none are, after.Gap is an update in its first reading.
func hasMissingReadings(before, after *IntervalUsage) bool {
	duration := units.UnixMilli(after.StartUnixMilli-before.StartUnixMilli).GetOffset() + TotalInterval
	return duration-time.Duration(before.Load.Count+after.Load.Count)*lease.ReportInterval > MaxMeterGap
}

// redistributeUpdates moves the energy of slow registers to the intervals of its power samples. It keeps each register's
// sum over usage, and the Gap of the first interval, which an adjacent query may share.
func redistributeUpdates(usage []IntervalUsage, samples totalList) {
	var group []sampledUsage
	for _, direction := range registerDirections {
		var searchEnd int64
		remaining := samples
		for index := range usage {
			current := sampledUsage{IntervalUsage: &usage[index]}
			interval := computePeriod(current.StartUnixMilli, TotalInterval)
			for ; len(remaining) > 0 && remaining[0].interval <= interval; remaining = remaining[1:] {
				if remaining[0].interval == interval {
					current.samples = remaining[0]
				}
			}
			*direction.selectRegister(&current.Unsampled) = current.getUnsampledEnergy(direction)
			if len(group) > 0 && current.StartUnixMilli > searchEnd {
				redistributeGroup(group, direction)
				group = group[:0]
			}
			switch {
			case current.isLagging(direction):
				group, searchEnd = append(group, current), current.StartUnixMilli+lagSearchMargin.Milliseconds()
			case len(group) > 0:
				group = append(group, current)
				if *direction.selectRegister(&current.Energy) != 0 { // No update is pending after this one.
					searchEnd = current.StartUnixMilli
				}
			}
		}
		redistributeGroup(group, direction)
		group = group[:0]
	}
}

// redistributeGroup divides the metered energy of group in proportion to its sampled energy. What exceeds the sampled
// energy stays in the group's gaps. Without those, what exceeds it by more than its error stays with the updates.
func redistributeGroup(group []sampledUsage, direction registerDirection) {
	metered, gaps := make([]units.WattHours, len(group)), make([]units.WattHours, len(group))
	sampled := make([]units.WattHours, len(group))
	var meteredSum, sampledSum units.WattHours
	for index := range group {
		metered[index] = *direction.selectRegister(&group[index].Energy)
		sampled[index] = group[index].getSampledEnergy(direction)
		if gap := *direction.selectRegister(&group[index].Gap); index == 0 {
			metered[index] -= gap
		} else if hasMissingReadings(group[index-1].IntervalUsage, group[index].IntervalUsage) {
			gaps[index] = gap
		}
		meteredSum, sampledSum = meteredSum+metered[index], sampledSum+sampled[index]
	}
	if len(group) > 0 {
		group[0].Estimated += max(meteredSum, sampledSum) + *direction.selectRegister(&group[0].Gap)
	}
	if sampledSum == 0 || slices.Min(metered) < 0 { // A dip and its return must cancel each other.
		return
	}
	for index := range group {
		metered[index] -= gaps[index]
	}
	meteredSum -= units.ReduceProportionally(gaps, max(meteredSum-sampledSum, 0))
	movedSum := min(meteredSum, sampledSum+sampledSum/lagErrorDivisor)
	units.ScaleProportionally(sampled, sampledSum, movedSum)
	units.ReduceProportionally(metered, meteredSum-movedSum)
	for index := range group {
		gap := direction.selectRegister(&group[index].Gap)
		if index > 0 {
			*gap = gaps[index]
		}
		*direction.selectRegister(&group[index].Energy) = sampled[index] + metered[index] + *gap
	}
}
