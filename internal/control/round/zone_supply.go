package round

import (
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// zoneSupply is the power that dispatch can use of some sites. limited is the part that their allowances decide.
type zoneSupply struct{ fixed, limited allowance.Supply }

func addSupply(sum *allowance.Supply, added allowance.Supply, sign units.Watts) {
	for tier := range sum {
		sum[tier][allowance.Discharge] += sign * added[tier][allowance.Discharge]
		sum[tier][allowance.Charge] += sign * added[tier][allowance.Charge]
	}
}

func (s *zoneSupply) add(other *zoneSupply) {
	addSupply(&s.fixed, other.fixed, 1)
	addSupply(&s.limited, other.limited, 1)
}

// getReach returns the supply of the highest tier.
func (s *zoneSupply) getReach() allowance.Powers {
	const highestTier = len(allowance.Supply{}) - 1
	return s.fixed[highestTier].Add(s.limited[highestTier])
}

// addInput adds input if sign is 1, and removes it if sign is -1.
func (s *zoneSupply) addInput(input *siteInput, sign units.Watts) {
	if input.isResponsive && !input.hasSupply { // A fleet without limits needs no sums.
		return
	}
	supply := input.getSupply()
	if addSupply(&s.fixed, supply, sign); input.isLimited {
		addSupply(&s.fixed, removeForcedPower(supply), -sign)
		addSupply(&s.limited, removeForcedPower(supply), sign)
	}
}

// addMovableInput is addInput without the power that the site must run. It is fixed if input predates the site's limit.
func (s *zoneSupply) addMovableInput(input *siteInput) {
	if input.isResponsive && !input.hasSupply {
		return
	}
	sum := &s.fixed
	if input.isLimited {
		sum = &s.limited
	}
	addSupply(sum, removeForcedPower(input.getSupply()), 1)
}

func removeForcedPower(supply allowance.Supply) allowance.Supply {
	for tier := range supply {
		supply[tier] = supply[tier].Max(allowance.Powers{})
	}
	return supply
}

// getSupply returns the power that dispatch can use of a site in each tier. A silent site counts at its statement.
// Charging that only Sustained asks for yields to every trade, so the other sites need no allowance to offset it.
func (i *siteInput) getSupply() allowance.Supply {
	ranges := [...]lease.PowerRange{i.Available.ClampRange(i.Sustained.Extend(0)), i.Available, i.reach}
	if !i.isResponsive {
		ranges[0], ranges[1] = i.reach, i.reach
	}
	return allowance.Supply{
		allowance.ConvertRange(ranges[0]), allowance.ConvertRange(ranges[1]), allowance.ConvertRange(ranges[2]),
	}
}
