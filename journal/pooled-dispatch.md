# Moving only the sites that a step needs

## Problem

Every large order moved nearly every site. At 250,000 sites that is 40 ms of planning, 19 ms of coding and applying, at least
139 ms of packets, and an acknowledgement from each site. A regulation signal doubled each site's traffic.

## Design

`Split` still computes each site's proportional part. The parts below a block size then form a pool, which goes to few sites
([rules](../docs/allocation.md#which-sites-move)). Every kind of target passes through `Split`, so the first order, durations,
signals, schedules and regional orders need no case of their own. The division each minute uses the same function, and keeps
what the sites have. A held order therefore has nothing to move, also after a failover or an upgrade.

Without plans, sales and calls, a split scans 12 bytes for each site, and reads the inputs of only the sites that run or that
the step may need. If those do not suffice, it repeats with all.

A prototype moved the largest sites first and left the rest to the next proportional division, which took a held order off
its target. I did not build that design: after a reversal it runs large sites against small ones, and each held minute ends with
an envelope to every site.

## Wear, energy and cost

A model ran the product's `SplitPooled` and rotation on ideal batteries of 2 to 4 hours, with 55% of their capacity usable. It had
25,000 sites, or 4,000 for the signal. Each cell is for a capacity sigma of 1.5; 0.5; 0. The column without turns is from b097eb48.

| Load and figure | Proportional | Pool without turns | Pool, as built |
| --- | --- | --- | --- |
| **Random orders within 38% of the rating, 10 s apart, for 6 h** | | | |
| Sites moved in the first 5 minutes, mean | 100% | 10; 12; 14% | 10; 11; 13% |
| The same over 6 h, mean | 100% | 11; 13; 15% | 13; 19; 20% |
| The same over 6 h, p99 | 100% | 20; 28; 30% | 35; 49; 47% |
| Hours at rated power of the most used site; the mean is 1.1 | 1.1 | 2.3; 3.7; 6.0 | 1.6; 2.0; 1.9 |
| **RegD at 24% of the rating, for 12 h** | | | |
| Sites that get an envelope for a value | 100% | 12; 16; 16% | 13; 16; 16% |
| Hours of the most used site; the mean is 1.7 | 1.7 | 3.7; 5.2; 8.9 | 2.0; 2.1; 2.2 |
| **An order of 25%, held** | | | |
| Part of the rating that then lasts 15 minutes, after 1 h | 98% | 91; 78; 72% | 96; 95; 94% |
| The same after 2 h | 78% | 57; 50; 45% | 73; 73; 72% |
| Part that lasts an hour, after 2 h | 41; 40; 40% | 38; 36; 35% | 40; 39; 39% |
| **The same with lognormal offers**, opportunity cost | 96,432; 96,638; 96,572 | 96,448; 96,718; 96,740 | 96,450; 96,708; 96,743 |

Cost classes still decide first, so the cost rises by under 0.2%. I compared no settled earnings. The price of the pool is up to
6 points of short-term power after a long discharge. **A run of a few minutes understates the sites that move**, because no turn
has ended yet.

With exactly equal turns, each site works for the same fraction of the time, so taking the largest first gains nothing in the
long run. It even hurts the p99, when the turn reaches the smallest sites. At sigma 1.5, with whole blocks:

| Smallest sites that go last, by rated power | Moved over 6 h, mean | p99 | Power for 15 minutes after 2 h |
| --- | ---: | ---: | ---: |
| None | 18% | 85% | 76% |
| 5% | 12% | 48% | 75% |
| 10%, chosen | 10% | 33% | 73% |

## Churn and cuts

A site that has just lost contact withholds its whole block. With whole blocks, the deterministic simulation of 4,000 sites under 2% churn had
2 and 3 of 99 orders over 200 ms, against 1 and 1 for the proportional division. Idle sites also get no envelope that would
reveal their silence. The model then drew silent sites for each of 600 orders, within 38% of the rating. Each cell is the part of the orders
whose loss exceeds the tolerance, and the mean part of the sites that move:

| Sites, sigma | Proportional | Whole blocks | Halved above 1/32, twice: chosen | Halved above 1/128, four times |
| --- | ---: | ---: | ---: | ---: |
| 4,000, 0.5 | 0.05% | 0.46%; 20% | 0.16%; 62% | 0.09%; 82% |
| 4,000, 1.5 | 0.66% | 0.85%; 16% | 0.70%; 37% | 0.68%; 63% |
| 25,000, 1.5 | 0.13% | 0.50%; 4% | 0.22%; 12% | 0.17%; 30% |
| 100,000, 0.5 | 0 | 0; 10% | 0; 10% | 0; 14% |
| 100,000, 1.5 | 0 | 0.40%; 2% | 0.07%; 4% | 0.02%; 12% |

Settling is a p99, so I chose the smaller blocks, which give up most of the gain at 4,000 sites. A small excess remains.

| Deterministic simulation | Proportional | Pooled |
| --- | --- | --- |
| A cut of 30% of 4,000 sites, 0 to 180 ms after one of 10 orders; 10 runs: mean time off target | 3.3 s | 3.4 s |
| The same: error energy; longest time off target, in the 5 s after the cut | 16.3%; 3.3 s | 16.3%; 4.4 s |
| Failed `large` seeds 1,000 to 1,049, at b097eb48 | 0 | 0 |
| Failed `minute` seeds 200,000 to 201,499, with the pool forced on in those small fleets | 3 | 2 of the same |

The last row is weak evidence, because few parts of such a fleet are below a block.

## Real processes and planning time

[Earlier figures](earlier-figures.md#orders-without-faults) has the runs against a6bdb883, which include other changes. Three more pairs
had equal sites, and random orders from -600 to 700 MW of about 830. Settling p99 was 251, 357 and 389 ms against 244, 359 and 395, and the
center took 0.54, 0.60 and 0.58 cores against 0.58, 0.64 and 0.62.

`BenchmarkRounds`, 250,000 equal sites, one run on a busy machine:

| Step, as a part of the rating | Proportional: plan, ms; setpoints | Pooled |
| --- | --- | --- |
| Between 2% and 5% | | 9; 13,000 |
| Between 20% and 50% | 80; 250,000 | 40; 76,000 |
| The same with plans | 63; 128,000 | 67; 80,000 |

## Wrong guesses

1. **Staggered first turns keep the rotation slow.** Sites that have all completed a turn start the next with one order, and end it
   together. The slices then moved 1.7% of the target each. The power that yields in a minute is now bounded, and the stagger is gone.
2. **A block can follow the power of the sites in contact.** A cut then shrank every block. It follows the rated power.
3. **Small fleets can pool too.** They gain nothing, and the different messages moved a cut of a scripted test into other seeds' round trips.

## Review

A model reviewer who wrote none of this found two defects. `claimcheck` has too few sites to pool, so it ran with the pool forced on
and whole sites as blocks, as in a fleet of 16,000.

1. **A long order ended before its estimate.** The smallest sites never took a turn, so they still had their energy when the others were
   empty, but too little power. The model above hid that, because its batteries last 2 to 4 hours and its order was held for two. A site now goes first once
   its slack is under 16 minutes (`site_slack.go`). The fleets below had 28 or 42 sites of two hours with a sigma of 0.8, and an order of 25 to 70%. Each cell
   is the range of five seeds, as a part of the estimate.

   | Division | Energy in the estimate's time | Time at the whole power |
   | --- | --- | --- |
   | Proportional | 99.9% | 99.9% |
   | Pool | 92.5 to 95.7% | 90.2 to 94.6% |
   | Pool with slack | 99.4 to 99.9% | 98.8 to 99.9% |

   A bound on the smallest sites' lag in turns was not built: it would move them under every load, which the table above rejects.
   Only a power that two rotations see counts, and a site needs 2.6 times the mean duration to be urgent under 38% of the rating. So random orders should
   move as few sites as before, but that was not measured again. A held power costs one pass over the statuses each minute.
2. **A fleet signal of 0 W set sites against each other,** beside a region that could not meet its order. The sum of that region's empty sites counted as power
   that it could reach. In the test, two other regions discharged 4 MW and the third charged as much. The fleet's sum was right, so no
   tracking check saw it. Such a target now reads every site.

Before the first fix, 22 of 200 ordinary `claimcheck` seeds failed with the forced pool. Each failing call and sale also failed without it. After the second, 60 random scripts of
orders, signals and empty sites gave the same sums with and without the pool. [The independent check](independent-check-of-version-6.md) ran it on real processes.

## The smallest pooled fleet

Fleets under 256 sites keep the proportional division. That threshold was added after two tests had failed with pools, so a
second reader checked whether it hides a loss. `TestSlicesBeyondTheToleranceAreFewer` counts the slices of the proportional division.
`TestCutWithinARoundTripOfAStepCausesAnErrorForAtMostALease` lists the seeds that a cut affects, and pools affect seed 3 too. On 288
new seeds of its three faults, from 0 to 140 ms after a step, the error lasted over 2 s in 140 with pools and in 136 without.
So its list of seeds is the fragile part. The threshold still means that most tests, with their small fleets, never reach a pool.

## What remains

- A battery with a ramp limit takes no block, which would take it up to 1/f times as long as a part f of its rating. It has a [band](ramp-bands.md) instead.
- **CPU at 4,000 sites misses a quarter of NATS's.** Large steps still move 72% of those sites, and their traffic did not fall. The probable cause is more
  copies: a node derives the tolerance for them from only the sites in the entry.
- A split with plans, sales or a call still reads every site of its scope, and one without reads all that run.
- A move that new plans or charging for the reserve cause still has 10 s, so its slices can exceed the tolerance, as before.
