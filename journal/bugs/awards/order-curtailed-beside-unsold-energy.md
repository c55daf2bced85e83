# An order was curtailed beside enough power and energy

Found by tracing the `awards` seeds 2044, 2059 and 2085. The plan gives each cohort a fixed part of an award, keeps power for its restoration, and spreads an order's energy over a
slot of up to 15 minutes. Its shortfall was curtailed at once, although the sites could deliver the whole order, in seed 2044 for all of its time.

That curtailment now starts once the bands withhold power, so an order runs as it does beside a sale. Dropping the planned curtailment altogether passed those
seeds too, but left that of an inner order unstated. `TestOrderIsCurtailedOnlyOnceItNeedsTheEnergyOfAnAward` shows it.

Cost: the award answers for the order's missing power until the next dispatch round.
