package dispatch

import (
	"math/bits"

	"zephra.example/zephra/internal/protocol/units"
)

// Split writes a fresh division of targets to setpoints, which must be as long as sites. Sites move
// from Preferred in proportion to their room, first within Sustained and then within Available. Each
// scope's sum equals its target exactly, or is the nearest feasible value. Sites under no order get
// Preferred. Every setpoint is within Available, extended by Offer.PeakRoom.
// Offers put the cheapest sites first within each range.
func Split(sites []Site, targets []Target, setpoints []units.Watts) {
	solveScopes(sites, targets, setpoints, false,
		func(site *Site) units.Watts { return site.getSustained().Clamp(site.Preferred) },
		func(s *scope) { s.removeShortfall(selectProportionally) })
}

// selectProportionally scales headrooms by amount/headroomSum in 128-bit arithmetic. Each division's remainder
// carries into the next, so the sum is exact and each element is within 1 W of its exact value.
func selectProportionally(headrooms []units.Watts, headroomSum, amount units.Watts) {
	var quotient, remainder uint64
	for position, headroom := range headrooms {
		high, low := bits.Mul64(uint64(headroom), uint64(amount))
		low, carry := bits.Add64(low, remainder, 0)
		quotient, remainder = bits.Div64(high+carry, low, uint64(headroomSum))
		headrooms[position] = units.Watts(quotient)
	}
}
