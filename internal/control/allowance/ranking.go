package allowance

import "zephra.example/zephra/internal/protocol/units"

const (
	// A site is short if it lacks over 1/shortSiteDivisor of its rated power for a tier above the orders.
	shortSiteDivisor = 200
	// The sites of a trade are short if it lacks over 1/shortTradeDivisor of its power. For TierSustained, which falls
	// steadily at a site that runs empty, that is 1/shortSustainedDivisor.
	shortTradeDivisor     = 200
	shortSustainedDivisor = 20
)

// getBound returns the total power that a step of a division would give a site.
type getBound func(*dividedSite) Powers

func getTierBound(tier Tier) getBound {
	return func(site *dividedSite) Powers { return site.Tiers[tier] }
}

// computeDesired gives each claim, in the order of D1, what the higher ones leave. It scales the fallback allowances from
// the result.
//
// A site whose claims fit into its proportional allowance keeps exactly that, so most trades move none.
func (d *Divider) computeDesired(intervals []Interval) {
	d.clearDesired()
	d.grantRest()
	for site := range d.listSites(d.movable[:]) {
		site.proportional = site.desired.Leased
	}
	d.clearDesired()
	d.grantTests()
	for _, tier := range [...]Tier{TierFloor, TierConnection, TierCommitment} {
		d.grantTier(tier)
	}
	for rank := range RankCount {
		if rank == RankOrder {
			d.grantTier(TierPromise)
		}
		for index := range intervals {
			if intervals[index].IsNear {
				d.grantInterval(&intervals[index], rank)
			}
		}
	}
	for tier := TierDemandLimit; tier <= TierRunning; tier++ {
		d.grantTier(tier)
	}
	for index := range intervals {
		if !intervals[index].IsNear {
			d.grantInterval(&intervals[index], RankOrder)
		}
	}
	d.grantAll(func(site *dividedSite) Powers { return site.proportional })
	d.grantRest()
	d.computeFallbacks()
}

func (d *Divider) clearDesired() {
	for _, limit := range d.group.limits {
		d.budgets[limit].left = d.budgets[limit].leased
	}
	for site := range d.listSites(d.movable[:]) {
		site.desired.Leased = Powers{}
	}
}

// grantRest places the allowances that no claim needs where a new order can use them.
func (d *Divider) grantRest() {
	d.grantTier(TierAvailable)
	d.grantTier(TierUsable)
	d.grantAll(func(site *dividedSite) Powers { return Powers{site.rated, site.rated} })
}

func (d *Divider) computeFallbacks() {
	for _, limit := range d.group.limits {
		d.budgets[limit].left = d.budgets[limit].fallback
	}
	for site := range d.listSites(d.movable[:]) {
		site.increase = site.desired.Leased
	}
	d.fitIncreases(d.movable[:])
	for site := range d.listSites(d.movable[:]) {
		site.desired.Fallback = site.increase
	}
}

// grantTests grants as many tests as fit, and first those that may be running.
func (d *Divider) grantTests() {
	if d.requested[TierTest] == (Powers{}) {
		return
	}
	for _, mayRun := range [...]bool{true, false} {
		for site := range d.listSites(d.movable[:]) {
			test := site.Tiers[TierTest]
			fits := test != Powers{} && test.IsWithin(site.kept.Leased) == mayRun
			for _, limit := range site.limits {
				fits = fits && test.IsWithin(d.budgets[limit].left)
			}
			if fits {
				site.increase = test
				if d.addIncrease(site); !mayRun {
					d.markShort(site, Charge)
				}
			}
		}
	}
}

func (d *Divider) grantTier(tier Tier) {
	if d.requested[tier] == (Powers{}) {
		return
	}
	d.grantAll(getTierBound(tier))
	if tier > TierPromise {
		return
	}
	for site := range d.listSites(d.movable[:]) {
		for direction, missing := range site.Tiers[tier].Min(site.desired.Leased).Subtract(site.kept.Leased) {
			if missing*shortSiteDivisor > site.rated {
				d.markShort(site, direction)
			}
		}
	}
}

// grantAll raises every site toward its bound, in proportion to what it lacks.
func (d *Divider) grantAll(bound getBound) {
	if d.setIncreases(d.movable[:], bound) != (Powers{}) {
		d.fitIncreases(d.movable[:])
		d.addIncreases(d.movable[:])
	}
}

// grantInterval grants the trades of interval their power for rank. Like dispatch, it begins with the inner ones.
func (d *Divider) grantInterval(interval *Interval, rank Rank) {
	for _, stage := range interval.Stages {
		var trades []pendingTrade
		for index := range stage {
			trade := &stage[index]
			if power := trade.Power[rank]; power != (Powers{}) && (rank == 0 || power != trade.Power[rank-1] ||
				!interval.IsNear) {
				trades = append(trades, pendingTrade{
					Trade: trade, power: power, highest: UnlimitedPowers,
					isBanded: trade.KeepsSoldEnergy && rank == RankOrder && interval.IsNear,
				})
			}
		}
		d.grantTrades(trades)
	}
}

// pendingTrade is a trade while its sites are raised for power.
type pendingTrade struct {
	*Trade
	power Powers
	// highest is the sum of allowances that the other trades of its stage leave its sites.
	highest Powers
	// isBanded is set if dispatch keeps power within the sites' bands.
	isBanded bool
}

// restrictBound returns the part of bound that the trade can use.
func (t *pendingTrade) restrictBound(bound getBound) getBound {
	if !t.isBanded {
		return bound
	}
	return func(site *dividedSite) Powers {
		if site.HasBand {
			return bound(site).Min(site.Unsold)
		}
		return bound(site)
	}
}

// getNeeded returns the sum of allowances that the sites of the group need, if the others deliver up to tier.
// Each group makes up for all of a shortage, but gives up only its part of a surplus, because the others do so too.
func (t *pendingTrade) getNeeded(tier Tier) Powers {
	limited, own := t.Limited[tier-TierSustained], t.Own[tier-TierSustained]
	needed := t.power.Subtract(t.Fixed[tier-TierSustained])
	for direction, power := range t.power {
		if power <= 0 {
			needed[direction] = 0
		}
	}
	return needed.Subtract(limited.Subtract(own)).Max(own.Scale(needed, limited)).Min(t.highest)
}

// grantTrades raises the sites of trades in the order in which dispatch uses their power. It begins with the power that
// they already run, and with the allowances that they have. Trades that do not all fit share in proportion to their needs.
func (d *Divider) grantTrades(trades []pendingTrade) {
	if len(trades) > 1 {
		d.setTradeIncreases(trades, TierSustained, getTierBound(TierUsable))
		for index := range trades {
			var sum Powers
			for site := range d.listSites(trades[index].Positions) {
				sum = sum.Add(site.desired.Leased).Add(site.increase).Add(Powers{1, 1}) // It is rounded down.
			}
			trades[index].highest = sum
		}
	}
	grantStep := func(tier Tier, bound getBound) {
		if lists := d.setTradeIncreases(trades, tier, bound); len(lists) > 0 {
			d.addIncreases(lists)
		}
	}
	grantStep(TierSustained, func(site *dividedSite) Powers { return site.Tiers[TierDemandLimit] })
	grantStep(TierSustained, func(site *dividedSite) Powers {
		return site.Tiers[TierRunning].Min(site.Tiers[TierSustained])
	})
	grantStep(TierSustained, func(site *dividedSite) Powers { return site.kept.Leased.Min(site.Tiers[TierSustained]) })
	for tier := TierSustained; tier <= TierUsable; tier++ {
		grantStep(tier, getTierBound(tier))
		for index := range trades {
			d.markShortTrade(&trades[index], tier)
		}
	}
}

// setTradeIncreases sets the increases toward bound that trades need beside the other sites' supply of tier, and that
// fit. It returns the sites whose increases may not be zero.
func (d *Divider) setTradeIncreases(trades []pendingTrade, tier Tier, bound getBound) (lists [][]int) {
	for index := range trades {
		trade := &trades[index]
		missing := trade.getNeeded(tier)
		for site := range d.listSites(trade.Positions) {
			missing, site.increase = missing.Subtract(site.desired.Leased), Powers{}
		}
		if missing == (Powers{}) || d.setIncreases(trade.Positions, trade.restrictBound(bound)) == (Powers{}) {
			continue
		}
		sum := d.fitIncreases(trade.Positions) // Its other sites make up for those that an inner limit holds back.
		for site := range d.listSites(trade.Positions) {
			site.increase = site.increase.Scale(missing, sum)
		}
		lists = append(lists, trade.Positions...)
	}
	if len(trades) > 1 {
		d.fitIncreases(lists)
	}
	return lists
}

// markShortTrade marks the sites that a trade needs raised, if their present allowances do not cover it within tier.
func (d *Divider) markShortTrade(trade *pendingTrade, tier Tier) {
	var desired, kept Powers
	bound := trade.restrictBound(getTierBound(tier))
	for site := range d.listSites(trade.Positions) {
		desired = desired.Add(site.desired.Leased)
		kept = kept.Add(site.kept.Leased.Min(bound(site).Max(site.desired.Leased)))
	}
	divisor := units.Watts(shortTradeDivisor)
	if tier == TierSustained {
		divisor = shortSustainedDivisor
	}
	for direction, missing := range desired.Min(trade.getNeeded(tier)).Subtract(kept) {
		if missing*divisor > max(trade.power[direction], 0) {
			for site := range d.listSites(trade.Positions) {
				if site.desired.Leased[direction] > site.kept.Leased[direction] {
					d.markShort(site, direction)
				}
			}
		}
	}
}

func (d *Divider) markShort(site *dividedSite, direction int) {
	if site.isShort == [2]bool{} {
		d.short = append(d.short, site.position)
	}
	site.isShort[direction] = true
}

// listSites returns the sites at the positions of lists.
func (d *Divider) listSites(lists [][]int) func(func(*dividedSite) bool) {
	return func(visit func(*dividedSite) bool) {
		for _, positions := range lists {
			for _, position := range positions {
				if !visit(&d.sites[position]) {
					return
				}
			}
		}
	}
}

// setIncreases sets each increase to what its site lacks of bound, and returns their sum.
func (d *Divider) setIncreases(lists [][]int, bound getBound) (sum Powers) {
	for site := range d.listSites(lists) {
		site.increase = bound(site).Min(Powers{site.rated, site.rated}).Subtract(site.desired.Leased)
		sum = sum.Add(site.increase)
	}
	return sum
}

// fitIncreases scales the increases of lists to what each limit has left, from the innermost on. It returns their sum.
func (d *Divider) fitIncreases(lists [][]int) (total Powers) {
	for depth := d.depth; depth > 0; depth-- {
		var used []*budget
		for site := range d.listSites(lists) {
			if len(site.limits) >= depth && site.increase != (Powers{}) {
				b := &d.budgets[site.limits[len(site.limits)-depth]]
				if b.sum == (Powers{}) {
					used = append(used, b)
				}
				b.sum = b.sum.Add(site.increase)
			}
		}
		total = Powers{}
		for site := range d.listSites(lists) {
			if len(site.limits) >= depth {
				b := &d.budgets[site.limits[len(site.limits)-depth]]
				site.increase = site.increase.Scale(b.left, b.sum)
			}
			total = total.Add(site.increase)
		}
		for _, b := range used {
			b.sum = Powers{}
		}
	}
	return total
}

func (d *Divider) addIncreases(lists [][]int) {
	for site := range d.listSites(lists) {
		d.addIncrease(site)
	}
}

func (d *Divider) addIncrease(site *dividedSite) {
	site.desired.Leased = site.desired.Leased.Add(site.increase)
	for _, limit := range site.limits {
		d.budgets[limit].left = d.budgets[limit].left.Subtract(site.increase)
	}
}
