package verify

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/history"
)

// checkTelemetry checks what was read back of a site. A failed read-back shows nothing about its readings.
func (a *analysis) checkTelemetry(s *site) {
	if len(s.stored) == 0 && s.totals == nil {
		a.addViolation(Convergence, a.run.SettledAt, "site %s: its readings were not read back", s.id)
		return
	}
	log := s.readings.unpack()
	a.checkReadings(s, log)
	a.checkEnergy(s, log)
}

// checkReadings compares the readings that the site produced with those that the center returned (T1).
func (a *analysis) checkReadings(s *site, log *readingLog) {
	counts := &a.report.Readings
	var storedReadings []reading
	for _, page := range s.stored {
		storedReadings = append(storedReadings, page.unpack().readings...)
	}
	for index := range storedReadings {
		stored := storedReadings[index].Reading
		produced := log.findReading(stored.BootID, stored.Sequence)
		if produced == nil {
			a.addViolation(
				NoDoubleCount,
				a.run.SettledAt,
				"site %s: stored reading %d of boot %d was never produced",
				s.id,
				stored.Sequence,
				stored.BootID,
			)
			continue
		}
		stored.MeterInvalid = produced.MeterInvalid // The flag is not read back; checkEnergy covers its effect.
		// These are not read back either.
		stored.Load, stored.StepMillis = produced.Load, produced.StepMillis
		if stored != produced.Reading {
			a.addViolation(
				NoDoubleCount,
				produced.producedAt,
				"site %s: a stored reading differs: expected %+v, actual %+v",
				s.id,
				produced.Reading,
				stored,
			)
		}
		produced.storedCount++
		if produced.storedCount > 1 {
			counts.Duplicated++
			a.addViolation(
				NoDoubleCount,
				produced.producedAt,
				"site %s: reading %d of boot %d is duplicated",
				s.id,
				stored.Sequence,
				stored.BootID,
			)
		}
	}
	drainedAt := a.run.DrainedAt.Add(-s.clockError)
	for index := 0; index < len(log.readings) && log.readings[index].producedAt < drainedAt; index++ {
		counts.Produced++
		switch r := &log.readings[index]; {
		case !a.countCheck(NoDoubleCount, r.storedCount == 0):
			counts.Stored++
		case s.isLossExcused(log, index):
			counts.Excused++
		default:
			counts.Lost++
			a.addViolation(
				NoDoubleCount,
				r.producedAt,
				"site %s: reading %d of boot %d is lost (confirmed: %t)",
				s.id,
				r.Sequence,
				r.BootID,
				r.confirmedAt != 0,
			)
		}
	}
}

// isLossExcused reports whether the reading at index was unconfirmed when the site was decommissioned or its disk was
// wiped or rolled back, or whether SIGKILL may have come between its record and its spool write.
func (s *site) isLossExcused(log *readingLog, index int) bool {
	r := &log.readings[index]
	if r.confirmedAt != 0 || r.BootID == s.bootID {
		return r.confirmedAt == 0 && s.mayBeDecommissioned()
	}
	isLastOfBoot := index+1 == len(log.readings) || log.readings[index+1].BootID != r.BootID
	return slices.ContainsFunc(s.faults, func(fault *history.Fault) bool {
		return fault.Action == history.KillSites && r.producedAt <= fault.UndoAt &&
			(isLastOfBoot || !hasIntactDisk(fault))
	})
}

// checkEnergy compares the center's totals with the registers in the site's readings, and those with
// the battery's own meter (T2).
func (a *analysis) checkEnergy(s *site, log *readingLog) {
	if s.totals == nil {
		a.addViolation(NoDoubleCount, a.run.SettledAt, "site %s: no energy totals were read back", s.id)
		return
	}
	errorWh := max(a.computeTotalsError(s, log), s.registerErrorWh)
	a.report.EnergyErrorWh = max(a.report.EnergyErrorWh, errorWh)
	if a.countCheck(NoDoubleCount, errorWh > 0) {
		a.addViolation(
			NoDoubleCount,
			s.totalsReadAt,
			"site %s: the energy totals (%d Wh charged, %d Wh discharged) or their readings differ from the meter by %.0f Wh",
			s.id,
			s.totals.Charged,
			s.totals.Discharged,
			errorWh,
		)
	}
}

// computeTotalsError returns the least difference between the center's totals and the metered energy up
// to any reading that may have been its newest. The site keeps reporting while the totals are read.
func (a *analysis) computeTotalsError(s *site, log *readingLog) float64 {
	var metered history.EnergyTotals
	var previous *reading
	getError := func() float64 {
		return max(
			math.Abs(float64(s.totals.Charged-metered.Charged)),
			math.Abs(float64(s.totals.Discharged-metered.Discharged)),
		)
	}
	leastError := getError()
	readAt := s.totalsReadAt.Add(s.clockError)
	for index := 0; index < len(log.readings) && log.readings[index].producedAt <= readAt; index++ {
		r := &log.readings[index]
		isDrained := r.producedAt < a.run.DrainedAt.Add(-s.clockError)
		if r.MeterInvalid || isDrained && r.storedCount == 0 {
			continue
		}
		if previous != nil && previous.MeterEpoch == r.MeterEpoch {
			metered.Charged += r.Charged - previous.Charged
			metered.Discharged += r.Discharged - previous.Discharged
		}
		previous = r
		if isDrained || getError() < leastError {
			leastError = getError()
		}
	}
	return leastError
}

// computeRegisterError returns the largest distance of a reading's registers from the values that the
// meter had between the previous reading and this one.
func (s *site) computeRegisterError() (errorWh float64) {
	getDistance := func(value, low, high float64) float64 {
		return max(math.Floor(low-floatErrorWh)-value, value-math.Ceil(high))
	}
	log, span := &s.recording.readingLog, interval{end: s.battery[0].start}
	for index := range log.readings {
		r := &log.readings[index]
		span = (interval{span.end, r.producedAt})
		if r.MeterInvalid || s.battery.hasInjectedEvent(span) {
			continue
		}
		low := s.getMeters(s.battery.findIndex(span.start), span.start)
		high := s.getMeters(s.battery.findIndex(span.end), span.end)
		errorWh = max(errorWh, getDistance(float64(r.Charged), low.chargedWh, high.chargedWh),
			getDistance(float64(r.Discharged), low.dischargedWh, high.dischargedWh))
	}
	return errorWh
}
