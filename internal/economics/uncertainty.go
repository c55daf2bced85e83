package economics

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// getBattery returns the bounds of the site's energy.
func (s *Site) getBattery() telemetry.Battery {
	return telemetry.Battery{
		Capacity: s.Capacity, MaxPower: max(s.RatedPower, s.FormerPower), IsShared: s.HasSharedInverter,
	}
}

// addEpochGaps returns readUsage with the energy across the restarts of the site's controller.
func (s *Site) addEpochGaps(readUsage telemetry.UsageReader) telemetry.UsageReader {
	return func(site units.SiteIndex, period telemetry.TimeRange, buffer []telemetry.IntervalUsage,
	) ([]telemetry.IntervalUsage, error) {
		intervals, err := readUsage(site, period, buffer)
		for index := range intervals {
			intervals[index].AddEpochGaps(s.getBattery())
		}
		return intervals, err
	}
}

// MeasureMissingTime returns the time of an ended interval that lacks readings, or 0 if the jitter of readings explains
// their count.
func MeasureMissingTime(usage *telemetry.IntervalUsage) time.Duration {
	if missing := time.Duration(countMissingReadings(*usage)) * lease.ReportInterval; missing > telemetry.MaxMeterGap {
		return missing
	}
	return 0
}

// computeUncertainty bounds the energy of month whose time, use or amount the readings do not show, up to its last
// reading. intervals are those of month. next is the interval after a gap at its end, or nil.
func (s *Site) computeUncertainty(
	intervals []telemetry.IntervalUsage, next *telemetry.IntervalUsage, month telemetry.TimeRange, now time.Time,
) (sum units.WattHours) {
	maxPower := s.getBattery().MaxPower
	// Energy of up to tolerance lies between two successive readings.
	tolerance := maxPower.For(telemetry.MaxMeterGap)
	getGapEnergy := func(usage *telemetry.IntervalUsage) units.WattHours {
		if energy := usage.StoredGap.GetGross(); energy > tolerance {
			return energy
		}
		return 0
	}
	// unmeteredTime lacks readings beside a reset, so no register has its energy. previousMissing is the time that
	// previousEnd's interval would add to it.
	var unmeteredTime, previousMissing time.Duration
	previousEnd, earlierEnergy := month.FromUnixMilli, telemetry.Energy{}
	for index := range intervals {
		usage, missing := &intervals[index], MeasureMissingTime(&intervals[index])
		end := usage.StartUnixMilli + intervalMilli
		missing = max(missing-max(time.UnixMilli(end).Sub(now), 0), 0)
		energy := getGapEnergy(usage)
		// The interval of the site's first or newest reading lacks readings, but they are in no gap.
		isNewest := index == len(intervals)-1 && next == nil
		if !usage.IsFirst && !isNewest {
			energy += maxPower.For(missing)
		}
		// The first change of a register can be the update of a run before the month.
		unsampled := usage.Unsampled
		if earlierEnergy.Charged != 0 {
			unsampled.Charged = 0
		}
		if earlierEnergy.Discharged != 0 {
			unsampled.Discharged = 0
		}
		if unsampled.GetGross() > tolerance {
			energy = max(energy, unsampled.GetGross())
		}
		if s.hasMovedIn(usage.StartUnixMilli, end) || s.isOverload(convertToKW(usage.GetNet())/countPasses(*usage)) {
			energy = usage.GetGross()
		}
		sum += max(min(energy, usage.GetGross()), usage.Estimated)
		if len(usage.EpochGaps) > 0 {
			if !usage.IsFirst {
				unmeteredTime += previousMissing + units.UnixMilli(usage.StartUnixMilli-previousEnd).GetOffset()
			}
			unmeteredTime, missing = unmeteredTime+missing, 0
		}
		previousEnd, previousMissing = end, missing
		earlierEnergy.Charged += usage.Charged
		earlierEnergy.Discharged += usage.Discharged
	}
	if next != nil {
		sum += getGapEnergy(next)
		if len(next.EpochGaps) > 0 {
			unmeteredTime += previousMissing + units.UnixMilli(month.ToUnixMilli-previousEnd).GetOffset()
		}
	}
	return sum + maxPower.For(unmeteredTime)
}
