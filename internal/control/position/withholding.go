package position

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// Withholding is a time in which the sales of one scope, or one award, are not delivered, because a claim of a higher rank
// needs their energy, or their time to charge (D1). They stay in the saved position, so they resume if that need ends.
type Withholding struct {
	Scope int
	// AwardID is zero for the sales.
	AwardID    uint64
	Start, End units.UnixMilli
	// Kind and ID identify the higher claim.
	Kind Kind
	ID   uint64
	// KeepsPurchases exempts the sales that charge.
	KeepsPurchases bool
}

// AppliesTo reports whether claim is a part of what w withholds, and overlaps w in time.
func (w *Withholding) AppliesTo(claim *Claim) bool {
	if claim.Start >= w.End || w.Start >= claim.End {
		return false
	}
	if w.AwardID != 0 {
		return claim.BelongsToAward(w.AwardID)
	}
	return claim.IsSale() && claim.Scope == w.Scope && (claim.Power >= 0 || !w.KeepsPurchases)
}

// Withholdings may overlap, and have no order.
type Withholdings []Withholding

// Withhold returns the position without the parts of its claims that withheld covers. A claim with
// Capacity.IsWithheld replaces those of an award.
func (p Position) Withhold(withheld Withholdings) Position {
	for _, withholding := range withheld {
		var remainders []Claim
		for _, claim := range p.Claims {
			if withholding.AppliesTo(&claim) {
				before, after := claim, claim
				before.End, after.Start = withholding.Start, withholding.End
				remainders = append(remainders, before, after)
			}
		}
		isCapacity := func(claim Claim) bool { return claim.Kind == KindCapacity && claim.ID == withholding.AwardID }
		if index := slices.IndexFunc(p.Claims, isCapacity); index >= 0 {
			marker := p.Claims[index]
			marker.Start, marker.End = withholding.Start, withholding.End
			marker.Capacity.Up, marker.Capacity.Down, marker.Capacity.IsWithheld = 0, 0, true
			remainders = append(remainders, marker)
		}
		p = p.Remove(func(claim Claim) bool { return withholding.AppliesTo(&claim) }).Add(remainders...)
	}
	return p
}

// RemoveFrom deletes the claims that are withheld at the given time from active, which lists those of that time.
func (w Withholdings) RemoveFrom(active []Claim, at units.UnixMilli) []Claim {
	for _, withholding := range w {
		if withholding.Start <= at && at < withholding.End {
			active = slices.DeleteFunc(active, func(claim Claim) bool { return withholding.AppliesTo(&claim) })
		}
	}
	return active
}

// MergeNextChange returns the earlier of next and the first start or end after the given time. Zero means none.
func (w Withholdings) MergeNextChange(next, after units.UnixMilli) units.UnixMilli {
	for _, withholding := range w {
		for _, at := range [...]units.UnixMilli{withholding.Start, withholding.End} {
			if at > after && (next == 0 || at < next) {
				next = at
			}
		}
	}
	return next
}
