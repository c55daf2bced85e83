// Package position lists every claim on the fleet's energy and power, and derives from that one list the targets of
// all scopes and what each claim gets of a delivered power (D1, D4). It performs no I/O and reads no clock.
package position

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// NoEnd is the End of a claim that lasts until it is replaced. It is in the year 2200, so that it is a valid duration.
const NoEnd units.UnixMilli = 7_258_118_400_000

// Kind is the rank of a claim. A lower value outranks a higher one (D1).
type Kind uint8

// Values of Kind.
const (
	// KindRaise is a temporary raise of client reserves, from the time at which it must be ready.
	KindRaise Kind = iota
	KindCommitment
	KindCall
	// KindAward is the power of a capacity award: its base, plus its signal if that is known.
	KindAward
	KindSchedule
	KindOrder
	KindSignal
	KindContingency
	// KindCapacity is what an award holds for its signal. It sets no target, and has the rank of KindAward.
	KindCapacity
)

func (k Kind) String() string {
	return [...]string{
		"reserve_raise", "commitment", "standby_call", "award_power", "schedule", "order", "signal", "contingency", "award",
	}[k]
}

// HasPower reports whether claims of this kind set a target. The others hold energy in the batteries.
func (k Kind) HasPower() bool { return KindCall <= k && k <= KindSignal }

// Claim is a constant power, or an energy, that a scope owes from Start to End. A schedule has one for each interval.
type Claim struct {
	Kind Kind
	// ID is that of the raise, call, award, schedule or order.
	ID uint64
	// Scope is a scope index. See package scopetree.
	Scope      int
	Start, End units.UnixMilli
	Power      units.Watts
	// Energy is what the commitment or the contingency holds, or what a call may release of the commitment.
	Energy units.WattHours
	// TakesSoldEnergy lets an order or a signal spend the energy of later schedules.
	TakesSoldEnergy bool
	// IsExclusive marks a call that leaves no energy for any lower claim.
	IsExclusive bool
	// DisplacesWholeScope marks a call before cluster version 4, under which a signal that makes its scope's sum charge
	// is displaced together with the scope's discharge.
	DisplacesWholeScope bool
	// SumsAwardsWithSignal marks a call before cluster version 7, which displaces an award together with the signal of
	// its scope.
	SumsAwardsWithSignal bool
	// RefillTime is the time after the End of a call within which its Energy must be back.
	RefillTime time.Duration
	// OfflineDuration is the time for which a site continues its part of a schedule or a call without contact (F1).
	OfflineDuration time.Duration
	// OverridesAt, unless zero, is the time from which a refill or a raised commitment charges against every trade.
	OverridesAt units.UnixMilli
	Capacity    Capacity
	Reach       Reach
	// Offset is nil unless an order may offset the trades inside its scope only in part.
	Offset *OffsetBound
}

// OffsetBound limits the power that an order adds to what the trades inside its scope deliver.
type OffsetBound struct {
	Range lease.PowerRange
	// Excess is the Power of the order's claim less its requested power.
	Excess units.Watts
}

// Reach bounds what dispatch could have had the batteries of a claim's scope deliver for its target. Opposite power
// that they carry for an outer claim counts for their own trades only up to that bound (G1). It includes zero,
// unless the scope has an order whose sites cannot offset the trades inside it.
type Reach struct {
	lease.PowerRange
	// IsBounded is false if the batteries can deliver their target.
	IsBounded bool
	// Physical is set if the scope's own trades may cancel power that its batteries could not deliver.
	Physical PhysicalReach `json:",omitzero"`
}

// LimitPower returns the part of power that is within r.
func (r Reach) LimitPower(power units.Watts) units.Watts {
	if !r.IsBounded {
		return power
	}
	return r.Clamp(power)
}

// IsFirm reports whether the claim may spend the energy that schedules have sold (D4).
func (c *Claim) IsFirm() bool { return c.Kind <= KindSchedule || c.TakesSoldEnergy }

// Position is the claims that have yet to end at Time. It is immutable.
type Position struct {
	Time        units.UnixMilli
	RegionCount int
	// Claims ascend by Start. The orders of one scope do not overlap.
	Claims []Claim
}

// New returns the position of claims at the given time. It takes ownership of claims.
func New(at units.UnixMilli, regionCount int, claims []Claim) Position {
	claims = slices.DeleteFunc(claims, func(claim Claim) bool { return claim.End <= max(at, claim.Start) })
	slices.SortStableFunc(claims, func(x, y Claim) int { return cmp.Compare(x.Start, y.Start) })
	return Position{Time: at, RegionCount: regionCount, Claims: claims}
}

// Add returns the position with further claims.
func (p Position) Add(claims ...Claim) Position {
	return New(p.Time, p.RegionCount, slices.Concat(p.Claims, claims))
}

// Remove returns the position without the claims that satisfy isRemoved.
func (p Position) Remove(isRemoved func(Claim) bool) Position {
	p.Claims = slices.DeleteFunc(slices.Clone(p.Claims), isRemoved)
	return p
}

// Edit returns the position after edit has changed a copy of each claim.
func (p Position) Edit(edit func(*Claim)) Position {
	claims := slices.Clone(p.Claims)
	for index := range claims {
		edit(&claims[index])
	}
	return New(p.Time, p.RegionCount, claims)
}

// Has reports whether the position has a claim of one of kinds.
func (p Position) Has(kinds ...Kind) bool {
	return slices.ContainsFunc(p.Claims, func(claim Claim) bool { return slices.Contains(kinds, claim.Kind) })
}

// ListScopes returns the scope of each claim on power.
func (p Position) ListScopes() (scopes []int) {
	for index := range p.Claims {
		if kind := p.Claims[index].Kind; kind.HasPower() || kind == KindCapacity {
			scopes = append(scopes, p.Claims[index].Scope)
		}
	}
	return scopes
}

// Interval is a time in which no claim starts or ends.
type Interval struct {
	Start, End units.UnixMilli
	// Claims lists the claims that apply throughout it.
	Claims []Claim
}

// ListIntervals divides the time from p.Time to NoEnd at every start and end of a claim, and at the extra times.
func (p Position) ListIntervals(extra ...units.UnixMilli) []Interval {
	times := append([]units.UnixMilli{p.Time, NoEnd}, extra...)
	for _, claim := range p.Claims {
		times = append(times, claim.Start, claim.End)
	}
	times = slices.DeleteFunc(times, func(at units.UnixMilli) bool { return at < p.Time || at > NoEnd })
	slices.Sort(times)
	times = slices.Compact(times)
	intervals, future := make([]Interval, len(times)-1), p.Claims
	var active []Claim
	for index, start := range times[:len(intervals)] {
		active = slices.DeleteFunc(slices.Clone(active), func(claim Claim) bool { return claim.End <= start })
		for ; len(future) > 0 && future[0].Start <= start; future = future[1:] {
			active = append(active, future[0])
		}
		intervals[index] = Interval{Start: start, End: times[index+1], Claims: active}
	}
	return intervals
}
