# One position

**Problem.** Schedules, orders, calls, raises and the contingency each kept an account of the same energy. A fleet sale
and a regional one were both accepted for the same power, or both fitted and only the larger was delivered. An order took
sold energy in silence, and blocked a drain for minutes.

## Decision

`control/position` lists every claim with its scope, span, and power or energy. Targets, displacements and the trader's
listing are functions of that list. `capability` divides it among the sites, and dispatch and the allocator read that
division. Nothing new is saved but the option `TakesSoldEnergy`.

| Question | Options | Chosen |
| --- | --- | --- |
| Who delivers the fleet's part? | All sites alike; or the regions without a target first. | The second, tier by tier. A region's meter then equals its own target whenever it can. |
| How does an order yield? | A mean power for each slot; or a band of charge for each site. | The band. A mean over a quarter hour would limit a 10 s order that has ample energy. |
| What if firm power needs more than the bands? | Drop all optional power; or widen the bands just enough. | The first was built, and stopped one region's order for another's shortfall (market seeds 153, 187, 315). |
| May a sale count on recharging under an order? | Yes, and charge against the order; or no. | Not at its admission. An accepted sale [does so if it must](market-seeds.md#the-counterexample-to-d1). An order without a duration therefore gets little beside a week of sales. |
| When does a raise claim energy? | At once; or on a ramp at half of the charging power. | The ramp. Its shares move once the ramp is within one capacity of its target. |
| Who makes up for a region's firm order beyond its power? | The fleet's target, as at first; or only a fleet order, and only from unsold energy unless it has the option. | The second. Under the first, another region's sale got 22% of its energy. The solver had the same fault, so changing dispatch alone gained nothing. |

A call is a target whose energy the shares release evenly. Before a later sale the model makes the sites refill, because
the allocator takes the free charge of every site for that.

## The hold-backs

The 10% and 25% of each share limit became a claim of orders on rated power for 15 and 40 minutes. I expected that one
value would do. `BenchmarkRegionLoss/raises`, percent of orders infeasible, one deterministic run for each seed:

| In a split | Usual rate of raises | Tenfold rate |
| --- | ---: | ---: |
| 15 minutes, seed 11 | 0.8 | 48.5 |
| 40 minutes, seeds 11 and 12 | 0.6, 0.5 | 10.0, 3.8 |

That claim outranks only the restoring of a contingency. A share that moves ignores it.

I expected that to end the pending regional raise in `make timings`, and it did not. The shares still fitted the capacity,
so they stayed, and each site had to charge for its new base. A share now also moves when the present charge cannot hold
it beside a pending base. Five raises of 1,200 sites then took a median of 0.2 s and at most 4.2 s, against over 60 s.

## Cohorts

A solve took time in proportion to the sites. Sites whose ratios of energy, capacity and meter limits agree are now summed
into one cohort, above 500 sites. A sum can only overstate. Largest excess of the accepted power over that of the single
sites, on 12 schedules for 1,500 very unequal sites:

| Classes for each doubling | Cohorts | Excess |
| ---: | ---: | ---: |
| 2 | about 340 | 1.8% |
| 4 (chosen) | about 780 | 0.9% |

That comes out of the margin of 3%. Summing the meter limits still reads every site's forecast. One pass for eight slots
in place of one cut the offers for a sold day from 0.94 to 0.68 s at 4,000 sites, and from 2.7 to 1.9 s at 40,000
(`BenchmarkDayAhead`, one run each on a loaded machine, so the gain is uncertain).

The sites are read 1,024 at a time, so no order waits for the pass. Sums that every status updates were not built: a
site changes its cohort with its charge, and takes 96 slots of limits with it. A reader reuses the leader's newest supply
for 10 µs for each site instead.

## What remains

- A call still suspends all trades once free energy runs out, in place of curtailing them through the bands.
- While a site is near its band, the first round of each second visits every site: 39 to 68 ms at 250,000 sites. At other
  times it takes 0.05 ms (`BenchmarkRounds/scan_beside_a_sale`, three alternating runs each on a loaded machine).
- `control/` grew. The old accounts were small because they left out the cases above.

## A regional order under a smaller fleet order

`make timings` found that a regional order of 100,000 MW beside a fleet order of 1.5 MW was shown as delivered in full, and
raised no alarm. The fleet order's remainder, which is the order less the regions' targets, was taken to land on any site, so
the region's shortfall counted as charging for the fleet. Only the claims on top of the order can land in such a region now.
