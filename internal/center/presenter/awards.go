package presenter

import (
	"fmt"
	"math"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// awardRecordDelay exceeds the time until the leader has saved and corrected what it observed.
	awardRecordDelay = 5 * time.Second
	// maxIgnoredGap is the unobserved time, in milliseconds, that a complete row may have. A round takes that long.
	maxIgnoredGap = 100
)

// awardSum is the sum of the records of an award between two times.
type awardSum struct {
	fleet.AwardRecord
	// past is the time whose records are due, in milliseconds.
	past    fleet.UnixMilli
	payment *float64
}

// getPrecision returns nil without a signal.
func (s *awardSum) getPrecision() *float64 {
	if s.Signal == 0 {
		return nil
	}
	return new(s.GetPrecision())
}

func sumAwardRecords(award *fleet.Award, start, end, recordedUntil fleet.UnixMilli) (sum awardSum) {
	first, _ := award.FindRecord(start)
	for _, record := range award.Records[first:] {
		if record.Start >= end {
			break
		}
		sum.Add(record)
	}
	sum.past = max(min(end, recordedUntil)-start, sum.Observed)
	return sum
}

func (s *awardSum) convert(interval fleet.AwardInterval, now fleet.UnixMilli) client.AwardRow {
	observed := fleet.WattMilliseconds(max(s.Observed, 1))
	row := client.AwardRow{
		AwardInterval: client.AwardInterval{
			Start: interval.Start.Time(), End: interval.End.Time(), Up: interval.Up, Down: interval.Down,
			PricePerMWh: ConvertTradePrice(interval.Price),
		},
		ObservedMS: int64(s.Observed), UnobservedMS: int64(s.past - s.Observed),
		AvailableUp: units.Watts(s.AvailableUp / observed), AvailableDown: units.Watts(s.AvailableDown / observed),
		Precision: s.getPrecision(), Mileage: s.Mileage, Curtailed: s.Curtailed.GetEnergy(),
	}
	if row.Precision != nil {
		low, high := s.GetPrecisionRange()
		row.PrecisionLow, row.PrecisionHigh = &low, &high
	}
	if s.payment != nil {
		row.Payment = new(math.Round(100**s.payment) / 100)
	}
	switch {
	case now <= interval.Start:
		row.Status = "future"
	case now < interval.End.Add(awardRecordDelay):
		row.Status = "in_progress"
	case s.Observed == 0:
		row.Status = "unobserved"
	case row.UnobservedMS > maxIgnoredGap:
		row.Status = "partly_observed"
	default:
		row.Status = "complete"
	}
	return row
}

// ConvertAward returns award with its report. Unless step is zero, the rows also end at its multiples. It must be a
// multiple of fleet.AwardPeriod.
func ConvertAward(award *fleet.Award, now, step fleet.UnixMilli) client.Award {
	converted := client.Award{
		ID: uint64(award.ID), Name: award.Name, State: client.ScheduleAccepted, Scope: award.Region,
		DurationMS: award.Duration.Milliseconds(), Actor: award.Actor, Version: client.Version(award.Version),
	}
	if risk := award.Risk; risk.At != 0 {
		converted.Risk = &client.AwardRisk{At: risk.At.Time(), Up: risk.Up, Down: risk.Down, CallID: uint64(risk.Call)}
	}
	now = max(now, award.DeliveredUntil)
	var total awardSum
	var extent fleet.AwardInterval
	for _, interval := range award.Intervals {
		extent = fleet.AwardInterval{
			Start: award.Intervals[0].Start, End: interval.End,
			Up: max(extent.Up, interval.Up), Down: max(extent.Down, interval.Down),
		}
		converted.Rows = append(converted.Rows, listAwardRows(award, interval, now, step, &total)...)
	}
	converted.Total = total.convert(extent, now)
	switch {
	case len(award.Intervals) == 0:
		converted.State, converted.Total = client.ScheduleWithdrawn, client.AwardRow{Status: "unobserved"}
	case award.IsWithdrawn:
		converted.State = client.ScheduleWithdrawn
	case now >= extent.End:
		converted.State = client.ScheduleCompleted
	case now >= extent.Start:
		converted.State = client.ScheduleActive
	}
	for _, base := range award.ListBases(0, award.GetFixedEnd(now)) {
		converted.Bases = append(converted.Bases, client.AwardBase{
			Start: base.Start.Time(), End: base.End.Time(), Power: base.Plans + base.Restoration,
			Restoration: base.Restoration,
		})
	}
	converted.Curtailments = ConvertAll(award.Curtailments, func(item fleet.Curtailment) client.AwardCurtailment {
		return client.AwardCurtailment{At: item.At.Time(), Power: item.Power, OuterPower: item.OuterPower}
	})
	return converted
}

// listAwardRows returns the rows of interval, and adds them to total. Each is paid at the precision of the whole
// interval, so that their sum does not depend on step.
func listAwardRows(
	award *fleet.Award, interval fleet.AwardInterval, now, step fleet.UnixMilli, total *awardSum,
) (rows []client.AwardRow) {
	recordedUntil, paidFraction := now.Add(-awardRecordDelay), 1.0
	whole := sumAwardRecords(award, interval.Start, interval.End, recordedUntil)
	if precision := whole.getPrecision(); precision != nil {
		paidFraction = *precision
	}
	for part := interval; part.Start < interval.End; part.Start = part.End {
		if step > 0 {
			part.End = min(interval.End, part.Start-part.Start%step+step)
		}
		sum := sumAwardRecords(award, part.Start, part.End, recordedUntil)
		if interval.Price.IsSet {
			availableHours := float64(sum.AvailableUp+sum.AvailableDown) / float64(interval.Up+interval.Down) /
				float64(time.Hour.Milliseconds())
			payment := interval.Price.PerMWh * max(interval.Up, interval.Down).MW() * availableHours * paidFraction
			if sum.payment = &payment; total.payment == nil {
				total.payment = new(0.0)
			}
			*total.payment += math.Round(100*payment) / 100
		}
		total.Add(sum.AwardRecord)
		rows, total.past = append(rows, sum.convert(part, now)), total.past+sum.past
	}
	return rows
}

// DescribeAwardRisk returns the message for a risk of award.
func DescribeAwardRisk(award *fleet.Award, risk fleet.AwardRisk) string {
	var parts []string
	if risk.Up > 0 {
		parts = append(parts, fmt.Sprintf("%.3f MW up", risk.Up.MW()))
	}
	if risk.Down > 0 {
		parts = append(parts, fmt.Sprintf("%.3f MW down", risk.Down.MW()))
	}
	message := fmt.Sprintf("award %d (%q) is expected to lack %s from %s",
		award.ID, award.Name, strings.Join(parts, " and "), risk.At.FormatRFC3339())
	if risk.Call != 0 {
		message += fmt.Sprintf(", because standby call %d outranks it", risk.Call)
	}
	return message
}
