package allowance

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// An account bounds the counted sum in three slots: from now, from the limit's next drop, and from the drop after that.
// A counted power never rises with time, so the start of a slot stands for all of it. The last slot has the bound of the
// fallback allowances, which holds at any later time.
const (
	slotCount    = 3
	fallbackSlot = slotCount - 1
)

// account is the bounded counter of one limit.
type account struct {
	starts        [slotCount]units.UnixMilli
	budgets, sums [slotCount]Powers
}

// Counter sums the allowances under each limit when it first needs that limit. It is valid for one time, while the
// book's rows change only through it.
type Counter struct {
	book     *Book
	now      units.UnixMilli
	accounts map[int]*account
}

// NewCounter returns a counter for the calendar time now.
func (b *Book) NewCounter(now units.UnixMilli) *Counter {
	return &Counter{book: b, now: now, accounts: map[int]*account{}}
}

// countGrants returns the most that the site at position may use from the time at on, if it holds any of grants. It runs
// for every row in each entry with a grant, and is several times faster with scalars than with Powers.
func (c *Counter) countGrants(position int, at units.UnixMilli, grants []Grant) (discharge, charge units.Watts) {
	for index := range grants {
		counted := grants[index].selectCounted(at)
		discharge, charge = max(discharge, counted[Discharge]), max(charge, counted[Charge])
	}
	return c.resolveUnlimited(position, discharge), c.resolveUnlimited(position, charge)
}

func (c *Counter) resolveUnlimited(position int, power units.Watts) units.Watts {
	if power == Unlimited {
		return c.book.index.rows[position].ratedPower
	}
	return max(power, 0)
}

func (c *Counter) count(position int, at units.UnixMilli, grants ...Grant) Powers {
	discharge, charge := c.countGrants(position, at, grants)
	return Powers{discharge, charge}
}

// countHeld is countGrants for all that row may hold.
func (c *Counter) countHeld(position int, row *Row, at units.UnixMilli) (discharge, charge units.Watts) {
	if len(row.Previous) > 0 {
		discharge, charge = c.countGrants(position, at, row.Previous)
	}
	current := row.Current.selectCounted(at)
	return max(discharge, c.resolveUnlimited(position, current[Discharge])),
		max(charge, c.resolveUnlimited(position, current[Charge]))
}

func (c *Counter) countRow(position int, row *Row, at units.UnixMilli) Powers {
	discharge, charge := c.countHeld(position, row, at)
	return Powers{discharge, charge}
}

func (c *Counter) newAccount(index int) *account {
	limit := &c.book.Limits[index]
	a := &account{starts: [slotCount]units.UnixMilli{c.now, math.MaxInt64, math.MaxInt64}}
	a.budgets = [slotCount]Powers{limit.getGuarded(c.now), UnlimitedPowers, limit.GetFallback(c.now)}
	if first := limit.findNextDrop(c.now); first != Never {
		a.starts[1], a.budgets[1] = first, limit.getGuarded(first)
		if second := limit.findNextDrop(first); second != Never {
			a.starts[fallbackSlot] = second
		}
	}
	return a
}

// addRows adds the rows of the limit at index, as editRow returns them, to the sums of a.
func (c *Counter) addRows(index int, a *account, editRow func(position int) *Row) {
	entry, scope := &c.book.index.limits[index], c.book.Limits[index].Scope
	for _, positions := range [...][]int{entry.positions, entry.arrivals.positions} {
		for _, position := range positions {
			row := editRow(position)
			for slot := range a.sums {
				discharge, charge := c.countHeld(position, row, a.starts[slot])
				a.sums[slot][Discharge] += discharge
				a.sums[slot][Charge] += charge
			}
		}
	}
	for slot := range a.sums {
		a.sums[slot] = a.sums[slot].Add(Powers{entry.arrivals.ratedPower, entry.arrivals.ratedPower})
	}
	for _, position := range entry.departed {
		var grants []Grant
		for _, departure := range editRow(position).Departures {
			if scope.ContainsPath(departure.Path) {
				grants = append(grants, departure.Grant)
			}
		}
		for slot, start := range a.starts {
			a.sums[slot] = a.sums[slot].Add(c.count(position, start, grants...))
		}
	}
}

func (c *Counter) getAccount(index int) *account {
	a := c.accounts[index]
	if a == nil {
		a = c.newAccount(index)
		c.addRows(index, a, func(position int) *Row { return &c.book.Rows[position] })
		c.accounts[index] = a
	}
	return a
}

// fitGrant lowers next until it raises no counted sum above its budget. row is that of position, or a copy.
func (c *Counter) fitGrant(position int, row *Row, next Grant) Grant {
	for _, limit := range c.book.index.rows[position].boundingLimits {
		a := c.getAccount(limit)
		for slot, start := range a.starts {
			highest := c.countRow(position, row, start).Add(a.budgets[slot].Subtract(a.sums[slot]))
			if c.count(position, start, next).IsWithin(highest) {
				continue
			}
			if next.mayLastUntil(start) {
				next.Leased = next.Leased.Min(highest)
			}
			next.Fallback = next.Fallback.Min(highest)
		}
	}
	return next.normalize()
}

// editRow applies edit to row, which is that of position or a copy, and keeps the sums consistent with it.
func (c *Counter) editRow(position int, row *Row, edit func()) {
	for _, limit := range c.book.index.rows[position].boundingLimits {
		c.getAccount(limit)
	}
	before := *row
	edit()
	for _, limit := range c.book.index.rows[position].boundingLimits {
		a := c.accounts[limit]
		for slot, start := range a.starts {
			a.sums[slot] = a.sums[slot].Add(c.countRow(position, row, start)).
				Subtract(c.countRow(position, &before, start))
		}
	}
}

// Grant saves as much of next as the limits of the site at position permit, so that a planner with outdated information
// cannot break one. version is that of the entry. It reports whether the site's envelope has changed.
func (c *Counter) Grant(position int, next Grant, version lease.Version) (isChanged bool) {
	row := &c.book.Rows[position]
	if next = c.fitGrant(position, row, next); next == row.Current {
		return false
	}
	c.editRow(position, row, func() { row.SetGrant(next, version, c.now) })
	return true
}

// Usage compares the counted allowances under a limit with that limit.
type Usage struct {
	// Counted is the most that the sites may use now.
	Counted Powers
	// Excess is the most by which they may exceed the limit or its default, now or later. The limit is enforced if that
	// is zero.
	Excess Powers
}

func (a *account) getUsage() (usage Usage) {
	for slot := range a.sums {
		usage.Excess = usage.Excess.Max(a.sums[slot].Subtract(a.budgets[slot]))
	}
	usage.Counted = a.sums[0]
	return usage
}

// GetUsage returns the usage of the limit at index.
func (c *Counter) GetUsage(index int) Usage { return c.getAccount(index).getUsage() }

// ProjectUsage is GetUsage after editRow has changed a copy of each row.
func (c *Counter) ProjectUsage(index int, editRow func(*Row)) Usage {
	a := c.newAccount(index)
	var row Row
	c.addRows(index, a, func(position int) *Row {
		row = c.book.Rows[position]
		editRow(&row)
		return &row
	})
	return a.getUsage()
}

// ListCountedPositions returns the rows that the limit at index counts, including sites that have left its scope.
func (b *Book) ListCountedPositions(index int) []int {
	return slices.Concat(b.index.limits[index].positions, b.index.limits[index].departed)
}

// GetCounted returns the most that the site at position may use now, and without a lease.
func (c *Counter) GetCounted(position int) (leased, fallback Powers) {
	row := &c.book.Rows[position]
	grants := append([]Grant{row.Current}, row.Previous...)
	for _, departure := range row.Departures {
		grants = append(grants, departure.Grant)
	}
	return c.count(position, c.now, grants...), c.count(position, math.MaxInt64, grants...)
}
