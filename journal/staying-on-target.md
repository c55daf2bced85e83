# Staying on a met target

## Problem

Power left a met target with no fault active. Settling p99 was 1.2 to 4.4 s at 100,000 sites, and about 2 s under market
traffic. Any excursion restarts the settling time, however brief, and a p99 of 100 changes is the second worst.

A throwaway tool listed each excursion of a history, with the steps of power before and after it, by site and cause. Most
runs below had 1,000 sites on the reference link, and shared 32 cores with a load average of 30 to 130. The **stress run**
has a sigma of 0.7, 0.5 orders a second, and 15 reserve changes a second at any site, for 130 s. Its sites are far larger
against the tolerance than those of 100,000, and so are its recharges.

## Causes

Nearly every excursion of the stress run lasted under 20 ms, between a site's step and the step that made up for it.

| Cause | Change |
| --- | --- |
| A ramp step was two thirds of the tolerance, so any second step or the deadband of a quarter exceeded it. | Steps of a third, 30 ms apart, and a deadband of a tenth |
| A new order lowered the tolerance during a ramp. | The ramp of a raise ends with that order, and any other gets more steps. |
| The end of a recharge was judged by the counted power before the order's split. | The next round judges it again. |
| A correction replaced a site's later steps, which then moved to another site just before they were due. | A correction shifts the later steps. |
| A change that was timed ahead counted as no step, so its envelope had no copy. | It counts like a present one. |
| The estimate of a site's clock allowed for 1% of drift. It dated periodic reports early, and filtered no jitter. | It allows for 500 ppm. |

The first four were measured only together. Changes of target that settled in over 0.5 s:

| Seed | Before | After | Worst before; after | Error energy within the tolerance, before; after |
| --- | --- | --- | --- | --- |
| 12, the first four changes | 8 or more of 56, in two runs | 2 of 56 | 4.4; 0.6 s | 0.079; 0.043% |
| 13, all | 12 of 71 | 2 of 71 | 4.1; 1.1 s | 0.091; 0.045% |
| 15, all | 16 of 81 | 3 of 81 | 4.0; 3.8 s | 0.094; 0.045% |

Seed 14 overloaded the host: the old build's relay failed, and the new one had 10 of 62, with 5.6 s at worst. A reserve
change now takes up to 1.0 s, against 0.9 s. The clock estimate alone took the settling of 17 known changes from 35 to
27 ms at the median, and from 52 to 36 ms at worst, in one pair of runs. A clock that drifts by more than 500 ppm is
dated only to within a round trip.

At 100,000 sites and 87c08ab, the 75 s without a fault had no excursion. Settling was 380 ms at the median and 720 ms at
worst, each time at the first crossing. That is one run of about 35 orders. The histories of the old tail no longer exist,
so its cause is not proven. A run with one overloaded site machine had such a tail, from that machine's late envelopes.

## Slices

A slice is now timed 350 ms ahead, because unequal link delays cost a small sale the moved power times their difference.
That has a price. A controller that freezes just before its slice stays on the old power, and a site whose anchor is dated
wrong takes each slice late. A new leader therefore times no slice until it has renewed every lease.

A split that must move more than half of its target in 10 s has slices beyond the tolerance. At 200 ms their errors joined
in a few simulation seeds, so such slices are 600 ms apart.

## Late records

After the mass reconnect of that run, orders reached only the returned region for 14 s. The other 70,000 sites alternated
between two old setpoints. The probable cause is that the returned region was heard first, and the others late, so that
they counted as cut off. Each such verdict made the leader visit all their sites, which kept it late. A report now counts as
missed only at its node's watermark. The alternation came from restating every late status, which now happens once. Both
rules have unit tests, but the failure was not reproduced.

## The path of an order

| Stage, 100,000 sites | Time | Source |
| --- | --- | --- |
| Plan, encode, decode and apply | 19 ms | Two fifths of `BenchmarkRounds` |
| Until the first site has applied it, with the commit and 50 ms of link | 110 to 190 ms | Measured |
| From a gateway's first packet to the crossing, with the link | 202 ms, 268 at p99 | Model at 15 µs a packet, 12 gateways |
| The same for 250,000 sites and 15 gateways | 338 ms, 474 at p99 | Model |

The model sends 1.49 packets for each site. Sorting a gateway's whole order at once, sending copies before small steps, and
planning copies by the fleet's tolerance each gained at most 8 ms at the median, and 16 ms at p99. Only the cost of a packet
and the number of gateways matter, so the copies of small steps stay as they are.

Planning between orders is cache misses. Prefetching four sites ahead took `BenchmarkScatteredStatuses` from 970, 1,230 and
1,364 ns for each status to 854, 870 and 707. A pass over all sites became slower, from 54 to 75 ms to 76 to 88 ms.

## What remains

- The lease of a silent site ends in one step, which exceeds the tolerance if the site is large. The leases of a cut region
  end within 2 s, which spoils one or two values of a signal. So do sites that return to a raised floor, and recharge at once.
- A site's last command ends 1 to 11 ms before the lease end that it states. Removing that bias would not suffice, because
  the largest sites exceed the tolerance alone.
- The sites of a cut region drop the signal together at its timeout. No other sites match such a step to within the tolerance.
  That is the probable cause of the one settling of 4.0 s in each `market` run, where the signal repeats its value then.
- The steps of several ramps can coincide, and under a target near zero they then exceed the tolerance.

## The late errors of the market load

One run of `market` had 1,000 sites, a quarter of the power and 210 s, on two cores of a busy machine. Eight of its 103 changes took over 1 s to settle, and a
p99 of 1 s permits one. Each was traced to the steps of single batteries. Sizes are multiples of the tolerance, which was 0.27 to 0.49 MW.

| Changes at | Settling, s | Time off target | Cause |
| --- | --- | --- | --- |
| 26 s | 2.1 | 195 ms | A site returned from churn, learned of a raised reserve, and recharged at once with 1.8. The others followed one round trip later. |
| 100 s | 1.0 | 216 ms | An error of up to 1.5 after the leader's crash and the cut |
| 106 and 108 s | 4.1 and 2.1 | 2.1 s | The cut came 0.17 s after a value of the signal. Cut sites had applied that value, and dropped the signal at 110.0 s. The others made up for that at 108.0 s, when the value before ran out. |
| 118 and 120 s | 3.7 and 1.7 | 23 times, 3 to 250 ms | The cut region's 300 leases ended within 2 s. Single sites dropped up to 2.9, and the others stepped in up to 50 ms earlier or later. |
| 126 and 166 s | 1.9 each | 8 and 3 ms | The lease of one site in churn ended, with 1.6 and 1.8. Another site took over 8 ms later, and 3 ms earlier. |

At 4,000 sites, each of [six runs](figures-of-0ba20698.md) had late errors at the cut region's lease ends, mostly of 1 to 20 ms. Five had one of 246 to 772 ms
at its return.

Nothing was changed. The last four changes need two sites to switch at the same instant, although neither can measure its one-way delay.
Of the options below, only a cap or a taper would remove that. At 106 s, the acknowledgements were presumably lost in the cut, and the leader that had sent the value was dead.
Its successor cannot tell that history from one in which the cut came 0.1 s earlier. The scenario always starts its cut just after a value.

## Options that failed or were not built

| Option | Result |
| --- | --- |
| Cap each site's part of a correction at a sixth of the tolerance | 11 of 24 simulated market runs had a settling over 1 s, with and without it. |
| Take a large slice in six steps | The error of a late clock then never pauses. `TestSingleFaultTracking` failed. |
| Prefetch by reading each cache line | 3 to 28% in three pairs of runs, with unsafe code |
| Cap every site's power below the tolerance | Not built. It would bound all steps, but gives up the cheap power of large sites. |
| Taper a site's power before its lease ends | Not built. It shortens the stall that an order survives, and lengthens every status. |
