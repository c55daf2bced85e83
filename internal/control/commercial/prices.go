package commercial

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/refusal"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// PriceInterval is the resolution of saved prices.
	PriceInterval = 5 * time.Minute
	// maxPriceDayCount is the number of days with prices that a region keeps. The oldest are dropped.
	maxPriceDayCount = 800
	pricesPerDay     = int64(24 * time.Hour / PriceInterval)
)

// PriceBook holds the wholesale prices of a region, in ascending order of day.
type PriceBook []PriceDay

// PriceDay holds a price per MWh, or NaN, for each PriceInterval of one day since the Unix epoch.
type PriceDay struct {
	Day    int64
	PerMWh []float64
	// BasePerMWh is PerMWh without its overrides. It is nil until the day's first override.
	BasePerMWh []float64
}

// setPrice changes one interval as update asks.
func (d *PriceDay) setPrice(index int64, price float64, update *PriceUpdate) {
	switch {
	case update.IsOverride && d.BasePerMWh == nil:
		d.BasePerMWh = slices.Clone(d.PerMWh)
	case update.IsOverride:
	case update.RemovesOverride && d.BasePerMWh == nil:
		return
	case update.RemovesOverride:
		price = d.BasePerMWh[index]
	case d.BasePerMWh != nil:
		d.BasePerMWh[index] = price
	}
	d.PerMWh[index] = price
}

// PriceUpdate sets the prices of consecutive intervals. Start and Interval are positive multiples of
// PriceInterval. A nil price keeps the saved one.
type PriceUpdate struct {
	Region   string
	Start    units.UnixMilli
	Interval time.Duration
	PerMWh   []*float64
	Market   Market `json:",omitempty"`
	// IsOverride, from cluster version 3, keeps the replaced prices. RemovesOverride returns the intervals that
	// PerMWh names to those prices, or to none.
	IsOverride      bool `json:",omitempty"`
	RemovesOverride bool `json:",omitempty"`
}

// Market names one of a region's two price books.
type Market string

// Values of Market.
const (
	DayAhead Market = ""
	RealTime Market = "real_time"
)

func (i *Inputs) selectBooks(market Market) *[]PriceBook {
	if market == RealTime {
		return &i.RealTimePrices
	}
	return &i.Prices
}

// getOwnPrices returns the prices that were saved for exactly scope.
func (i *Inputs) getOwnPrices(scope int, market Market) PriceBook {
	if position, exists := i.findGroupPrices(scope); exists {
		return *i.GroupPrices[position].selectBook(market)
	}
	if books := *i.selectBooks(market); scope < len(books) {
		return books[scope]
	}
	return nil
}

func (b PriceBook) findDay(day int64) (int, bool) {
	return slices.BinarySearchFunc(b, day, func(saved PriceDay, day int64) int { return cmp.Compare(saved.Day, day) })
}

// GetPrice returns the mean price per MWh of the period, and whether all of the period has prices.
func (b PriceBook) GetPrice(start time.Time, length time.Duration) (float64, bool) {
	first, count, sum := start.UnixMilli()/PriceInterval.Milliseconds(), int64(length/PriceInterval), 0.0
	for interval := first; interval < first+count; interval++ {
		index, exists := b.findDay(interval / pricesPerDay)
		if !exists || interval < 0 {
			return 0, false
		}
		sum += b[index].PerMWh[interval%pricesPerDay]
	}
	return sum / float64(count), !math.IsNaN(sum)
}

// HasPriceInMonth reports whether b has any price in the month of at, in UTC.
func (b PriceBook) HasPriceInMonth(at time.Time) bool {
	findMonth := func(month time.Month) int {
		start := time.Date(at.UTC().Year(), month, 1, 0, 0, 0, 0, time.UTC)
		index, _ := b.findDay(findPriceInterval(units.UnixMilli(start.UnixMilli())) / pricesPerDay)
		return index
	}
	return slices.ContainsFunc(b[findMonth(at.UTC().Month()):findMonth(at.UTC().Month()+1)], func(day PriceDay) bool {
		return slices.ContainsFunc(day.PerMWh, func(price float64) bool { return !math.IsNaN(price) })
	})
}

// VisitPrices calls visit with each PriceInterval that the update names, counted from the Unix epoch, and its price.
func (u *PriceUpdate) VisitPrices(visit func(interval int64, price float64)) {
	first, width := findPriceInterval(u.Start), int64(u.Interval/PriceInterval)
	for offset := range width * int64(len(u.PerMWh)) {
		if price := u.PerMWh[offset/width]; price != nil {
			visit(first+offset, *price)
		}
	}
}

func findPriceInterval(at units.UnixMilli) int64 { return int64(at) / PriceInterval.Milliseconds() }

// editDay returns the day with prices that no other book shares. It inserts a day that b lacks.
func (b *PriceBook) editDay(day int64) *PriceDay {
	index, exists := b.findDay(day)
	if !exists {
		*b = slices.Insert(
			*b,
			index,
			PriceDay{Day: day, PerMWh: slices.Repeat([]float64{math.NaN()}, int(pricesPerDay))},
		)
		return &(*b)[index]
	}
	saved := &(*b)[index]
	saved.PerMWh, saved.BasePerMWh = slices.Clone(saved.PerMWh), slices.Clone(saved.BasePerMWh)
	return saved
}

// SetPrices applies update to scope, which is a group or one of regionCount regions. An error changes nothing.
func (i *Inputs) SetPrices(update *PriceUpdate, scope, regionCount int, now units.UnixMilli) error {
	book := slices.Clone(i.getOwnPrices(scope, update.Market))
	var current *PriceDay
	update.VisitPrices(func(interval int64, price float64) {
		if day := interval / pricesPerDay; current == nil || current.Day != day {
			current = book.editDay(day)
		}
		current.setPrice(interval%pricesPerDay, price, update)
	})
	if excess := len(book) - maxPriceDayCount; excess > 0 {
		firstNeededDay := findPriceInterval(min(update.Start, now)) / pricesPerDay
		if book[excess-1].Day >= firstNeededDay {
			return refusal.Errorf(refusal.Capacity,
				"region %q keeps its latest %d days of prices, which would exclude new or future ones",
				update.Region, maxPriceDayCount)
		}
		book = book[excess:]
	}
	if scopetree.IsGroup(scope) {
		return i.setGroupPrices(scope, update.Market, book)
	}
	books, saved := make([]PriceBook, regionCount), i.selectBooks(update.Market)
	copy(books, *saved)
	books[scope], *saved = book, books
	return nil
}
