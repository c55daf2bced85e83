# Charging for the reserve

This replaces the design in contingency-charging.md.

## Problem

A share above a site's charge made that site charge at rated power, whatever the order. Measured at 74a05a9 with 4,000 sites:

- After a 45 s outage under a +250 MW order, power swung to between -304 and -372 MW. The first sites back got the whole commitment.
- Cutting two regions caused a step to -380 MW.
- Cutting 1,200 sites forced 225 MW of charging for a second contingency, and 33 of 43 "infeasible" orders were deliverable.

## Options

`BenchmarkRegionLoss` with `-model-seed 31`, which no design was tuned on. The model is deterministic, so each case ran once. A cell
has the percentage of orders missed in their first second, and the mean contingency shortfall in percent of the commitment. One to
three misses in each run precede the detection of the cut. B and C also hold 5% more for losses, and use the newer dispatch.

| Case | A: 74a05a9 | B: shares only against present charge | C: B, and orders claim charge |
| --- | ---: | ---: | ---: |
| validation/equal | 1.1, 8.3 | 1.1, 12.0 | 0.8, 19.3 |
| validation/skewed_sites | 32.2, 11.0 | 5.3, 15.9 | 0.6, 20.2 |
| validation/eight_regions | 34.8, 8.7 | 13.3, 15.5 | 0.5, 18.2 |
| validation/three_regions | 79.4, 50.1 | 1.4, 53.5 | 0.7, 53.5 |
| validation/minute_orders | 1.5, 2.4 | 1.5, 9.3 | 1.5, 19.2 |
| final/six_regions | 38.2, 10.1 | 12.4, 15.5 | 0.3, 19.8 |
| final/dominant_region | 4.6, 5.9 | 1.3, 9.1 | 1.3, 12.1 |
| final/small_region_cut | 1.0, 2.0 | 1.0, 5.4 | 1.0, 15.5 |

B is not enough: it locks all but 1% of the charge of the small regions, whose power is then gone after two minutes. C was chosen,
because orders outrank restoring a contingency. It has two costs. The second contingency stays further from met. And under continuous
orders, unequal regions lock more than the least total: 2.5% of the commitment in excess/small_orders, against 1.7% with B and 1.0% with A.

An order without a duration would claim all free charge, and no expired site would ever be replaced under it. It claims one hour. That
value and the headroom of 10% were not tuned.

## Headroom in a split

The table above has a headroom of 10% throughout. A 10-minute cut of 400 sites, with ten times the usual reserve changes for each site, then had
206 infeasible orders. In a split only raises of client reserves are saved and no share can make room, so each raise beyond the headroom forces a recharge.
The `raises` cases reproduce this. 25% was chosen on seeds 1 to 4. These are the ranges of missed orders, in percent, over seeds 11 to 14:

| Headroom in a split | Usual rate | Tenfold rate | Contingency shortfall at the usual rate |
| --- | ---: | ---: | ---: |
| 10% | 0.5 to 1.7 | 36.7 to 51.7 | 5.6 to 14.1 |
| 25% | 0.5 to 1.1 | 3.0 to 12.1 | 17.4 to 20.5 |
| Restore nothing | 0.3 to 0.8 | 2.1 to 9.2 | 22.2 |

With 25%, the real 400-site run had 2 infeasible orders, and long-cut.yaml with 4,000 sites had none. Neither had a violation.

## Outages

A paused leader, a lost quorum and a cut of all sites look different to a leader, but have one sign in the log: no renewals. Every
replica notes that, so a new leader knows it too. For 30 s after renewals resume, expired sites count as if they were silent. A replica's
start counts as such an end, because a replay hides the gap. A node that leads within 30 s of its start therefore replaces sites late.

## The ramp

Each site's highest power falls from the highest present fraction of rated power to -1, at one rated power per minute. A new leader reads
that fraction from the sites, so nothing is saved. Locking all free charge at once would itself be a step to zero, so a discharging site keeps
one minute of its power.

Real clusters, one run each, with 50 to 100 sites in a process, on a shared machine:

| Run | Result |
| --- | --- |
| long-outage.yaml, 4,000 sites | No import |
| two-regions-cut.yaml, 4,000 sites | Free charge covers the commitment. Off target for 1.9 s in all |
| Three regions of 400 sites cut for 160 s | Power falls from +25 MW to -28.5 MW in about 115 s, by at most 0.83 MW in a second |
| long-cut.yaml, 4,000 sites | 0 of 1,300 orders infeasible. The run failed for 3 tracking and 12 timestamp violations, which were not traced. One began at the cut, and the others lay around one stall while the load average was about 50 |

## Mistakes

- The first version left the last 2% of a site's limit ungranted for ever, because shares follow charge in steps. The simulation found it.
- A site whose load equals its demand limit never has room to charge. A commitment outranks that limit, so it exceeds it at the least power
  that takes 12 hours, and at least 2% of rated power.
