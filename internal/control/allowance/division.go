package allowance

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// RenewalLead is the time before the end of a grant at which the one for the next step replaces it.
	RenewalLead = 2 * time.Second
	// A lowering interrupts power until the raise that follows it. So allowances move only if a site is short, if that
	// serves one of summedTiers better by over 1/gainDivisor of them, or if over 1/deviationDivisor are out of proportion.
	gainDivisor      = 100
	deviationDivisor = 10
	// A site that has yet to confirm a lowering gets another only for over 1/repeatDivisor of its rated power, or for an
	// excess. Each starts the wait for its measurement again.
	repeatDivisor = 20
	// minIncreaseDivisor is the ratio of an allowance to the least raise that is worth an envelope.
	minIncreaseDivisor = 200
)

// summedTiers are those below every trade. No single site moves allowances for them.
var summedTiers = [...]Tier{TierDemandLimit, TierReserve, TierPlan, TierUsable}

// Divider plans the grants of one group at a time. The zero value is ready, and reuses its memory.
type Divider struct {
	counter *Counter
	group   *Group
	// sites and rows are indexed like Book.Rows, and valid for the positions of group. A row is a copy, as the planned
	// entry will leave it.
	sites []dividedSite
	rows  []Row
	// movable lists the positions of the movable sites, and depth is the most limits that contain one of them.
	movable [1][]int
	depth   int
	// budgets is indexed like Book.Limits, and holds what each limit of group leaves its movable sites.
	budgets []budget
	// short lists the positions of the sites with isShort, those of the highest claim first.
	short []int
	// requested holds the highest power that a movable site has in each tier.
	requested [tierCount]Powers
	isMoving  bool
}

// IsMoving reports whether the newest division may lower allowances in order to raise others in the next one.
func (d *Divider) IsMoving() bool { return d.isMoving }

type dividedSite struct {
	*Demand
	position int
	limits   []int
	rated    units.Watts
	// kept is what the site can use of row.Current, and desired what it should have. increase is what a step adds to that.
	kept, desired Grant
	increase      Powers
	// proportional is the leased allowance that the site would get if no site had a claim.
	proportional Powers
	// isShort is set, by direction, if a claim lacks a part of desired, and mayLower if the site is to give up what
	// exceeds desired.
	isShort, mayLower [2]bool
	isConfirming      bool
}

type budget struct {
	leased, fallback Powers
	until            units.UnixMilli
	excess           Powers
	// left is the part of leased or fallback that no site has in desired, and sum that of the increases of a step.
	left, sum Powers
}

// Divide passes the next grant of each site of group that needs one to addGrant. demands is indexed like Book.Rows.
// The first of intervals holds the present trades.
//
// The allowances are escrow: one rises only by what the counted ones leave. So a move takes two divisions, with the
// confirmation of the lowering between them.
func (d *Divider) Divide(
	book *Book, group *Group, now units.UnixMilli, demands []Demand, intervals []Interval,
	addGrant func(units.SiteIndex, Grant),
) {
	d.counter, d.group, d.isMoving = book.NewCounter(now), group, false
	d.sites = slices.Grow(d.sites[:0], len(book.Rows))[:len(book.Rows)]
	d.rows = slices.Grow(d.rows[:0], len(book.Rows))[:len(book.Rows)]
	d.budgets = slices.Grow(d.budgets[:0], len(book.Limits))[:len(book.Limits)]
	d.movable[0], d.short, d.depth, d.requested = d.movable[0][:0], d.short[:0], 0, [tierCount]Powers{}
	for _, position := range group.Positions {
		d.addSite(position, &demands[position])
	}
	for _, limit := range group.limits {
		d.budgets[limit] = d.computeBudget(limit)
	}
	d.computeDesired(intervals)
	for _, limit := range group.limits {
		d.permitLowerings(limit)
	}
	planGrant := func(position int) {
		if next, isDue := d.selectGrant(position); isDue {
			row := &d.rows[position]
			d.counter.editRow(position, row, func() { row.SetGrant(next, lease.Version{}, now) })
			addGrant(row.Site, next)
		}
	}
	for _, position := range d.short { // They take what the confirmed lowerings have freed.
		planGrant(position)
	}
	for _, position := range group.Positions {
		if d.sites[position].isShort == [2]bool{} {
			planGrant(position)
		}
	}
}

func (d *Divider) addSite(position int, demand *Demand) {
	book, now, site, row := d.counter.book, d.counter.now, &d.sites[position], &d.rows[position]
	*row = book.Rows[position]
	*site = dividedSite{
		Demand:   demand,
		position: position,
		limits:   book.ListLimits(position),
		rated:    book.index.rows[position].ratedPower,
		desired:  Grant{Until: Never},
	}
	site.kept.Leased = row.Current.GetUsable(now).Min(Powers{site.rated, site.rated})
	site.kept.Fallback = row.Current.Fallback.Min(site.kept.Leased)
	if site.IsConfirmed {
		d.counter.editRow(position, row, row.Confirm)
	} else if site.IsLost {
		d.counter.editRow(position, row, func() { row.SetLost(now) })
	}
	if site.isConfirming = !row.IsConfirmed(); site.State == Movable {
		d.movable[0], d.depth = append(d.movable[0], position), max(d.depth, len(site.limits))
		for tier := range demand.Tiers {
			d.requested[tier] = d.requested[tier].Max(demand.Tiers[tier])
		}
	}
}

// listMovable returns the movable sites among positions.
func (d *Divider) listMovable(positions []int) func(func(*dividedSite) bool) {
	return func(visit func(*dividedSite) bool) {
		for _, position := range positions {
			if site := &d.sites[position]; site.State == Movable && !visit(site) {
				return
			}
		}
	}
}

// computeBudget subtracts the sites that are not movable from the limit at index. Near a drop, the result holds on
// both sides of it.
func (d *Divider) computeBudget(index int) budget {
	c, a := d.counter, d.counter.getAccount(index)
	fixed := a.sums
	for _, position := range c.book.ListPositions(index) {
		if d.sites[position].State == Movable {
			for slot, start := range a.starts {
				fixed[slot] = fixed[slot].Subtract(c.countRow(position, &d.rows[position], start))
			}
		}
	}
	result := budget{
		leased: a.budgets[0].Subtract(fixed[0]), fallback: a.budgets[fallbackSlot].Subtract(fixed[fallbackSlot]),
		excess: a.getUsage().Excess,
	}
	nextDrop := a.starts[1]
	if nextDrop <= c.now.Add(lease.AnchorTimeGuard+RenewalLead) {
		result.leased, nextDrop = result.leased.Min(a.budgets[1].Subtract(fixed[1])), a.starts[fallbackSlot]
	}
	result.until = min(nextDrop.Add(-lease.AnchorTimeGuard), Never)
	for site := range d.listMovable(c.book.ListPositions(index)) {
		site.desired.Until = min(site.desired.Until, result.until)
	}
	return result
}

// permitLowerings marks the sites of the limit at index in each direction in which their allowances must move.
func (d *Divider) permitLowerings(index int) {
	sites, available := d.listMovable(d.counter.book.ListPositions(index)), &d.budgets[index]
	var granted, desired, surplus Grant
	var gains [len(summedTiers)]Powers
	var isShort [2]bool
	for site := range sites {
		leased, fallback := site.kept.Leased, site.kept.Fallback
		granted.addPowers(leased, fallback)
		desired.addPowers(site.desired.Leased, site.desired.Fallback)
		surplus.addPowers(leased.Subtract(site.desired.Leased), fallback.Subtract(site.desired.Fallback))
		for direction := range leased {
			isShort[direction] = isShort[direction] || site.isShort[direction]
			for element, tier := range summedTiers {
				demand := site.Tiers[tier][direction]
				gains[element][direction] += min(demand, site.desired.Leased[direction])
				gains[element][direction] -= min(demand, leased[direction])
			}
		}
	}
	for direction := range available.leased {
		isExceeded := granted.Leased[direction] > available.leased[direction] ||
			granted.Fallback[direction] > available.fallback[direction]
		mustMove := isExceeded ||
			surplus.Leased[direction]*deviationDivisor > desired.Leased[direction] ||
			surplus.Fallback[direction]*deviationDivisor > desired.Fallback[direction] ||
			isShort[direction] && desired.Leased[direction]+surplus.Leased[direction] > available.leased[direction]
		for _, gain := range gains {
			mustMove = mustMove || gain[direction]*gainDivisor > desired.Leased[direction]
		}
		if mustMove {
			d.isMoving = d.isMoving || !isExceeded
			for site := range sites {
				isSmall := (site.kept.Leased[direction]-site.desired.Leased[direction])*repeatDivisor < site.rated
				site.mayLower[direction] = site.mayLower[direction] || isExceeded || !isSmall || !site.isConfirming
			}
		}
	}
}

func (g *Grant) addPowers(leased, fallback Powers) {
	g.Leased, g.Fallback = g.Leased.Add(leased), g.Fallback.Add(fallback)
}

// selectGrant returns the next grant of the site at position, and false if its present one stays.
func (d *Divider) selectGrant(position int) (next Grant, isDue bool) {
	site, row := &d.sites[position], &d.rows[position]
	current := row.Current
	switch site.State {
	case Retired:
		return current, false
	case Silent, Uncontrolled:
		next = d.selectFixedGrant(position)
		return next, next != current
	}
	kept := Grant{Leased: site.kept.Leased, Fallback: site.kept.Fallback, Until: site.desired.Until}
	next = site.desired
	for direction, mayLower := range site.mayLower {
		if mayLower {
			kept.Leased[direction] = min(kept.Leased[direction], next.Leased[direction])
			kept.Fallback[direction] = min(kept.Fallback[direction], next.Fallback[direction])
		}
	}
	next.Leased, next.Fallback = next.Leased.Max(kept.Leased), next.Fallback.Max(kept.Fallback)
	if !d.isChange(site, current, kept.normalize(), next) { // It would be none after fitGrant either.
		return current, false
	}
	next, kept = d.counter.fitGrant(position, row, next), d.counter.fitGrant(position, row, kept)
	return next, d.isChange(site, current, kept, next)
}

// isChange reports whether kept differs from current, or the raise from kept to next is worth an envelope.
func (d *Divider) isChange(site *dividedSite, current, kept, next Grant) bool {
	test := site.Tiers[TierTest]
	isIncrease := test.IsWithin(next.Leased) && !test.IsWithin(kept.Leased)
	for direction, power := range next.Leased {
		isIncrease = isIncrease || (power-kept.Leased[direction])*minIncreaseDivisor > power ||
			(next.Fallback[direction]-kept.Fallback[direction])*minIncreaseDivisor > next.Fallback[direction]
	}
	// After Until, a grant and its fallback are the same to the site.
	keepsEnd := kept.Until == current.Until || kept.Until == 0 && current.Until <= d.counter.now
	return isIncrease || kept.Leased != current.GetUsable(d.counter.now) || kept.Fallback != current.Fallback ||
		!keepsEnd
}

// selectFixedGrant returns no power in each direction in which a limit of the site at position has an excess.
func (d *Divider) selectFixedGrant(position int) Grant {
	site := &d.sites[position]
	next := d.rows[position].Current
	if site.State == Uncontrolled {
		next = d.rows[position].GetHeld(d.counter.now) // It counts at that anyway.
	}
	for _, limit := range d.counter.book.ListLimits(position) {
		for direction, excess := range d.budgets[limit].excess {
			if excess > 0 {
				next.Leased[direction] = 0
			}
		}
	}
	return next.normalize()
}
