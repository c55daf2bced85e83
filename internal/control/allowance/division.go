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
	// A lowering interrupts power until the raise that follows it. So allowances move only if that serves over
	// 1/gainDivisor of them better, or if over 1/deviationDivisor of them are out of proportion.
	gainDivisor      = 100
	deviationDivisor = 10
	// minIncreaseDivisor is the ratio of an allowance to the least raise that is worth an envelope.
	minIncreaseDivisor = 200
)

// The tiers of a Demand, in the order in which they get allowances (D1). What they leave goes to the sites in
// proportion to their unused rated power.
const (
	// TierFloor is the recharge to a floor.
	TierFloor = iota
	// TierInnerTrade is the site's part of a trade for a scope inside its innermost limit, and TierOuterTrade that of
	// another trade which not all sites of its group can take.
	TierInnerTrade
	TierOuterTrade
	// TierPlan is the power for the site's plan and its meter limits.
	TierPlan
	// TierUsable is all that the battery can deliver now.
	TierUsable
	tierCount
)

// SiteState says how a site takes part in a division.
type SiteState uint8

// Values of SiteState.
const (
	// Movable is a site in contact that confirms its allowances.
	Movable SiteState = iota
	// Silent is a site that counts at all that it may hold. Its envelope is lowered only during an excess.
	Silent
	// Uncontrolled is a Silent site in contact that does not keep its allowance.
	Uncontrolled
	// Retired is a Silent site that gets no envelope.
	Retired
)

// Demand is the input of a division for one site.
type Demand struct {
	State SiteState
	// IsConfirmed is set if the entry of the division confirms the site's row, and IsLost if it counts it as unlimited.
	IsConfirmed, IsLost bool
	// Tiers holds the total power that the site asks for in each tier.
	Tiers [tierCount]Powers
}

// Divider plans the grants of one group at a time. The zero value is ready, and reuses its memory.
type Divider struct {
	counter *Counter
	group   *Group
	// sites is indexed like Book.Rows, and valid for the positions of group.
	sites []dividedSite
	// budgets holds what each limit of group leaves its movable sites.
	budgets map[int]*budget
}

type dividedSite struct {
	Demand
	// row is a copy, as the planned entry will leave it.
	row Row
	// kept is what the site can use of row.Current, and desired its proportion. increase is what a tier adds to that.
	kept, desired Grant
	increase      Powers
	// mayLower is set, by direction, if the site is to give up what exceeds desired.
	mayLower [2]bool
}

type budget struct {
	leased, fallback Powers
	until            units.UnixMilli
	excess           Powers
}

// Divide passes the next grant of each site of group that needs one to addGrant. demands is indexed like Book.Rows.
//
// The allowances are escrow: one rises only by what the counted ones leave. So a move takes two divisions, with the
// confirmation of the lowering between them.
func (d *Divider) Divide(
	book *Book, group *Group, now units.UnixMilli, demands []Demand, addGrant func(units.SiteIndex, Grant),
) {
	d.counter, d.group, d.budgets = book.NewCounter(now), group, map[int]*budget{}
	d.sites = slices.Grow(d.sites[:0], len(book.Rows))[:len(book.Rows)]
	for _, position := range group.Positions {
		site := &d.sites[position]
		*site = dividedSite{Demand: demands[position], row: book.Rows[position], desired: Grant{Until: Never}}
		rated := book.index.rows[position].ratedPower
		site.kept.Leased = site.row.Current.GetUsable(now).Min(Powers{rated, rated})
		site.kept.Fallback = site.row.Current.Fallback.Min(site.kept.Leased)
		if site.IsConfirmed {
			d.counter.editRow(position, &site.row, site.row.Confirm)
		} else if site.IsLost {
			d.counter.editRow(position, &site.row, func() { site.row.SetLost(now) })
		}
	}
	for _, limit := range group.limits {
		d.budgets[limit] = d.computeBudget(limit)
	}
	d.computeDesired()
	for _, limit := range group.limits {
		d.permitLowerings(limit)
	}
	for _, position := range group.Positions {
		site := &d.sites[position]
		if next, isDue := d.selectGrant(position); isDue {
			d.counter.editRow(position, &site.row, func() { site.row.SetGrant(next, lease.Version{}, now) })
			addGrant(site.row.Site, next)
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
func (d *Divider) computeBudget(index int) *budget {
	c, a := d.counter, d.counter.getAccount(index)
	fixed := a.sums
	for _, position := range c.book.ListPositions(index) {
		for slot, start := range a.starts {
			if site := &d.sites[position]; site.State == Movable {
				fixed[slot] = fixed[slot].Subtract(c.countRow(position, &site.row, start))
			}
		}
	}
	result := &budget{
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

// computeDesired gives each tier what the earlier ones leave, and scales the fallback allowances from the result.
func (d *Divider) computeDesired() {
	getLeased := func(site *dividedSite) *Powers { return &site.desired.Leased }
	for tier := range tierCount + 1 {
		for _, position := range d.group.Positions {
			site, rated := &d.sites[position], d.counter.book.index.rows[position].ratedPower
			demand := Powers{rated, rated}
			if tier < tierCount {
				demand = demand.Min(site.Tiers[tier])
			}
			site.increase = demand.Subtract(site.desired.Leased)
		}
		d.addIncreases(getLeased, func(b *budget) Powers { return b.leased })
	}
	for site := range d.listMovable(d.group.Positions) {
		site.increase = site.desired.Leased
	}
	getFallback := func(site *dividedSite) *Powers { return &site.desired.Fallback }
	d.addIncreases(getFallback, func(b *budget) Powers { return b.fallback })
}

// addIncreases scales the increases to fit each limit, from the innermost on, and adds them to the results of getPower.
func (d *Divider) addIncreases(getPower func(*dividedSite) *Powers, getBudget func(*budget) Powers) {
	for _, limit := range d.group.limits {
		sites, left := d.listMovable(d.counter.book.ListPositions(limit)), getBudget(d.budgets[limit])
		var sum Powers
		for site := range sites {
			left, sum = left.Subtract(*getPower(site)), sum.Add(site.increase)
		}
		for site := range sites {
			site.increase = site.increase.Scale(left, sum)
		}
	}
	for site := range d.listMovable(d.group.Positions) {
		*getPower(site) = getPower(site).Add(site.increase)
	}
}

// permitLowerings marks the sites of the limit at index in each direction in which their allowances must move.
func (d *Divider) permitLowerings(index int) {
	sites, available := d.listMovable(d.counter.book.ListPositions(index)), d.budgets[index]
	var granted, desired, surplus Grant
	var servedAfter, servedBefore [tierCount]Powers
	for site := range sites {
		leased, fallback := site.kept.Leased, site.kept.Fallback
		granted.addPowers(leased, fallback)
		desired.addPowers(site.desired.Leased, site.desired.Fallback)
		surplus.addPowers(leased.Subtract(site.desired.Leased), fallback.Subtract(site.desired.Fallback))
		for tier, demand := range site.Tiers {
			servedAfter[tier] = servedAfter[tier].Add(demand.Min(site.desired.Leased))
			servedBefore[tier] = servedBefore[tier].Add(demand.Min(leased))
		}
	}
	for direction := range available.leased {
		mustMove := granted.Leased[direction] > available.leased[direction] ||
			granted.Fallback[direction] > available.fallback[direction] ||
			surplus.Leased[direction]*deviationDivisor > desired.Leased[direction] ||
			surplus.Fallback[direction]*deviationDivisor > desired.Fallback[direction]
		for tier := range servedAfter {
			gain := servedAfter[tier][direction] - servedBefore[tier][direction]
			mustMove = mustMove || gain*gainDivisor > desired.Leased[direction]
		}
		for site := range sites {
			site.mayLower[direction] = site.mayLower[direction] || mustMove
		}
	}
}

func (g *Grant) addPowers(leased, fallback Powers) {
	g.Leased, g.Fallback = g.Leased.Add(leased), g.Fallback.Add(fallback)
}

// selectGrant returns the next grant of the site at position, and false if its present one stays.
func (d *Divider) selectGrant(position int) (next Grant, isDue bool) {
	site, current := &d.sites[position], d.sites[position].row.Current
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
	next, kept = d.counter.fitGrant(position, &site.row, next), d.counter.fitGrant(position, &site.row, kept)
	isIncrease := false
	for direction, power := range next.Leased {
		isIncrease = isIncrease || (power-kept.Leased[direction])*minIncreaseDivisor > power ||
			(next.Fallback[direction]-kept.Fallback[direction])*minIncreaseDivisor > next.Fallback[direction]
	}
	// After Until, a grant and its fallback are the same to the site.
	keepsEnd := kept.Until == current.Until || kept.Until == 0 && current.Until <= d.counter.now
	isUnchanged := kept.Leased == current.GetUsable(d.counter.now) && kept.Fallback == current.Fallback && keepsEnd
	return next, isIncrease || !isUnchanged
}

// selectFixedGrant returns no power in each direction in which a limit of the site at position has an excess.
func (d *Divider) selectFixedGrant(position int) Grant {
	site := &d.sites[position]
	next := site.row.Current
	if site.State == Uncontrolled {
		next = site.row.GetHeld(d.counter.now) // It counts at that anyway.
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
