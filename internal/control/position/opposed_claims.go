package position

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// SelectOpposedOuter returns a predicate for the claims around scope that, at some time, run against a schedule or an
// award inside it. Those must fit without them (G1). It returns nil if p has no such claim.
func (p Position) SelectOpposedOuter(scope int) func(Claim) bool {
	if scope == scopetree.Fleet {
		return nil
	}
	var discharging, charging periodList
	for _, claim := range p.Claims {
		if !claim.IsSale() && claim.Kind != KindCapacity || !scopetree.Contains(scope, claim.Scope) {
			continue
		}
		if claim.Power > 0 || claim.Capacity.Up > 0 {
			discharging.addClaim(&claim)
		}
		if claim.Power < 0 || claim.Capacity.Down > 0 {
			charging.addClaim(&claim)
		}
	}
	isOpposed := func(claim Claim) bool {
		return claim.Kind.HasPower() && claim.Scope != scope && scopetree.Contains(claim.Scope, scope) &&
			(claim.Power > 0 && charging.overlaps(&claim) || claim.Power < 0 && discharging.overlaps(&claim))
	}
	if !slices.ContainsFunc(p.Claims, isOpposed) {
		return nil
	}
	return isOpposed
}

// periodList holds ascending, disjoint periods.
type periodList []period

type period struct{ start, end units.UnixMilli }

// addClaim takes claims by ascending Start.
func (l *periodList) addClaim(claim *Claim) {
	if last := len(*l) - 1; last >= 0 && claim.Start <= (*l)[last].end {
		(*l)[last].end = max((*l)[last].end, claim.End)
		return
	}
	*l = append(*l, period{claim.Start, claim.End})
}

func (l *periodList) overlaps(claim *Claim) bool {
	next, _ := slices.BinarySearchFunc(*l, claim.Start+1, func(element period, end units.UnixMilli) int {
		return cmp.Compare(element.end, end)
	})
	return next < len(*l) && (*l)[next].start < claim.End
}
