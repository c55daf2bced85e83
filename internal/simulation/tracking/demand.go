package tracking

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// maxAlternativeCount bounds the ranges of a demand. More than that are replaced by the one range that covers them.
const maxAlternativeCount = 32

// demand is the set of powers that some claims may ask for. If their state is certain, it has one power or is idle.
type demand struct {
	powers []PowerRange
	// mayBeIdle is true if possibly none of the claims is active. That is not the same as a power of zero.
	mayBeIdle bool
}

var idle = demand{mayBeIdle: true}

func newDemand(power units.Watts) demand { return demand{powers: []PowerRange{newPoint(power)}} }

func (d demand) isIdle() bool { return d.mayBeIdle && len(d.powers) == 0 }

// getHull returns the range that covers all powers, and zero if the demand may be idle.
func (d demand) getHull() (hull PowerRange) {
	if !d.mayBeIdle && len(d.powers) > 0 {
		hull = d.powers[0]
	}
	for _, power := range d.powers {
		hull = hull.cover(power)
	}
	return hull
}

// unite returns the demand that is either d or other.
func (d demand) unite(other demand) demand {
	united := demand{powers: slices.Clip(d.powers)}
	for _, power := range other.powers {
		if !slices.Contains(united.powers, power) {
			united.powers = append(united.powers, power)
		}
	}
	if len(united.powers) > maxAlternativeCount {
		united.powers = []PowerRange{united.getHull()}
	}
	united.mayBeIdle = d.mayBeIdle || other.mayBeIdle
	return united
}

// getActive returns d without the case in which it is idle.
func (d demand) getActive() demand { return demand{powers: d.powers} }

// add returns the sum of both demands, which is idle only if both are.
func (d demand) add(other demand) demand {
	switch {
	case d.isIdle():
		return other
	case other.isIdle():
		return d
	}
	sum := demand{mayBeIdle: d.mayBeIdle && other.mayBeIdle}
	for _, first := range d.powers {
		for _, second := range other.powers {
			sum.powers = append(sum.powers, first.add(second))
		}
	}
	if d.mayBeIdle {
		sum = sum.unite(other.getActive())
	}
	if other.mayBeIdle {
		sum = sum.unite(d.getActive())
	}
	return demand{}.unite(sum)
}

// getDischarge returns d with each charging power replaced by replacement.
func (d demand) getDischarge(replacement demand) demand {
	discharge := demand{mayBeIdle: d.mayBeIdle}
	for _, power := range d.powers {
		if power.High >= 0 {
			discharge = discharge.unite(demand{powers: []PowerRange{{max(power.Low, 0), power.High}}})
		}
		if power.Low < 0 {
			discharge = discharge.unite(replacement)
		}
	}
	return discharge
}

// selectByActivity returns the demand that is ifActive while d is active, and ifIdle while it is idle.
func (d demand) selectByActivity(ifActive, ifIdle demand) (selected demand) {
	if len(d.powers) > 0 {
		selected = ifActive
	}
	if d.mayBeIdle {
		selected = selected.unite(ifIdle)
	}
	return selected
}
