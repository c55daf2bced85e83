package session

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// maxClockDisagreement is the largest difference between a reading's ages on a site's two clocks that shows no
// restart or step.
const maxClockDisagreement = time.Second

// invalidReadingFlags mark a reading that is stored although it is outside the site's bounds.
const invalidReadingFlags = wire.FlagChargeInvalid | wire.FlagMeterInvalid

func (s *Session) ingestMessage(now units.Instant, message wire.Message) error {
	if _, isReport := message.(*wire.Report); !isReport && !s.record.IsKnown() {
		return fmt.Errorf("%T precedes the first live report", message)
	}
	switch message := message.(type) {
	case *wire.Status:
		s.isReportUnanswered = s.isReportUnanswered || s.isResumptionRequest(now, message)
		return s.handleStatus(now, message, true)
	case *wire.Report:
		reading, site := message.Reading, s.site.withInstalledRatings(&message.Status)
		if site.validateReading(&reading) != nil {
			if err := site.withBackupRating().validateReading(&reading); err != nil {
				return err
			}
			reading.Flags |= invalidReadingFlags // Only its power is above the rating. See limitUncommandedPower.
		}
		if err := s.handleStatus(now, &message.Status, !s.record.IsKnown()); err != nil {
			return err
		}
		s.record.Meter = contact.NewMeter(&message.Reading) // A call limits these registers to the rating itself (R5).
		s.submitLiveReading(now, &reading)
		s.isReportUnanswered = true
		return nil
	case *wire.Backlog:
		return s.handleBacklog(now, message.Readings)
	default:
		return fmt.Errorf("a site may not send %T", message)
	}
}

func (s *Session) handleStatus(now units.Instant, status *wire.Status, isUrgent bool) error {
	record := contact.NewStatusRecord(s.site.Index, s.table.config.Node, status, now)
	if record.ContactAt < s.welcomedAt || max(record.ContactAt, record.SampledAt) > now {
		return fmt.Errorf(
			"echo %+v and sample time %d contradict this connection's stamps",
			status.Echo,
			status.SampledAt,
		)
	}
	s.refreshRatings(now, status)
	installed := s.site.withInstalledRatings(status)
	installed.limitUncommandedPower(&record.Status)
	if err := installed.validateStatus(&record.Status); err != nil {
		return err
	}
	s.site.limitToRatings(&record.Status)
	s.removeUnissued(&record.Status)
	s.delivery.recordStatus(record.Status.Version, now, &s.table.deliveries)
	s.evidence.recordStatus(record.Status.Version, !s.record.IsKnown())
	s.siteClock.dateRecord(&record)
	record.Meter, record.Controller = s.record.EstimateMeter(status.SampledAt), s.record.Controller
	s.record, s.hasNewRecord, s.isRecordUrgent = record, true, s.isRecordUrgent || isUrgent
	if status.AwaitsConfirmation {
		s.confirmation.Version = status.Version
	}
	return nil
}

func (s *Session) handleBacklog(now units.Instant, readings []wire.Reading) error {
	if len(readings) == 0 {
		return errors.New("the backlog is empty")
	}
	if s.isBacklogInFlight {
		// A Receipt that the stream repeats can seem to answer the previous backlog, so an honest site does this too.
		s.updateOutbox(func(o *outbox) { o.receipt.Dropped = wire.AppendRanges(o.receipt.Dropped, readings) })
		return nil
	}
	s.isBacklogInFlight = true
	isWithinRate := !s.table.IsOverloaded(now) && s.backlogLimiter.takeToken(now, backlogRate, backlogBurst)
	s.updateOutbox(func(o *outbox) { o.isBacklogWithinRate = isWithinRate })
	for index := range readings {
		if err := validateIdentity(&readings[index]); err != nil {
			return err
		}
		// A refusal would make the site resend the reading forever, so it is stored as invalid.
		if s.site.withInstalledRatings(&s.record.Status).validateReading(&readings[index]) != nil {
			readings[index].Flags |= invalidReadingFlags
		}
	}
	ranges := wire.AppendRanges(nil, readings)
	s.submitReadings(now, readings, telemetry.Backlog, func(savedUntil uint64, err error) {
		s.answerReadings(ranges, telemetry.Backlog, savedUntil, err)
	})
	return nil
}

// submitLiveReading allocates only a small closure, because reports cause most of a gateway's garbage.
func (s *Session) submitLiveReading(now units.Instant, reading *wire.Reading) {
	bootID, sequence := reading.BootID, reading.Sequence
	s.submitReadings(now, []wire.Reading{*reading}, telemetry.Live, func(savedUntil uint64, err error) {
		ranges := []wire.SequenceRange{{BootID: bootID, First: sequence, Last: sequence}}
		s.answerReadings(ranges, telemetry.Live, savedUntil, err)
	})
}

// correctedPool holds the storage of the argument of Ingest.Submit.
var correctedPool = sync.Pool{New: func() any { return new([]telemetry.Reading) }}

func (s *Session) submitReadings(
	now units.Instant, readings []wire.Reading, priority telemetry.Priority, done telemetry.Completion,
) {
	if !s.siteClock.isKnown {
		done(0, errClockUncertain)
		return
	}
	config, status := &s.table.config, &s.record.Status
	storage := correctedPool.Get().(*[]telemetry.Reading)
	defer correctedPool.Put(storage)
	*storage = slices.Grow((*storage)[:0], len(readings))
	corrected := (*storage)[:len(readings)]
	for index, reading := range readings {
		age, isEstimated := computeAge(&reading, status)
		sampledAt := s.record.SampledAt.Add(-max(age, 0))
		if isEstimated {
			reading.Flags |= wire.FlagTimeEstimated
		} else if age < 0 {
			// Datagrams and the stream can overtake each other, so a backlog can be newer than the last status.
			sampledAt = sampledAt.Add(min(-age-lease.BoundDrift(age), now.Sub(sampledAt)))
		}
		corrected[index] = telemetry.Reading{
			Reading:            reading,
			CorrectedUnixMilli: config.Handler.ConvertToFleetTime(sampledAt).UnixMilli(),
		}
	}
	config.Ingest.Submit(s.site.Index, priority, corrected, done)
}

// computeAge returns the time from reading to status, and whether only the site's wall clock supports it (T4).
func computeAge(reading *wire.Reading, status *wire.Status) (age time.Duration, isEstimated bool) {
	age = status.SampledAt.Sub(reading.SampledAt)
	wallAge := time.UnixMilli(status.SiteUnixMilli).Sub(time.UnixMilli(reading.SiteUnixMilli))
	// A site flags the readings from before a restart of its host, unless it runs an earlier release.
	showsRestart := age < 0 || (wallAge-age).Abs() > maxClockDisagreement
	switch {
	case reading.Flags&wire.FlagTimeEstimated != 0, reading.BootID != status.Anchor.BootID && showsRestart:
		return wallAge, true
	case age < wallAge && wallAge-age <= lease.BoundDrift(wallAge)+time.Millisecond:
		return wallAge, false // The monotonic clock may be slow by this much, so the earlier time applies.
	}
	return age, false
}

// answerReadings adds ranges to the next Receipt: as saved if err is nil, and otherwise as dropped.
// savedUntil is that of telemetry.Completion.
func (s *Session) answerReadings(
	ranges []wire.SequenceRange, priority telemetry.Priority, savedUntil uint64, err error,
) {
	s.updateOutbox(func(o *outbox) {
		if err == nil {
			o.receipt.Saved = wire.JoinRanges(o.receipt.Saved, ranges...)
			last := &o.receipt.Saved[len(o.receipt.Saved)-1]
			last.Last = max(last.Last, savedUntil)
		} else {
			o.receipt.Dropped = wire.JoinRanges(o.receipt.Dropped, ranges...)
		}
		if priority == telemetry.Backlog {
			// Otherwise the answer waits for the next report's receipt, which slows the site down.
			o.isReceiptDue = err == nil && o.isBacklogWithinRate
			o.answersBacklog = true
		}
	})
}
