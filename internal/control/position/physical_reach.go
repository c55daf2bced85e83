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

// ListCanceledSchedulePowers returns, by scope, the power by which its sales and purchases cancel each other.
func ListCanceledSchedulePowers(active []Claim) map[int]units.Watts {
	if !slices.ContainsFunc(active, func(claim Claim) bool { return claim.Kind == KindSchedule && claim.Power < 0 }) {
		return nil
	}
	sums, canceled := map[int]lease.PowerRange{}, map[int]units.Watts{}
	for index := range active {
		if claim := &active[index]; claim.Kind == KindSchedule {
			sum := sums[claim.Scope].Add(lease.PowerRange{}.Extend(claim.Power))
			sums[claim.Scope], canceled[claim.Scope] = sum, min(sum.Max, -sum.Min)
		}
	}
	return canceled
}

// IsZeroPower reports whether the batteries can run in neither direction. Only then do a sale and a purchase of their
// scope not cancel each other.
func (r PhysicalReach) IsZeroPower() bool { return r == PhysicalReach{IsBounded: true} }

// LimitPower returns the part of power that is within r.
func (r PhysicalReach) LimitPower(power units.Watts) units.Watts {
	return Reach{PowerRange: r.PowerRange, IsBounded: r.IsBounded}.LimitPower(power)
}
