package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// AwardPeriod is the length of an AwardRecord, and the least time by which a base is saved before it applies (C1).
	AwardPeriod = UnixMilli(5 * time.Minute / time.Millisecond)
	// MaxAwardDuration bounds Award.Duration.
	MaxAwardDuration  = 24 * time.Hour
	maxOpenAwardCount = 50
	// maxClosedAwardCount and maxClosedRecordCount are the usual size of the history of awards.
	maxClosedAwardCount  = 1_000
	maxClosedRecordCount = 50_000
)

// AwardID numbers capacity awards from 1, in the order in which they were accepted.
type AwardID uint64

// AwardInterval is a time for which power is held in either direction. Up and Down are not negative.
type AwardInterval struct {
	Start, End UnixMilli
	Up, Down   units.Watts
	// Price is that of a megawatt of the larger direction for an hour.
	Price TradePrice `json:",omitzero"`
}

// AwardBase is the power to which the signal of an award adds from Start to End.
type AwardBase struct {
	Start, End UnixMilli
	// Plans is the power of the sites that no other trade steers. Restoration returns the energy that the signal moved.
	Plans, Restoration units.Watts
}

// Award is capacity that a scope holds for a signal (C1).
type Award struct {
	ID           AwardID
	Name, Region string
	// Scope is the index of Region, or dispatch.FleetRegion.
	Scope int
	// Duration is the time for which the held energy lasts at Up, and the held capacity at Down.
	Duration time.Duration
	// Intervals ascend and do not overlap. A change replaces the slice, and keeps the time before it.
	Intervals []AwardInterval
	// Bases ascend and do not overlap. At any other time before StatedUntil, the base is zero.
	Bases       []AwardBase
	StatedUntil UnixMilli
	// Actor, Version and SavedAt are those of the newest change.
	Actor       string
	Version     lease.Version
	SavedAt     UnixMilli
	IsWithdrawn bool
	// DeliveredUntil is the calendar time that the award had reached before an accepted step back, or 0 (R6).
	DeliveredUntil UnixMilli
	AwardLog
}

// AwardBook holds the awards that have yet to end by ID, and the newest closed ones by closing time.
type AwardBook struct {
	Open, Closed []Award
	LastID       AwardID
	// AdvancedTo is the time of the newest dispatch entry that found or left an award open.
	AdvancedTo UnixMilli
}

// AcceptsAwards reports whether every voter can apply the changes and the updates of awards.
func (s *State) AcceptsAwards() bool { return s.isNewOrHasVersion6() }

// DisplacesAwardsSeparately reports whether a call suspends an award only if it charges beside the trades that remain.
func (s *State) DisplacesAwardsSeparately() bool { return s.hasVersion7() }

// StatesBasesForAddedTime reports whether an amendment saves a base for the time that it adds before Award.StatedUntil.
func (s *State) StatesBasesForAddedTime() bool { return s.hasVersion7() }

// GetEnd returns the end of the last interval, or 0 for an award that was withdrawn before its start.
func (a *Award) GetEnd() UnixMilli {
	if len(a.Intervals) == 0 {
		return 0
	}
	return a.Intervals[len(a.Intervals)-1].End
}

// ListRemaining returns the intervals that end after the given time and are undelivered.
// The result shares memory with a.
func (a *Award) ListRemaining(at UnixMilli) []AwardInterval {
	first, _ := slices.BinarySearchFunc(a.Intervals, max(at, a.DeliveredUntil)+1,
		func(interval AwardInterval, end UnixMilli) int { return cmp.Compare(interval.End, end) })
	return a.Intervals[first:]
}

// FindInterval returns the interval that holds capacity at the given time, or nil.
func (a *Award) FindInterval(at UnixMilli) *AwardInterval {
	if remaining := a.ListRemaining(at); len(remaining) > 0 && remaining[0].Start <= at {
		return &remaining[0]
	}
	return nil
}

// GetBase returns the base from the given time to its next change. One that is not saved is zero.
func (a *Award) GetBase(at UnixMilli) AwardBase {
	index, _ := slices.BinarySearchFunc(a.Bases, at+1,
		func(base AwardBase, end UnixMilli) int { return cmp.Compare(base.End, end) })
	base := AwardBase{End: position.NoEnd}
	if index < len(a.Bases) && a.Bases[index].Start <= at {
		base = a.Bases[index]
	} else if index < len(a.Bases) {
		base.End = a.Bases[index].Start
	}
	base.Start = at
	return base
}

// ListBases returns the bases of all the time of the award's intervals between start and end.
func (a *Award) ListBases(start, end UnixMilli) (bases []AwardBase) {
	for _, interval := range ClipAwardIntervals(a.Intervals, start, end) {
		for at := interval.Start; at < interval.End; {
			base := a.GetBase(at)
			base.End = min(base.End, interval.End)
			bases, at = append(bases, base), base.End
		}
	}
	return bases
}

// GetFixedEnd returns the time before which the base can no longer change.
func (a *Award) GetFixedEnd(now UnixMilli) UnixMilli { return max(a.StatedUntil, now+AwardPeriod) }

// addBases saves the parts of bases between start and end in which a has none.
func (a *Award) addBases(bases []AwardBase, start, end UnixMilli) {
	if count := len(a.Bases); count > 0 {
		start = max(start, a.Bases[count-1].End)
	}
	a.Bases = slices.Clip(a.Bases) // A projection may share it.
	for _, base := range bases {
		base.Start, base.End = max(base.Start, start), min(base.End, end)
		if base.Start < base.End && (base.Plans != 0 || base.Restoration != 0) {
			a.Bases = append(a.Bases, base)
		}
	}
	a.StatedUntil = max(a.StatedUntil, end)
}

// replaceUnheldBases replaces the bases from start to StatedUntil with the parts of bases, except in the time of an interval.
func (a *Award) replaceUnheldBases(bases []AwardBase, start UnixMilli) {
	saved, end := a.Bases, a.StatedUntil
	if start >= end {
		return
	}
	a.Bases = nil
	a.addBases(saved, 0, start)
	for _, held := range ClipAwardIntervals(a.Intervals, start, end) {
		a.addBases(bases, start, held.Start)
		a.addBases(saved, held.Start, held.End)
		start = held.End
	}
	a.addBases(bases, start, end)
}

// ClipAwardIntervals returns a copy of the parts of intervals between start and end.
func ClipAwardIntervals(intervals []AwardInterval, start, end UnixMilli) (clipped []AwardInterval) {
	for _, interval := range intervals {
		interval.Start, interval.End = max(interval.Start, start), min(interval.End, end)
		if interval.Start < interval.End {
			clipped = append(clipped, interval)
		}
	}
	return clipped
}

// ListCapacityClaims returns a claim for each of intervals, as a part of the award.
func (a *Award) ListCapacityClaims(intervals []AwardInterval) (claims []position.Claim) {
	for _, interval := range intervals {
		claims = append(claims, position.Claim{
			Kind: position.KindCapacity, ID: uint64(a.ID), Scope: a.Scope, Start: interval.Start, End: interval.End,
			Capacity: position.Capacity{
				Up: interval.Up, Down: interval.Down, Hours: a.Duration.Hours(),
				Discharged: a.Moved.Discharged.GetEnergy(), Charged: a.Moved.Charged.GetEnergy(),
			},
		})
	}
	return claims
}

// ListBaseClaims returns a claim for each of bases. Its Power leaves out the restoration, which like the signal only moves
// the award's own energy.
func (a *Award) ListBaseClaims(bases []AwardBase) (claims []position.Claim) {
	for _, base := range bases {
		claims = append(claims, position.Claim{
			Kind: position.KindAward, ID: uint64(a.ID), Scope: a.Scope, Start: base.Start, End: base.End,
			Power: base.Plans, Capacity: position.Capacity{Restoration: base.Restoration},
		})
	}
	return claims
}

// appendClaims appends what the open awards hold from now on, and their bases as far as those are fixed.
func (b *AwardBook) appendClaims(claims []position.Claim, now UnixMilli) []position.Claim {
	for index := range b.Open {
		award := &b.Open[index]
		claims = append(claims, award.ListCapacityClaims(award.ListRemaining(now))...)
		bases := award.ListBases(max(now, award.DeliveredUntil), award.GetFixedEnd(now))
		claims = append(claims, award.ListBaseClaims(bases)...)
	}
	return claims
}

// appendAwardClaims appends the base and the signal of each award that holds capacity at the given time.
func (s *State) appendAwardClaims(claims []position.Claim, at UnixMilli) []position.Claim {
	for index := range s.Awards.Open {
		award := &s.Awards.Open[index]
		interval := award.FindInterval(at)
		if interval == nil {
			continue
		}
		base := award.GetBase(at)
		capacity := position.Capacity{Up: interval.Up, Down: interval.Down, Restoration: base.Restoration}
		for _, signal := range s.Signals {
			if signal.AwardID == award.ID &&
				!signal.IsExpired { // A value can outlast the interval in which it was valid.
				capacity.Signal, capacity.HasSignal = min(max(signal.Power, -interval.Down), interval.Up), true
			}
		}
		claims = append(claims, position.Claim{
			Kind:     position.KindAward,
			ID:       uint64(award.ID),
			Scope:    award.Scope,
			Start:    interval.Start,
			End:      interval.End,
			Power:    base.Plans + base.Restoration + capacity.Signal,
			Capacity: capacity,
		})
	}
	return claims
}

// Find returns the award with the given ID, or nil.
func (b *AwardBook) Find(id AwardID) *Award {
	return b.findNewest(func(award *Award) bool { return award.ID == id })
}

// FindByName returns the open award with the given name, or else the newest closed one, or nil.
func (b *AwardBook) FindByName(name string) *Award {
	return b.findNewest(func(award *Award) bool { return award.Name == name })
}

func (b *AwardBook) findNewest(matches func(*Award) bool) *Award {
	for _, awards := range [][]Award{b.Open, b.Closed} {
		for index := range slices.Backward(awards) {
			if matches(&awards[index]) {
				return &awards[index]
			}
		}
	}
	return nil
}

// IsOpen reports whether the award with the given ID has yet to end.
func (b *AwardBook) IsOpen(id AwardID) bool {
	return slices.ContainsFunc(b.Open, func(award Award) bool { return award.ID == id })
}

// cloneOpen returns a private copy without the closed awards.
func (b *AwardBook) cloneOpen() AwardBook {
	return AwardBook{Open: slices.Clone(b.Open), LastID: b.LastID, AdvancedTo: b.AdvancedTo}
}

// mergeNextChange returns the earlier of next and the first change of an interval or a base after AdvancedTo.
func (b *AwardBook) mergeNextChange(next UnixMilli) UnixMilli {
	for index := range b.Open {
		award := &b.Open[index]
		if interval := award.ListRemaining(b.AdvancedTo)[0]; interval.Start > b.AdvancedTo {
			next = selectEarlier(next, interval.Start)
		} else {
			next = selectEarlier(next, min(interval.End, award.GetBase(b.AdvancedTo).End))
		}
	}
	return next
}

// advance closes the awards that have no interval after now.
func (b *AwardBook) advance(now UnixMilli) {
	if len(b.Open) == 0 {
		return
	}
	b.AdvancedTo = now
	b.Open = slices.DeleteFunc(b.Open, func(award Award) bool {
		hasEnded := award.GetEnd() <= max(now, award.DeliveredUntil)
		if hasEnded {
			award.Risk = AwardRisk{}
			b.Closed = append(b.Closed, award)
		}
		return hasEnded
	})
}

// markDelivered keeps the open awards from holding any time before until again.
func (b *AwardBook) markDelivered(until UnixMilli) {
	b.advance(until)
	for index := range b.Open {
		award := &b.Open[index]
		award.Intervals = append(ClipAwardIntervals(award.Intervals, 0, until),
			ClipAwardIntervals(award.Intervals, until, position.NoEnd)...)
		award.DeliveredUntil = max(award.DeliveredUntil, until)
	}
}

// countSurplus returns the number of the oldest closed awards that exceed the usual size of the history.
func (b *AwardBook) countSurplus() int {
	recordCount := 0
	for index, award := range slices.Backward(b.Closed) {
		recordCount += len(award.Intervals) + len(award.Records) + len(award.Curtailments)
		if recordCount > maxClosedRecordCount || len(b.Closed)-index > maxClosedAwardCount {
			return index + 1
		}
	}
	return 0
}
