package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxClosedIntervalCount bounds the intervals of closed schedules. Beyond it the oldest settled ones are dropped.
const maxClosedIntervalCount = 200_000

// ScheduleID numbers schedules from 1, in the order in which they were accepted.
type ScheduleID uint64

// ScheduleInterval is a sold power from Start to End. A power of zero is a target too.
type ScheduleInterval struct {
	Start, End UnixMilli
	Power      units.Watts
}

// GetEnergy returns the sold energy. Positive is discharge.
func (i ScheduleInterval) GetEnergy() units.WattHours {
	return i.Power.For((i.End - i.Start).GetOffset())
}

// TradePrice is the optional price of a trade.
type TradePrice struct {
	IsSet  bool
	PerMWh float64
}

// Schedule is an accepted trade of firm power (D4).
type Schedule struct {
	ID                ScheduleID
	Reference, Region string
	// Scope is the index of Region, or dispatch.FleetRegion.
	Scope int
	Price TradePrice
	// OfflineDuration is the time for which a site continues its part without contact (F1).
	OfflineDuration time.Duration
	// Intervals ascend and do not overlap. Nothing is sold between them. An amendment or a withdrawal replaces the
	// slice and keeps the time before it, so the intervals are always what was and will be owed.
	Intervals []ScheduleInterval
	// Actor, Version and SavedAt are those of the newest change.
	Actor       string
	Version     lease.Version
	SavedAt     UnixMilli
	IsWithdrawn bool
	// Withdrawn sums what the withdrawal removed. It is zero without State.KeepsWithdrawnSales.
	Withdrawn ScheduleSummary
	// DeliveredUntil is the calendar time that the schedule had reached before an accepted step back, or 0 (R6).
	DeliveredUntil UnixMilli
}

// ScheduleSummary is the time span and the energy of some intervals. Charge is not negative.
type ScheduleSummary struct {
	Start, End        UnixMilli
	Discharge, Charge units.WattHours
}

// SummarizeIntervals returns the zero value for no intervals.
func SummarizeIntervals(intervals []ScheduleInterval) (summary ScheduleSummary) {
	for _, interval := range intervals {
		summary.Start, summary.End = intervals[0].Start, interval.End
		summary.Discharge += max(interval.GetEnergy(), 0)
		summary.Charge += max(-interval.GetEnergy(), 0)
	}
	return summary
}

// KeepsWithdrawnSales reports whether a withdrawal saves what it removes.
func (s *State) KeepsWithdrawnSales() bool { return s.hasVersion6() }

// GetEnd returns the end of the last interval, or 0 for a schedule that was withdrawn before its start.
func (s *Schedule) GetEnd() UnixMilli {
	if len(s.Intervals) == 0 {
		return 0
	}
	return s.Intervals[len(s.Intervals)-1].End
}

// ListRemaining returns the intervals that end after the given time and are undelivered.
// The result shares memory with s.
func (s *Schedule) ListRemaining(at UnixMilli) []ScheduleInterval {
	at = max(at, s.DeliveredUntil)
	first, _ := slices.BinarySearchFunc(s.Intervals, at+1, func(interval ScheduleInterval, end UnixMilli) int {
		return cmp.Compare(interval.End, end)
	})
	return s.Intervals[first:]
}

// FindPower returns the power that is sold at the given time, if any.
func (s *Schedule) FindPower(at UnixMilli) (power units.Watts, isSold bool) {
	if remaining := s.ListRemaining(at); len(remaining) > 0 && remaining[0].Start <= at {
		return remaining[0].Power, true
	}
	return 0, false
}

// ScheduleBook holds the schedules that have yet to end by ID, and the newest closed ones by closing time.
type ScheduleBook struct {
	Open, Closed []Schedule
	LastID       ScheduleID
	// Revision counts the saved changes of schedules, and the placed calls. An Admission is valid for one revision.
	Revision uint64
	// SupplyRevision counts the other changes that may reduce the supply. It needs State.CountsSupplyChanges.
	SupplyRevision uint64
	// AdvancedTo is the time of the newest dispatch entry that found or left a schedule open.
	AdvancedTo UnixMilli
	// Risks lists the open schedules that the leader expects to fall short, by ID.
	Risks []ScheduleRisk
	// DefersEviction is set from cluster version 4. Only a SettlementUpdate then shortens Closed.
	DefersEviction bool
}

// ScheduleRisk is the first expected shortfall of a schedule's scope in an interval of that schedule.
type ScheduleRisk struct {
	Schedule ScheduleID
	At       UnixMilli
	// Shortfall is the magnitude of the missing power.
	Shortfall units.Watts
	// YieldsTo and YieldsToID identify the claim for which the schedule is withheld from At on. YieldsToID is zero for any
	// other shortfall, and unless SavesRiskCauses.
	YieldsTo   position.Kind `json:",omitempty"`
	YieldsToID uint64        `json:",omitempty"`
}

// SavesRiskCauses reports whether an entry may have ScheduleRisk.YieldsTo.
func (s *State) SavesRiskCauses() bool { return s.hasVersion6() }

// Find returns the schedule with the given ID, or nil.
func (b *ScheduleBook) Find(id ScheduleID) *Schedule {
	for _, schedules := range [][]Schedule{b.Open, b.Closed} {
		if index := slices.IndexFunc(schedules, func(schedule Schedule) bool { return schedule.ID == id }); index >= 0 {
			return &schedules[index]
		}
	}
	return nil
}

// FindRisk returns the saved risk of a schedule, or nil.
func (b *ScheduleBook) FindRisk(id ScheduleID) *ScheduleRisk {
	if index := slices.IndexFunc(b.Risks, func(risk ScheduleRisk) bool { return risk.Schedule == id }); index >= 0 {
		return &b.Risks[index]
	}
	return nil
}

// IsOpen reports whether the schedule with the given ID has yet to end.
func (b *ScheduleBook) IsOpen(id ScheduleID) bool {
	return slices.ContainsFunc(b.Open, func(schedule Schedule) bool { return schedule.ID == id })
}

// setRisks saves those of risks whose schedules are open.
func (b *ScheduleBook) setRisks(risks []ScheduleRisk) {
	b.Risks = slices.DeleteFunc(slices.Clone(risks), func(risk ScheduleRisk) bool { return !b.IsOpen(risk.Schedule) })
}

// cloneOpen returns a private copy without the closed schedules.
func (b *ScheduleBook) cloneOpen() ScheduleBook {
	clone := *b
	clone.Open, clone.Closed = slices.Clone(b.Open), nil
	return clone
}

// mergeNextChange returns the earlier of next and the first start or end of an interval after AdvancedTo.
func (b *ScheduleBook) mergeNextChange(next UnixMilli) UnixMilli {
	for index := range b.Open {
		interval := b.Open[index].ListRemaining(b.AdvancedTo)[0]
		if interval.Start > b.AdvancedTo {
			next = selectEarlier(next, interval.Start)
		}
		next = selectEarlier(next, interval.End)
	}
	return next
}

// selectEarlier returns the earlier of two times. The first may be 0 for never.
func selectEarlier(optional, other UnixMilli) UnixMilli {
	if optional == 0 {
		return other
	}
	return min(optional, other)
}

// advance closes the schedules that have no interval after now.
func (b *ScheduleBook) advance(now UnixMilli) {
	if len(b.Open) == 0 {
		return
	}
	b.AdvancedTo = now
	b.Open = slices.DeleteFunc(b.Open, func(schedule Schedule) bool {
		hasEnded := schedule.GetEnd() <= max(now, schedule.DeliveredUntil)
		if hasEnded {
			b.addClosed(schedule)
		}
		return hasEnded
	})
	b.setRisks(b.Risks)
}

func (b *ScheduleBook) addClosed(schedule Schedule) {
	b.Closed = append(b.Closed, schedule)
	if !b.DefersEviction {
		b.Closed = b.Closed[b.countSurplus():]
	}
}

// countSurplus returns the number of the oldest closed schedules that exceed the usual size of the history.
func (b *ScheduleBook) countSurplus() int {
	intervalCount := 0
	for index := len(b.Closed) - 1; index >= 0; index-- {
		intervalCount += len(b.Closed[index].Intervals)
		if intervalCount > maxClosedIntervalCount || len(b.Closed)-index > maxClosedOrderCount {
			return index + 1
		}
	}
	return 0
}
