package commercial

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/control/scopetree"
)

// maxPricedGroupCount bounds the state, in which the two books of a group take up to 4 MB.
const maxPricedGroupCount = 256

// GroupPrices holds the prices that were saved for one group, such as a pricing node. In an interval without one, the
// group has the price of the scope around it.
type GroupPrices struct {
	Scope                  int
	Prices, RealTimePrices PriceBook
}

func (g *GroupPrices) selectBook(market Market) *PriceBook {
	if market == RealTime {
		return &g.RealTimePrices
	}
	return &g.Prices
}

func (i *Inputs) findGroupPrices(scope int) (position int, exists bool) {
	return slices.BinarySearchFunc(i.GroupPrices, scope, func(saved GroupPrices, scope int) int {
		return cmp.Compare(saved.Scope, scope)
	})
}

func (i *Inputs) setGroupPrices(scope int, market Market, book PriceBook) error {
	position, exists := i.findGroupPrices(scope)
	if !exists && len(i.GroupPrices) >= maxPricedGroupCount {
		return refusal.Errorf(
			refusal.Capacity,
			"%d groups have their own prices, which is the limit",
			len(i.GroupPrices),
		)
	}
	if i.GroupPrices = slices.Clone(i.GroupPrices); !exists {
		i.GroupPrices = slices.Insert(i.GroupPrices, position, GroupPrices{Scope: scope})
	}
	*i.GroupPrices[position].selectBook(market) = book
	return nil
}

// FindPriceScope returns the innermost group around scope that has its own day-ahead prices, or else its region.
func (i *Inputs) FindPriceScope(scope int) int {
	for scopetree.IsGroup(scope) && len(i.getOwnPrices(scope, DayAhead)) == 0 {
		scope = scopetree.GetParent(scope)
	}
	return scope
}

// HasPrices reports whether GetPrices has a day for scope.
func (i *Inputs) HasPrices(scope int) bool {
	return len(i.getOwnPrices(i.FindPriceScope(scope), DayAhead)) > 0
}

// ListBooks returns the books of a region or a group in one market, the innermost first.
func (i *Inputs) ListBooks(scope int, market Market) (books []PriceBook) {
	for ; scope != scopetree.Fleet; scope = scopetree.GetParent(scope) {
		if book := i.getOwnPrices(scope, market); len(book) > 0 {
			books = append(books, book)
		}
	}
	return books
}

// FindPrice is PriceBook.GetPrice for the first of books that has all of the period.
func FindPrice(books []PriceBook, start time.Time, length time.Duration) (perMWh float64, exists bool) {
	for _, book := range books {
		if perMWh, exists = book.GetPrice(start, length); exists {
			break
		}
	}
	return perMWh, exists
}

// GetMarketPrices returns the prices of a region or a group in one market. It copies only the days that several books
// fill together, so the caller must not change the result.
func (i *Inputs) GetMarketPrices(scope int, market Market) (merged PriceBook) {
	for _, book := range slices.Backward(i.ListBooks(scope, market)) {
		merged = mergeBooks(book, merged)
	}
	return merged
}

// mergeBooks returns the prices of inner, and those of outer where inner has none.
func mergeBooks(inner, outer PriceBook) PriceBook {
	if len(outer) == 0 {
		return inner
	}
	merged := make(PriceBook, 0, len(inner)+len(outer))
	for _, day := range inner {
		index, exists := outer.findDay(day.Day)
		merged, outer = append(merged, outer[:index]...), outer[index:]
		prices := day.PerMWh
		if exists {
			prices, outer = fillMissingPrices(prices, outer[0].PerMWh), outer[1:]
		}
		merged = append(merged, PriceDay{Day: day.Day, PerMWh: prices})
	}
	return append(merged, outer...)
}

// fillMissingPrices returns prices, or a copy that has the elements of fallback in place of NaN.
func fillMissingPrices(prices, fallback []float64) []float64 {
	if !slices.ContainsFunc(prices, math.IsNaN) {
		return prices
	}
	prices = slices.Clone(prices)
	for interval, price := range prices {
		if math.IsNaN(price) {
			prices[interval] = fallback[interval]
		}
	}
	return prices
}
