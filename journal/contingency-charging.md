# Charging for the contingency

## Problem

After a region expires, the remaining regions must hold a new contingency (E6). Orders became infeasible meanwhile.
Separately, unequal regions locked much more than the least total. Real clusters, one run each unless stated, none with a violation:

| Run | Before | After |
| --- | ---: | ---: |
| 4,000 sites with sigma 1.5, half of them at their floors, 1,200 cut for 55 s, orders of ±300 MW: infeasible of 74, two runs | 22, 23 | 0, 0 (budgets of 10% and 5%) |
| `benchmarks/site-cut.yaml`, a 10-minute cut: infeasible of 610 | 358 | 14 |
| Regions of 90/50/35/20/5 sites, 30 MWh commitment: excess after 10 minutes of orders | 5.51 MWh, constant | 5.03 MWh, falling |

So a good placement makes all 74 orders of the first run feasible, and at least 596 of the second.

## Method

`BenchmarkRegionLoss` runs the real leader, ledger, allocator and dispatch on 200 to 1,000 ideal batteries in steps of 1 s:

    go test ./internal/round -run '^$' -bench RegionLoss -benchtime 1x -model-seed 21

An order counts as infeasible if it is not delivered in its first second. That includes the one or two orders before the cut is
detected. Undelivered energy is the integral of the power error over the ordered energy; it exceeds 100% if the fleet runs in the wrong direction.
The designs were developed on the `tuning` cases with seeds 1 and 2. The `validation` cases, seeds 11 to 15, changed one choice
(5% instead of 10%). The `final` cases and seeds 21 to 25 changed nothing. Commit 336fb86 has the variants, behind `CHARGE` and `STEER`.

## Causes

The first guess was that too many sites charge for their shares. That explains short cuts. But concentrating those raises
made the 10-minute cut slightly worse (14.5% to 15.6% infeasible). At its end only 10 of 144 MW charged for shares, 48 MW
charged for raised client reserves, and 56 MW were lost at floors. There were three causes:

1. The deficit was spread over all sites. Each of them then subtracts its rated power instead of adding it.
2. In a split nothing can be lowered (E5), but the allocator still made raises whose only purpose is a later lowering.
3. Dispatch drained the last energy of the fully reserved regions, while the largest region had plenty.

## Options

Mean percentage of infeasible orders, with the seconds of unmet contingency where they differ. Each row is one change to the old design, unless it says otherwise.

| Variant | tuning/graded | tuning/short_cut | tuning/medium | validation/equal | validation/eight_regions |
| --- | ---: | ---: | ---: | ---: | ---: |
| Old: spread the deficit | 14.5 | 43.9 | 3.2 (74 s) | 75.8 | 52.3 (740 s) |
| A: no preparatory raises in a split | 8.3 | 43.9 | 3.2 (74 s) | 75.8 | 51.3 (754 s) |
| B: dispatch restores a buffer of 1 minute above each floor (30 s in the tuning cases) | 9.4 | 43.9 | 2.9 (74 s) | 75.8 | 50.8 (738 s) |
| C: floors force 10% of rated power | 15.6 | 1.4 | 0.3 (942 s) | 1.8 | 36.5 (1,747 s) |
| A, and 4-minute raises within the power that the active order leaves | 8.2 | 44.2 | 3.4 (143 s) | 74.2 | 56.5 (1,029 s) |
| A, and raises of half a share | 7.0 | 5.8 | 0.1 (1,770 s) | | |
| A, B and C | 0.7 | 1.9 | 0.1 (943 s) | 1.7 | 34.1 (1,749 s) |
| Also D: dispatch charges the other sites when orders allow | 0.8 | 1.7 | 0.1 (717 s) | 2.2 | 34.0 (1,759 s) |
| The same with 20% | | | | 19.8 | 42.7 (1,451 s) |
| The same with 5% (**chosen**) | 0.7 | 2.2 | 0.1 (895 s) | 1.2 | 30.1 (1,769 s) |

- Pacing by the active order fails because the next order is unknown, and a floor cannot be withdrawn in a split. A setpoint can, hence D.
- D matters without orders: the contingency took 75 s before, 942 s with C, and 155 s with C and D. Its cost is that the forced
  sites finish charging although others have replaced them: mean excess rose from 11.2% to 12.7% of the commitment, and share changes from 1,157 to 1,636.
- Buffers of 15, 30, 60 and 120 s gave 5.0, 2.8, 0.7 and 0.8% in `tuning/graded`. The product uses 1% of capacity, 72 to 144 s here, because
  shares leave exactly that free. Only ordering the sites by headroom gave 2.6%, and a sustain horizon of 5 minutes 4.8%.
- A commitment raised above present charge took 599, 550 and 414 s before, and 601, 552 and 417 s now (500 sites, three seeds).

## Result on new seeds

Means of seeds 21 to 25, as old → new. Shortfall is the time average, in percent of the commitment. "Fewest sites" fills the sites
that can charge longest to their limits. It approximates the best placement whose grants cover E6. Without any contingency, each case has at most 1.5% infeasible orders.

| Case | Infeasible % | Worst seed | Fewest sites | Undelivered % | Contingency unmet, s | Shortfall % | Share changes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| final/dominant_region | 60.4 → 5.0 | 18.3 | 5.1 | 126 → 3 | 141 → 150 | 5.0 → 6.5 | 1,335 → 906 |
| final/six_regions | 73.2 → 30.4 | 36.2 | 28.5 | 135 → 39 | 682 → 869 | 3.2 → 7.7 | 1,345 → 1,106 |
| final/small_region_cut | 5.0 → 1.0 | 1.0 | 1.0 | 4 → 0 | 425 → 1,123 | 0.4 → 1.8 | 1,067 → 1,739 |
| validation/equal | 75.8 → 1.5 | 2.5 | 1.6 | 251 → 0 | 270 → 270 | 4.3 → 7.8 | 1,525 → 1,259 |
| validation/skewed_sites | 64.5 → 26.3 | 51.4 | 24.6 | 199 → 41 | 455 → 455 | 7.8 → 11.2 | 2,207 → 1,247 |
| validation/eight_regions | 47.1 → 29.1 | 42.4 | 27.3 | 81 → 42 | 699 → 1,616 | 1.6 → 6.7 | 1,316 → 1,161 |
| validation/minute_orders | 25.9 → 20.3 | 32.3 | 20.0 | 41 → 28 | 1,152 → 3,033 | 1.4 → 6.8 | 749 → 817 |
| validation/three_regions | 79.4 → 79.3 | 79.6 | 79.3 | 311 → 280 | 570 → 570 | 50.0 → 50.0 | 1,159 → 781 |
| tuning/graded | 28.0 → 1.2 | 2.8 | 1.0 | 33 → 0 | 83 → 456 | 0.3 → 1.3 | 1,586 → 2,668 |
| tuning/island | 21.5 → 13.4 | 23.0 | 14.2 | 22 → 10 | 2 → 116 | 0.1 → 0.2 | 1,369 → 1,280 |
| tuning/low_charge | 32.5 → **37.7** | 47.3 | 37.4 | 65 → 41 | 1,095 → 3,570 | 1.6 → 9.4 | 1,437 → 1,361 |
| tuning/no_orders | | | | | 345 → 372 | 0.2 → 0.5 | 1,206 → 2,235 |

The price is time: under continuous orders the second contingency is often unmet until the cut ends. Enforced reserve (P2) does not depend on it.

What remains is conservation of energy. Orders with a mean of zero add no charge, so all that the contingency charges
comes from free energy and then from orders. In `low_charge`, a one-hour cut, the new design misses more orders by less.
In `three_regions` the contingency exceeds capacity, so every site charges to its limit.

The last variant removes the call of `raiseForContingency`, so that only D charges for the contingency. It gave 11.2% in `six_regions`,
2.9% in `skewed_sites`, 4.3% in `three_regions` and 0.0% in `low_charge`, with shortfalls of 8.9, 12.2, 51.8 and 14.3%. It was rejected because it changes E6:
a standing order would keep the contingency unmet forever, and the checker requires the replacements to be granted within 50 s.

## Excess reserve

The excess is charge that small regions lack. Each MWh of it takes at least 1 MWh of charging there, so no placement removes it
within a short run. The guess that trading would remove it by itself was wrong for small orders.
Regions of 90/50/35/20/5 sites, 2 hours, seeds 11 to 15, in percent of the commitment:

| Variant | Mean excess | Final excess | Contingency unmet | Infeasible with orders up to 90% of rated power |
| --- | ---: | ---: | ---: | ---: |
| Old | 6.4 | 6.4 | 0 s | 0.8% |
| Place by capacity, and force the charging | 0 | 0 | 4,209 s | 2.7% |
| A fleet order prefers to charge those regions (**chosen**) | 2.2 | 0.75 | 0 s | 0.0% |

The preference overrides no plan, and does nothing without a fleet order, because clients would pay for that energy. An idle fleet keeps its excess.

## Processor time

Three alternating runs, at 100,000 sites. `PlanRaises` for a new deficit above present charge took 27 to 32 ms before and 47 to 63 ms
now, mostly for a sort. While sites charge it took 4.7 to 7.6 ms and now 6.8 to 9.4 ms. Planning an order for 4,000 sites took 0.44 to 0.53 ms before and 0.41 to 0.49 ms now.

## Failures on the way

- On overloaded cores `regional-cut` failed once before this change and once after it, each time with one unjustified refusal.
  Both passed on quieter cores. See [overloaded-cores.md](overloaded-cores.md).
- A scenario with initial headroom and an unmet contingency no longer started: its sites charged past the level that the set-up waited
  to see. That wait now allows for the reported charging power (d0cf792). It precedes the measured run, whose checks are unchanged.
