package fleet

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
)

// maxClosedReachBoundCount bounds ReachBounds.Closed while settlement does not store it.
const maxClosedReachBoundCount = 100_000

// ReachBound is a time in which the batteries of a scope could not deliver its target, beside a claim around
// it, or one of its own opposite trades. The meters cannot tell that from batteries that deliver both (G1).
type ReachBound struct {
	Scope int
	// End is zero while the bound is open.
	Start, End UnixMilli
	Range      lease.PowerRange
	Physical   position.PhysicalReach `json:",omitzero"`
}

// GetReach returns the reach of the scope during the bound.
func (b *ReachBound) GetReach() position.Reach {
	return position.Reach{PowerRange: b.Range, IsBounded: true, Physical: b.Physical}
}

// ReachBounds holds the bounds that settlement has yet to store. It is zero without State.SavesReachBounds.
type ReachBounds struct {
	// Open has at most one element for each scope.
	Open, Closed []ReachBound
}

// ReachUpdate replaces the open bound of a scope.
type ReachUpdate struct {
	Scope int
	position.Reach
}

func codeReachUpdate(coder *codec.Codec, update *ReachUpdate) {
	codec.Int(coder, 1, &update.Scope)
	codec.Bool(coder, 2, &update.IsBounded)
	codec.Int(coder, 3, &update.Min)
	codec.Int(coder, 4, &update.Max)
	codec.Bool(coder, 5, &update.Physical.IsBounded)
	codec.Int(coder, 6, &update.Physical.Min)
	codec.Int(coder, 7, &update.Physical.Max)
	codec.Int(coder, 8, &update.Physical.MaxScheduled)
}

// SavesReachBounds reports whether a command may have ReachUpdates.
func (s *State) SavesReachBounds() bool { return s.hasVersion7() }

// FindOpen returns the open bound of scope, or nil.
func (b *ReachBounds) FindOpen(scope int) *ReachBound {
	for index := range b.Open {
		if b.Open[index].Scope == scope {
			return &b.Open[index]
		}
	}
	return nil
}

// GetReach returns the present reach of scope.
func (b *ReachBounds) GetReach(scope int) position.Reach {
	if open := b.FindOpen(scope); open != nil {
		return open.GetReach()
	}
	return position.Reach{}
}

// applyUpdate only narrows an open bound while Closed is full, so that no trade is credited too much.
func (b *ReachBounds) applyUpdate(update ReachUpdate, now UnixMilli) {
	if open := b.FindOpen(update.Scope); open != nil {
		if len(b.Closed) >= maxClosedReachBoundCount {
			open.Range.Min, open.Range.Max = update.LimitPower(open.Range.Min), update.LimitPower(open.Range.Max)
			if physical := &open.Physical; physical.IsBounded {
				physical.Min = update.Physical.LimitPower(physical.Min)
				physical.Max = update.Physical.LimitPower(physical.Max)
				if bound := update.Physical.MaxScheduled; bound != 0 {
					physical.MaxScheduled = min(cmp.Or(physical.MaxScheduled, bound), bound)
				}
			} else {
				*physical = update.Physical
			}
			return
		}
		b.addClosed(*open, now)
		b.Open = slices.DeleteFunc(b.Open, func(bound ReachBound) bool { return bound.Scope == update.Scope })
	}
	if update.IsBounded {
		b.Open = append(b.Open, ReachBound{
			Scope: update.Scope, Start: now, Range: update.PowerRange, Physical: update.Physical,
		})
	}
}

func (b *ReachBounds) addClosed(bound ReachBound, end UnixMilli) {
	if bound.End = end; bound.Start < end {
		b.Closed = append(b.Closed, bound)
	}
}

// splitAtStep continues the open bounds at now, after an accepted clock step at steppedAt.
func (b *ReachBounds) splitAtStep(steppedAt, now UnixMilli) {
	for index := range b.Open {
		b.addClosed(b.Open[index], steppedAt)
		b.Open[index].Start = now
	}
}

// removeStored removes the bounds of the intervals that settlement has stored.
func (b *ReachBounds) removeStored(storedUntil UnixMilli) {
	b.Closed = deleteOldest(b.Closed, len(b.Closed), func(bound ReachBound) bool { return bound.End <= storedUntil })
}

// ListUntil returns a copy of all bounds, in which the open ones end at now.
func (b *ReachBounds) ListUntil(now UnixMilli) []ReachBound {
	all := ReachBounds{Closed: slices.Clone(b.Closed)}
	for _, open := range b.Open {
		all.addClosed(open, now)
	}
	return all.Closed
}
