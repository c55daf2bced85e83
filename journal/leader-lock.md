# Nothing delays an order

**Problem.** At 250,000 synthetic sites under the mixed load, an order waited up to 3.7 s to enter the leader's queue. A trace
showed the leader's lock 75% busy, with single holds of 0.4 s. Reserve changes, pages of a view and entries each took one turn
of that lock, so each waited for such a hold. A profile had no hot spot: the leader misses its cache on every status.

## The design

The lock stays. What waits for it takes few turns, and what holds it does a bounded amount of work.

| Work | Before | Now |
| --- | --- | --- |
| Submitting a change | One turn each, in order | A queue, which the planner empties in its own hold |
| Decoding statuses | A whole backlog under the lock | Outside it, in parallel by sender. Holds store 4,096 records. |
| Copying statuses for a view | 245 turns | Two turns. The records have a lock for which no plan waits. |
| Dispatch and lease scans | Every changed site | 2,048 sites a round, and up to 16,384 if rounds are rare. An order overtakes the rest. |
| Routine statuses, which change only charge, lease and noise | Each examined twice | 25,000 a second, and each site's newest at its renewal |
| The sweep of inputs, and a timer for each report | Every site | Above 50,000 sites only silent and recharging ones, unless a call, raise, sale, plan or charging is in effect |
| A verdict on pending lowerings | Up to nine passes | Two: one finds the first check that each site has yet to answer |
| Probes above 66,000 sites | For an isolated request, and each 4.25 s while one site was slow | For a call, or if late reports cannot decide a check |
| The supply of an order's estimate | Read by one order in each 5 s | Replaced in the background, for a minute after any estimate |
| Reads of the fleet status | One for each core shared a view | 250 for each token |

## Each change by itself

Each row adds one change to those above it. These runs precede pooled steps, so every order moves every site. The sites were ideal ones
inside the gateways, without a link. Three clusters shared 32 cores, with 19 orders a run. Cells list three runs in milliseconds. The
host was contended in the first round, and runs of one variant differ by a factor of up to ten.

| Change | Wait for the queue, p50 | Sent to applied, p50 | Its maximum | Settling, p50 |
| --- | --- | --- | --- | --- |
| None | 735, 539, 208 | 2,182, 1,109, 860 | 6,072, 5,328, 4,443 | 5,698, 2,211, 1,406 |
| Queue of submissions | 94, 64, 36 | 2,148, 912, 518 | 3,843, 2,867, 1,674 | 3,662, 2,448, 877 |
| Decoding | 20, 7, 20 | 881, 322, 442 | 4,112, 1,160, 1,222 | 2,253, 539, 767 |
| Copy | 55, 43, 15 | 1,133, 629, 871 | 2,598, 2,500, 1,844 | 1,329, 1,013, 1,985 |
| Probes | 17, 9, 14 | 1,356, 632, 239 | 2,636, 2,185, 771 | 2,758, 1,131, 469 |
| Verdict | 40, 13, 15 | 1,862, 859, 354 | 3,879, 2,443, 1,081 | 11,057, 1,021, 754 |
| Bounded scans, without their cap | 11, 13, 38 | 440, 198, 784 | 1,746, 696, 1,956 | 905, 442, 1,383 |
| Sweep | 8, 28, 3 | 1,312, 820, 127 | 10,584, 2,045, 584 | 3,323, 1,321, 394 |
| Routine statuses, estimate and reads | 64, 4, 1 | 1,867, 159, 137 | 3,306, 771, 455 | 3,886, 427, 382 |

Only the first two changes have a gain beyond that noise, in the wait for the queue. Decoding also took the statuses' part of the
lock from 29 to 38% down to 9 to 12%. The copy, the probes and the verdict show no gain in an order's latency.

## With pooled steps and real controllers

`benchmarks/synthetic-250000.yaml` for 45 s on 16 idle cores, three alternating runs of 38 orders. "Before" is 7949fef4, which has the first three
changes. The center's CPU includes the synthetic sites, and lacks TLS and system calls. No run had a violation or a false split.

| | Before | After |
| --- | --- | --- |
| Settling, p50 in ms | 193, 173, 168 | 161, 158, 166 |
| Settling, worst in ms, and the longest time off target | 795, 757, 451 | 391, 394, 655 |
| Failed reads of 9,010 | 2,889, 2,871, 2,892 | 0, 0, 0 |
| Reserve change, p50 in ms | 2,361, 1,727, 1,659 | 1,365, 915, 1,183 |
| Center CPU, µs for a site and second | 42.1, 38.9, 38.1 | 37.3, 35.0, 37.9 |
| Voters, cores | 3.32, 3.17, 3.11 | 2.94, 2.77, 2.96 |

One run misses 500 ms, and its cause was not traced. The gateways ran their sites up to 280 ms late. One run of
`synthetic-faults-250000.yaml` on a busy machine passed without a late renewal: its worst order took 1.8 s, or 0.6 s outside the faults, and the last lease after the cut 3.8 s.

## Reserve changes became three times slower

At 25,000 real sites their p50 had risen from 98 to 283 ms since 3c86fe0. About 45% of them are lowerings, which wait for a probe, and
most others take 2 ms, so the median lies at the edge between the two. Commit 813cdd09 let a raise wait for its displaced share, and that moved the slow
part past one half. The wait protects an order from a recharge whose acknowledgement is lost, so a raise now skips it if that error is within the
tolerance. One run each, on 16 cores:

| Code | Changes over 200 ms | p50, ms | Raises over 200 ms | Lowerings, p50 in ms |
| --- | ---: | ---: | ---: | ---: |
| Before 813cdd09 | 47% | 10 | 22% | 500 |
| 813cdd09 | 55% | 264 | 29% | 524 |
| a6bdb883 | 54% | 239 | 27% | 470 |
| a6bdb883 with this change | 47% | 12 | 21% | 470 |

The table compares a change with the site's previous one, so a raise that overtakes a pending lowering may count as either.

## The roofline

A status is about 450 bytes, and its site's row, saved state and input about as much again. At 10 GB/s, storing one costs 90 ns and
examining it 90 ns. With a report each 2 s and a renewal each 5 s, the floor is about 130 ns for a site and second: 3% of a thread at
250,000 sites. `BenchmarkSteadyReports` times the steps under the lock.

| ns for a site and second, three runs | Plan | Store | Apply | Longest step, ms |
| --- | --- | --- | --- | --- |
| 250,000 sites, before | 1,299, 1,156, 981 | 114, 114, 96 | 29, 16, 12 | 55, 22, 18 |
| After | 374, 359, 314 | 125, 94, 86 | 17, 16, 13 | 13, 18, 11 |
| 1,000,000 sites, before | 1,520, 1,503, 1,347 | 151, 150, 152 | 23, 20, 15 | 192, 168, 95 |
| After | 573, 548, 520 | 172, 161, 160 | 31, 29, 28 | 86, 67, 64 |

A million sites needed over 150% of the lock, and now need about 75%, which is six times the floor. Deferring routine statuses alone halved the planning,
from 635 to 332 ns in one run each on another machine. Storing each status and renewing each lease still grow with the fleet. A renewal visits its site three times for the lease
and once for dispatch, and a slice of renewals is not bounded. [A later change](million-sites.md#renewals) addresses both.

## Options that were not built

| Option | Why not |
| --- | --- |
| Incremental sums for the status and the alarms | Their passes no longer take the leader's lock, and are paced to an eighth of a core. Sums would shorten a read of the fleet, and no order. |
| Scanning partitions in parallel | An input's update writes the region's sums, the ramps, the timers and the pools. Partitioning those is the next step for a million sites. |
| No probes at any size | A lowering would take up to 4 s, also at 4,000 sites. Their rate is at most 33,000 a second, whatever the fleet. |
| Decoding on each connection's goroutine | The leader judges a node's lag by the order of arrivals, so its own slow decoding would look like a slow node. |

## Wrong guesses

1. **A round may take more sites the longer ago the previous one was.** That bounds the backlog's age, but the time includes the previous
   round. Under overload it fed itself, up to holds of 2.5 s. The cap lets the age grow, and a site's statuses then coalesce.
2. **A backlog is only late statuses.** The detection of a region's cut took its newest arrival from the examined sites, and a backlog
   is examined by site index, so region by region. It now sees every arrival.
3. **No fleet needs the sweep.** Without it, four directed simulations failed. Over many seeds they fail as often with it: a recharge's
   compensation in 22 and 25 of 240, a range after an isolation in 5 and 7 of 60, a cut after an election in 80 and 78 of 150, and a
   call's start in 24 and 22 of 30. Each passes for its own seeds only, and any change of the leader's wake-ups draws anew. Small fleets keep the sweep and
   the timers, which cost them little. One seed in seven runs with the limits of a large fleet.
4. **Fleet reads timed out because a view is slow.** A view took about a second, but only 16 reads could wait for it. More slots were
   not enough: once a view and its first read took 250 ms, the periodic application of entries ended it, and each view served one read.

## What it costs

- Above 66,000 sites, a lowering, a step of a rebalance and the admission of a schedule wait up to 4 s for the periodic reports.
- Above 50,000 sites, dispatch may use a charge that is 5 s old, and a measured power that has since drifted by 1% of the rating in each report.
- The first estimate after a minute without one still reads the fleet before its reply.
