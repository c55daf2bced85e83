package telemetry

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// subtractLateRemainder corrects values, at times, for a coarse register whose first update is after the window of
// q.firstInterval. That window cannot reveal the register's remainder, so the update would add it to the period.
func (q *meterQuery) subtractLateRemainder(direction registerDirection, times []int64, values []MeterValue) error {
	index := slices.IndexFunc(q.curve.totals, func(total intervalEnergy) bool {
		return getIntervalRange(total.interval).FromUnixMilli >= q.firstInterval.FromUnixMilli &&
			*direction.selectRegister(&total.Energy) != 0
	})
	if index < 0 {
		return nil
	}
	interval := getIntervalRange(q.curve.totals[index].interval)
	if interval.FromUnixMilli < q.firstInterval.ToUnixMilli+lagSearchMargin.Milliseconds() ||
		interval.FromUnixMilli > times[len(times)-1] {
		return nil
	}
	explained, isKnown, err := q.sumEnergyBefore(direction, interval)
	if err == nil && isKnown {
		_, err = q.loadCurve(interval, interval)
	}
	if err != nil || !isKnown || len(q.curve.passes) != 1 {
		return err
	}
	pass := q.curve.passes[0]
	points := pass[max(pass.findPoint(interval.FromUnixMilli)-1, 0):]
	count := points.countUnchanged(direction)
	// estimateRemainder would limit the remainder before explained is subtracted.
	unexplainedWh, exists := points.computeUnexplained(direction, interval.ToUnixMilli)
	if !exists {
		return nil
	}
	remainder := units.LimitAmount(units.WattHours(unexplainedWh)-explained, pass.inferResolution(direction)-1)
	start, duration := points[count-1].time, max(points[count].time-points[count-1].time, 1)
	for index, at := range times {
		elapsed := units.LimitAmount(at-start, duration)
		values[index].Net -= units.WattHours(
			direction,
		) * remainder * units.WattHours(
			elapsed,
		) / units.WattHours(
			duration,
		)
	}
	return nil
}

// sumEnergyBefore returns the lag at the end of q.firstInterval, plus the sampled energy from then until interval.
// isKnown is false if the readings of q.firstInterval have expired, or interval has no power samples.
func (q *meterQuery) sumEnergyBefore(
	direction registerDirection, interval TimeRange,
) (energy units.WattHours, isKnown bool, _ error) {
	if _, err := q.loadCurve(q.firstInterval, q.firstInterval); err != nil ||
		len(q.curve.passes) != 1 || q.curve.countPoints(q.firstInterval) == 0 {
		return 0, false, err
	}
	pass := q.curve.passes[0]
	lag := *direction.selectRegister(&pass[pass.findPoint(q.firstInterval.ToUnixMilli)-1].lag)
	var samples totalList
	var powerSum units.Watts
	between := TimeRange{q.firstInterval.ToUnixMilli, interval.FromUnixMilli}
	err := q.store.sumPowerSamples(&samples, q.site, between, q.buffered)
	for _, total := range samples {
		if start := getIntervalRange(total.interval).FromUnixMilli; between.contains(start) {
			powerSum += units.Watts(*direction.selectRegister(&total.Energy))
		} else if start == interval.FromUnixMilli {
			isKnown = true
		}
	}
	return lag + powerSum.For(lease.ReportInterval), isKnown, err
}
