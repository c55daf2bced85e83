package settlement

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Amounts are the payments for a line, in the currency of prices. Positive is income.
type Amounts struct {
	// Contract pays for the requested energy, and Imbalance for the metered less the requested energy.
	Contract, Imbalance float64
	LacksPrice          bool
}

// computeAmounts prices line in its scope, and a line of the fleet in each region.
// The contract price is the first that exists of the trade's own,
// the day-ahead and the real-time price. The imbalance price is the real-time price, or else the contract price.
// An imbalance in a gap of the month's real-time prices lacks its price. A line that is not metered earns nothing.
func computeAmounts(line *Line, saved *commercial.Inputs) (amounts Amounts) {
	findPrice := func(books []commercial.PriceBook) (price fleet.TradePrice) {
		if perMWh, exists := commercial.FindPrice(
			books,
			line.getIntervalStart().Time(),
			commercial.PriceInterval,
		); exists {
			price = fleet.TradePrice{IsSet: true, PerMWh: perMWh}
		}
		return price
	}
	hasMonth := func(book commercial.PriceBook) bool { return book.HasPriceInMonth(line.getIntervalStart().Time()) }
	firstScope, metered := 0, line.RegionEnergy
	if line.Scope != dispatch.FleetRegion && len(metered) > 0 {
		firstScope, metered = line.Scope, []units.WattHours{metered[scopetree.GetRegion(line.Scope)]}
	}
	bases := metered
	if line.RegionPower != nil {
		bases = make([]units.WattHours, len(line.RegionPower))
		for region, power := range line.RegionPower {
			bases[region] = power.For(time.Hour)
		}
	}
	for index, requested := range divideEnergy(line.Requested, bases) {
		realTimeBooks := saved.ListBooks(firstScope+index, commercial.RealTime)
		realTime := findPrice(realTimeBooks)
		contract := cmp.Or(line.Price, findPrice(saved.ListBooks(firstScope+index, commercial.DayAhead)), realTime)
		amounts.Contract += requested.MWh() * contract.PerMWh
		amounts.Imbalance += (metered[index] - requested).MWh() * cmp.Or(realTime, contract).PerMWh
		amounts.LacksPrice = amounts.LacksPrice || !contract.IsSet && (requested != 0 || metered[index] != 0) ||
			!realTime.IsSet && metered[index] != requested && slices.ContainsFunc(realTimeBooks, hasMonth)
	}
	return amounts
}
