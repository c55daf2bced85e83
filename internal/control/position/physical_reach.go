package position

import (
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// PhysicalReach is the power that the batteries of a scope could deliver, regardless of bands and curtailments.
// Opposite trades of that scope are credited with the power that they cancel only up to that bound (G1).
type PhysicalReach struct {
	lease.PowerRange
	IsBounded bool
	// MaxScheduled, unless zero, bounds the summed sales of the scope, and its summed purchases, as far as they cancel
	// each other. It is set only if a limit or a stop has come after them, because admission accepts them by their sum.
	MaxScheduled units.Watts `json:",omitempty"`
}

// LayerCount is the number of results of Kind.GetLayer.
const LayerCount = 3

// GetLayer returns the index at which a trade adds to the power of its scope: the order or the schedules, then the
// signal, and then the awards. A trade's response is the change from the layers below it.
func (k Kind) GetLayer() int {
	switch k {
	case KindSignal:
		return 1
	case KindAward:
		return 2
	default:
		return 0
	}
}

// ListLowerLayerPowers returns, by scope, the power up to each of its layers that a higher one may cancel, with the
// inner targets. The sign of the higher layer is ignored, so that one bound covers all values of a signal.
func ListLowerLayerPowers(active []Claim) map[int][]units.Watts {
	if !slices.ContainsFunc(active, func(claim Claim) bool { return claim.Kind.addsToBase() }) {
		return nil
	}
	type scopeLayers struct {
		powers   [LayerCount]units.Watts
		topLayer int
	}
	layersByScope, innerPowers := map[int]scopeLayers{}, map[int]units.Watts{}
	for _, claim := range listServed(active) {
		if claim.Kind == KindCall {
			continue
		}
		layers, layer := layersByScope[claim.Scope], claim.Kind.GetLayer()
		layers.powers[layer], layers.topLayer = layers.powers[layer]+claim.Power, max(layers.topLayer, layer)
		layersByScope[claim.Scope] = layers
		for scope := claim.Scope; scope != scopetree.Fleet; {
			scope = scopetree.GetParent(scope)
			innerPowers[scope] += claim.Power
		}
	}
	lowerPowers := map[int][]units.Watts{}
	for scope, layers := range layersByScope {
		sum := innerPowers[scope]
		for _, power := range layers.powers[:layers.topLayer] {
			if sum += power; power != 0 {
				lowerPowers[scope] = append(lowerPowers[scope], sum)
			}
		}
	}
	return lowerPowers
}

// SumSchedulePowers returns, by scope, the summed purchases as Min and the summed sales as Max. It returns nil if no
// scope has a purchase.
func SumSchedulePowers(active []Claim) map[int]lease.PowerRange {
	if !slices.ContainsFunc(active, func(claim Claim) bool { return claim.Kind == KindSchedule && claim.Power < 0 }) {
		return nil
	}
	sums := map[int]lease.PowerRange{}
	for index := range active {
		if claim := &active[index]; claim.Kind == KindSchedule {
			sums[claim.Scope] = sums[claim.Scope].Add(lease.PowerRange{}.Extend(claim.Power))
		}
	}
	return sums
}

// ComputeUncanceled returns the amount that both the sales and the purchases of a scope lose, because its batteries were
// unable to deliver what they cancel. sums is an element of SumSchedulePowers. Batteries that can run in neither
// direction cancel nothing.
func (r PhysicalReach) ComputeUncanceled(sums lease.PowerRange) units.Watts {
	if r.MaxScheduled == 0 && r != (PhysicalReach{IsBounded: true}) {
		return 0
	}
	return min(sums.Max, -sums.Min, max(sums.Max-r.MaxScheduled, -sums.Min-r.MaxScheduled, 0))
}

// LimitPower returns the part of power that is within r.
func (r PhysicalReach) LimitPower(power units.Watts) units.Watts {
	return Reach{PowerRange: r.PowerRange, IsBounded: r.IsBounded}.LimitPower(power)
}
