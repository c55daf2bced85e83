package contact

import (
	"time"

	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// recordCoder codes the records of one stream, each as its difference from the previous one in the same Outbox slot.
// Times are rounded down to milliseconds. Status.Echo and Status.AwaitsConfirmation end at the site's node.
// Predictions use integers alone, because both ends must compute the same ones.
type recordCoder struct {
	residuals
	// group holds the residuals of the records that are decoded next.
	group [8]residuals
	// bases holds the previous record of each slot.
	bases []*StatusRecord
	// nextSlot, sentAt and version are predictions from the previous record of any slot.
	nextSlot int
	sentAt   units.Instant
	version  uint64
	// controller is the newest one that differed from its base. Decoded records share its version's memory.
	controller wire.Controller
}

// appendRecord appends a record that is sent at now. A slot exceeds all earlier ones by 1 at most.
func (c *recordCoder) appendRecord(chunk []byte, slot int, record *StatusRecord, now units.Instant) []byte {
	rounded := *record
	// The site's sample time is rounded down, so the lower bound for it must move by at least as much (T4).
	remainder := time.Duration(record.Status.SampledAt) % time.Millisecond
	rounded.SampledAt = record.SampledAt.Add(-remainder - lease.BoundDrift(remainder))
	c.codeSlot(slot, now, &rounded)
	return c.appendTo(chunk)
}

// decodeChunk appends the records of chunk. After an error the coder is unusable.
func (c *recordCoder) decodeChunk(records []StatusRecord, chunk []byte) (_ []StatusRecord, err error) {
	c.isDecoding = true
	for start := len(records); len(chunk) > 0; {
		var count int
		chunk, count, err = c.readGroup(chunk)
		for index := range count {
			c.values, c.next = c.group[index].values, 0
			records = append(records, StatusRecord{})
			if len(records)-start > maxChunkRecordCount || !c.codeSlot(0, 0, &records[len(records)-1]) {
				return records[:start], errMalformedChunk
			}
		}
		if err != nil {
			return records[:start], err
		}
	}
	return records, nil
}

// readGroup fills group with the residuals of the next count records, and prefetches their bases.
func (c *recordCoder) readGroup(chunk []byte) (rest []byte, count int, err error) {
	var slots [len(c.group)]int
	for slot := c.nextSlot; count < len(c.group) && len(chunk) > 0; count, slot = count+1, slot+1 {
		chunk, err = c.group[count].readFrom(chunk)
		if err != nil {
			return nil, 0, err
		}
		slot += int(c.group[count].values[0])
		slots[count] = slot
		c.prefetchBase(slot)
	}
	for _, slot := range slots[:count] {
		if slot >= 0 && slot < len(c.bases) {
			prefetch.Slice(c.bases[slot].Status.Statement.Power.Changes)
		}
	}
	return chunk, count, nil
}

func (c *recordCoder) prefetchBase(slot int) {
	if slot >= 0 && slot < len(c.bases) {
		prefetch.Value(c.bases[slot])
	}
}

func (c *recordCoder) codeSlot(slot int, sentAt units.Instant, record *StatusRecord) (isValid bool) {
	codeValue(&c.residuals, &slot, c.nextSlot)
	codeTime(&c.residuals, &sentAt, c.sentAt)
	if slot < 0 || slot > len(c.bases) {
		return false
	}
	if slot == len(c.bases) {
		c.bases = append(c.bases, &StatusRecord{})
	}
	c.nextSlot, c.sentAt = slot+1, sentAt
	base := c.bases[slot]
	// The values that change most often come first, which keeps the mask short.
	elapsed := c.codeTimes(record, base)
	c.codeEnvelope(record, base)
	c.codeMeasurements(record, base, elapsed)
	isValid = c.codeStatement(record, base, elapsed)
	c.codeRareFields(record, base)
	isValid = c.codeController(&record.Controller, &base.Controller) && isValid
	codeValue(&c.residuals, &record.Status.KeptShareOffset, base.Status.KeptShareOffset)
	codeValue(&c.residuals, &record.Status.PowerUpdateSeconds, base.Status.PowerUpdateSeconds)
	codeValue(&c.residuals, &record.Status.ChargeDerating, base.Status.ChargeDerating)
	codeValue(&c.residuals, &record.Status.MeasurementError, base.Status.MeasurementError)
	*base = *record
	return isValid
}

// codeTimes returns the time since base on the site's clock.
func (c *recordCoder) codeTimes(record, base *StatusRecord) time.Duration {
	r, status, previous := &c.residuals, &record.Status, &base.Status
	codeTime(r, &record.ReceivedAt, c.sentAt.Add(-FlushInterval/2))
	codeTime(r, &status.SampledAt, previous.SampledAt.Add(record.ReceivedAt.Sub(base.ReceivedAt)))
	elapsed := status.SampledAt.Sub(previous.SampledAt)
	codeTime(r, &record.SampledAt, base.SampledAt.Add(elapsed-lease.BoundDrift(elapsed).Round(time.Millisecond)))
	codeValue(r, &status.SiteUnixMilli, previous.SiteUnixMilli+elapsed.Milliseconds())
	anchorAge := previous.AnchorAge + elapsed
	reportCount := (anchorAge + lease.ReportInterval/100) / lease.ReportInterval
	codeValue(r, &status.Anchor.Sequence, previous.Anchor.Sequence+uint64(reportCount))
	// An acknowledgement echoes the message that it answers, and a report the answer to the previous report.
	contactAt := record.SampledAt
	if status.Anchor.Sequence != previous.Anchor.Sequence {
		anchorAge, contactAt = 0, base.ReceivedAt
	}
	codeTime(r, &status.AnchorAge, anchorAge)
	codeTime(r, &record.EchoDelay, 0)
	codeTime(r, &record.ContactAt, contactAt.Add(-record.EchoDelay))
	codeValue(r, &status.Sequence, previous.Sequence+1)
	return elapsed
}

func (c *recordCoder) codeEnvelope(record, base *StatusRecord) {
	r, status, previous := &c.residuals, &record.Status, &base.Status
	flags, baseFlags := record.listFlags(), base.listFlags()
	var changed uint64
	for bit := range flags {
		if *flags[bit] != *baseFlags[bit] {
			changed |= 2 << bit
		}
	}
	if status.Version.Index != previous.Version.Index {
		changed |= 1
	}
	codeValue(r, &changed, 0)
	for bit := range flags {
		*flags[bit] = *baseFlags[bit] != (changed&(2<<bit) != 0)
	}
	if changed&1 != 0 { // An order gives many sites the same version.
		codeValue(r, &status.Version.Index, c.version)
		c.version = status.Version.Index
	} else {
		codeValue(r, &status.Version.Index, previous.Version.Index)
	}
	codeValue(r, &status.LeaseSequence, previous.LeaseSequence)
	renewedTime := time.Duration(status.LeaseSequence-previous.LeaseSequence) * lease.ReportInterval
	codeTime(r, &status.LeaseEnd, previous.LeaseEnd.Add(renewedTime))
	codeValue(r, &status.Setpoint, previous.Setpoint)
}

func (r *StatusRecord) listFlags() [14]*bool {
	return [...]*bool{
		&r.Status.Statement.IsInDoubt, &r.IsOverdue, &r.Disconnected, &r.IsUndated, &r.Meter.IsValid,
		&r.Status.IsUnmetered, &r.Status.HasSolar, &r.isSpareClosed, &r.Status.TogglesDemandLimit, &r.Status.IsRampless,
		&r.Status.MayPredateStart, &r.Status.HasAllowance, &r.Status.KeepsAllowance, &r.Status.KeepsFloors,
	}
}

func (c *recordCoder) codeMeasurements(record, base *StatusRecord, elapsed time.Duration) {
	r, status, previous := &c.residuals, &record.Status, &base.Status
	energy := units.WattHours(int64(previous.Power) * elapsed.Milliseconds() / time.Hour.Milliseconds())
	power := previous.Power
	if status.Setpoint != previous.Setpoint || power != previous.Statement.Power.Initial && power != previous.Setpoint {
		power = status.Setpoint
	}
	codeValue(r, &status.Power, power)
	codeValue(r, &status.Charge, previous.Charge-energy)
	codeValue(r, &record.Meter.Energy, base.Meter.Energy+energy)
	codeValue(r, &status.Load, previous.Load)
}

func (c *recordCoder) codeStatement(record, base *StatusRecord, elapsed time.Duration) (isValid bool) {
	statement, previous := &record.Status.Statement, &base.Status.Statement
	codeTime(&c.residuals, &statement.CommandTimeout, previous.CommandTimeout)
	// The last change is usually the end of the lease, which moves with each report.
	finalShift := record.Status.AnchorAge - base.Status.AnchorAge
	predicted := previous.Power
	if record.Status.Setpoint != base.Status.Setpoint {
		predicted.Initial = record.Status.Setpoint
	}
	isValid = c.codeTimetable(&statement.Power, predicted, elapsed, finalShift)
	predicted = lease.Timetable{}
	if statement.IsInDoubt {
		predicted = statement.Power
	}
	return c.codeTimetable(&statement.PowerAfterLapse, predicted, 0, 0) && isValid
}

// codeTimetable predicts the changes from those of predicted, counted from the end and made earlier by shift, or by
// finalShift for the last one.
func (c *recordCoder) codeTimetable(
	timetable *lease.Timetable, predicted lease.Timetable, shift, finalShift time.Duration,
) (isValid bool) {
	r, count := &c.residuals, len(timetable.Changes)
	codeValue(r, &timetable.Initial, predicted.Initial)
	codeValue(r, &count, len(predicted.Changes))
	if count < 0 || count > lease.MaxChangeCount {
		return false
	}
	if c.isDecoding && count > 0 {
		timetable.Changes = make(lease.PowerChanges, count)
	}
	for index, change := range timetable.Changes {
		var expected lease.PowerChange
		if index == count-1 {
			shift = finalShift
		}
		if predictedIndex := index + len(predicted.Changes) - count; predictedIndex >= 0 {
			expected = predicted.Changes[predictedIndex]
			expected.Offset -= shift
		}
		codeTime(r, &change.Offset, expected.Offset)
		codeValue(r, &change.Power, expected.Power)
		if c.isDecoding { // An encoded record shares its changes with other copies.
			timetable.Changes[index] = change
		}
	}
	return true
}

func (c *recordCoder) codeRareFields(record, base *StatusRecord) {
	r, status, previous := &c.residuals, &record.Status, &base.Status
	codeValue(r, &status.Held, previous.Held)
	codeValue(r, &status.Available.Min, previous.Available.Min)
	codeValue(r, &status.Available.Max, previous.Available.Max)
	codeValue(r, &status.Solar, previous.Solar)
	codeValue(r, &status.Limit, previous.Limit)
	codeValue(r, &status.RestLevel, previous.RestLevel)
	codeValue(r, &status.ProbeToken, previous.ProbeToken)
	codeValue(r, &status.Mode, previous.Mode)
	codeValue(r, &status.Flags, previous.Flags)
	codeValue(r, &status.Faults, previous.Faults)
	codeValue(r, &status.BackupPower, previous.BackupPower)
	codeValue(r, &status.Capacity, previous.Capacity)
	codeValue(r, &status.RatedPower, previous.RatedPower)
	codeValue(r, &status.Derating, previous.Derating)
	codeValue(r, &status.SelfDischarge, previous.SelfDischarge)
	codeValue(r, &status.Version.Epoch, previous.Version.Epoch)
	codeValue(r, &status.Anchor.BootID, previous.Anchor.BootID)
	codeValue(r, &status.InheritedFloors.MakerMinimum, previous.InheritedFloors.MakerMinimum)
	codeValue(r, &status.InheritedFloors.ClientReserve, previous.InheritedFloors.ClientReserve)
	codeValue(r, &status.InheritedFloors.Share, previous.InheritedFloors.Share)
	codeValue(r, &status.InheritedFloors.Accounting, previous.InheritedFloors.Accounting)
	codeValue(r, &record.Meter.Epoch, base.Meter.Epoch)
	codeValue(r, &record.Closure, base.Closure)
	codeValue(r, &record.Site, base.Site)
	codeValue(r, &record.driftMargin, base.driftMargin)
	codeValue(r, &status.InheritedFloors.Raise.RegularReserve, previous.InheritedFloors.Raise.RegularReserve)
	codeValue(r, &status.InheritedFloors.Raise.Until, previous.InheritedFloors.Raise.Until)
	codeValue(r, &status.InverterID, previous.InverterID) // An earlier release ignores the values after its last one.
	codeValue(r, &status.RampPercent, previous.RampPercent)
}

// codeController costs nothing while controller equals base, and a few bytes if another site has the same version.
func (c *recordCoder) codeController(controller, base *wire.Controller) (isValid bool) {
	r := &c.residuals
	if !codeCondition(r, *controller != *base) {
		*controller = *base
		return true
	}
	codeValue(r, &controller.CertificateExpiry, c.controller.CertificateExpiry)
	codeValue(r, &controller.AuthorityGeneration, c.controller.AuthorityGeneration)
	if codeCondition(r, controller.SoftwareVersion != c.controller.SoftwareVersion) {
		var text [wire.MaxSoftwareVersionLength]byte
		length := copy(text[:], controller.SoftwareVersion)
		if codeValue(r, &length, 0); length < 0 || length > len(text) {
			return false
		}
		for index := range length {
			codeValue(r, &text[index], 0)
		}
		c.controller.SoftwareVersion = string(text[:length])
	}
	controller.SoftwareVersion = c.controller.SoftwareVersion
	c.controller = *controller
	return true
}

// codeCondition returns the encoder's value of isTrue at both ends.
func codeCondition(r *residuals, isTrue bool) bool {
	var value uint8
	if isTrue {
		value = 1
	}
	codeValue(r, &value, 0)
	return value != 0
}
